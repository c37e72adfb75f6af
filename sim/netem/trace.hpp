// A recording of a link whose rate, and perhaps whose delay, change with time.
#pragma once

#include <cstdint>
#include <vector>

#include "net/netem/link.hpp"

namespace kestrel::netem {

// Only the shape of the rate is kept, so that any mean can be given to it. *Work* is what the link has carried, counted
// as the time that its mean rate would take. Times are from the recording's beginning, and it repeats for ever.
class Trace {
 public:
  static constexpr Duration kRateStep = 1ms, kDelayStep = 10ms;

  // How many packets could cross in each kRateStep, at least one in all, and the delay in each kDelayStep, if any.
  Trace(const std::vector<std::uint32_t>& packets, std::vector<Duration> delays);

  [[nodiscard]] Duration length() const { return kRateStep * (std::ssize(packets_before_) - 1); }
  [[nodiscard]] ExactTime work_by(ExactTime time) const;
  // When the link goes on from this much work. That is the end of any outage in which it stood there.
  [[nodiscard]] ExactTime time_of(ExactTime work) const;
  [[nodiscard]] Duration delay_at(Duration time) const;

 private:
  [[nodiscard]] ExactTime packet_work() const { return ExactTime{length()} / packets_before_.back(); }

  std::vector<std::uint32_t> packets_before_;  // each step, and the end
  std::vector<Duration> delays_;
};

}  // namespace kestrel::netem
