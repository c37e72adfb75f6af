// Paths that silently drop full-size packets get narrow symbols, and lose next to nothing by it.
#include <gtest/gtest-spi.h>

#include "tests/sim/channel.hpp"

namespace kestrel::sim {
namespace {

EventSpec narrowing(double at_s, std::uint32_t host, double mtu) {
  return {.at_s = at_s, .action = Action::set, .hosts = {host}, .to = {{&LinkSpec::mtu, mtu}}};
}

Json run_narrowing(double at_s, std::uint64_t seed) {
  Scenario scenario = flat_fleet(1, 1, 20, 40);
  scenario.seed = seed;
  scenario.events = {narrowing(at_s, 1, 1200)};
  return run_to_end(scenario);
}

// Finding out takes some seconds, whatever the size. In slices, each symbol would take 2.04 times its length at this
// loss.
TEST(NarrowPath, CostsNoMoreBytesAtHeavyLossWheneverItNarrows) {
  for (const double at_s : {0, 8}) {
    std::vector<double> times;
    for (std::uint64_t seed = 1; seed <= 9; ++seed) {
      const Json result = run_narrowing(at_s, seed);
      const auto check = [&] { EXPECT_LT(result["source_copies_out"], 1.7) << at_s << " " << seed; };
      if (at_s == 8 && seed == 2) {  // a known issue, of about one seed in sixty
        EXPECT_NONFATAL_FAILURE(check(), "source_copies_out");
        EXPECT_LT(result["source_copies_out"], 2.04);
      } else {
        check();
      }
      times.push_back(result["last_over_bound"]);
    }
    std::ranges::sort(times);
    EXPECT_LT(times[times.size() / 2], 1.28) << at_s;
  }
}

TEST(NarrowPath, ThatIsNarrowFromTheStartCostsNoSeedMuchTime) {
  for (const std::uint64_t seed : {2, 4, 6}) EXPECT_LT(run_narrowing(0, seed)["last_over_bound"], 1.3) << seed;
}

// Known to be slow, which one seed in six shows. The segments that are open are finished in slices.
TEST(NarrowPath, ThatNarrowsUnderWayStillCostsSomeSeedsMuchTime) {
  double time = 0;
  for (std::uint64_t seed = 1; seed < 100 && time < 1.3; seed += 2) time = run_narrowing(8, seed)["last_over_bound"];
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(time, 1.3), "time");
}

// Its short messages arrive, so it seems to hear requests and to ignore them.
TEST(NarrowPath, GetsNoParentAccused) {
  struct Accusations final : Tap {
    void on_event(Time /*now*/, Host& /*host*/, const node::Event& event) override {
      count += std::holds_alternative<node::CulpritEvent>(event) ? 1 : 0;
    }
    int count = 0;
  } accusations;
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    Scenario scenario = flat_fleet(3, 1, 20, 60, 35);
    for (HostSpec& host : scenario.hosts) host.link.delay_ms = 50;
    scenario.seed = seed;
    scenario.events = {narrowing(0, 0, 1000), narrowing(0, 1, 1000)};
    Simulation fleet(scenario);
    fleet.host(3).taps.push_back(&accusations);
    ASSERT_TRUE(fleet.prime() && fleet.finish());
  }
  EXPECT_EQ(accusations.count, 0);
}

TEST(NarrowPath, PeersBehindSuchPathsStillRecode) {
  Scenario scenario = flat_fleet(1, 8, 20, 12);
  for (HostSpec& host : scenario.hosts) host.link.mtu = 1280;
  EXPECT_GT(run_to_end(scenario)["recoded_share"], 0.15);
}

