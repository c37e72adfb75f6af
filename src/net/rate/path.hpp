// The round trip to one neighbour, and the queueing delay each way, from the stamps on messages.
#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "net/rate/filters.hpp"

namespace kestrel::rate {

// A sender's clock, modulo about 16 seconds. The two ends' clocks need not agree.
using Stamp = std::uint16_t;
constexpr Duration kStampUnit = 250us;
constexpr Duration kStreamLateness = 8s;

constexpr Stamp stamp_of(Time time) { return static_cast<Stamp>(time.time_since_epoch() / kStampUnit); }
// How far `later` is ahead of `earlier`, for stamps and counters that wrap.
constexpr int ahead(std::uint16_t later, std::uint16_t earlier) { return static_cast<std::int16_t>(later - earlier); }
constexpr double seconds_between(Stamp earlier, Stamp later) { return ahead(later, earlier) * to_seconds(kStampUnit); }
// How long ago this machine's clock showed `stamp`.
constexpr Duration age_of(Stamp stamp, Time now) { return std::max(0, ahead(stamp_of(now), stamp)) * kStampUnit; }

// One direction of a path. A transit is a message's arrival less its stamp, so it includes the offset between two
// clocks, and only its height above the least one means anything.
class Direction {
 public:
  // `queue_max` is the most queue that the message can have met. Any more is the two clocks drifting apart.
  void on_report(Time now, Stamp transit, double queue_max);
  // Returns the time that a data packet spent in queues. `link` is the rate of the tightest link on its way.
  double on_data(Time now, Stamp transit, double link, bool small = false);

 private:
  friend class Path;

  void raise_base(double seconds) { over_any_ -= seconds, over_data_ -= seconds; }
  void move_to(Time now, Stamp transit);

  Time heard_at_ = kLongAgo;
  Stamp transit_ = 0;
  double over_any_ = 0, over_data_ = 0;  // of transit_, over the least of any message and of any data packet
  double borrowed_ = 0;                  // the same, going by other paths
  Time borrowed_until_ = kLongAgo;
  double hidden_ = 0;                  // queue that even the least has met
  double reported_ = 0, lasting_ = 0;  // the delay of the latest report, and the lesser of the latest two
};

class Path {
 public:
  explicit Path(Duration first_rtt, bool streamed = false)
      : rtt_(first_rtt), rtt_min_(first_rtt), streamed_(streamed) {}

  // A report came. `echo` is this end's clock as the neighbour reckoned it, by its echo().
  void on_report(Time now, Stamp stamp, std::optional<Stamp> echo);
  // A path that was first timed through a full queue takes that queue for its own length. So while it is young, it is
  // taken to meet at least the queue that the nearest of `others` do. Call after on_report.
  void compare(Time now, std::span<const Path* const> others);
  [[nodiscard]] bool young(Time now) const;
  // Any message came.
  void on_stamp(Time now, Stamp stamp);
  // What seemed a queue in that direction has not answered to the rate, so the path itself has become longer.
  void lengthen(Direction& direction, double seconds);

  // The stamp that a message arriving just now would carry: all that was sent earlier has arrived or is lost.
  [[nodiscard]] std::optional<Stamp> echo(Time now) const;
  // Over a stream TCP finds the rate, and turns loss into delay: a packet that is missing may be this late.
  [[nodiscard]] bool streamed() const { return streamed_; }
  [[nodiscard]] Duration lateness() const { return streamed_ ? kStreamLateness : 0s; }
  [[nodiscard]] Duration rtt() const { return rtt_; }
  [[nodiscard]] Duration rtt_min() const { return rtt_min_; }
  // The round trip of data that meets no queue, and of the answer that comes by the way `back`.
  [[nodiscard]] Duration lag(const Direction& back) const;
  [[nodiscard]] Duration rtt_best() const { return rtt_best_; }
  [[nodiscard]] Duration rtt_latest() const { return rtt_latest_; }
  [[nodiscard]] Time timed_at() const { return timed_at_; }
  // Whether round trips of the last few seconds show that the neighbour is on a local network. One is no proof, since a
  // stamp from before a pause can pass for a new one.
  [[nodiscard]] bool is_local(Time now) const { return now - earlier_local_at_ < kLocalLasts; }
  // The seconds that the latest report spent in queues on its way here, if that was lately.
  [[nodiscard]] std::optional<double> report_queue(Time now) const {
    return now - heard_at_ < 2s ? std::optional(inbound.over_any_) : std::nullopt;
  }
  // Whether the latest round trip was that of a local network.
  [[nodiscard]] bool was_local() const { return was_local_; }
  // A round trip is that if it is under this.
  [[nodiscard]] Duration local_rtt_limit() const;
  // Whether is_local needs another round trip soon, if it is to hold.
  [[nodiscard]] bool needs_local_proof(Time now) const { return now - earlier_local_at_ > kLocalLasts / 3; }

  Direction inbound, outbound;

 private:
  static constexpr Duration kLocalLasts = 3s;

  Duration rtt_, rtt_min_;
  Duration rtt_latest_ = rtt_;
  Duration rtt_best_ = rtt_;  // which lengthen() leaves alone
  Time first_timed_at_ = kNever, timed_at_ = kLongAgo, heard_at_ = kLongAgo;
  Time resumed_at_ = kLongAgo;                              // after a silence in which stamps may have wrapped
  Stamp transit_ = 0;                                       // of the latest message
  Time local_at_ = kLongAgo, earlier_local_at_ = kLongAgo;  // the latest two short round trips
  bool was_local_ = false, streamed_;
};

}  // namespace kestrel::rate
