// Situations from the field that need a fleet, or hours. All times are virtual.
#include "tests/sim/fleets.hpp"

namespace kestrel::sim {
namespace {

void run_until_share(Simulation& fleet, std::uint32_t host, double share) {
  EXPECT_TRUE(fleet.run_until(fleet.now() + 5min, [&] { return fleet.host(host).share() >= share; }));
}

// Either source could fill the peer's link alone, so losing one should cost only the time that it takes to notice.
TEST(Field, TheLastPiecesComeFromSomeoneElseIfTheirSenderTricklesOrFallsSilent) {
  Scenario scenario = flat_fleet(2, 1, 20, 20);
  scenario.hosts[2].link.down_mbit = 10;
  const double undisturbed = run_to_end(scenario)["last_s"];
  for (const EventSpec& mishap :
       {EventSpec{.action = Action::set, .to = {{&LinkSpec::up_mbit, 0.02}}}, EventSpec{.action = Action::kill}}) {
    for (const std::uint32_t source : {0U, 1U}) {
      Simulation fleet(scenario);
      ASSERT_TRUE(fleet.prime());
      run_until_share(fleet, 2, 0.95);
      EventSpec event = mishap;
      event.hosts = {source};
      fleet.apply(event);
      ASSERT_TRUE(fleet.finish());
      EXPECT_LE(fleet.seconds(fleet.host(2).reached.completed), undisturbed + 2) << source;
    }
  }
}

TEST(Field, AfterHoursAsleepDataFlowsWithinSecondsAndWithoutAFlood) {
  Simulation fleet(flat_fleet(2, 1, 10, 40));
  ASSERT_TRUE(fleet.prime());
  Host& laptop = fleet.host(2);
  run_until_share(fleet, 2, 0.3);
  fleet.apply({.action = Action::pause, .for_s = 3 * 3600, .hosts = {2}});
  fleet.run_for(3h - 1s);
  const double asleep = laptop.share();
  const std::uint64_t sent_before = laptop.tally().control_bytes_sent;
  fleet.run_for(6s);
  EXPECT_GT(laptop.share(), asleep + 0.02);
  EXPECT_LT(laptop.tally().control_bytes_sent - sent_before, 5 * 10e6 / 8 / 20);  // a twentieth of its uplink
}

TEST(Field, APeerFetchesNoFurtherAheadThanItsSlowDiskAllows) {
  Scenario scenario = flat_fleet(2, 1, 400, 600, 0);
  scenario.hosts[2].disk_mb_s = 5;
  Simulation fleet(scenario);
  ASSERT_TRUE(fleet.prime());
  for (int second = 1; second <= 15; ++second) {
    fleet.run_for(1s);
    EXPECT_LT(600 * fleet.host(2).share() - 5 * second, 100) << "MB wait in memory at second " << second;
  }
  EXPECT_GT(600 * fleet.host(2).share(), 0.9 * 5 * 15);
}

TEST(Field, NoPeerStragglesWhenEveryHostsNetworkStallsNowAndThen) {
  Scenario scenario = flat_fleet(3, 60, 10, 30);
  for (HostSpec& host : scenario.hosts) host.link.stall_ms = 40;
  const Json result = run_to_end(scenario);
  EXPECT_LE(result["last_s"].get<double>(), 1.06 * result["p50_s"].get<double>());
}

// A camp with no rate set, behind a clean 20 Mbit/s link whose queue holds a second.
TEST(Field, AnIdleSharedLinkIsUsedWithoutFillingItsQueue) {
  Scenario scenario = flat_fleet(3, 8, 100, 40, 0);
  scenario.sites.push_back({.name = "camp", .link = {.up_mbit = 10, .down_mbit = 20, .queue_ms = 1000}});
  for (HostSpec& host : std::span(scenario.hosts).last(8)) host.site = 1, host.link.delay_ms = 1;
  Simulation fleet(scenario);
  ASSERT_TRUE(fleet.prime() && fleet.finish());
  const Json camp = describe_sites(fleet)[1];
  EXPECT_GT(camp["down_use"], 0.75);
  EXPECT_LT(camp["down_wait_ms"], 100);
}

}  // namespace
}  // namespace kestrel::sim
