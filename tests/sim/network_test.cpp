// The network model, with bare datagrams and competing flows in place of peers.
#include <gtest/gtest.h>

#include "sim/engine/summary.hpp"
#include "tests/sim/wires.hpp"

namespace kestrel::sim {
namespace {

TEST(Network, AddsEachQueueAndDelayOnThePath) {
  Wires wires;
  EXPECT_EQ(wires.send(0, 2), std::vector<Duration>{100us + 1000us + 43ms + 200us});
  EXPECT_EQ(wires.send(2, 3), std::vector<Duration>{100us + 4ms + 200us});
}

TEST(Network, ASitesQueueDropsWhatItCannotHold) {
  Wires wires;
  EXPECT_NEAR(wires.send(0, 2, 1000).size(), 300, 2);  // 200 ms of queue, and 100 ms of draining meanwhile
}

TEST(Network, LostPacketsHaveUsedTheSitesAirtime) {
  Wires wires({"camp.loss_percent=50", "camp.queue_ms=2000"});
  const std::vector<Duration> times = wires.send(0, 2, 1000);
  EXPECT_NEAR(times.size(), 500, 60);
  EXPECT_GT(times.back(), 1s);
}

TEST(Network, AMediumIsUsedOnceByAPacketInsideItsSite) {
  Wires wires({"camp.medium_mbit=1"});
  EXPECT_EQ(wires.send(2, 3, 10).back(), 100us + 100ms + 4ms + 200us);
}

TEST(Network, AChainJoinsOnlyAdjacentHosts) {
  Wires wires({"chain=true"});
  EXPECT_EQ(wires.send(1, 2).size(), 1);
  EXPECT_TRUE(wires.send(0, 2).empty());
}

TEST(Network, AnOldAddressStopsWorking) {
  Wires wires;
  const link::Address old = wires.network.address(2);
  wires.network.addresses().readdress(2);
  EXPECT_TRUE(wires.send(0, 2, old, 1).empty());
  EXPECT_EQ(wires.send(0, 2).size(), 1);
}

TEST(Flow, TwoFlowsFillALinkAndShareIt) {
  Scenario scenario = must(parse_scenario(kTwoSites));
  scenario.flows = {{0, 2}, {1, 3}};
  Simulation fleet(scenario);
  for (const std::uint32_t sender : {0, 1}) fleet.host(sender).flows.front().start(Time{});
  fleet.run_for(100s);
  const auto mbit = [&](std::uint32_t sender) { return fleet.host(sender).flows.front().delivered_bytes() * 8e-8; };
  EXPECT_NEAR(mbit(0) + mbit(1), 9.75, 0.25);
  EXPECT_GT(std::min(mbit(0), mbit(1)), 3);
}

TEST(Bounds, FindTheTightestCut) {
  const auto bound = [](const std::vector<std::string>& settings) {
    const Scenario scenario = must(parse_scenario(kTwoSites, settings));
    const Bound found = Bounds(scenario, {scenario.bundle.bytes, {0, 1}}).fleet();
    return fmt::format("{:.1f} s: {}", found.seconds, found.cut);
  };
  EXPECT_EQ(bound({"camp.loss_percent=50", "peer.loss_percent=20"}), "20.0 s: a site's downlink");
  EXPECT_EQ(bound({"peer.start_s=30"}), "31.6 s: a peer's downlink");
  EXPECT_EQ(bound({"source.up_mbit=1"}), "40.0 s: the sources' uplinks");
  EXPECT_EQ(bound({"source.up_mbit=2", "peer.up_mbit=1", "peer.count=16"}), "64.0 s: all hosts' uplinks");
  EXPECT_EQ(bound({"camp.medium_mbit=4"}), "40.0 s: a site's shared medium");
}

TEST(ScenarioFile, NamesWhatIsWrong) {
  const auto complaint = [](const std::string& setting) {
    return parse_scenario(kTwoSites, {setting}).error().message;
  };
  EXPECT_EQ(complaint("peer.colour=1"), "unknown key colour");
  EXPECT_EQ(complaint("loss=101"), "loss_percent is out of range");
  EXPECT_EQ(complaint("nobody.count=1"), "--set nobody.count=1: no group or site is named nobody");
  EXPECT_EQ(complaint("peer.count=0"), "a scenario needs a source, and a peer that stays");
}

TEST(DelayHistogram, KeepsQuantilesClosely) {
  DelayHistogram histogram;
  for (int ms = 1; ms <= 1000; ++ms) histogram.add(ms * 1ms);
  EXPECT_NEAR(to_seconds(histogram.quantile(0.5)), 0.5, 0.035);
  EXPECT_NEAR(to_seconds(histogram.quantile(0.01)), 0.01, 0.0007);
}

}  // namespace
}  // namespace kestrel::sim
