// The capacity bound on each kind of link. Every bundle is 80 Mbit.
#include "sim/engine/bound.hpp"

#include <gtest/gtest.h>

#include "tests/sim/wires.hpp"

namespace kestrel::sim {
namespace {

using Settings = std::vector<std::string>;

std::string text_of(const Bound& bound) { return fmt::format("{:.2f} s: {}", bound.seconds, bound.cut); }
Bounds bounds_of(const Scenario& scenario) {
  return {scenario, {scenario.bundle.bytes, scenario.hosts_with(Role::source)}};
}
std::string bound(const Settings& settings, std::string_view toml = kTwoSites) {
  return text_of(bounds_of(must(parse_scenario(toml, settings))).fleet());
}
// Ten peers that lose a fifth, on a channel of 10 Mbit/s behind a fast link.
std::string radio_bound(Settings settings) {
  settings.insert(settings.begin(),
                  {"camp.down_mbit=100", "camp.medium_mbit=10", "peer.count=10", "peer.loss_percent=20"});
  return bound(settings);
}

TEST(Bound, GrantsAPolicerItsFirstBucket) {
  EXPECT_EQ(bound({"camp.policer=true", "camp.queue_ms=500"}), "7.50 s: a site's downlink");
}

TEST(Bound, FollowsARecordingFromItsStartingPoint) {
  Scenario scenario = must(parse_scenario(kTwoSites));
  std::vector<std::uint32_t> packets(10'000, 0);
  packets.resize(20'000, 1);  // ten seconds of nothing, and ten at twice the mean
  scenario.sites[0].recording = {std::make_shared<netem::Trace>(packets, std::vector<Duration>{}), 3s};
  EXPECT_EQ(text_of(bounds_of(scenario).fleet()), "11.00 s: a site's downlink");
}

TEST(Bound, ChargesAMediumForEachPacketAndNotForWiredHosts) {
  EXPECT_EQ(radio_bound({}), "100.00 s: a site's shared medium");
  EXPECT_EQ(radio_bound({"camp.packet_us=120"}), "110.00 s: a site's shared medium");
  EXPECT_EQ(radio_bound({"peer.wired=true"}), "2.00 s: a peer's downlink");
}

TEST(Bound, TakesTheBestSplitOfMulticastAndUnicast) {
  EXPECT_EQ(radio_bound({"multicast=true", "camp.multicast_mbit=5"}), "20.00 s: a site's shared medium");
  EXPECT_EQ(radio_bound({"multicast=true", "camp.multicast_loss_percent=50"}), "20.00 s: a site's shared medium");
  EXPECT_EQ(radio_bound({"multicast=true", "camp.dtim_ms=100", "camp.multicast_mbit=5"}),
            "20.00 s: a site's shared medium");
  for (const char* useless :
       {"camp.multicast_mbit=0.5", "camp.multicast_loss_percent=100", "camp.multicast_to_unicast=true"}) {
    EXPECT_EQ(radio_bound({"multicast=true", useless}), "100.00 s: a site's shared medium") << useless;
  }
  // One copy comes in by unicast, a different tenth to each, and each then lacks nine tenths.
  EXPECT_EQ(radio_bound({"multicast=site"}), "19.00 s: a site's shared medium");
}

TEST(Bound, CastsForThoseWhoHearWellAndSendsTheRestToOneWhoDoesNot) {
  const Channel channel{.unicast_s = 1, .multicast_s = 2, .multicast_survival = 1};
  EXPECT_NEAR(least_airtime_s(channel, {{1.0, 5}, {0.25, 1}}), 2 + 0.75 / 0.25, 1e-9);
}

TEST(Bound, GivesUnicastTheAirThatBeaconsLeave) {
  // Half a copy waits for 100 beacons after the first. Meanwhile the air carries it, and half a copy for each of 19.
  const Channel channel{.unicast_s = 1, .multicast_s = 1, .multicast_survival = 1, .beacons = 202, .beacon_s = 0.1};
  EXPECT_NEAR(least_airtime_s(channel, {{1.0, 19}}), 10, 1e-9);
}

TEST(Bound, ChargesTwiceForWhatStationsSendEachOther) {
  // In 16 s, four copies come from outside. The other six go twice.
  EXPECT_NEAR(least_airtime_s({.unicast_s = 1, .outside_copies_per_s = 0.25}, {{1.0, 10}}), 16, 1e-9);
}

TEST(Bound, LosesARoutedCastAtASiteOnlyWhenAllItsHostsDo) {
  EXPECT_EQ(bound({"peer.loss_percent=50"}), "16.00 s: a site's downlink");
  EXPECT_EQ(bound({"peer.loss_percent=50", "multicast=true"}), "10.67 s: a site's downlink");
}

TEST(Bound, CrossesEachLevelOfARegionOnce) {
  EXPECT_EQ(bound({"valley.loss_percent=50", "team.loss_percent=20"}, kRegions), "40.00 s: a site's downlink");
  EXPECT_EQ(bound({"team.count=10", "team.up_mbit=0.5"}, kRegions), "80.00 s: all sites' uplinks");
  EXPECT_EQ(bound({"team.count=10", "team.up_mbit=0.5", "multicast=true"}, kRegions), "16.00 s: a site's downlink");
}

TEST(Bound, CountsNoRelayingByOneWaySitesAndOnlyTheHopBeforeInAChain) {
  constexpr std::string_view kBeam = R"(
bundle = { mb = 10 }
multicast = true
site = [{ name = "hq", up_mbit = 4 }, { name = "camp", count = 3, up_mbit = 2, loss_percent = 50 }]
group = [{ name = "source", role = "source", site = "hq", up_mbit = 100, down_mbit = 100 },
         { name = "peer", site = "camp", up_mbit = 100, down_mbit = 100 }]
)";
  EXPECT_EQ(bound({"camp.up_mbit=1"}, kBeam), "26.67 s: the other sites' uplinks");
  EXPECT_EQ(bound({"camp.one_way=true"}, kBeam), "40.00 s: the other sites' uplinks");
  EXPECT_EQ(bound({"chain=sites"}, kBeam), "80.00 s: the other sites' uplinks");
}

TEST(Bound, SendsACopyFromTheDialableHostsThroughEachPortChangingNat) {
  const Settings fleet{"camp.down_mbit=0", "peer.count=50", "peer.loss_percent=20"};
  const auto with = [&](const std::string& nat) {
    Settings settings = fleet;
    settings.push_back(nat);
    return bound(settings);
  };
  EXPECT_EQ(with("peer.nat=port_changing"), "25.00 s: the dialable hosts' uplinks");
  EXPECT_EQ(with("peer.nat=ordinary"), "2.00 s: a peer's downlink");
  EXPECT_EQ(with("camp.nat=port_changing"), "2.00 s: a peer's downlink");
}

TEST(Bound, OfAPeersOwnPathLeavesOutTheCutsThatNeedManyCopies) {
  Scenario scenario = must(parse_scenario(kTwoSites, {"source.up_mbit=2", "peer.up_mbit=1", "peer.count=16"}));
  scenario.hosts[3].link.down_mbit = 2;
  const Bounds bounds = bounds_of(scenario);
  EXPECT_EQ(text_of(bounds.fleet()), "64.00 s: all hosts' uplinks");
  EXPECT_EQ(text_of(bounds.own(2)), "20.00 s: the sources' uplinks");
  EXPECT_EQ(text_of(bounds.own(3)), "40.00 s: a peer's downlink");
}

}  // namespace
}  // namespace kestrel::sim
