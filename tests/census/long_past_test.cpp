// A fleet with more bundles than a card holds, many publications, and many past ids.
#include <gmock/gmock.h>

#include "tests/census/fleet.hpp"

namespace kestrel::census::testing {
namespace {

SharedList with_number(const SharedList& list, std::size_t place, std::uint64_t number) {
  std::vector<ListedHead> heads = list->heads();
  heads.at(place).number = number;
  return std::make_shared<const HeadList>(std::move(heads));
}

SharedBytes card_of(std::uint32_t key, const PeerStatus& status) {
  const link::EndpointConfig config{.cryptography = sim::kNullCipher};
  return CardSigner(crypto::sha256(as_bytes("past " + std::to_string(key))), config, {}, 1).describe(status).card;
}

// Peer 0 is the hub, and peer 1 watches. Nobody is connected until a test says so.
class LongPast : public ::testing::TestWithParam<std::uint64_t> {
 protected:
  static constexpr std::uint32_t kHub = 0, kDesk = 1, kPeers = 32;

  LongPast() {
    fleet.lists = [this](std::uint32_t index) { return lists.at(index); };
    fleet.publisher = kHub;
  }
  void connect(std::uint32_t one, std::uint32_t other) {
    for (const std::size_t before = fleet[other].connections.size(); fleet[other].connections.size() == before;) {
      fleet[one].endpoint.dial(fleet.now(), fleet.address_of(other));
      fleet.run_for(link::kDialTime + 1s);
    }
  }
  void run_for(Duration duration) {
    for (const Time end = fleet.now() + duration; fleet.now() < end; fleet.run_for(500ms)) {
      for (std::uint32_t index = 0; index < kPeers; ++index) {
        if (fleet.is_up(index)) fleet[index];  // as a peer's other timers would
      }
    }
  }
  void stop(std::uint32_t index) {
    fleet[index].census.part(fleet.now());
    while (!fleet[index].census.keepers().has_parted(fleet.now())) run_for(500ms);
    fleet[index].census.leave(fleet.now());
    fleet.kill(index);
  }
  View count() {
    View view;
    for (int second = 0; second < 90 && !view.settled; ++second) {
      fleet[kDesk].census.watch(fleet.now());
      run_for(1s);
      view = fleet[kDesk].census.view(fleet.now());
    }
    return view;
  }
  void expect_all_lists(const View& view, std::size_t rows) {
    EXPECT_EQ(view.rows.size(), rows);
    for (const Row& row : view.rows) {
      ASSERT_TRUE(row.status.list) << row.status.name;
      EXPECT_EQ(row.status.list->digest(), lists.at(Fleet::index_of(row))->digest());
    }
  }

  std::vector<SharedList> lists{kPeers, list_of(500, 2)};
  Fleet fleet{{.peers = kPeers, .dials = 0, .loss = 0.1, .rtt_max = 300ms, .seed = GetParam()}};
};
INSTANTIATE_TEST_SUITE_P(Seeds, LongPast, ::testing::Values(1, 2));

TEST_P(LongPast, TheListOfEachLaptopThatIsOffOutlastsManyPublicationsAndARestart) {
  constexpr std::uint32_t kRelay = 2;
  std::uint64_t number = 2;
  for (std::uint32_t laptop = kRelay + 1; laptop < kPeers; ++laptop) {
    lists[laptop] = lists[kHub];
    connect(laptop, kHub);
    stop(laptop);
    for (int i = 0; i < 6; ++i, run_for(1s)) lists[kHub] = with_number(lists[kHub], 400, ++number);
  }
  const Bytes cards = fleet[kHub].census.keepers().save(fleet.now());
  const Bytes saved = fleet[kHub].census.lists().archive().save(fleet[kHub].census.keepers().named_lists(fleet.now()));
  EXPECT_LT(saved.size(), 2 * lists[kHub]->bytes().size());
  fleet.restart(kHub);
  fleet[kHub].census.lists().restore(fleet.now(), saved, 0s);
  fleet[kHub].census.keepers().restore(fleet.now(), cards, 0s);

  lists[kDesk] = lists[kRelay] = lists[kHub];
  connect(kRelay, kHub);
  connect(kDesk, kRelay);
  expect_all_lists(count(), kPeers);
}

TEST_P(LongPast, ALowerListIsReadThoughItsPeerIsNoNeighbour) {
  lists[2] = with_number(with_number(with_number(lists[kHub], 0, 1), 1, 1), 499, 3);
  connect(2, kHub);
  connect(kDesk, kHub);
  expect_all_lists(count(), 3);
}

TEST_P(LongPast, TheListOfAPublisherOutlastsItThoughNobodyHeardItsHeads) {
  fleet.publisher = 2;
  lists[2] = with_number(lists[kHub], 499, 1);
  connect(2, kHub);
  run_for(15s);
  stop(2);
  connect(kDesk, kHub);
  const View view = count();
  expect_all_lists(view, 3);
  for (const Row& row : view.rows) EXPECT_EQ(row.status.hides_own, Fleet::index_of(row) == 2);
}

TEST_P(LongPast, EachNewWatchStartsAPassOverTheFilesAndIsToldUntilItHasEnded) {
  bool is_looking = false;
  fleet[kHub].census.looks().set_passes({[&] { is_looking = true; }, [&] { return is_looking; }});
  connect(kDesk, kHub);
  EXPECT_FALSE(is_looking);
  EXPECT_EQ(std::ranges::count(count().rows, true, &Row::is_looking), 1);
  is_looking = false;
  run_for(5s);
  EXPECT_EQ(std::ranges::count(count().rows, true, &Row::is_looking), 0);

  fleet[kDesk].census.watch(fleet.now(), true);
  run_for(1min);
  EXPECT_TRUE(is_looking) << "a live question that lasts brings further passes";
}

TEST_P(LongPast, AFullTableDropsBadNewsLastAndSaysThatItIsFull) {
  PeerStatus job{.name = "job"};
  for (const ListedHead& head : lists[kHub]->heads()) job.holdings.push_back(Holding::ready_copy(head));
  job.holdings.resize(kHoldingsMax);
  const SharedBytes bad = card_of(0, {.name = "loser", .holdings = {{.bundle = "maps"}}});
  Neighbours neighbours(fleet[kHub].endpoint, "", 1);
  const Touch touch(neighbours);
  Absentees absentees(neighbours, touch);
  absentees.add({.card = bad, .gone_since = fleet.now()});
  EXPECT_FALSE(absentees.may_have_dropped_cards());

  std::uint32_t jobs = 0;
  for (std::size_t bytes = 0; bytes < kAbsentBytesMax;) {
    const SharedBytes card = card_of(++jobs, job);
    bytes += card->size();
    absentees.add({.card = card, .gone_since = fleet.now()});
  }
  const std::vector<Entry> kept = absentees.entries(fleet.now(), {});
  EXPECT_LE(kept.size(), jobs);
  EXPECT_EQ(kept.front().card, bad);
  EXPECT_TRUE(absentees.may_have_dropped_cards());
}

}  // namespace
}  // namespace kestrel::census::testing
