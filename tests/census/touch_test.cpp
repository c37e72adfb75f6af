// Who is in touch with the fleet, and who is cut off although it has neighbours.
#include <gmock/gmock.h>

#include "tests/census/fleet.hpp"

namespace kestrel::census::testing {
namespace {

// Peer 0 is headquarters. The others are a camp in a ring, of which only peer 1 has a way out.
class Camp : public ::testing::TestWithParam<std::uint64_t> {
 protected:
  static constexpr std::uint32_t kPeers = 7;

  Camp() {
    fleet.lists = [list = list_of(2)](std::uint32_t) { return list; };
  }
  void set_contacts(const std::vector<std::uint32_t>& contacts) {
    std::vector<link::Address> addresses;
    addresses.reserve(contacts.size());
    for (const std::uint32_t contact : contacts) addresses.push_back(fleet.address_of(contact));
    for (std::uint32_t index = 1; index < kPeers; ++index) fleet[index].census.witnesses().set_contacts(addresses);
  }
  void connect(std::uint32_t one, std::uint32_t other) {
    for (const std::size_t before = fleet[other].connections.size(); fleet[other].connections.size() == before;) {
      fleet[one].endpoint.dial(fleet.now(), fleet.address_of(other));
      fleet.run_for(link::kDialTime + 1s);
    }
  }
  void connect_camp() {
    for (std::uint32_t index = 1; index < kPeers; ++index) connect(index, index % (kPeers - 1) + 1);
  }
  void line_up_behind_a_colleague() {
    fleet.publisher = 1;
    fleet.has_colleagues = true;
    set_contacts({0});
    for (std::uint32_t index = 1; index < kPeers; ++index) connect(index, index - 1);
  }
  std::uint32_t in_touch_after(Duration duration) {
    for (const Time end = fleet.now() + duration; fleet.now() < end; fleet.run_for(1s)) {
      for (std::uint32_t index = 1; index < kPeers; ++index) fleet[index];  // as a peer's other timers would
    }
    std::uint32_t count = 0;
    for (std::uint32_t index = 1; index < kPeers; ++index) count += fleet[index].census.heard_at() != kLongAgo ? 1 : 0;
    return count;
  }

  Fleet fleet{{.peers = kPeers, .sites = 1, .dials = 0, .seed = GetParam()}};
};
INSTANTIATE_TEST_SUITE_P(Seeds, Camp, ::testing::Values(1, 2, 3, 4, 5));

TEST_P(Camp, IsCutOffTogetherWhenItsOnlyWayOutGoes) {
  set_contacts({0});
  connect_camp();
  EXPECT_EQ(in_touch_after(1min), 0);
  connect(1, 0);
  EXPECT_EQ(in_touch_after(1min), kPeers - 1);
  fleet.kill(0);
  EXPECT_EQ(in_touch_after(4min), 0);
  EXPECT_EQ(fleet[4].connections.size(), 2);
}

TEST_P(Camp, KnowsThatWithinTwoMinutesOnLongAndLossyLinks) {
  Fleet far({.peers = 15, .sites = 1, .loss = 0.35, .rtt_min = 600ms, .seed = GetParam()});
  far.lists = fleet.lists;
  far.publisher = 0;
  const auto count_after = [&](Duration duration) {
    std::uint32_t count = 0;
    for (const Time end = far.now() + duration; far.now() < end; far.run_for(1s)) {
      count = 0;
      for (std::uint32_t index = 1; index < 15; ++index) count += far[index].census.touch().in_touch() ? 1 : 0;
    }
    return count;
  };
  EXPECT_EQ(count_after(1min), 14);
  far.kill(0);
  EXPECT_EQ(count_after(2min), 0);
}

TEST_P(Camp, AlsoBehindItsOwnPublisher) {
  line_up_behind_a_colleague();
  EXPECT_EQ(in_touch_after(1min), kPeers - 1);
  fleet.kill(0);
  EXPECT_EQ(in_touch_after(4min), 0);
  EXPECT_TRUE(fleet[kPeers - 1].census.touch().has_nearer());
}

TEST_P(Camp, AndIfThatPublisherTellsOnlyItsDistanceAsEarlierReleasesDo) {
  fleet.garble = [&](std::uint32_t, Bytes& bytes) {
    auto message = decode(fleet.now(), bytes);
    auto* bearing = message && fleet.sender() == 1 ? std::get_if<Bearing>(&*message) : nullptr;
    if (bearing == nullptr) return;
    bearing->sources = {};
    bytes = encode(fleet.now(), *bearing);
  };
  line_up_behind_a_colleague();
  fleet.kill(0);
  EXPECT_EQ(in_touch_after(4min), 0);
}

TEST_P(Camp, IsInTouchThroughThePublisherThatIsNobodysContact) {
  fleet.publisher = 3;
  set_contacts({0});
  connect_camp();
  EXPECT_EQ(in_touch_after(1min), kPeers - 1);
}

TEST_P(Camp, OrThroughAFirstContactThatIsOnItsOwnList) {
  set_contacts({0, 1});
  connect_camp();
  EXPECT_EQ(in_touch_after(1min), kPeers - 1);
}

TEST_P(Camp, EvenIfThatListHasItUnderAnotherAddress) {
  set_contacts({0, 1});
  link::Address own = fleet.address_of(1);
  own.ip[12] = 127;
  fleet.alias = own;
  fleet[1].census.witnesses().set_contacts({own});
  for (; !fleet[1].endpoint.is_own(own); fleet.run_for(link::kDialTime + 1s)) fleet[1].endpoint.dial(fleet.now(), own);
  connect_camp();
  EXPECT_EQ(in_touch_after(1min), kPeers - 1);
}

TEST_P(Camp, HasNoSourceInACountThatBeginsJustAfterItsOtherContactHasGone) {
  const auto has_source_after = [&](Duration duration) {
    for (const Time end = fleet.now() + duration; fleet.now() < end; fleet.run_for(1s))
      fleet[1].census.watch(fleet.now());
    return fleet[1].census.view(fleet.now()).has_source;
  };
  line_up_behind_a_colleague();
  ASSERT_TRUE(has_source_after(30s));
  in_touch_after(5min);
  fleet.kill(0);
  EXPECT_FALSE(has_source_after(5s));
}

TEST_P(Camp, SendsNothingWhileNothingChanges) {
  set_contacts({0});
  connect_camp();
  connect(1, 0);
  in_touch_after(5min);
  const std::uint64_t before = fleet[4].bytes_received;
  EXPECT_EQ(in_touch_after(10min), kPeers - 1);
  EXPECT_EQ(fleet[4].bytes_received, before);
}

TEST_P(Camp, ItsRelayIsNoWitnessWhileItIsCutOff) {
  set_contacts({0});
  fleet[2].census.witnesses().set_role({.enquires = true, .has_contacts = true, .stored_bundles = 2});
  fleet[2].census.witnesses().set_contacts({fleet.address_of(1)});
  connect(2, 1);
  in_touch_after(1min);
  EXPECT_EQ(fleet[2].census.witnesses().currency(fleet.now()), Currency::unknown);
  connect(1, 0);
  in_touch_after(1min);
  EXPECT_EQ(fleet[2].census.witnesses().currency(fleet.now()), Currency::confirmed);
}

}  // namespace
}  // namespace kestrel::census::testing
