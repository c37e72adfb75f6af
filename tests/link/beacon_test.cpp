#include "net/link/beacon.hpp"

#include <gtest/gtest.h>

#include "tests/link/network.hpp"

namespace kestrel::link::testing {
namespace {

TEST(Beacons, OnlyOtherMembersRecogniseThem) {
  Beacons sender({1}, 1);
  Beacons member({1}, 2);
  const Bytes beacon = sender.make(address_of(5));
  EXPECT_EQ(member.receive({}, beacon), address_of(5));
  EXPECT_FALSE(sender.receive({}, beacon));
  EXPECT_FALSE(Beacons({2}, 3).receive({}, beacon));
  Beacons idle({1}, 4);
  for (std::size_t i = 0; i < beacon.size(); ++i) {
    Bytes changed = beacon;
    changed[i] ^= 1;
    EXPECT_FALSE(idle.receive({}, changed)) << i;
    EXPECT_FALSE(idle.receive({}, ByteView(beacon).first(i))) << i;
  }
  EXPECT_EQ(idle.due(), kNever) << "a stranger prompts no beacon";
}

TEST(Beacons, ALargeLanIsQuietAndStillGreetsANewcomerAtOnce) {
  std::vector<Beacons> lan;
  Time now{};
  const auto join = [&] { lan.emplace_back(crypto::Secret{1}, lan.size()).restart(now); };
  const auto count_from_first_hundred = [&](Duration duration) {
    int count = 0;
    for (const Time end = now + duration; now < end; now += 5ms) {
      for (std::uint32_t i = 0; i < lan.size(); ++i) {
        if (!lan[i].poll(now)) continue;
        count += i < 100 ? 1 : 0;
        const Bytes beacon = lan[i].make(address_of(i));
        for (Beacons& hearer : lan) hearer.receive(now, beacon);
      }
    }
    return count;
  };
  while (lan.size() < 100) join();
  count_from_first_hundred(1min);
  EXPECT_LT(count_from_first_hundred(5min), 100);
  join();
  EXPECT_GE(count_from_first_hundred(500ms), 1);
}

TEST(Addresses, PrintAndTravel) {
  const Address v6{{0x20, 1, 0x0d, 0xb8, 0, 0, 0, 0, 0, 1, 0, 0, 0, 0, 0, 0x1f}, 80};
  EXPECT_EQ(v6.text(), "[2001:db8::1:0:0:1f]:80");
  EXPECT_EQ(Address{}.text(), "[::]:0");
  EXPECT_EQ(address_of(2).text(), "10.0.2.1:7400");
  for (const Address& address : {v6, address_of(2)}) {
    Bytes bytes;
    Writer out(bytes);
    address.write(out);
    Reader in(bytes);
    EXPECT_EQ(Address::read(in), address);
    EXPECT_TRUE(in.done());
  }
}

TEST(Addresses, KnowTheirScope) {
  EXPECT_EQ(Address::v4(0x7f000102, 1).scope(), Address::Scope::machine);
  for (const std::uint32_t ip : {0x0a000001U, 0xac1f0001U, 0xc0a80101U, 0x647f0001U}) {
    EXPECT_EQ(Address::v4(ip, 1).scope(), Address::Scope::private_network);
  }
  for (const std::uint32_t ip : {0xc6336401U, 0xac200001U, 0x64800001U}) {
    EXPECT_EQ(Address::v4(ip, 1).scope(), Address::Scope::world);
  }
  EXPECT_EQ((Address{{0xfd, 1}, 1}).scope(), Address::Scope::private_network);
  for (const Address& address : {Address::v4(0xe0000001, 1), Address::v4(0xffffffff, 1), Address::v4(0, 1),
                                 Address::v4(0x0a000001, 0), Address{{0xff, 2}, 1}, Address{{}, 1}}) {
    EXPECT_FALSE(address.is_unicast()) << address.text();
  }
}

}  // namespace
}  // namespace kestrel::link::testing
