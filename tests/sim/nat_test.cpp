// NATs, with bare datagrams. Hosts 0 and 1 can be dialled, and hosts 2 and 3 are in the camp.
#include <gtest/gtest.h>

#include "tests/sim/wires.hpp"

namespace kestrel::sim {
namespace {

// The address at which `viewer` sees a datagram from `host`.
link::Address seen(Wires& wires, std::uint32_t host, std::uint32_t viewer) {
  return wires.deliver(host, wires.network.address(viewer))[viewer].at(0).source;
}
bool gets_through(Wires& wires, std::uint32_t from, const link::Address& address, std::uint32_t to) {
  return !wires.deliver(from, address)[to].empty();
}

class AnyNat : public testing::TestWithParam<const char*> {
 protected:
  Wires wires{{GetParam()}};
};

TEST_P(AnyNat, HidesItsHostAndAdmitsOnlyRepliesAndOnlyForAWhile) {
  EXPECT_EQ(wires.network.address(2).scope(), link::Address::Scope::private_network);
  const link::Address outside = seen(wires, 2, 0);
  EXPECT_EQ(outside.scope(), link::Address::Scope::world);
  EXPECT_FALSE(gets_through(wires, 0, wires.network.address(2), 2));
  EXPECT_FALSE(gets_through(wires, 1, outside, 2));
  EXPECT_TRUE(gets_through(wires, 0, outside, 2));
  wires.wait(10s);
  EXPECT_FALSE(gets_through(wires, 0, outside, 2));
}

TEST_P(AnyNat, KeepsAPortThatIsInUseAndChangesOneThatWasNot) {
  const link::Address outside = seen(wires, 2, 0);
  for (int i = 0; i < 10; ++i) EXPECT_EQ(seen(wires, 2, 0), outside);
  wires.wait(30s);
  EXPECT_NE(seen(wires, 2, 0).port, outside.port);
}

TEST_P(AnyNat, ForgetsItsPortsAndRebindsToANewAddress) {
  const link::Address first = seen(wires, 2, 0);
  wires.network.addresses().forget(2);
  EXPECT_FALSE(gets_through(wires, 0, first, 2));
  const link::Address second = seen(wires, 2, 0);
  EXPECT_EQ(second.ip, first.ip);
  EXPECT_NE(second.port, first.port);
  wires.network.addresses().rebind(2);
  const link::Address third = seen(wires, 2, 0);
  EXPECT_NE(third.ip, second.ip);
  EXPECT_FALSE(gets_through(wires, 0, second, 2));
  wires.network.addresses().readdress(2);
  EXPECT_FALSE(gets_through(wires, 0, third, 2));
  EXPECT_TRUE(gets_through(wires, 0, seen(wires, 2, 0), 2));
}

INSTANTIATE_TEST_SUITE_P(Kinds, AnyNat,
                         testing::Values("camp.nat=true", "camp.nat=port_changing", "peer.nat=ordinary",
                                         "peer.nat=port_changing"));

TEST(Nat, OnlyAnOrdinaryOneShowsEveryoneTheSamePort) {
  Wires ordinary({"peer.nat=ordinary"});
  EXPECT_EQ(seen(ordinary, 2, 0), seen(ordinary, 2, 1));
  Wires changing({"peer.nat=port_changing"});
  EXPECT_NE(seen(changing, 2, 0), seen(changing, 2, 1));
}

// Each dials the address at which a common neighbour sees the other.
bool can_punch(const std::vector<std::string>& settings) {
  Wires wires(settings);
  wires.patience = 1s;
  const link::Address two = seen(wires, 2, 0), three = seen(wires, 3, 0);
  EXPECT_FALSE(gets_through(wires, 2, three, 3));
  return gets_through(wires, 3, two, 2) && gets_through(wires, 2, three, 3);
}

TEST(Nat, HostsMeetThroughOrdinaryOnesByDiallingEachOther) {
  EXPECT_TRUE(can_punch({"peer.nat=ordinary"}));
  EXPECT_FALSE(can_punch({"peer.nat=port_changing"}));
  EXPECT_TRUE(can_punch({"camp.nat=ordinary"}));
  EXPECT_FALSE(can_punch({"camp.nat=ordinary", "camp.hairpin=false"}));
}

TEST(Nat, ASitesHostsShareItsAddressAndReachEachOtherDirectly) {
  Wires wires({"camp.nat=port_changing"});
  const link::Address two = seen(wires, 2, 0), three = seen(wires, 3, 0);
  EXPECT_EQ(two.ip, three.ip);
  EXPECT_TRUE(gets_through(wires, 0, two, 2));
  EXPECT_TRUE(gets_through(wires, 0, three, 3));
  EXPECT_EQ(seen(wires, 2, 3), wires.network.address(2));
}

TEST(Nat, AnInsideAddressMeansAnotherMachineAtAnotherSite) {
  Wires wires({"team.nat=true"}, kRegions);
  const Wires::Arrivals arrivals = wires.deliver(1, wires.network.address(4));
  EXPECT_EQ(arrivals[2].size(), 1);
  EXPECT_TRUE(arrivals[4].empty());
}

TEST(Nat, RemembersForAsLongAsItIsSetTo) {
  Wires wires({"peer.nat=true", "peer.nat_memory_s=180"});
  const link::Address outside = seen(wires, 2, 0);
  wires.wait(174s);
  EXPECT_TRUE(gets_through(wires, 0, outside, 2));
  EXPECT_FALSE(gets_through(wires, 0, outside, 2));
}

}  // namespace
}  // namespace kestrel::sim
