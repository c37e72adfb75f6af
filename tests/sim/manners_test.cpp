// Caps, sharing a link, falling silent and coming back. All times are virtual.
#include "tests/sim/fleets.hpp"

namespace kestrel::sim {
namespace {

// What a queue takes in the coming seconds.
double mbit_over(Simulation& fleet, const MeteredQueue& queue, Duration duration) {
  const std::uint64_t before = queue.traffic.bytes;
  fleet.run_for(duration);
  return static_cast<double>(queue.traffic.bytes - before) * 8e-6 / to_seconds(duration);
}

class Caps : public testing::TestWithParam<std::tuple<double, double>> {  // Mbit/s, and percent lost
 protected:
  // Of the host that `limit` caps, on links four times as fast. Host 0 is the only source, so all want more of it.
  static double share_of_cap(std::uint32_t host, double HostSpec::*limit, MeteredQueue Network::Access::*way) {
    const auto [cap, loss] = GetParam();
    Scenario scenario = flat_fleet(1, 5, 4 * cap, 30 * cap, loss);
    scenario.hosts[host].*limit = cap;
    Simulation fleet(scenario);
    EXPECT_TRUE(fleet.prime());
    fleet.run_for(10s);
    return mbit_over(fleet, fleet.network().access(host).*way, 20s) / cap;
  }
};

TEST_P(Caps, UpHoldsWithinTwoPercent) {
  EXPECT_NEAR(share_of_cap(0, &HostSpec::up_cap_mbit, &Network::Access::up), 1, 0.02);
}

TEST_P(Caps, UpHoldsOnAPeerThatIsFetchingToo) {
  EXPECT_LE(share_of_cap(2, &HostSpec::up_cap_mbit, &Network::Access::up), 1.02);
}

TEST_P(Caps, DownHoldsWithinTwoPercent) {
  EXPECT_NEAR(share_of_cap(2, &HostSpec::down_cap_mbit, &Network::Access::down), 1, 0.02);
}

INSTANTIATE_TEST_SUITE_P(Rates, Caps, testing::Combine(testing::Values(1.0, 5.0), testing::Values(0.0, 30.0)));

TEST(CapsOnAFastLink, HoldOverEveryTenSecondsHoweverLow) {
  for (const double cap : {0.032, 0.3, 3.0}) {
    Scenario scenario = flat_fleet(1, 1, 1000, 40 * cap, 0);
    for (HostSpec& host : scenario.hosts) host.link.delay_ms = 0.1;
    scenario.hosts[0].up_cap_mbit = cap;
    Simulation fleet(scenario);
    ASSERT_TRUE(fleet.prime());
    const double grain = 2 * link::kDatagramBytesMax * 8e-6 / 10;  // a whole datagram at each end of the 10 s
    for (int i = 0; i < 6; ++i) {
      EXPECT_LE(mbit_over(fleet, fleet.network().access(0).up, 10s), 1.02 * cap + grain) << cap;
    }
    EXPECT_GT(mbit_over(fleet, fleet.network().access(0).up, 60s), 0.95 * cap) << cap;
  }
}

TEST(CapsInASite, LeaveItsOwnTrafficAloneOnRequest) {
  for (const bool exempt : {false, true}) {
    Scenario scenario = flat_fleet(1, 1, 40, 60);
    for (HostSpec& host : scenario.hosts) {
      host.link.delay_ms = 1, host.up_cap_mbit = host.down_cap_mbit = 4, host.caps_exempt_site = exempt;
    }
    Simulation fleet(scenario);
    ASSERT_TRUE(fleet.prime());
    fleet.run_for(3s);
    EXPECT_NEAR(mbit_over(fleet, fleet.network().access(1).down, 10s), exempt ? 40 : 4, exempt ? 4 : 0.08);
  }
}

TEST(Neighbourliness, ATcpFlowKeepsAThirdOfACleanLink) {
  for (const double queue_ms : {20.0, 100.0, 1000.0}) {
    Scenario scenario = flat_fleet(3, 3, 100, 200, 0);
    scenario.sites.push_back(
        {.name = "camp", .link = {.up_mbit = 10, .down_mbit = 20, .delay_ms = 20, .queue_ms = queue_ms}});
    scenario.add_hosts(2, {.group = "other", .role = Role::bystander, .link = scenario.hosts[0].link});
    for (HostSpec& host : scenario.hosts) host.link.delay_ms = 2;
    for (const std::uint32_t host : {3, 4, 5, 7}) scenario.hosts[host].site = 1;
    scenario.flows = {{.from = 6, .to = 7, .start_s = 5}};
    Simulation fleet(scenario);
    ASSERT_TRUE(fleet.prime());
    fleet.run_for(10s);
    EXPECT_GT(mbit_over(fleet, fleet.network().access(7).down, 20s), 20.0 / 3) << queue_ms;
  }
}

// Sources outside, then a peer and a bystander behind a clean 20 Mbit/s link, then a bystander outside.
Scenario camp_with_bystanders(std::uint32_t sources, double queue_ms) {
  Scenario scenario = flat_fleet(sources, 1, 100, 200, 0);
  scenario.sites.push_back(
      {.name = "camp", .link = {.up_mbit = 10, .down_mbit = 20, .delay_ms = 20, .queue_ms = queue_ms}});
  scenario.add_hosts(2, {.group = "other", .role = Role::bystander, .link = scenario.hosts[0].link});
  for (HostSpec& host : scenario.hosts) host.link.delay_ms = 2;
  scenario.hosts[sources].site = scenario.hosts[sources + 1].site = 1;
  return scenario;
}

// Sources, the queue in ms, and how many seconds after the peer TCP starts.
class BesideTcp : public testing::TestWithParam<std::tuple<std::uint32_t, double, double>> {};

TEST_P(BesideTcp, APeerKeepsAQuarterOfTheLinkAndLeavesAThird) {
  const auto [sources, queue_ms, later_s] = GetParam();
  const std::uint32_t peer = sources, browser = sources + 1;
  Scenario scenario = camp_with_bystanders(sources, queue_ms);
  scenario.hosts[peer].start_s = std::max(0.0, -later_s);
  scenario.flows = {{.from = browser + 1, .to = browser, .start_s = std::max(0.0, later_s)}};
  Simulation fleet(scenario);
  ASSERT_TRUE(fleet.prime());
  fleet.run_for(30s);
  EXPECT_GT(mbit_over(fleet, fleet.network().access(peer).down, 30s), 20.0 / 4);
  EXPECT_GT(mbit_over(fleet, fleet.network().access(browser).down, 30s), 20.0 / 3);
}

INSTANTIATE_TEST_SUITE_P(Orders, BesideTcp,
                         testing::Combine(testing::Values(1U, 3U), testing::Values(100.0, 1000.0),
                                          testing::Values(-10.0, 0.0, 5.0)));

TEST(Recovery, APathThatBecomesLongerIsNotTakenForTcpsQueue) {
  for (const double delay_ms : {80.0, 300.0}) {
    Simulation fleet(camp_with_bystanders(1, 1000));
    ASSERT_TRUE(fleet.prime());
    fleet.run_for(5s);
    fleet.apply({.action = Action::set, .hosts = {0}, .to = {{&LinkSpec::delay_ms, delay_ms}}});
    fleet.run_for(20s);
    EXPECT_GT(mbit_over(fleet, fleet.network().access(1).down, 10s), 18) << delay_ms;
  }
}

TEST(Neighbourliness, AFinishedFleetIsNearlySilentYetHearsOfANewVersionWithinTenSeconds) {
  Simulation fleet(flat_fleet(3, 70, 10, 0.5));
  ASSERT_TRUE(fleet.prime() && fleet.finish());
  fleet.run_for(1min);
  EXPECT_LT(mbit_over(fleet, fleet.network().access(10).up, 1min), 0.004);
  fleet.publish();
  EXPECT_TRUE(fleet.run_until(fleet.now() + 10s, [&] {
    return std::ranges::all_of(fleet.hosts(),
                               [](const Host& host) { return host.status().bundles.at(0).head->number == 2; });
  }));
}

// The speed of useful packets over the 2 s from `after`, as a share of what it was before the upset.
double speed_after(const EventSpec& upset, Duration after) {
  Simulation fleet(flat_fleet(3, 5, 20, 100));
  EXPECT_TRUE(fleet.prime());
  const auto gain = [&] {
    const double before = fleet.host(5).share();
    fleet.run_for(2s);
    return fleet.host(5).share() - before;
  };
  fleet.run_for(5s);
  const double usual = gain();
  fleet.apply(upset);
  fleet.run_for(from_seconds(upset.for_s.value_or(0)) + after);
  return gain() / usual;
}

TEST(Recovery, FullSpeedReturnsWithinThreeSecondsOfAnOutage) {
  for (const double seconds : {1.0, 5.0, 20.0, 100.0}) {
    EXPECT_GT(speed_after({.action = Action::cut, .for_s = seconds, .hosts = {5}}, 3s), 0.9) << seconds;
  }
}

// The queue is shorter than the delay that a budget aims at, so only its drops show that it is full.
TEST(Recovery, AShortQueueStopsOverflowingAfterASpellOfLoss) {
  Scenario scenario = flat_fleet(3, 1, 400, 400, 0);
  scenario.hosts[3].link.down_mbit = 40;
  scenario.hosts[3].link.queue_ms = 10;
  for (scenario.seed = 1; scenario.seed <= 3; ++scenario.seed) {
    Simulation fleet(scenario);
    ASSERT_TRUE(fleet.prime());
    fleet.run_for(10s);
    fleet.apply({.action = Action::set, .for_s = 2, .hosts = {3}, .to = {{&LinkSpec::loss_percent, 50}}});
    ASSERT_TRUE(fleet.finish());
    EXPECT_LT(summarise(fleet)["dropped_percent"].get<double>(), 10) << scenario.seed;
  }
}

// An update begins with a trickle of lists, which brings few packets to learn the new loss from.
TEST(Recovery, AnUpdateDoesNotCrawlOverLinksThatWereCleanLastTime) {
  Scenario scenario = flat_fleet(1, 6, 40, 40, 0);
  scenario.payloads = true;
  scenario.bundle.files = 1000;
  for (scenario.seed = 1; scenario.seed <= 3; ++scenario.seed) {
    Simulation fleet(scenario);
    ASSERT_TRUE(fleet.prime() && fleet.finish());
    fleet.apply({.action = Action::set, .hosts = {1, 2, 3, 4, 5, 6}, .to = {{&LinkSpec::loss_percent, 30}}});
    const Time published_at = fleet.now();
    fleet.publish();
    ASSERT_TRUE(fleet.finish());
    EXPECT_LT(to_seconds(fleet.now() - published_at), 6) << scenario.seed;
  }
}

TEST(Recovery, ARestartedPeerReceivesAgainWithinFiveSeconds) {
  EXPECT_GT(speed_after({.action = Action::kill, .for_s = 2, .hosts = {5}}, 3s), 0.5);
}

}  // namespace
}  // namespace kestrel::sim
