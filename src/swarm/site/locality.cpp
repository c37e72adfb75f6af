#include "swarm/site/locality.hpp"

#include <algorithm>
#include <vector>

namespace kestrel::site {
namespace {

constexpr Duration kNearRtt = 25ms, kLanRtt = 10ms;
constexpr int kEdgeRatio = 2;  // of the closest outsider's round trip to a typical member's
constexpr std::size_t kNearbyMax = 4096, kSlowSiteMin = 3;
// With a shared label, the limit lies between these.
constexpr Duration kLabelledRttMin = 50ms, kLabelledRttMax = 150ms;
constexpr Duration kDoubtfulRtt = 300ms;  // queues are not taken to hide more than this

}  // namespace

void Locality::add_sample(const std::string& label, Duration rtt_min) {
  std::optional<Duration>& closest = label == label_ ? member_rtt_ : outside_rtt_;
  closest = std::min(closest.value_or(rtt_min), rtt_min);
  met_distant_namesake_ |= label == label_ && rtt_min >= kDoubtfulRtt;
}

// One that is much further than the closest peer lies behind a link.
Duration Locality::unlabelled_limit() const {
  const Duration closest = std::min(member_rtt_.value_or(kNearRtt), outside_rtt_.value_or(kNearRtt));
  return std::clamp(closest * 3 / 2, kLanRtt, kNearRtt);
}

bool Locality::is_near(const std::string& label, Duration rtt_min, bool vouched_for) const {
  // If even the outside has this label, the whole fleet probably does.
  const bool means_nothing = met_distant_namesake_ && !outside_rtt_ && label == label_;
  if (!labelled() || label.empty() || means_nothing) return rtt_min < unlabelled_limit();
  if (!may_be_near(label, rtt_min)) return false;
  const Duration close = std::clamp(outside_rtt_.value_or(0s) / 3, kLabelledRttMin, kLabelledRttMax);
  // A queue on either's uplink can hide how close they are, so another member's word counts too. It can add to a site
  // but not found one, or one peer's bad measurement would bind all its neighbours for good.
  return rtt_min < close || (vouched_for && (!heard_.empty() || (member_rtt_ && *member_rtt_ < close)));
}

void Locality::find_edge(std::span<const Sample> neighbours) {
  has_edge_ = true;
  if (labelled() && outside_rtt_) return;
  std::vector<Duration> inside;
  Duration outside = Duration::max();
  for (const auto& [label, rtt_min] : neighbours) {
    if (is_near(label, rtt_min, false)) {
      inside.push_back(rtt_min);
    } else {
      outside = std::min(outside, rtt_min);
    }
  }
  if (inside.empty()) return;
  // One or two that are too far for a cable are more likely the next boxes of a chain than a slow local network.
  if (!labelled() && inside.size() < kSlowSiteMin && std::ranges::min(inside) >= kLanRtt) {
    has_edge_ = false;
    return;
  }
  const auto median = inside.begin() + std::ssize(inside) / 2;
  std::ranges::nth_element(inside, median);
  has_edge_ = outside / kEdgeRatio > *median;
}

void Locality::add_nearby(const link::Address& address) {
  if (nearby_.size() == kNearbyMax) nearby_.clear();
  nearby_.insert(address);
}

void Locality::add_heard(const link::Address& address) {
  if (heard_.size() == kNearbyMax) heard_.clear();
  heard_.insert(address);
}

bool Locality::is_on_lan(const link::Address& address, Duration rtt_min) const {
  return rtt_min < kLanRtt && nearby_.contains(address);
}

bool Locality::may_be_near(const std::string& label, Duration rtt_min) const {
  return label == label_ && rtt_min < kDoubtfulRtt;
}

}  // namespace kestrel::site
