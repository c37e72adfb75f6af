// What reaches the publisher of a peer that is not its neighbour, while nobody watches.
#include <gtest/gtest.h>

#include "tests/census/fleet.hpp"

namespace kestrel::census::testing {
namespace {

class LastWord : public ::testing::Test {
 protected:
  LastWord() {
    fleet_.publisher = 0;
    fleet_.holdings = [this](std::uint32_t index, Time) {
      Holding copy = Holding::ready_copy(list_of(1)->heads().front());
      if (index == loser_) copy = {.bundle = copy.bundle, .number = copy.number, .total_bytes = copy.total_bytes};
      return std::vector{copy};
    };
    fleet_.run_for(1min);
    const auto knows_publisher = [&](std::uint32_t index) {
      return std::ranges::any_of(fleet_[index].connections, [&](link::ConnectionId connection) {
        return fleet_[index].endpoint.remote(connection).id == fleet_[0].endpoint.id();
      });
    };
    while (knows_publisher(far_)) ++far_;
  }

  // With a card that says so, if `ready` is given.
  bool publisher_speaks_for_it(std::optional<bool> ready = {}) {
    return std::ranges::any_of(fleet_[0].census.keepers().absent(fleet_.now()), [&](const Entry& entry) {
      const PeerStatus status = Card::parse(*entry.card).value_or(Card{}).status;
      return status.name == Fleet::name_of(far_) && status.all_ready() == ready.value_or(status.all_ready());
    });
  }

  Fleet fleet_{{.rtt_max = 200ms}};
  std::uint32_t far_ = 1, loser_ = UINT32_MAX;
};

TEST_F(LastWord, ALostCopyGetsThereWhileItsKeepersStillRun) {
  ASSERT_FALSE(publisher_speaks_for_it());
  loser_ = far_;
  fleet_[far_].census.status_changed();
  fleet_.run_for(30s);
  EXPECT_TRUE(publisher_speaks_for_it());
}

TEST_F(LastWord, EvenToOneOfSeveralPublishersWhoseFirstContactIsOff) {
  fleet_.has_colleagues = true;
  fleet_[0].census.witnesses().set_role({.has_contacts = true});
  fleet_.run_for(1min);
  loser_ = far_;
  fleet_[far_].census.status_changed();
  fleet_.run_for(30s);
  EXPECT_TRUE(publisher_speaks_for_it());
  EXPECT_FALSE(fleet_[far_].census.touch().in_touch());
}

TEST_F(LastWord, AndSoDoesItsRepair) {
  for (const std::uint32_t loser : {far_, UINT32_MAX}) {
    loser_ = loser;
    fleet_[far_].census.status_changed();
    fleet_.run_for(30s);
  }
  EXPECT_TRUE(publisher_speaks_for_it(true));
  EXPECT_FALSE(publisher_speaks_for_it(false));
}

TEST_F(LastWord, AlsoIfItsOwnHandoversAreLost) {
  fleet_.garble = [this](std::uint32_t, Bytes& bytes) {
    const auto message = decode(fleet_.now(), bytes);
    const auto* handover = message ? std::get_if<Handover>(&*message) : nullptr;
    if (handover != nullptr && fleet_.sender() == far_) bytes = encode(fleet_.now(), Seek{});
  };
  for (const std::uint32_t loser : {far_, UINT32_MAX}) {
    loser_ = loser;
    fleet_[far_].census.status_changed();
    fleet_.run_for(30s);
    EXPECT_TRUE(publisher_speaks_for_it(loser != far_));
  }
  EXPECT_FALSE(publisher_speaks_for_it(false));
}

// As under a small cap.
TEST_F(LastWord, APeerThatStopsWaitsUntilItsCardHasGotThrough) {
  const Time fade_end = fleet_.now() + 2s;
  fleet_.fades = [&](std::uint32_t from, std::uint32_t) { return from == far_ && fleet_.now() < fade_end; };
  fleet_[far_].census.part(fleet_.now());
  while (!fleet_[far_].census.keepers().has_parted(fleet_.now())) fleet_.run_for(50ms);
  fleet_[far_].census.leave(fleet_.now());
  fleet_.kill(far_);
  fleet_.run_for(20s);
  EXPECT_TRUE(publisher_speaks_for_it());
}

TEST_F(LastWord, ThePublisherWaitsForNobody) {
  fleet_[0].census.part(fleet_.now());
  EXPECT_TRUE(fleet_[0].census.keepers().has_parted(fleet_.now()));
}

// Peers 1 and 2 are first contacts beside the publisher, and so anchors too. Peer 3 knows only them.
TEST(TwoRelays, ThatGiveEachOtherAReceiptStillOweThePublisher) {
  Fleet fleet({.peers = 4, .sites = 1, .dials = 0, .loss = 0});
  fleet.publisher = 0;
  for (std::uint32_t index = 1; index <= 3; ++index) {
    for (std::uint32_t other = index == 3 ? 1 : 0; other < index; ++other)
      fleet[index].endpoint.dial(fleet.now(), fleet.address_of(other));
  }
  for (const std::uint32_t relay : {1, 2}) {
    fleet[relay].census.witnesses().set_contacts({fleet.address_of(0), fleet.address_of(3 - relay)});
  }
  fleet.run_for(20s);
  fleet.publisher = 1;  // which also makes an anchor, for good
  fleet.run_for(5s);
  fleet.publisher = 2;
  fleet.run_for(5s);
  fleet.fades = [](std::uint32_t from, std::uint32_t to) { return from == 0 || to == 0; };
  fleet[3].census.leave(fleet.now());
  fleet.kill(3);
  fleet.run_for(12s);
  fleet.fades = {};
  fleet.run_for(30s);
  EXPECT_TRUE(std::ranges::any_of(fleet[0].census.keepers().absent(fleet.now()), [](const Entry& entry) {
    return Card::parse(*entry.card).value_or(Card{}).status.name == Fleet::name_of(3);
  }));
}

}  // namespace
}  // namespace kestrel::census::testing
