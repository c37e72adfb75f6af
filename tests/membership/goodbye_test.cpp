// A neighbour whose connection ends cleanly is missed like one that falls silent.
#include <gmock/gmock.h>

#include "tests/membership/fleet.hpp"

namespace kestrel::membership::testing {
namespace {

// Three members of one site, whose only first contact has gone off.
class Goodbye : public ::testing::Test {
 protected:
  Goodbye() {
    for (std::uint32_t number = 0; number < 3; ++number)
      fleet.start(number, "camp").is_near = [](auto) { return true; };
    fleet.net.run(1min);
    fleet.members.erase(0);
    fleet.net.run(2min);
  }
  Fleet fleet{1, {.bits_per_second = 40e6, .delay = {.fixed = 1ms}}};
};

TEST_F(Goodbye, OfOneConnectionIsFollowedByAnother) {
  Member& member = fleet.members.at(1);
  ASSERT_EQ(member.neighbours.size(), 1);
  member.endpoint.close(fleet.net.now, member.neighbours.begin()->first);
  member.attend();
  fleet.net.run(30s);
  EXPECT_EQ(member.neighbours.size(), 1);
}

TEST_F(Goodbye, OfAPeerThatComesBackKnowingNobodyIsFollowedByADial) {
  fleet.members.at(1).membership.leave(fleet.net.now);
  fleet.members.at(1).attend();
  fleet.members.erase(1);
  fleet.net.run(40s);
  EXPECT_THAT(fleet.members.at(2).membership.worth_saving(), ::testing::Contains(address_of(1)));
  const Member& back = fleet.start(1, "camp");
  fleet.net.run(30s);
  EXPECT_EQ(back.neighbours.size(), 1);
}

}  // namespace
}  // namespace kestrel::membership::testing
