// Passes repeated publications on to all neighbours, so that whoever signs the next version can name them.
// See docs/formats/swarm.md.
#pragma once

#include "bundle/repeats.hpp"
#include "link/endpoint.hpp"

namespace kestrel::node {

class RepeatRelay {
 public:
  using Send = std::function<void(Time, link::ConnectionId, ByteView)>;
  explicit RepeatRelay(Send send) : send_(std::move(send)) {}

  void add(const bundle::Repeat& repeat);
  void erase_if(const std::function<bool(const bundle::Repeat&)>& is_stale) { repeats_.erase_if(is_stale); }
  [[nodiscard]] const bundle::Repeats& repeats() const { return repeats_; }

  void on_neighbour(link::ConnectionId connection, bool is_neighbour);
  void on_message(Time now, link::ConnectionId connection, ByteView message);
  // Returns when it is next due.
  Time poll(Time now);

 private:
  struct Told {
    std::uint64_t confirmed = 0;  // it has all before this place of the log
    Time again_at = kLongAgo;
    Duration gap{};
  };

  Send send_;
  bundle::Repeats repeats_;
  std::map<link::ConnectionId, Told> neighbours_;
  Time due_at_ = kNever;
};

}  // namespace kestrel::node
