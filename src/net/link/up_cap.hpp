// The operator's --up: the one account of all that leaves over the metered link.
#pragma once

#include <cstdint>
#include <deque>

#include "core/base/time.hpp"

namespace kestrel::link {

// Data and reports wait for their turn. Upkeep, which is all else, goes ahead of both. What does not fit of it is
// dropped, and repeated like anything that the network loses. No 20 s hold over 2% more than the rate allows.
// Data also waits to keep each 10 s so, since at a low rate one packet is more than that 2%.
class UpCap {
 public:
  static constexpr double kBurstSecondsMax = 0.1;  // of the rate, that data may take at once

  // Without a rate, in bytes a second, nothing waits and all fits.
  void set_rate(double rate);

  // When the next may leave, which is `now` or earlier if it may leave at once.
  // To ask for data also makes the others leave it a share of the rate for a while.
  Time data_ready_at(Time now);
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
  // What has lately been sent.
  struct Window {
    struct Spent {
      Time until;  // it counts
      double bytes;
    };
    Duration length;
    std::deque<Spent> spent;
    double total = 0;

    void add(Time now, double bytes);
    // When it has room for so much more. An empty one has room for anything.
    [[nodiscard]] Time room_at(double bytes, double rate) const;
  };

  // `lead` is how many bytes may have gone ahead of the rate.
  [[nodiscard]] Time ready_at(Time now, double lead) const;
  [[nodiscard]] bool is_data_wanted(Time now) const;
  void pace(Time now, double bytes);

  double rate_ = 0;
  Debt all_, upkeep_, overdraft_;
  Time data_wanted_at_ = kLongAgo;
  Window window_{20s}, data_window_{10s};
};

}  // namespace kestrel::link
