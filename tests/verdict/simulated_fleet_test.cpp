// The verdict on real peers, on a modelled network that loses three packets in ten.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "fleet/verdict/assessment.hpp"
#include "sim/engine/fleets.hpp"
#include "sim/engine/simulation.hpp"

namespace kestrel::verdict {
namespace {

using testing::Contains;
using testing::ElementsAre;

constexpr std::uint32_t kOffice = 0, kWatcher = 1, kLaptop = 2, kMachines = 9;

class SimulatedFleet : public testing::TestWithParam<std::uint64_t> {
 protected:
  static sim::Scenario scenario() {
    sim::Scenario made = sim::flat_fleet(1, kMachines - 1, 10, 2);
    made.seed = GetParam();
    return made;
  }

  void SetUp() override {
    ASSERT_TRUE(fleet.prime());
    for (const sim::Host& host : fleet.hosts()) everyone.roster.push_back({host.spec().name});
  }

  Assessment look(const Goal& goal) {
    fleet.host(kWatcher).watch(fleet.now());
    fleet.run_for(250ms);
    return assess(fleet.host(kWatcher).view(), goal);
  }
  // The first look for which that holds, or else the last of five minutes.
  Assessment look_until(const Goal& goal, auto&& holds) {
    const Time limit = fleet.now() + 5min;
    Assessment all = look(goal);
    while (!holds(all) && fleet.now() < limit) all = look(goal);
    return all;
  }
  bool comes_to(Verdict verdict, const Goal& goal) {
    return look_until(goal, [&](const Assessment& all) { return all.verdict == verdict; }).verdict == verdict;
  }
  void switch_off(std::uint32_t host) { fleet.host(host).kill(fleet.now()); }

  sim::Simulation fleet{scenario()};
  Goal everyone;
};

TEST_P(SimulatedFleet, GetsAGoOnlyOnceEveryMachineHasFinished) {
  ASSERT_TRUE(comes_to(Verdict::go, everyone));
  for (const sim::Host& host : fleet.hosts()) EXPECT_LE(host.reached.completed, fleet.now()) << host.spec().name;

  everyone.roster.push_back({"never switched on"});
  const Assessment all = look(everyone);
  EXPECT_EQ(all.verdict, Verdict::no_go);
  EXPECT_THAT(all.missing, ElementsAre(everyone.roster.back()));
}

TEST_P(SimulatedFleet, CountsAMachineThatIsOffOnlyForTheVersionThatItHad) {
  ASSERT_TRUE(comes_to(Verdict::go, everyone));
  switch_off(kLaptop);
  fleet.run_for(1min);
  const Assessment packed = look_until(everyone, [](const Assessment& all) { return all.off.machines == 1; });
  EXPECT_EQ(packed.verdict, Verdict::go);
  EXPECT_GE(packed.off.longest, 30s);
  EXPECT_EQ(look({.roster = everyone.roster, .live = true}).verdict, Verdict::no_go);

  fleet.publish();
  const Assessment updated = look_until({.expected = kMachines - 1}, [](const Assessment& all) {
    return all.versions.at(0).number == 2 && all.fleet.verified == kMachines - 1;
  });
  EXPECT_THAT(updated.reasons, ElementsAre(Reason::silent_peer_not_ready));
  EXPECT_THAT(look(everyone).reasons, Contains(Reason::too_few));
  fleet.host(kLaptop).start_at(fleet.now());
  EXPECT_TRUE(comes_to(Verdict::go, everyone));
}

TEST_P(SimulatedFleet, AWatcherThatWasSuspendedCountsAgain) {
  ASSERT_TRUE(comes_to(Verdict::go, everyone));
  fleet.host(kWatcher).pause_until(fleet.now() + 25s);
  fleet.run_for(10s);
  fleet.publish();
  fleet.run_for(15s + 1ms);
  EXPECT_EQ(assess(fleet.host(kWatcher).view(), everyone).verdict, Verdict::counting);
  const Assessment next = look_until(everyone, [](const Assessment& all) { return all.verdict == Verdict::go; });
  EXPECT_EQ(next.verdict, Verdict::go);
  EXPECT_EQ(next.versions.at(0).number, 2);
}

TEST_P(SimulatedFleet, IsUnconfirmedWhileItIsCutOffFromThePublisher) {
  ASSERT_TRUE(comes_to(Verdict::go, everyone));
  switch_off(kOffice);
  ASSERT_TRUE(comes_to(Verdict::unconfirmed, everyone));
  EXPECT_EQ(look({.roster = everyone.roster, .version = 1}).verdict, Verdict::go);
  fleet.host(kOffice).start_at(fleet.now());
  EXPECT_TRUE(comes_to(Verdict::go, everyone));
}

INSTANTIATE_TEST_SUITE_P(Seeds, SimulatedFleet, testing::Range<std::uint64_t>(1, 6));

// A known issue. Seeds take about 70 s, and at first give over ten times that.
TEST(TimeLeft, IsNotYetRightEarlyOnThinLinks) {
  constexpr double kTrueSecondsMax = 90;
  sim::Simulation fleet(sim::flat_fleet(1, 40, 1, 3));
  ASSERT_TRUE(fleet.prime());
  double longest = 0;
  for (int second = 0; second < 6; ++second, fleet.run_for(1s)) {
    fleet.host(kOffice).watch(fleet.now());
    longest = std::max(longest, assess(fleet.host(kOffice).view(), {}).fleet.seconds_left.value_or(0));
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(longest, 4 * kTrueSecondsMax), "longest");
}

}  // namespace
}  // namespace kestrel::verdict
