#include "site/locality.hpp"

#include <algorithm>

namespace kestrel::site {
namespace {

constexpr Duration kNearRtt = 25ms, kDoubtfulRtt = 300ms;

}  // namespace

void Locality::add_sample(const std::string& label, Duration rtt_min) {
  Duration& closest = label == label_ ? member_rtt_ : outside_rtt_;
  closest = std::min(closest, rtt_min);
}

bool Locality::is_near(const std::string& label, Duration rtt_min, bool vouched_for) const {
  if (!labelled() || label.empty()) return rtt_min < kNearRtt;
  const Duration close = std::max(2 * kNearRtt, outside_rtt_ / 3);
  // A queue on either's uplink can hide how close they are, so another member's word counts too. It can add to a site
  // but not found one, or one peer's bad measurement would bind all its neighbours for good.
  return label == label_ && (rtt_min < close || (vouched_for && member_rtt_ < close));
}

bool Locality::may_be_near(const std::string& label, Duration rtt_min) const {
  return label == label_ && rtt_min < kDoubtfulRtt;
}

}  // namespace kestrel::site