TEST(NarrowPath, SavedPacketsOfEitherSizeCountAfterThePathHasChanged) {
  for (const auto& [before, after] : {std::pair{1500, 1200}, {1200, 1500}}) {
    Scenario scenario = flat_fleet(1, 1, 0.25, 0.5);
    scenario.bundle.segment_groups = 20;
    scenario.hosts[1].link.mtu = before;
    Trial trial(scenario);
    trial.begin();
    const auto status = [&] { return trial.fleet.host(1).status().bundles.at(0); };
    while (trial.fleet.host(1).status().bundles.empty() || status().saved_bytes < 250'000) trial.fleet.run_for(1s);
    ASSERT_EQ(status().decoded_bytes, 0);
    trial.fleet.apply({.action = Action::power, .for_s = 1, .hosts = {1}});
    trial.fleet.apply(narrowing(0, 1, after));
    trial.fleet.run_for(2s);
    expect_settles(trial);
    EXPECT_LE(status().packets.innovative, 250'000 / (before == 1200 ? code::kNarrowSymbolBytes : 1376) + 1) << before;
  }
}

// A known issue. Each fetches two thirds of the one segment alone, and then the source goes.
TEST(NarrowPath, PartsOfASegmentInTwoSizesDoNotYetAddUp) {
  const auto finish_between_them = [](double second_mtu) {
    Scenario scenario = flat_fleet(1, 2, 0.25, 0.5, 0);
    scenario.bundle.segment_groups = 20;
    scenario.hosts[2].link.mtu = second_mtu;
    Simulation fleet(scenario);
    EXPECT_TRUE(fleet.prime());
    for (const std::uint32_t laptop : {2, 1}) {
      fleet.network().reaches = [=](std::uint32_t from, std::uint32_t to) { return from + to == laptop; };
      EXPECT_TRUE(fleet.run_until(fleet.now() + 5min, [&] { return fleet.host(laptop).share() > 0.7; }));
    }
    fleet.host(0).kill(fleet.now());
    fleet.network().reaches = {};
    fleet.host(1).set_contacts({fleet.network().address(2)});
    fleet.run_for(10min);
    return fleet.host(1).reached.completed != kNever && fleet.host(2).reached.completed != kNever;
  };
  EXPECT_TRUE(finish_between_them(1500));
  const bool finished = finish_between_them(1200);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(finished), "finished");
}

// The index's pages have full symbols, and must get there too.
TEST(NarrowPath, ALanOfThemStillHasACast) {
  Scenario scenario = one_channel(12, 20);
  scenario.payloads = true;
  scenario.bundle.files = 200;
  for (HostSpec& host : scenario.hosts) host.link.mtu = 1280;
  EXPECT_LT(last_s(scenario), 1.8 * one_copy_s(scenario));
}

// They hear its ticks, which are short.
TEST(NarrowPath, AFewBehindThemLeaveAWideCast) {
  for (const double at_s : {0, 5}) {
    Scenario scenario = one_channel(8, 80, 0);
    scenario.events = {narrowing(at_s, 1, 1280), narrowing(at_s, 2, 1280)};
    Simulation fleet(scenario);
    ASSERT_TRUE(fleet.prime());
    fleet.run_for(from_seconds(at_s + 10));
    const double share = fleet.host(1).share();
    ASSERT_EQ(fleet.host(3).status().bundles.at(0).cast, cast::Part::member);
    fleet.run_for(15s);
    EXPECT_GT(fleet.host(1).share(), share + 0.01) << at_s;
  }
}

// They still hear its ticks.
TEST(NarrowPath, LaptopsLeaveACastWhoseDataNoLongerReachesThem) {
  Scenario scenario = one_channel(6, 60, 10);
  scenario.sites[0].link.medium_mbit = 0;
  scenario.hosts[0].link.up_mbit = kChannelMbit;
  for (const std::uint32_t laptop : {6, 5, 4}) scenario.events.push_back(narrowing(11, laptop, 1280));
  for (scenario.seed = 1; scenario.seed <= 3; ++scenario.seed)
    EXPECT_LT(last_s(scenario), 1.5 * one_copy_s(scenario, 10)) << scenario.seed;
}

// A narrow cast can add nothing to the segments that the wide one left open.
TEST(NarrowPath, ThatNarrowsForAllDuringACastLeavesNoLongTail) {
  Scenario scenario = one_channel(6, 60, 10);
  scenario.sites[0].link.medium_mbit = 0;
  scenario.hosts[0].link.up_mbit = kChannelMbit;
  for (std::uint32_t laptop = 1; laptop <= 6; ++laptop) scenario.events.push_back(narrowing(11, laptop, 1280));
  for (scenario.seed = 1; scenario.seed <= 4; ++scenario.seed)
    EXPECT_LT(last_s(scenario), 1.8 * one_copy_s(scenario, 10)) << scenario.seed;
}

TEST(NarrowPath, ACampBehindOneStillTakesOneCopyAndCastsIt) {
  Scenario scenario = flat_fleet(1, 12, 100, 48, 10);
  scenario.multicast = Multicast::site;
  scenario.sites = {
      {}, {.name = "camp", .link = {.up_mbit = 10, .down_mbit = 10, .delay_ms = 50, .mtu = 1280, .medium_mbit = 30}}};
  for (HostSpec& host : scenario.hosts) host.link.delay_ms = 2, host.site = host.role == Role::peer ? 1 : 0;
  const Json result = run_to_end(scenario);
  EXPECT_LT(result["site_copies_max"], 1.5);
  EXPECT_LT(result["last_over_bound"], 1.5);
}

}  // namespace
}  // namespace kestrel::sim
