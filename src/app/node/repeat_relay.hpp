// Passes repeated publications on to all neighbours, so that whoever signs the next version can name them.
// See docs/internals/formats/swarm.md.
#pragma once

#include "bundle/repeats.hpp"
#include "net/link/endpoint.hpp"

namespace kestrel::node {

class RepeatRelay {
 public:
  using Send = std::function<void(Time, link::ConnectionId, ByteView)>;
  // Whether a later version is known. Such a repeat is never taken in, or it would pass for news again and again.
  using IsStale = std::function<bool(const bundle::Repeat&)>;
  RepeatRelay(Send send, IsStale is_stale) : send_(std::move(send)), is_stale_(std::move(is_stale)) {}

  void add(const bundle::Repeat& repeat);
  void erase_stale() { repeats_.erase_if(is_stale_); }
  [[nodiscard]] const bundle::Repeats& repeats() const { return repeats_; }

  void on_neighbour(link::ConnectionId connection, bool is_neighbour);
  void on_message(Time now, link::ConnectionId connection, ByteView message);
  // Returns when it is next due.
  // Whether a new one has come since the last call.
  bool take_news();
  Time poll(Time now);

 private:
  struct Told {
    std::uint64_t confirmed = 0;  // it has all before this place of the log
    Time again_at = kLongAgo;
    Duration gap{};
  };

  Send send_;
  IsStale is_stale_;
  bundle::Repeats repeats_;
  std::map<link::ConnectionId, Told> neighbours_;
  std::uint64_t news_end_ = 0;
  Time due_at_ = kNever;
};

}  // namespace kestrel::node
