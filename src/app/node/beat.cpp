#include "app/node/beat.hpp"

namespace kestrel::node {
namespace {

constexpr Duration kRestMin = 2ms;      // the loop takes shorter ones by itself
constexpr Duration kMemberRest = 20ms;  // as often as it looks at its own timer
// A request waits for a beat at each end, so a rest is a small share of the round trip.
constexpr int kRestsInRoundTrip = 4, kRestsInHurriedRoundTrip = 16;
constexpr double kPacketsMax = 256;  // each way. More would gain nothing, and outgrow the cache
// A beat looks at every neighbour, which must leave a hub time for its packets.
constexpr Duration kRestForEachNeighbour = 6us;

}  // namespace

Duration Beat::rest_for(const Flow& flow, double rate) {
  if (rate < rate::kPacketBytes) return {};
  const Duration rest =
      std::min({flow.burst, from_seconds(std::min(rate::kBurstMax, kPacketsMax * rate::kPacketBytes / rate)),
                flow.round_trip / (flow.hurried ? kRestsInHurriedRoundTrip : kRestsInRoundTrip)});
  return rest > kRestMin ? rest : Duration{};
}

void Beat::rest(Time now) {
  const fetch::Downlink& downlink = fetcher_.downlink();
  const double rate = std::max(downlink.through(), uploader_.through());
  std::optional<Duration> rest;
  const auto allow_for = [&](const Flow& flow) {
    rest = std::min(rest.value_or(Duration::max()), rest_for(flow, rate));
  };

  const bool hurried = std::ranges::any_of(assembler_.assemblies(), [&](const assemble::Assembly& assembly) {
    return assembly.wanting() && (assembly.wants_pages() || fetcher_.transfer(assembly.slot).ending);
  });
  for (const fetch::Parent& parent : fetcher_.parents()) {
    if (parent.active())
      allow_for({from_seconds(downlink.intake(parent.near).burst()), parent.path().rtt_min(), hurried});
  }
  sleep_max_ = Duration::max();
  uploader_.for_each_served([&](const serve::Child& child) {
    if (child.uploads.empty()) return;
    if (child.outflow.rest() > 0s) sleep_max_ = std::min(sleep_max_, child.outflow.rest());
    allow_for({child.outflow.rest(), child.path().rtt_min(), child.uploads.front().request.eager});
  });
  // A member of a cast reports by its own timer, and has nothing else to be prompt about.
  const bool follows_cast = std::ranges::any_of(assembler_.assemblies(), [](const assemble::Assembly& assembly) {
    return assembly.wanting() && (assembly.on_cast.near || assembly.on_cast.far);
  });
  const Duration least = static_cast<int>(fetcher_.parents().size()) * kRestForEachNeighbour;
  next_ = now + std::max(rest.value_or(follows_cast && !hurried ? kMemberRest : Duration{}),
                         rest && least > kRestMin ? std::min(least, kMemberRest) : Duration{});
}

}  // namespace kestrel::node
