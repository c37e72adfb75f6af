// A count that has ended shows the newest card that any peer in reach holds, however late its own peer answers.
#include <gtest/gtest.h>

#include "tests/census/fleet.hpp"

namespace kestrel::census::testing {
namespace {

class FreshCount : public ::testing::TestWithParam<std::uint64_t> {
 protected:
  static constexpr std::uint32_t kLaptop = 5;

  FreshCount() {
    fleet.holdings = [this](std::uint32_t index, Time) {
      return std::vector{Holding{.bundle = "maps", .number = 1, .verified = index != kLaptop || !modified}};
    };
    fleet.run_for(60s);
  }

  View view() { return fleet[0].census.view(fleet.now()); }
  View count() {
    fleet[0].census.watch(fleet.now());
    for (const Time end = fleet.now() + 60s; !view().settled && fleet.now() < end;) fleet.run_for(100ms);
    EXPECT_TRUE(view().settled);
    return view();
  }
  void end_watch() { fleet.run_for(kWatchLease + 60s); }
  void modify() {
    modified = true;
    fleet[kLaptop].census.status_changed();
  }
  void fade_for(Duration time) {
    fleet.fades = [this, until = fleet.now() + time](std::uint32_t from, std::uint32_t to) {
      return fleet.now() < until && (from == kLaptop || to == kLaptop);
    };
  }
  static bool laptop_verified(const View& view) {
    const auto row = std::ranges::find(view.rows, kLaptop, Fleet::index_of);
    return row != view.rows.end() && row->status.all_ready();
  }

