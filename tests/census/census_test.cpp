// Whole fleets at 30% loss each way, with round trips up to 1.2 s.
#include <gtest/gtest.h>

#include "tests/census/fleet.hpp"

namespace kestrel::census::testing {
namespace {

class CensusTest : public ::testing::TestWithParam<std::uint64_t> {
 protected:
  static constexpr std::uint32_t kPeers = 60;

  CensusTest() { fleet.run_for(60s); }

  View watch(Duration duration, std::uint32_t watcher = 0) {
    for (Duration done{}; done < duration; done += 1s) {
      fleet[watcher].census.watch(fleet.now());
      fleet.run_for(1s);
    }
    return fleet[watcher].census.view(fleet.now());
  }
  View watch_until_settled() {
    for (int second = 0; second < 60; ++second) {
      if (View view = watch(1s); view.settled) return view;
    }
    ADD_FAILURE() << "the view never settled";
    return {};
  }

  static Row row_of(const View& view, std::uint32_t index) {
    const auto row = std::ranges::find(view.rows, index, Fleet::index_of);
    if (row == view.rows.end()) throw std::out_of_range(Fleet::name_of(index) + " is not listed");
    return *row;
  }
  static std::size_t answering(const View& view) { return std::ranges::count(view.rows, false, &Row::silent); }
  std::uint64_t census_bytes() {
    std::uint64_t bytes = 0;
    for (std::uint32_t i = 0; i < kPeers; ++i) bytes += fleet[i].bytes_received;
    return bytes;
  }
  void set_all(const Holding& holding) {
    fleet.holdings = [holding](std::uint32_t, Time) { return std::vector{holding}; };
  }

