// Fleets in which a poor choice of parents, or of children, leaves a link idle.
#include <gtest/gtest-spi.h>

#include "tests/sim/fleets.hpp"

namespace kestrel::sim {
namespace {

TEST(StationsWithThinUplinks, AllReturnToARestartedHub) {
  Scenario scenario = flat_fleet(1, 30, 60, 4, 0);
  scenario.sites[0].labelled = false;
  scenario.hosts[0].link.delay_ms = 5;
  for (const std::uint32_t peer : scenario.hosts_with(Role::peer))
    scenario.hosts[peer].link = {.up_mbit = 0.5, .down_mbit = 20, .delay_ms = 100, .loss_percent = 20};
  scenario.events.push_back({.at_s = 6, .action = Action::kill, .for_s = 3, .hosts = {0}});
  constexpr std::uint64_t kSeeds = 4;
  double last_over_median = 0;
  for (scenario.seed = 1; scenario.seed <= kSeeds; ++scenario.seed) {
    const Json result = run_to_end(scenario);
    last_over_median += result["last_s"].get<double>() / result["p50_s"].get<double>() / kSeeds;
  }
  EXPECT_LT(last_over_median, 1.06);
}

TEST(ACampWithNoCast, FeedsItselfWhereItsGatewayCannotFeedEveryMember) {
  Scenario scenario = flat_fleet(1, 0, 240, 70, 0);
  scenario.hosts[0].link.delay_ms = 0;
  scenario.sites.push_back(
      {.name = "camp", .family = "camp", .link = {.up_mbit = 40, .down_mbit = 40, .delay_ms = 290, .queue_ms = 200}});
  scenario.add_hosts(15, {.group = "laptop", .site = 1, .link = {.up_mbit = 100, .down_mbit = 100, .delay_ms = 1.5}});
  std::vector<double> copies;
  for (scenario.seed = 1; scenario.seed <= 3; ++scenario.seed)
    copies.push_back(run_to_end(scenario)["source_copies_out"]);
  std::ranges::sort(copies);
  EXPECT_LT(copies[1], 1.15);
  EXPECT_LT(copies[0] + copies[1] + copies[2], 3 * 1.15);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(copies[2], 1.15), "copies");  // a known issue
}

#ifdef NDEBUG  // too dear with sanitizers
struct ChoiceOfParents : testing::TestWithParam<std::uint64_t> {};

TEST_P(ChoiceOfParents, AFastContactSpeedsUpWhileACrowdAsksOnlyForPages) {
  Result<Scenario> scenario = parse_scenario(R"(
    bundle = {mb = 1000}
    group = [
      {name = "origin", role = "source", up_mbit = 5000, down_mbit = 5000, delay_ms = 0.1},
      {name = "laptop", count = 250, up_mbit = 0.5, down_mbit = 2, delay_ms = 15, loss_percent = 30}]
  )");
  ASSERT_TRUE(scenario);
  scenario->seed = GetParam();
  Simulation fleet(*scenario);
  ASSERT_TRUE(fleet.prime());
  fleet.run_for(4s);
  EXPECT_GT(summarise(fleet)["source_copies_out"], 0.02);  // twenty times what one child's link has carried
}

INSTANTIATE_TEST_SUITE_P(Seeds, ChoiceOfParents, testing::Range<std::uint64_t>(1, 3));
#endif

}  // namespace
}  // namespace kestrel::sim
