// The round trip to one neighbour, and the queueing delay on the way from it, from the stamps on its messages.
#pragma once

#include <cstdint>
#include <optional>

#include "rate/filters.hpp"

namespace kestrel::rate {

// A sender's clock, modulo about 16 seconds. The two ends' clocks need not agree.
using Stamp = std::uint16_t;
constexpr Duration kStampUnit = 250us;

constexpr Stamp stamp_of(Time time) { return static_cast<Stamp>(time.time_since_epoch() / kStampUnit); }
// How long ago this machine's clock showed `stamp`.
constexpr Duration age_of(Stamp stamp, Time now) {
  return std::max<std::int16_t>(0, static_cast<std::int16_t>(stamp_of(now) - stamp)) * kStampUnit;
}

class Path {
 public:
  explicit Path(Duration first_rtt) : rtt_(first_rtt), rtt_min_(first_rtt) {}

  // A report came. `echo` is this end's clock as the neighbour reckoned it, by its echo().
  void on_report(Time now, Stamp stamp, std::optional<Stamp> echo);
  // A data packet came. Returns the seconds that it spent in queues. `rate` is a rate that the path is known to carry.
  double on_data(Time now, Stamp stamp, double rate);
  // The queue has not gone for so long that the path itself must have changed, or someone else keeps it full.
  void accept_as_base(double seconds);

  // The stamp that a message arriving just now would carry: all that was sent earlier has arrived or is lost.
  [[nodiscard]] std::optional<Stamp> echo(Time now) const;
  [[nodiscard]] Duration rtt() const { return rtt_; }
  [[nodiscard]] Duration rtt_min() const { return rtt_min_; }
  // Whether round trips of the last few seconds show that the neighbour is on a local network. One is no proof, since a
  // stamp from before a pause can pass for a new one.
  [[nodiscard]] bool is_local(Time now) const { return now - earlier_local_at_ < kLocalLasts; }
  // The seconds that the latest report spent in queues on its way here, if that was lately.
  [[nodiscard]] std::optional<double> report_queue(Time now) const {
    return now - heard_at_ < 2s ? std::optional(report_excess_ * to_seconds(kStampUnit)) : std::nullopt;
  }
  // Whether the latest round trip was that of a local network.
  [[nodiscard]] bool was_local() const { return was_local_; }
  // A round trip is that if it is under this.
  [[nodiscard]] Duration local_rtt_limit() const;
  // Whether is_local needs another round trip soon, if it is to hold.
  [[nodiscard]] bool needs_local_proof(Time now) const { return now - earlier_local_at_ > kLocalLasts / 3; }
  // Typical difference in delay between one data packet and the next, in seconds.
  [[nodiscard]] double jitter() const { return jitter_; }

 private:
  // Clocks drift apart, so what a stamp showed of the neighbour's clock is forgotten after this long.
  static constexpr Duration kClockLife = 10s;
  static constexpr Duration kLocalLasts = 3s;

  [[nodiscard]] bool knows_clock(Time now) const { return now - heard_at_ < kClockLife; }
  int note_transit(Time now, Stamp stamp);

  Duration rtt_, rtt_min_;
  Time heard_at_ = kLongAgo;
  Time local_at_ = kLongAgo, earlier_local_at_ = kLongAgo;                 // the latest two short round trips
  Stamp transit_ = 0;                                                      // arrival less stamp, of the latest message
  Stamp transit_base_ = 0;                                                 // the least since the clock has been known
  int data_excess_min_ = INT16_MAX, data_excess_ = 0, report_excess_ = 0;  // over the base, in stamp units
  double jitter_ = 0;
  int samples_ = 0;
  bool was_local_ = false;
};

}  // namespace kestrel::rate
