// Every byte counts against --up and --down, unless its path is shown to be local at the time.
#include <numeric>

#include "net/rate/path.hpp"
#include "sim/matrix/run.hpp"
#include "tests/sim/fleets.hpp"

namespace kestrel::sim {
namespace {

double mbit_in(Simulation& fleet, std::uint32_t host) {
  return matrix::mbit_over(fleet, fleet.network().access(host).down, 20s);
}

TEST(CappedBroadcaster, StillServesItsNeighbours) {
  Scenario scenario = flat_fleet(1, 1, 10, 1, 0);
  scenario.payloads = true;
  scenario.multicast = Multicast::routed;
  scenario.sites.push_back({.name = "out of the beam", .link = {.multicast_loss_percent = 100}});
  scenario.hosts[1].site = 1;
  scenario.hosts[1].start_s = 5;
  scenario.hosts[0].broadcast_mbit = 2;
  scenario.hosts[0].up_cap_mbit = 1;
  scenario.deadline_s = 120;
  Simulation fleet(scenario);
  ASSERT_TRUE(fleet.prime());
  EXPECT_LT(matrix::mbit_over(fleet, fleet.network().access(0).up, 20s), 1.04);
  EXPECT_TRUE(fleet.finish());
}

// Either the source's --up or the laptop's --down is 2 Mbit/s, on a far faster link.
class ExemptSite : public testing::TestWithParam<bool> {
 protected:
  static Scenario pair(double delay_ms) {
    Scenario scenario = flat_fleet(1, 1, 40, 1000, 0);
    for (HostSpec& host : scenario.hosts) host.link.delay_ms = delay_ms, host.caps_exempt_site = true;
    (GetParam() ? scenario.hosts[0].up_cap_mbit : scenario.hosts[1].down_cap_mbit) = 2;
    return scenario;
  }
};

TEST_P(ExemptSite, EndsWhenALaptopMovesToALongLinkAndReturnsWithIt) {
  Simulation fleet(pair(1));
  ASSERT_TRUE(fleet.prime());
  EXPECT_GT(mbit_in(fleet, 1), 30);
  fleet.apply({.action = Action::set, .for_s = 85, .hosts = {1}, .to = {{&LinkSpec::delay_ms, 17}}});
  fleet.run_for(5s);
  for (int i = 0; i < 4; ++i) EXPECT_LT(mbit_in(fleet, 1), 2.04);
  fleet.run_for(10s);
  EXPECT_GT(mbit_in(fleet, 1), 30);
}

TEST_P(ExemptSite, IsNotWonByALabel) {
  Scenario scenario = pair(25);
  scenario.sites.push_back({.name = "other"});
  scenario.add_hosts(1, {.group = "far", .site = 1, .link = {.up_mbit = 0.02, .down_mbit = 0.02, .delay_ms = 150}});
  Simulation fleet(scenario);
  ASSERT_TRUE(fleet.prime());
  fleet.run_for(20s);
  EXPECT_LT(mbit_in(fleet, 1), 2.04);
}
INSTANTIATE_TEST_SUITE_P(UpOrDown, ExemptSite, testing::Bool());

TEST(ExemptMember, IsNotHeldBackByOneThatHasMoved) {
  Scenario scenario = flat_fleet(2, 1, 40, 1000, 0);
  for (HostSpec& host : scenario.hosts) host.link.delay_ms = 1, host.caps_exempt_site = true;
  scenario.hosts[2].down_cap_mbit = 1;
  scenario.hosts[0].link.up_mbit = 10;  // so that it wants the other as well
  Simulation fleet(scenario);
  ASSERT_TRUE(fleet.prime());
  fleet.run_for(5s);
  fleet.apply({.action = Action::set, .hosts = {1}, .to = {{&LinkSpec::delay_ms, 40}}});
  fleet.run_for(5s);
  EXPECT_GT(mbit_in(fleet, 2), 8);
  EXPECT_LT(matrix::mbit_over(fleet, fleet.network().access(1).up, 20s), 1.02);
}

TEST(SmallDown, LeavesRoomToFindAFasterHolder) {
  Scenario scenario = flat_fleet(2, 1, 10, 20, 0);
  scenario.hosts[2].down_cap_mbit = 0.072;
  Simulation fleet(scenario);
  ASSERT_TRUE(fleet.prime());
  fleet.apply({.action = Action::set, .hosts = {0}, .to = {{&LinkSpec::up_mbit, 0.016}}});
  fleet.apply({.action = Action::kill, .for_s = 20, .hosts = {1}});
  fleet.run_for(60s);
  EXPECT_GT(mbit_in(fleet, 2), 0.05);
}

TEST(Stamps, FromBeforeAPauseMakeNoPathShortOrLocal) {
  for (Duration age = 9s; age < 16s; age += 1s) {
    rate::Path path(300ms);
    for (Time now = Time{} + 100s; now < Time{} + 101s; now += 200ms) {
      path.on_report(now, 0, rate::stamp_of(now - age));
      EXPECT_EQ(path.rtt_min(), 300ms);
      EXPECT_FALSE(path.is_local(now));
    }
  }
}

TEST(SmallDown, HoldsHoweverManyHoldersThereAre) {
  for (const double cap : {0.032, 0.064, 0.2}) {
    Scenario scenario = flat_fleet(8, 1, 10, 20, 0);
    scenario.hosts[8].down_cap_mbit = cap;
    Simulation fleet(scenario);
    ASSERT_TRUE(fleet.prime());
    fleet.run_for(15s);
    const double share = (mbit_in(fleet, 8) + mbit_in(fleet, 8) + mbit_in(fleet, 8)) / 3 / cap;
    EXPECT_THAT(share, testing::AllOf(testing::Gt(0.85), testing::Lt(1.02))) << cap;
  }
}

TEST(SmallUp, HoldsForReportsAndStillLetsThePeerFetch) {
  Scenario scenario = flat_fleet(3, 1, 100, 1000);
  scenario.hosts[3].up_cap_mbit = 0.064;
  Simulation fleet(scenario);
  ASSERT_TRUE(fleet.prime());
  fleet.run_for(5s);
  EXPECT_LT(matrix::mbit_over(fleet, fleet.network().access(3).up, 20s), 1.02 * 0.064);
  EXPECT_GT(mbit_in(fleet, 3), 30);
}

// Children that wait too long for their turn give the source up, and each leaves one more segment unfinished.
TEST(SmallUp, LetsASourcesChildrenFinishWhatTheyBegin) {
  Scenario scenario = flat_fleet(1, 8, 4, 20, 20);
  scenario.sites[0].labelled = false;
  scenario.hosts[0].up_cap_mbit = 0.5;
  constexpr double kSeeds = 3, kBytesThatArrive = 0.5e6 / 8 * 0.8 * 120;
  double share = 0;
  for (scenario.seed = 1; scenario.seed <= 3; ++scenario.seed) {
    Simulation fleet(scenario);
    ASSERT_TRUE(fleet.prime());
    fleet.run_for(120s);
    share += static_cast<double>(fleet.host(1).status().bundles.at(0).decoded_bytes) / kBytesThatArrive / kSeeds;
  }
  EXPECT_GT(share, 0.75);
}

// The most that a host sends in any 20 s of the next two minutes.
double most_mbit_out(Simulation& fleet, std::uint32_t host) {
  std::vector<double> seconds(120);
  for (double& mbit : seconds) mbit = matrix::mbit_over(fleet, fleet.network().access(host).up, 1s);
  double most = 0;
  for (auto from = seconds.begin(); from + 20 <= seconds.end(); ++from)
    most = std::max(most, std::accumulate(from, from + 20, 0.0) / 20);
  return most;
}

TEST(SmallUp, HoldsFromTheStartAmongManyHolders) {
  for (const double cap : {0.008, 0.016, 0.064}) {
    Scenario scenario = flat_fleet(24, 1, 2, 4);
    scenario.hosts[24].up_cap_mbit = cap;
    Simulation fleet(scenario);
    ASSERT_TRUE(fleet.prime());
    EXPECT_LE(most_mbit_out(fleet, 24), 1.02 * cap);
    EXPECT_EQ(fleet.host(24).share(), 1) << cap;
    // It has not taken its cap for a narrow path, on which it would have needed more and smaller symbols.
    EXPECT_LE(fleet.host(24).tally().packets.innovative, 1.005 * 4e6 / scenario.bundle.geometry.symbol_bytes) << cap;
  }
}

// Outsiders keep its cap full, so whatever it sends to the idle members without counting comes on top.
TEST(SmallUp, HoldsForALaptopThatHasMovedAwayFromItsIdleSite) {
  constexpr double kCap = 0.016;
  Scenario scenario = flat_fleet(24, 0, 20, 200, 0);
  for (HostSpec& host : scenario.hosts) host.link.delay_ms = 1, host.caps_exempt_site = true, host.up_cap_mbit = kCap;
  scenario.sites.push_back({.name = "other"});
  scenario.add_hosts(6, {.group = "far", .site = 1, .link = {.up_mbit = 20, .down_mbit = 20, .delay_ms = 200}});
  Simulation fleet(scenario);
  ASSERT_TRUE(fleet.prime());
  fleet.run_for(2min);
  EXPECT_GT(most_mbit_out(fleet, 0), 1.02 * kCap);
  fleet.apply({.action = Action::set, .for_s = 150, .hosts = {0}, .to = {{&LinkSpec::delay_ms, 40}}});
  fleet.run_for(25s);
  EXPECT_LE(most_mbit_out(fleet, 0), 1.02 * kCap);
  fleet.run_for(1min);
  EXPECT_GT(most_mbit_out(fleet, 0), 1.02 * kCap);
}

// While they lack a holder, their short messages to each other would fill the cap.
TEST(SmallUp, LeavesRoomToMeetASourceThatHasRestarted) {
  Scenario scenario = flat_fleet(1, 12, 4, 4);
  for (HostSpec& host : std::span(scenario.hosts).subspan(1)) host.up_cap_mbit = 0.008;
  for (scenario.seed = 1; scenario.seed <= 2; ++scenario.seed) {
    Simulation fleet(scenario);
    ASSERT_TRUE(fleet.prime());
    fleet.run_for(2s);
    fleet.apply({.action = Action::kill, .for_s = 60, .hosts = {0}});
    fleet.run_for(6min);
    for (std::uint32_t host = 1; host <= 12; ++host) EXPECT_EQ(fleet.host(host).share(), 1) << scenario.seed;
  }
}

TEST(SmallUp, LetsLongMessagesOutAmongShortOnesThatWouldFillIt) {
  link::UpCap cap;
  cap.set_rate(1000);
  int long_ones = 0, bytes = 0;
  for (int tick = 0; tick < 10'000; ++tick) {  // 200 s
    const int size = tick % 7 == 0 ? 1200 : 50;
    if (!cap.admit_upkeep(Time{} + tick * 20ms, size)) continue;
    bytes += size;
    long_ones += tick > 1000 && size == 1200 ? 1 : 0;
  }
  EXPECT_GT(long_ones, 10);
  EXPECT_LT(bytes, 0.65 * 1000 * 200);
}

TEST(SmallUp, HoldsForASourceThatACrowdDials) {
  Scenario scenario = flat_fleet(1, 30, 2, 0.05);
  scenario.hosts[0].up_cap_mbit = 0.016;
  Simulation fleet(scenario);
  ASSERT_TRUE(fleet.prime());
  EXPECT_LE(most_mbit_out(fleet, 0), 1.02 * 0.016);
  fleet.run_for(3min);
  for (std::uint32_t host = 1; host <= 30; ++host) EXPECT_EQ(fleet.host(host).share(), 1) << host;
}

}  // namespace
}  // namespace kestrel::sim