  bool modified = false;
  Fleet fleet{{.peers = 8, .sites = 1, .dials = 3, .loss = 0.35, .seed = GetParam()}};
};

TEST_P(FreshCount, AChangeCountsHoweverLongItsPeerThenFades) {
  for (const Duration fade : {0s, 3s, 5s, 8s, 12s, 30s}) {
    modified = false;
    end_watch();
    ASSERT_TRUE(laptop_verified(count()));
    end_watch();
    modify();
    fleet.run_for(60s);
    fade_for(fade);
    EXPECT_FALSE(laptop_verified(count())) << to_seconds(fade);
  }
}

TEST_P(FreshCount, APausedWatcherCountsAgain) {
  count();
  const Time resumed_at = fleet.now() + 30s;
  EXPECT_FALSE(fleet[0].census.view(resumed_at).settled);
  fleet[0].census.poll(resumed_at);
  EXPECT_FALSE(fleet[0].census.view(resumed_at).settled);
}

TEST_P(FreshCount, APeerThatStopsIsKeptThoughOnlyItsGoodbyesArrive) {
  fleet.datagram_bytes_max = 100;
  Fleet::Peer& laptop = fleet[kLaptop];
  laptop.census.leave(fleet.now());
  for (const link::ConnectionId each : std::vector(laptop.connections)) laptop.endpoint.close(fleet.now(), each);
  fleet.run_for(2s);
  fleet.kill(kLaptop);
  fleet.datagram_bytes_max = SIZE_MAX;
  fleet.run_for(5min);
  EXPECT_TRUE(laptop_verified(count()));
}

TEST_P(FreshCount, AWatcherThatItsNeighboursRefuseEndsNoCount) {
  Fleet crowd({.peers = kWatchersMax + 2, .sites = 1, .dials = 4, .loss = 0, .seed = GetParam()});
  crowd.run_for(10s);
  const std::uint32_t last = kWatchersMax;
  for (std::uint32_t i = 0; i < last; ++i) crowd[i].census.watch(crowd.now());
  crowd.run_for(20s);
  crowd[last].census.watch(crowd.now());
  crowd.run_for(50s);
  const View refused = crowd[last].census.view(crowd.now());
  EXPECT_TRUE(refused.refused);
  EXPECT_FALSE(refused.settled);

  for (int i = 0; i < 2; ++i) {  // until the others have gone
    crowd[last].census.watch(crowd.now());
    crowd.run_for(60s);
  }
  const View served = crowd[last].census.view(crowd.now());
  EXPECT_TRUE(served.settled);
  EXPECT_EQ(served.rows.size(), kWatchersMax + 2);
}

TEST_P(FreshCount, WatchersThatCompeteForTheLastPlacesCountEveryPeerOrNone) {
  constexpr std::uint32_t kPeers = 30, kWatchers = kWatchersMax + 6;
  Fleet crowd({.peers = kPeers, .sites = 3, .dials = 4, .loss = 0.1, .rtt_max = 300ms, .seed = GetParam()});
  crowd.run_for(30s);
  std::set<std::uint32_t> served;
  for (int second = 0; second < 400; ++second) {
    // Half of them begin together, then the rest. Each stays until it has had its answer for a while.
    for (std::uint32_t i = 0; i < (second < 20 ? kWatchers / 2 : kWatchers); ++i) {
      if (!served.contains(i)) crowd[i].census.watch(crowd.now());
      const View seen = crowd[i].census.view(crowd.now());
      if (!seen.settled || !served.insert(i).second) continue;
      EXPECT_EQ(std::ranges::count(seen.rows, false, &Row::silent), kPeers) << i << " at " << second;
    }
    crowd.run_for(1s);
  }
  EXPECT_EQ(served.size(), kWatchers);
}

TEST_P(FreshCount, OfManyWatchersThatBeginTogetherAFullSetIsSoonServed) {
  constexpr std::uint32_t kPeers = 50, kWatchers = 20;
  for (const Duration gap : {0ms, 1000ms}) {
    Fleet crowd({.peers = kPeers, .sites = 1, .dials = 6, .loss = 0.35, .seed = GetParam()});
    crowd.run_for(30s);
    const Time began_at = crowd.now();
    std::set<std::uint32_t> served;
    while (served.size() < kWatchersMax && crowd.now() < began_at + 60s) {
      for (std::uint32_t i = 0; i < kWatchers && began_at + i * gap <= crowd.now(); ++i) {
        crowd[i].census.watch(crowd.now());
        if (crowd[i].census.view(crowd.now()).settled) served.insert(i);
      }
      crowd.run_for(200ms);
    }
    EXPECT_GE(served.size(), kWatchersMax) << to_seconds(gap);
  }
}

TEST_P(FreshCount, ACountEndsWithEveryPeerThoughTheyKeepRestarting) {
  constexpr std::uint32_t kPeers = 150;
  Fleet crowd({.peers = kPeers, .sites = 2, .loss = 0.35, .rtt_max = 300ms, .seed = GetParam()});
  Random random(GetParam());
  crowd.run_for(30s);
  const Time begins_at = crowd.now() + 60s;
  while (!crowd[0].census.view(crowd.now()).settled && crowd.now() < begins_at + 70s) {
    if (crowd.now() >= begins_at) crowd[0].census.watch(crowd.now());
    const auto victim = static_cast<std::uint32_t>(1 + random.below(kPeers - 1));
    crowd.restart(victim);
    crowd[victim].endpoint.dial(crowd.now(), crowd.address_of(0));
    crowd.run_for(2s);
  }
  const View seen = crowd[0].census.view(crowd.now());
  EXPECT_TRUE(seen.settled);
  EXPECT_EQ(seen.rows.size(), kPeers);
}

INSTANTIATE_TEST_SUITE_P(Seeds, FreshCount, ::testing::Range<std::uint64_t>(1, 21));
// A count once ended on these while a branch was changing its parent.
INSTANTIATE_TEST_SUITE_P(OnceFailed, FreshCount, ::testing::Values(43, 107));

TEST(FirstCount, EndsSoonAfterTheLastCardHasCome) {
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    Fleet crowd({.peers = 300, .loss = 0.3, .rtt_max = 200ms, .seed = seed});
    crowd.run_for(10s);
    crowd[0].census.watch(crowd.now());
    crowd.run_for(15s);
    const View seen = crowd[0].census.view(crowd.now());
    EXPECT_TRUE(seen.settled) << seed;
    EXPECT_EQ(std::ranges::count(seen.rows, false, &Row::silent), 300) << seed;
  }
}

TEST(Keeper, SpeaksForAWholeFleetThatWasPreparedInTurns) {
  constexpr std::uint32_t kPeers = 200;
  Fleet fleet({.peers = kPeers, .sites = 1, .dials = 0, .loss = 0});
  for (std::uint32_t i = 1; i < kPeers; ++i) {
    fleet[i].endpoint.dial(fleet.now(), fleet.address_of(0));
    fleet.run_for(2s);
    fleet[i].census.leave(fleet.now());
    fleet.kill(i);
  }
  fleet.run_for(5min);
  fleet[0].census.watch(fleet.now());
  EXPECT_EQ(fleet[0].census.view(fleet.now()).rows.size(), kPeers);
}

TEST(Keeper, HandsItsCardsOnUntilAnAnchorHasThem) {
  constexpr std::uint32_t kPeers = 40, kRelay = 1, kCamp = 2;
  Fleet fleet({.peers = kPeers, .sites = 1, .dials = 0, .loss = 0.35});
  fleet.publisher = 0;
  for (std::uint32_t i = 1; i < kPeers; ++i) {
    while (fleet[i].connections.empty()) {
      fleet[i].endpoint.dial(fleet.now(), fleet.address_of(std::min(i - 1, kCamp)));
      fleet.run_for(30s);
    }
    if (i <= kCamp) continue;
    fleet[i].census.leave(fleet.now());
    fleet.kill(i);
  }
  fleet.run_for(3min);
  const std::uint64_t received = fleet[0].bytes_received;
  fleet.run_for(5min);
  EXPECT_EQ(fleet[0].bytes_received, received);
  for (const std::uint32_t each : {kRelay, kCamp}) fleet.kill(each);
  fleet[0].census.watch(fleet.now());
  EXPECT_GE(fleet[0].census.view(fleet.now()).rows.size(), kPeers - 2);
}

TEST(Keeper, HandsItsCardsToAnyNeighbourWhenItStops) {
  Fleet fleet({.peers = 3, .sites = 1, .dials = 0, .loss = 0});
  for (const std::uint32_t each : {1, 2}) fleet[each].endpoint.dial(fleet.now(), fleet.address_of(each - 1));
  for (const std::uint32_t each : {2, 1}) {
    fleet.run_for(5s);
    fleet[each].census.leave(fleet.now());
    fleet.run_for(1s);
    fleet.kill(each);
  }
  EXPECT_EQ(fleet[0].census.keepers().absent(fleet.now()).size(), 2);
}

TEST(Keeper, ForgetsACopyThatItHasHandedOnAfterADayButALossOnlyOnceItsVersionIsPassed) {
  Fleet fleet({.peers = 4, .sites = 1, .dials = 0, .loss = 0});
  fleet.publisher = 3;
  std::uint64_t newest = 1;
  bool on_trial = false, in_touch = false;
  fleet.holdings = [&](std::uint32_t index, Time) {
    return std::vector{Holding{.bundle = "maps", .number = newest, .verified = index != 1, .limited = on_trial}};
  };
  for (const std::uint32_t each : {1, 2}) fleet[each].endpoint.dial(fleet.now(), fleet.address_of(0));
  fleet.run_for(5s);
  for (const std::uint32_t each : {1, 2}) fleet.kill(each);
  fleet.run_for(5min);
  const Bytes saved = fleet[0].census.keepers().save(fleet.now());
  const auto kept_after = [&](Duration elapsed) {
    fleet.restart(0);
    fleet[0].census.keepers().restore(fleet.now(), saved, elapsed);
    if (in_touch) fleet[0].endpoint.dial(fleet.now(), fleet.address_of(3));
    fleet.run_for(2s);
    return fleet[0].census.keepers().absent(fleet.now()).size();
  };
  EXPECT_EQ(kept_after(1000h), 2);
  in_touch = true;
  EXPECT_EQ(kept_after(1h), 2);
  EXPECT_EQ(kept_after(1000h), 1);
  newest = 2;
  EXPECT_EQ(kept_after(1000h), 0);
  on_trial = true;
  EXPECT_EQ(kept_after(1000h), 1);
  EXPECT_EQ(fleet[3].census.keepers().absent(fleet.now() + 1000h).size(),
            fleet[3].census.keepers().absent(fleet.now()).size());
}

TEST(Keeper, SpeaksForACampThatLostItsPowerAllAtOnce) {
  constexpr std::uint32_t kPeers = 20;
  Fleet fleet({.peers = kPeers, .sites = 1, .dials = 0, .loss = 0});
  for (std::uint32_t i = 1; i < kPeers; ++i) fleet[i].endpoint.dial(fleet.now(), fleet.address_of(0));
  fleet.run_for(2s);
  for (std::uint32_t i = 1; i < kPeers; ++i) fleet.kill(i);
  fleet.run_for(5min);
  fleet[0].census.watch(fleet.now());
  EXPECT_EQ(fleet[0].census.view(fleet.now()).rows.size(), kPeers);
}

}  // namespace
}  // namespace kestrel::census::testing
