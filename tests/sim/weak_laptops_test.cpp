// Laptops that are short of processor time. All times are virtual.
#include "tests/sim/channel.hpp"

namespace kestrel::sim {
namespace {

// Counts the mixes of whole segments that a host sends. A sparse one is a byte longer.
class MixCounter final : public Tap {
 public:
  bool on_send(Time /*now*/, Host& /*host*/, const link::Address& /*to*/, Bytes& datagram) override {
    constexpr std::size_t kDenseBytes = link::kOverheadBytes + 8 + code::Geometry{}.symbol_bytes;
    dense += datagram.size() == kDenseBytes ? 1 : 0;
    sparse += datagram.size() == kDenseBytes + 1 ? 1 : 0;
    return true;
  }

  int dense = 0, sparse = 0;
};

TEST(WeakLaptop, IsSentSparseMixesAndAStrongOneNone) {
  for (const bool weak : {false, true}) {
    Scenario scenario = flat_fleet(1, 1, 20, 10);
    scenario.payloads = true;
    scenario.hosts[1].cpu_percent = weak ? 1.5 : 0;
    Simulation fleet(scenario);
    MixCounter sent;
    fleet.host(0).taps.push_back(&sent);
    ASSERT_TRUE(fleet.prime() && fleet.finish());
    EXPECT_EQ(summarise(fleet)["segments_failed"], 0);
    EXPECT_GT(sent.dense, 0);
    EXPECT_TRUE(weak ? sent.sparse > sent.dense : sent.sparse == 0) << sent.sparse << " and " << sent.dense;
  }
}

TEST(BusySource, KeepsItsChildren) {
  Scenario scenario = flat_fleet(1, 6, 20, 100);
  scenario.hosts[0].cpu_percent = 1;
  for (const std::uint32_t peer : scenario.hosts_with(Role::peer))
    scenario.hosts[peer].nat.kind = NatKind::port_changing;
  Simulation fleet(scenario);
  ASSERT_TRUE(fleet.prime());
  fleet.run_for(3s);
  EXPECT_FALSE(fleet.run_until(fleet.now() + 10s, [&] { return fleet.host(0).status().children < 2; }));
}

TEST(WeakLaptop, LeavesTheSourceToThoseThatCanPassDataOn) {
  double copies = 0;
  constexpr int kSeeds = 4;
  for (int seed = 1; seed <= kSeeds; ++seed) {
    Scenario scenario = flat_fleet(1, 6, 50, 40);
    scenario.seed = seed;
    for (HostSpec& host : std::span(scenario.hosts).last(3)) host.cpu_percent = 2;
    Simulation fleet(scenario);
    ASSERT_TRUE(fleet.prime());
    while (fleet.host(1).share() < 1 && fleet.host(6).share() < 1) fleet.run_for(100ms);
    EXPECT_LT(fleet.host(6).share(), 0.5);
    copies += summarise(fleet)["source_copies_out"].get<double>() / kSeeds;
  }
  EXPECT_LT(copies, 1.69);  // one copy takes 1.52 at this loss
}

// At this speed a full socket is a queue of a few milliseconds, which rate control does not mind.
TEST(WeakLaptop, AsksForLittleMoreThanItCanRead) {
  constexpr double kMb = 2000, kMsPerMb = 3;
  Scenario scenario = flat_fleet(1, 1, 10'000, kMb, 0);
  for (HostSpec& host : scenario.hosts) host.link.delay_ms = 0.5;
  scenario.hosts[1].cpu_percent = 100;
  scenario.datagram_cpu_us = 0, scenario.intake_cpu_ms_per_mb = kMsPerMb;
  const Json result = run_to_end(scenario);
  EXPECT_LT(result["source_copies_out"], 1.5);
  EXPECT_LT(result["last_s"], 1.3 * kMb * kMsPerMb / 1000);
}

}  // namespace
}  // namespace kestrel::sim
