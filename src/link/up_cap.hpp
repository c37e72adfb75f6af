// The operator's --up: the one account of all that leaves over the metered link.
#pragma once

#include <cstdint>
#include <deque>

#include "base/time.hpp"

namespace kestrel::link {

// Data and reports wait for their turn. Upkeep, which is all else, goes ahead of both. What does not fit of it is
// dropped, and repeated like anything that the network loses. No 20 s hold over 2% more than the rate allows.
class UpCap {
 public:
  static constexpr double kBurstSecondsMax = 0.1;  // of the rate, that data may take at once

  // Without a rate, in bytes a second, nothing waits and all fits.
  void set_rate(double rate);

  // When the next may leave, which is `now` or earlier if it may leave at once.
  // To ask for data also makes the others leave it a share of the rate for a while.
  Time data_ready_at(Time now) { return data_wanted_at_ = now, ready_at(now, 0); }
  [[nodiscard]] Time report_ready_at(Time now) const { return ready_at(now, kReportLeadSeconds * rate_); }
  // Of the rate, the most that reports may take in the long run. A peer's own download depends on them.
  [[nodiscard]] double report_share(Time now, bool fetching) const;
  void spend(Time now, double bytes);
  // Whether so much upkeep may leave now. If so, it is spent.
  bool admit_upkeep(Time now, double bytes);

 private:
  static constexpr double kReportLeadSeconds = 0.2;

  // Bytes that the rate has yet to make up for.
  struct Debt {
    Time at = kLongAgo;
    double bytes = 0;
    [[nodiscard]] double left(Time now, double rate) const { return bytes - rate * to_seconds(now - at); }
  };
  struct Spent {
    Time until;  // it counts
    double bytes;
  };

  // `lead` is how many bytes may have gone ahead of the rate.
  [[nodiscard]] Time ready_at(Time now, double lead) const;
  // When the window has room for so much more. An empty one has room for anything.
  [[nodiscard]] Time room_at(double bytes) const;
  [[nodiscard]] bool is_data_wanted(Time now) const;
  void pace(Time now, double bytes);

  double rate_ = 0;
  Debt all_, upkeep_;
  Time data_wanted_at_ = kLongAgo;
  std::deque<Spent> window_;
  double window_bytes_ = 0;
};

}  // namespace kestrel::link
