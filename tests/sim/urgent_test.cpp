// An urgent bundle beside another that is on a cast. All times are virtual.
#include "sim/engine/real_content.hpp"
#include "tests/sim/channel.hpp"

namespace kestrel::sim {
namespace {

constexpr std::uint64_t kUrgentBytes = 3'000'000;

bool all_have(Simulation& fleet, const std::string& name) {
  return std::ranges::all_of(fleet.hosts(), [&](const Host& host) {
    return std::ranges::any_of(host.status().bundles, [&](const node::BundleStatus& bundle) {
      return bundle.head->name == name && bundle.phase == node::Phase::complete;
    });
  });
}

// It is published 3 s after the other bundle.
double urgent_seconds(double other_mb, std::uint64_t seed) {
  Scenario scenario = one_channel(8, other_mb);
  scenario.payloads = true;
  scenario.seed = seed;
  Simulation fleet(scenario);
  EXPECT_TRUE(fleet.prime());
  fleet.run_for(3s);
  Random random(seed);
  auto& office = dynamic_cast<DiskStorage&>(fleet.host(0).storage());
  EXPECT_TRUE(dynamic_cast<RealContent&>(fleet.content())
                  .publish(office, "orders", make_tree({.bytes = kUrgentBytes}, random), {}, 1));
  const Time published = fleet.now();
  EXPECT_TRUE(fleet.run_until(published + 60s, [&] { return all_have(fleet, "orders"); }));
  const double seconds = to_seconds(fleet.now() - published);
  EXPECT_TRUE(fleet.run_until(published + 120s, [&] { return all_have(fleet, RealContent::kName); }));
  return seconds;
}

TEST(Urgent, TakesTheChannelFromAnotherBundlesCast) {
  double alone = 0, beside = 0;
  for (const std::uint64_t seed : {1, 2, 3}) {
    alone += urgent_seconds(1, seed);
    beside += urgent_seconds(16, seed);
  }
  EXPECT_LT(beside, 1.25 * alone);
}

}  // namespace
}  // namespace kestrel::sim
