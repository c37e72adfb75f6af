#include "sim/netem/trace.hpp"

#include <algorithm>
#include <cassert>
#include <cmath>
#include <numeric>

namespace kestrel::netem {

Trace::Trace(const std::vector<std::uint32_t>& packets, std::vector<Duration> delays)
    : packets_before_(packets.size() + 1), delays_(std::move(delays)) {
  std::inclusive_scan(packets.begin(), packets.end(), packets_before_.begin() + 1);
  assert(packets_before_.back() > 0);
}

ExactTime Trace::work_by(ExactTime time) const {
  double whole_steps = 0;
  const double part = std::modf(time / kRateStep, &whole_steps);
  const auto [laps, step] = std::div(static_cast<std::int64_t>(whole_steps), std::ssize(packets_before_) - 1);
  const double packets = packets_before_[step] + part * (packets_before_[step + 1] - packets_before_[step]);
  return laps * length() + packets * packet_work();
}

ExactTime Trace::time_of(ExactTime work) const {
  const double all_packets = work / packet_work();
  const double packets = std::fmod(all_packets, packets_before_.back());
  const double laps = std::round((all_packets - packets) / packets_before_.back());
  const auto step = std::ranges::upper_bound(packets_before_, packets) - packets_before_.begin() - 1;
  const double part = (packets - packets_before_[step]) / (packets_before_[step + 1] - packets_before_[step]);
  return laps * length() + (step + part) * kRateStep;
}

Duration Trace::delay_at(Duration time) const {
  return delays_.empty() ? Duration{} : delays_[time % length() / kDelayStep % delays_.size()];
}

}  // namespace kestrel::netem
