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

}  // namespace
}  // namespace kestrel::sim
