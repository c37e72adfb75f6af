// Media, regions, chains of sites and multicast, with bare datagrams.
#include <gmock/gmock.h>

#include "tests/sim/wires.hpp"

namespace kestrel::sim {
namespace {

using testing::ElementsAre;

const link::Address kGroup = link::Address::v4(239U << 24 | 1, 7400);

// How many datagrams each host gets.
std::vector<std::size_t> cast(Wires& wires, std::uint32_t from, int count = 1, std::uint8_t hop_limit = 8) {
  std::vector<std::size_t> counts;
  for (const auto& arrivals : wires.deliver(from, kGroup, count, hop_limit)) counts.push_back(arrivals.size());
  return counts;
}

TEST(Medium, ChargesEachPacketItsCost) {
  Wires wires({"camp.medium_mbit=10", "camp.packet_us=60"});
  EXPECT_EQ(wires.send(2, 3, 10).back(), 100us + 10 * 1060us + 4ms + 200us);
}

TEST(Medium, IsSkippedByAWiredHostOnlyOnItsWayToAndFromOtherSites) {
  Wires wires({"camp.medium_mbit=1", "peer.wired=true"});
  EXPECT_EQ(wires.send(0, 2).size() + wires.send(2, 0).size(), 2);
  EXPECT_EQ(wires.network.site(0).medium.traffic.packets, 0);
  wires.send(2, 3);
  EXPECT_EQ(wires.network.site(0).medium.traffic.packets, 1);
}

TEST(Site, ThatIsOneWayHearsAndCannotAnswer) {
  Wires wires({"camp.one_way=true", "multicast=true"});
  EXPECT_EQ(wires.send(0, 2).size(), 1);
  EXPECT_EQ(wires.send(2, 3).size(), 1);
  EXPECT_TRUE(wires.send(2, 0).empty());
  EXPECT_THAT(cast(wires, 0), ElementsAre(0, 1, 1, 1));
  EXPECT_THAT(cast(wires, 2), ElementsAre(0, 0, 0, 1));
}

TEST(Site, AndHostTakeTheKeysOfPolicersAndSlots) {
  Wires policed({"camp.policer=true", "camp.queue_ms=50"});
  EXPECT_EQ(policed.send(0, 2).at(0), 100us + 43ms + 200us);
  EXPECT_NEAR(policed.send(0, 2, 100).size(), 60, 1);  // its bucket, and 10 ms of its rate
  Wires slotted({"source.slot_ms=60", "camp.down_mbit=0", "peer.down_mbit=1e6"});
  const std::vector<Duration> times = slotted.send(0, 2, 601);  // 60 ms from the first to the last
  EXPECT_NEAR(to_seconds(times.back() - times.front()), 0.06, 1e-5);
  EXPECT_NEAR(to_seconds(times[1] - times[0]), 0, 1e-5);
}

TEST(Region, AddsItsLinkOnlyToPathsThatEnterOrLeaveIt) {
  Wires wires({}, kRegions);
  const Duration hosts = 2 * (100us + 1ms), team_up = 5ms + 40ms, team_down = 1ms + 40ms;
  const Duration region_up = 10ms + 300ms, region_down = 2ms + 300ms;
  EXPECT_THAT(wires.send(1, 2), ElementsAre(hosts));
  EXPECT_THAT(wires.send(1, 3), ElementsAre(hosts + team_up + team_down));
  EXPECT_THAT(wires.send(0, 3), ElementsAre(hosts + region_down + team_down));
  EXPECT_THAT(wires.send(3, 0), ElementsAre(hosts + team_up + region_up));
  EXPECT_THAT(wires.send(1, 8), ElementsAre(hosts + team_up + region_up + region_down + team_down));
}

TEST(Region, LosesPacketsAtEachLevelAndOnceAtTheTop) {
  std::vector<std::string> settings{"valley.loss_percent=50", "team.loss_percent=20"};
  for (const char* owner : {"valley", "team", "source", "peer"})
    settings.push_back(owner + std::string(".queue_ms=1e5"));
  Wires wires(settings, kRegions);
  wires.patience = 45s;
  EXPECT_NEAR(wires.send(1, 3, 4000).size(), 4000 * 0.8 * 0.8, 100);
  EXPECT_NEAR(wires.send(0, 3, 4000).size(), 4000 * 0.5 * 0.8, 100);
  EXPECT_NEAR(wires.send(3, 0, 4000).size(), 4000 * 0.8 * 0.5, 100);
  EXPECT_NEAR(wires.send(1, 8, 4000).size(), 4000 * 0.8 * 0.5 * 0.8, 100);
}

TEST(Chain, OfSitesJoinsOnlyAdjacentOnes) {
  Wires wires({"chain=sites"}, kRegions);
  for (const auto& [from, to] : {std::pair{0, 2}, {1, 2}, {2, 4}, {4, 1}}) EXPECT_EQ(wires.send(from, to).size(), 1);
  for (const auto& [from, to] : {std::pair{0, 3}, {2, 5}, {5, 2}}) EXPECT_TRUE(wires.send(from, to).empty());
}

TEST(Multicast, GoesAsFarAsTheScenarioAndItsHopLimitAllow) {
  Wires none;
  EXPECT_THAT(cast(none, 2), ElementsAre(0, 0, 0, 0));
  Wires site({"multicast=site"});
  EXPECT_THAT(cast(site, 2), ElementsAre(0, 0, 0, 1));
  Wires routed({"multicast=true"});
  EXPECT_THAT(cast(routed, 2), ElementsAre(1, 1, 0, 1));
  EXPECT_THAT(cast(routed, 2, 1, 1), ElementsAre(0, 0, 0, 1));
}

TEST(Multicast, UsesEachLinkAndMediumOnce) {
  for (const std::uint32_t sender : {0, 1}) {
    Wires wires({"multicast=true", "team.medium_mbit=10"}, kRegions);
    std::vector<std::size_t> everyone_else(9, 1);
    everyone_else[sender] = 0;
    EXPECT_EQ(cast(wires, sender), everyone_else);
    for (std::uint32_t index = 0; index < 7; ++index) {  // two regions, four teams and headquarters
      const Site& site = wires.network.site(index);
      EXPECT_EQ(site.up.traffic.packets + site.down.traffic.packets, 1) << index;
      EXPECT_EQ(site.medium.traffic.packets, index < 2 ? 0 : 1) << index;
    }
  }
}

TEST(Multicast, IsLostByAWholeSiteAtItsLinkAndByEachHostAlone) {
  const auto counts = [](const std::string& loss) {
    Wires wires({"multicast=true", "camp.queue_ms=2000", loss});
    return cast(wires, 0, 900);
  };
  const auto at_link = counts("camp.loss_percent=30");
  EXPECT_EQ(at_link[1], 900);
  EXPECT_NEAR(at_link[2], 630, 50);
  EXPECT_EQ(at_link[2], at_link[3]);
  for (const char* loss : {"peer.loss_percent=30", "camp.multicast_loss_percent=30"}) {
    const auto at_hosts = counts(loss);
    EXPECT_NEAR(at_hosts[2], 630, 50);
    EXPECT_NEAR(at_hosts[3], 630, 50);
    EXPECT_NE(at_hosts[2], at_hosts[3]);
  }
}

TEST(Multicast, TakesAirtimeAtItsOwnRateEvenWhereItNeverArrives) {
  Wires slow({"multicast=site", "camp.medium_mbit=100", "camp.multicast_mbit=5"});
  EXPECT_EQ(slow.deliver(2, kGroup, 10)[3].back().took, 100us + 10 * 2ms + 4ms + 200us);
  Wires deaf({"multicast=site", "camp.medium_mbit=100", "camp.multicast_loss_percent=100"});
  EXPECT_THAT(cast(deaf, 2, 10), ElementsAre(0, 0, 0, 0));
  EXPECT_EQ(deaf.network.site(0).medium.traffic.packets, 10);
  EXPECT_EQ(deaf.send(2, 3).size(), 1);
}

TEST(Multicast, WaitsForTheNextBeaconAndUnicastDoesNot) {
  Wires wires({"multicast=site", "camp.medium_mbit=100", "camp.dtim_ms=100"});
  const Duration direct = wires.send(2, 3).at(0);
  EXPECT_LT(direct, 5ms);
  const Duration first = wires.deliver(2, kGroup)[3].at(0).took - direct;
  EXPECT_THAT(first, testing::AllOf(testing::Gt(0ms), testing::Lt(100ms)));
  wires.wait(30ms);
  EXPECT_EQ(wires.deliver(2, kGroup)[3].at(0).took - direct, (first + 70ms) % 100ms);
}

TEST(Multicast, BeyondWhatABeaconLetsGoIsDroppedAndTheRestPassesAShortQueue) {
  Wires wires({"multicast=site", "peer.up_mbit=10000", "camp.medium_mbit=20", "camp.queue_ms=5", "camp.dtim_ms=300"});
  EXPECT_THAT(cast(wires, 2, 200), ElementsAre(0, 0, 0, 128));
  const Traffic& traffic = wires.network.site(0).medium.traffic;
  EXPECT_EQ(traffic.dropped_bytes * 128, traffic.bytes * 72);
}

TEST(AccessPoint, CarriesAStationsPacketTwiceAndOneFromOutsideOnce) {
  Wires wires({"multicast=site", "camp.medium_mbit=100", "camp.multicast_mbit=5", "camp.access_point=true"});
  const Traffic& traffic = wires.network.site(0).medium.traffic;
  const Duration direct = wires.send(2, 3).at(0);
  EXPECT_EQ(traffic.packets, 2);
  EXPECT_EQ(wires.deliver(2, kGroup)[3].at(0).took, direct - 100us + 2ms);
  EXPECT_EQ(traffic.packets, 4);
  wires.send(0, 3);
  EXPECT_EQ(traffic.packets, 5);
}

TEST(Multicast, ThatIsTurnedIntoUnicastCostsACopyForEachAndHasNoPenaltiesOfItsOwn) {
  Wires wires({"multicast=true", "peer.count=5", "camp.medium_mbit=10", "camp.multicast_to_unicast=true",
               "camp.multicast_mbit=1", "camp.multicast_loss_percent=100", "camp.dtim_ms=100"});
  Duration last{};
  for (const auto& arrivals : wires.deliver(2, kGroup)) {
    for (const Wires::Arrival& arrival : arrivals) last = std::max(last, arrival.took);
  }
  EXPECT_EQ(last, 100us + 4 * 1ms + 4ms + 200us);
  EXPECT_THAT(cast(wires, 0), ElementsAre(0, 1, 1, 1, 1, 1, 1));
  EXPECT_THAT(cast(wires, 2), ElementsAre(1, 1, 0, 1, 1, 1, 1));
  EXPECT_EQ(wires.network.site(0).medium.traffic.packets, 4 + 5 + 5);
}

TEST(Multicast, StaysInsideANatAndRespectsPartitions) {
  Wires site_nat({"multicast=true", "camp.nat=true"});
  EXPECT_THAT(cast(site_nat, 2), ElementsAre(0, 0, 0, 1));
  Wires own_nats({"multicast=true", "peer.nat=true"});
  EXPECT_THAT(cast(own_nats, 2), ElementsAre(0, 0, 0, 0));
  EXPECT_THAT(cast(own_nats, 0), ElementsAre(0, 1, 0, 0));
  Wires parted({"multicast=true"});
  parted.network.reaches = [](std::uint32_t /*from*/, std::uint32_t to) { return to != 2; };
  EXPECT_THAT(cast(parted, 0), ElementsAre(0, 1, 0, 1));
}

}  // namespace
}  // namespace kestrel::sim
