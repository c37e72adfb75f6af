// Counts and times the data packets of one inbound flow. It draws no conclusions.
#pragma once

#include <array>
#include <vector>

#include "net/rate/feedback.hpp"

namespace kestrel::rate {

class Meter {
 public:
  // Each has its own anchor.
  enum class Reader : std::uint8_t { receiver, sender };

  void add(Time now, const Label& label, double bytes);
  // From now on, a missing packet is late and not lost.
  void expect_stream() { streamed_ = true; }
  Sample take(Time now, Reader reader);
  // Since the last call. They are in the totals, but say nothing of the rate.
  double take_lost_in_outages() { return std::exchange(lost_in_outages_, 0); }

  // For how long a missing packet is waited for, which is no time at all unless packets overtake each other.
  [[nodiscard]] Duration patience() const { return streamed_ ? kStreamLateness : from_seconds(patience_); }
  // The packets that are waited for.
  [[nodiscard]] std::size_t overtaken() const {
    return std::ranges::count_if(open_, [](const Open& it) { return !it.label; });
  }

 private:
  // A packet that is missing, or that came after one that still is.
  struct Open {
    Time missed_at;
    std::optional<Label> label;
  };

  // From the first packet of a batch to its latest.
  struct Span {
    double bytes = 0, seconds = 0;
  };

  void drop_stale_anchors(Time now);
  void time_batch(Time now, const Label& label, double bytes);
  void settle(Time now);
  void count(const std::optional<Label>& label);
  [[nodiscard]] double link() const;

  Totals totals_;
  std::vector<Open> open_;  // from totals_.settled on
  std::array<std::optional<Anchor>, 2> anchors_;
  Time arrived_at_ = kLongAgo, backlog_until_ = kLongAgo;
  Anchor top_;  // the packet with the highest number
  double patience_ = 0, lost_in_outages_ = 0;
  bool streamed_ = false;

  bool last_arrived_ = false;  // of the settled packets
  Stamp skew_stamp_ = 0;
  int skew_ = 0;  // of that batch, so far

  Label batch_first_;
  Time batch_arrived_at_ = kLongAgo;
  bool batch_timed_ = false;
  std::array<double, 15> batch_rates_{};
  std::size_t batches_timed_ = 0;
  Span latest_, spanned_;       // of that batch, and of those before it, which fade
  double longest_seconds_ = 0;  // of those
};

}  // namespace kestrel::rate