  Fleet fleet{{.peers = kPeers, .dials = 6, .ciphers = GetParam() == 1, .seed = GetParam()}};
};

TEST_P(CensusTest, ASettledViewListsEveryPeer) {
  const View view = watch_until_settled();
  EXPECT_EQ(answering(view), kPeers);
  EXPECT_TRUE(view.reached);
  EXPECT_EQ(row_of(view, 7).status.site, fleet.site_of(7));
}

TEST_P(CensusTest, AFullTableAnywhereInTheTreeIsReported) {
  fleet.garble = [&](std::uint32_t /*index*/, Bytes& bytes) {
    auto message = decode(fleet.now(), bytes);
    auto* report = message && fleet.sender() == kPeers - 1 ? std::get_if<Report>(&*message) : nullptr;
    if (report == nullptr) return;
    report->entries = kSlotsMax;  // as it says once it has dropped a card
    bytes = encode(fleet.now(), *report);
  };
  const View view = watch(30s);
  EXPECT_TRUE(view.full);
  EXPECT_FALSE(view.settled);
}

TEST_P(CensusTest, DoesNotSettleWhileCardsAreHeldUp) {
  fleet.datagram_bytes_max = 100;
  const View held_up = watch(60s);
  EXPECT_TRUE(held_up.reached);
  EXPECT_FALSE(held_up.settled);
  fleet.datagram_bytes_max = SIZE_MAX;
  EXPECT_EQ(answering(watch_until_settled()), kPeers);
}

TEST_P(CensusTest, ACountThatCannotSettleIsOverdueAtItsLimitAndMayStillSettle) {
  fleet.datagram_bytes_max = 100;
  EXPECT_FALSE(watch(kCountLimit).overdue);
  const View late = watch(1s);
  EXPECT_TRUE(late.overdue);
  EXPECT_FALSE(late.settled);
  fleet.datagram_bytes_max = SIZE_MAX;
  EXPECT_FALSE(watch_until_settled().overdue);
}

TEST_P(CensusTest, HasASourceOnlyWhileAPublisherAnswers) {
  EXPECT_FALSE(watch_until_settled().has_source);
  fleet.publisher = 9;
  EXPECT_TRUE(watch(15s).has_source);
  fleet.kill(9);
  EXPECT_FALSE(watch(40s).has_source);
  fleet.run_for(kWatchLease + 60s);
  EXPECT_FALSE(watch_until_settled().has_source);
}

TEST_P(CensusTest, OrAFirstContactWithNobodyFurtherToAsk) {
  const link::Address contact = fleet[9].endpoint.remote(fleet[9].connections.front()).address;
  fleet[9].census.witnesses().set_contacts({contact});
  EXPECT_TRUE(watch_until_settled().has_source);
}

TEST_P(CensusTest, ChangesShowWithinFifteenSeconds) {
  watch(30s);
  set_all({.bundle = "maps", .number = 1, .total_bytes = 1000, .phase = 7, .progress = 0.75});
  for (const Row& row : watch(15s).rows) {
    EXPECT_NEAR(row.status.holdings.at(0).progress, 0.75, 0.001);
    EXPECT_EQ(row.status.holdings.at(0).phase, 7);
    EXPECT_FALSE(row.status.holdings.at(0).verified);
  }
  set_all({.bundle = "maps", .number = 1, .total_bytes = 1000, .verified = true});
  for (const Row& row : watch(15s).rows) EXPECT_TRUE(row.status.holdings.at(0).verified);
}

TEST_P(CensusTest, SendsNothingWhileNobodyWatches) {
  fleet.run_for(60s);
  const std::uint64_t before = census_bytes();
  fleet.run_for(5min);
  EXPECT_EQ(census_bytes(), before);

  watch(20s);
  fleet.run_for(kWatchLease + 60s);
  const std::uint64_t after = census_bytes();
  fleet.run_for(5min);
  EXPECT_EQ(census_bytes(), after);
}

TEST_P(CensusTest, TheDeadStayListedAndThoseBehindThemFindAnotherWay) {
  watch(30s);
  for (std::uint32_t i = 1; i < kPeers; i += 5) fleet.kill(i);
  const View view = watch(60s);
  ASSERT_EQ(view.rows.size(), kPeers);
  for (const Row& row : view.rows) {
    const bool dead = Fleet::index_of(row) % 5 == 1;
    EXPECT_NEAR(to_seconds(row.unheard_for), dead ? 60 : 0, dead ? 15 : 0) << row.status.name;
  }
}

TEST_P(CensusTest, ASiteThatWentDarkBeforeAnyoneWatchedIsListed) {
  for (std::uint32_t i = 1; i < kPeers; i += 4) fleet.kill(i);
  fleet.run_for(10min);
  const View view = watch_until_settled();
  EXPECT_EQ(answering(view), kPeers - kPeers / 4);
  for (std::uint32_t i = 1; i < kPeers; i += 4) EXPECT_NEAR(to_seconds(row_of(view, i).unheard_for), 630, 40);
}

TEST_P(CensusTest, APeerThatDiedJustBeforeTheWatchIsListedOnceItSettles) {
  fleet.kill(9);
  EXPECT_EQ(watch_until_settled().rows.size(), kPeers);
}

TEST_P(CensusTest, APeerThatStopsLeavesItsLastWord) {
  set_all({.bundle = "maps", .number = 1, .verified = true});
  fleet[9].census.leave(fleet.now());
  fleet.kill(9);
  fleet.run_for(30s);
  const Row row = row_of(watch_until_settled(), 9);
  EXPECT_TRUE(row.silent());
  EXPECT_TRUE(row.status.holdings.at(0).verified);
}

TEST_P(CensusTest, APeerKeepsItsRowAtANewAddressAndItsNewWordCounts) {
  set_all({.bundle = "maps", .number = 1, .verified = true});
  watch(30s);
  fleet.kill(9);
  fleet.holdings = [](std::uint32_t index, Time) {
    return std::vector{Holding{.bundle = "maps", .number = 1, .verified = index != 9}};
  };
  fleet.restart(9);
  const View view = watch(120s);
  EXPECT_EQ(view.rows.size(), kPeers);
  EXPECT_EQ(answering(view), kPeers);
  EXPECT_FALSE(row_of(view, 9).status.holdings.at(0).verified);
}

TEST_P(CensusTest, ARestartedWatcherRemembersThoseWhomNobodyElseDoes) {
  watch(30s);
  const Bytes saved = fleet[0].census.save(fleet.now());
  for (std::uint32_t i = 0; i < kPeers; ++i) fleet.kill(i);
  fleet.run_for(1h);
  for (std::uint32_t i = 0; i < kPeers - 1; ++i) fleet.restart(i);
  fleet[0].census.restore(fleet.now(), saved, 1h);
  EXPECT_FALSE(fleet[0].census.view(fleet.now()).settled);

  for (int round = 0; round < 3; ++round) {
    watch(10s);
    for (std::uint32_t i = 0; i < kPeers - 1; ++i) {
      if (fleet[i].connections.empty()) fleet.dial(i);  // all its dials went to addresses that have gone
    }
  }
  const View view = watch(10s);
  EXPECT_EQ(answering(view), kPeers - 1);
  EXPECT_NEAR(to_seconds(row_of(view, kPeers - 1).unheard_for), 3640, 2);
}

TEST_P(CensusTest, AWatcherThatSleptPastItsLeaseCountsAgain) {
  watch_until_settled();
  const Time later = fleet.now() + 1h;
  fleet[0].census.watch(later);
  EXPECT_FALSE(fleet[0].census.view(later).settled);
}

TEST_P(CensusTest, SeveralWatchersEachSeeEveryPeer) {
  for (std::uint32_t watcher = 0; watcher < kWatchersMax; ++watcher) fleet[watcher].census.watch(fleet.now());
  fleet.run_for(30s);
  for (std::uint32_t watcher = 0; watcher < kWatchersMax; ++watcher) {
    EXPECT_EQ(answering(fleet[watcher].census.view(fleet.now())), kPeers);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, CensusTest, ::testing::Values(1, 2, 3));

TEST(Census, APeerThatIsAloneWaitsForOthersAndThenAnswersFromWhatItKnows) {
  Fleet fleet({.peers = 2, .sites = 1});
  fleet.kill(1);
  fleet[0].census.watch(fleet.now());
  fleet.run_for(7s);
  EXPECT_FALSE(fleet[0].census.view(fleet.now()).settled);
  fleet.run_for(53s);
  const View view = fleet[0].census.view(fleet.now());
  EXPECT_TRUE(view.settled);
  EXPECT_FALSE(view.reached);
  EXPECT_EQ(view.rows.size(), 1);
}

}  // namespace
}  // namespace kestrel::census::testing
