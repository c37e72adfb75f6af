// A slow, lossy link between a peer and its socket, for demos and tests.
#pragma once

#include <deque>

#include "app/host/shared_channel.hpp"
#include "app/host/udp_socket.hpp"
#include "net/link/burst.hpp"
#include "net/netem/link.hpp"

namespace kestrel::host {

struct Impairment {
  double up_bits_per_second = 0, down_bits_per_second = 0;  // zero is no limit
  double loss = 0;                                          // share of incoming packets, after they have used airtime
  double burst = 1;                                         // mean length of a run of losses
  Duration round_trip{};                                    // half is added each way
  Duration queue = 100ms;
  bool postdates = false;                // the other peers are on this machine, behind such links too. See Postdates
  std::optional<SharedChannel> channel;  // which all that is sent must also pass

  [[nodiscard]] netem::LinkConfig up() const;
  [[nodiscard]] netem::LinkConfig down() const;
  [[nodiscard]] bool changes_anything() const;
};

// One direction: holds each datagram until the model says that it has crossed.
class DelayLine {
 public:
  struct Held {
    Time due;
    link::Address address;
    link::Local local;
    Bytes bytes;
    std::unique_ptr<link::Burst> burst{};  // in place of those
  };
  using DeliverBurst = std::function<void(const link::Address&, link::Burst, const link::Local&)>;

  // The config must have no jitter.
  DelayLine(const netem::LinkConfig& config, std::uint64_t seed, std::optional<SharedChannel> channel = {})
      : channel_(std::move(channel)),
        model_(config, seed),
        byte_time_(netem::byte_time(channel_ ? channel_->bits_per_second() : config.bits_per_second)) {}

  // `now` must not go back.
  void enter(Time now, const link::Address& address, ByteView datagram, const link::Local& local = {});
  // Whether the link carries that burst in less time than a loop ever rests, so that it may as well cross as one.
  [[nodiscard]] bool is_brief(const link::Burst& burst) const;
  // Requires a portable one, which is made only once it has crossed.
  void enter(Time now, const link::Address& address, link::Burst burst, const link::Local& local);
  // For a datagram that is read late. If it has crossed by `now`, it is handed over at once, after those before it.
  void pass(Time now, Time entered_at, const link::Address& address, ByteSpan datagram, const link::Local& local,
            const Deliver& deliver);
  // Without a copy, for one that enters when it is due. Returns a buffer to use again.
  Bytes exchange(Held datagram);
  // For one that the caller holds itself: says when it has crossed, if ever.
  std::optional<Time> carry(Time now, std::size_t bytes);
  // Hands over all that has crossed by `now`, each with the time at which it did.
  void release(Time now, const Deliver& deliver, const DeliverBurst& deliver_burst = {});
  [[nodiscard]] Time next_due() const { return held_.empty() ? kNever : held_.front().due; }
  [[nodiscard]] bool holds_past(Time time) const { return !held_.empty() && held_.back().due > time; }

 private:
  void hold(Time due, const link::Address& address, ByteView datagram, const link::Local& local);
  Bytes take_spare();

  std::optional<SharedChannel> channel_;
  netem::Link model_;
  netem::ExactTime byte_time_;
  std::deque<Held> held_;
  std::vector<Bytes> spare_;  // the buffer that was used last is the likeliest to be in the cache
};

}  // namespace kestrel::host
