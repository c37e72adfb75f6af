#include "app/node/beat.hpp"

namespace kestrel::node {
namespace {

constexpr Duration kRestMin = 2ms;      // the loop takes shorter ones by itself
constexpr Duration kMemberRest = 20ms;  // as often as it looks at its own timer
// A request waits for a beat at each end, so a rest is a small share of the round trip.
constexpr int kRestsInRoundTrip = 4, kRestsInHurriedRoundTrip = 16;
// But with fewer packets than this a beat is mostly overhead, so it may wait for them for a small share of the time
// that its download still takes.
constexpr double kPacketsMin = 20, kRestsInTimeLeft = 500;
constexpr Duration kFlowing = 100ms;  // since its latest useful packet
constexpr double kPacketsMax = 256;   // each way. More would gain nothing, and outgrow the cache
// A beat looks at every neighbour, which must leave a hub time for its packets.
constexpr Duration kRestForEachNeighbour = 6us;
// A flow is reported on about once in so many packets, so grants need no renewing in between. With 64, a peer lost
// ground to TCP (journal/design/app/low-rates.md).
constexpr double kLullPackets = 24, kLullSecondsMax = 0.1, kLullsInTimeLeft = 200;

}  // namespace

Duration Beat::lull_for(double rate, double seconds_left) {
  const double packets = kLullPackets * rate::kPacketBytes / std::max(rate, 1.0);
  return from_seconds(std::min({packets, kLullSecondsMax, seconds_left / kLullsInTimeLeft}));
}

Duration Beat::rest_for(const Flow& flow, double rate, double seconds_left) {
  if (rate < rate::kPacketBytes) return {};
  const double packet = rate::kPacketBytes / rate;
  const Duration patience =
      flow.hurried ? flow.round_trip / kRestsInHurriedRoundTrip
                   : std::max(flow.round_trip / kRestsInRoundTrip,
                              from_seconds(std::min(kPacketsMin * packet, seconds_left / kRestsInTimeLeft)));
  const Duration rest = std::min({flow.burst, from_seconds(std::min(rate::kBurstMax, kPacketsMax * packet)), patience});
  return rest > kRestMin ? rest : Duration{};
}

void Beat::rest(Time now) {
  const fetch::Downlink& downlink = fetcher_.downlink();
  const double rate = std::max(downlink.through(), uploader_.through());
  double seconds_left = 0, seconds_done = 0;
  // On a shared channel, everybody's long bursts would meet in one queue. And a gateway that has just taken over must
  // find its link's rate.
  const bool starting =
      downlink.intake(false).starting() && std::ranges::any_of(fetcher_.parents(), [](const fetch::Parent& parent) {
        return !parent.near && parent.active();
      });
  if (!starting && now - assembler_.gained_at() < kFlowing && downlink.through() > 0 &&
      uploader_.admission().outlet(true).shared_link() < rate) {
    for (const assemble::Assembly& assembly : assembler_.assemblies()) {
      if (!assembly.wanting()) continue;
      seconds_left += static_cast<double>(assembly.bytes_to_fetch()) / downlink.through();
      seconds_done += static_cast<double>(assembly.useful_bytes) / downlink.through();
    }
  }
  std::optional<Duration> rest;
  const auto allow_for = [&](const Flow& flow) {
    rest = std::min(rest.value_or(Duration::max()), rest_for(flow, rate, seconds_left));
  };

  const bool hurried = std::ranges::any_of(assembler_.assemblies(), [&](const assemble::Assembly& assembly) {
    return assembly.wanting() && (assembly.wants_pages() || fetcher_.transfer(assembly.slot).ending);
  });
  // Early in a download, its parents and its rate are still being found. In a site, casts and duties must be prompt.
  const bool is_alone = std::ranges::none_of(fetcher_.parents(), &fetch::Parent::near);
  lull_ = is_alone && !hurried ? lull_for(rate, std::min(seconds_left, seconds_done)) : Duration{};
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
