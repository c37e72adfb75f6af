// Random histories of one laptop's key: starts, stops, kills, backups, restores and clones, while keepers come and go
// and several watchers count. Each count is checked against what really happened.
#include <gtest/gtest.h>

#include "tests/census/fleet.hpp"

namespace kestrel::census::testing {
namespace {

constexpr std::uint32_t kOffice = 0, kLaptop = 1, kSpare = 2, kFirstKeeper = 3, kKeepers = 3, kWatcher = 6;
constexpr std::size_t kWatchers = 3, kSteps = 60;

class History : public ::testing::TestWithParam<std::uint64_t> {
 protected:
  History() {
    fleet_.publisher = kOffice;
    fleet_.keys[kSpare] = kLaptop;
    fleet_.holdings = [this](std::uint32_t index, Time) {
      return std::vector{Holding{.bundle = "maps", .number = 1, .verified = !lacks_[index]}};
    };
    for (std::uint32_t index = 1; index <= kWatcher; ++index) fleet_.kill(index);
    start(kLaptop);
  }

  // It connects to one machine that is on, or to several.
  void start(std::uint32_t index) {
    fleet_.restart(index);
    fleet_[index].census.keepers().restore(fleet_.now(), kept_[index], 0s);
    note_state();
    const auto other = static_cast<std::uint32_t>(kFirstKeeper + random_.below(kKeepers));
    if (fleet_.is_up(other) && other != index) connect(index, other);
    if (fleet_[index].connections.empty() || index >= kFirstKeeper || random_.chance(0.5)) connect(index, kOffice);
  }
  void connect(std::uint32_t from, std::uint32_t to) {
    const auto leads_there = [&](link::ConnectionId each) {
      return fleet_[from].endpoint.remote(each).address == fleet_.address_of(to);
    };
    while (std::ranges::none_of(fleet_[from].connections, leads_there)) {
      fleet_[from].endpoint.dial(fleet_.now(), fleet_.address_of(to));
      fleet_.run_for(1s);
    }
  }
  void stop(std::uint32_t index) {
    fleet_[index].census.part(fleet_.now());
    while (!fleet_[index].census.keepers().has_parted(fleet_.now())) fleet_.run_for(50ms);
    fleet_[index].census.leave(fleet_.now());
    kill(index);
  }
  void kill(std::uint32_t index) {
    kept_[index] = fleet_[index].census.keepers().save(fleet_.now());
    fleet_.kill(index);
  }
  void switch_over(std::uint32_t index) {
    if (!fleet_.is_up(index)) return start(index);
    random_.chance(0.5) ? stop(index) : kill(index);
  }
  void set_lacking(std::uint32_t index, bool lacks) {
    lacks_[index] = lacks;
    if (fleet_.is_up(index)) fleet_[index].census.status_changed();
    note_state();
  }
  void note_state() {
    overlapped_ |= fleet_.is_up(kLaptop) && fleet_.is_up(kSpare);
    for (const std::uint32_t each : {kLaptop, kSpare}) {
      if (fleet_.is_up(each) && !lacks_[each]) heard_lacking_.fill(false);
    }
  }

  // As `kestrel fleet` does it, with a saved roster and a date that may be wrong.
  Row count(std::size_t watcher) {
    for (const std::uint32_t each : {kLaptop, kSpare}) {
      if (fleet_.is_up(each)) connect(each, kOffice);
    }
    fleet_.restart(kWatcher);
    fleet_[kWatcher].census.restore(fleet_.now(), rosters_.at(watcher), random_.chance(0.5) ? 0h : 100h);
    connect(kWatcher, kOffice);
    View view;
    while (!view.settled && !view.overdue) {
      fleet_[kWatcher].census.watch(fleet_.now());
      fleet_.run_for(250ms);
      view = fleet_[kWatcher].census.view(fleet_.now());
    }
    EXPECT_TRUE(view.settled);
    rosters_.at(watcher) = fleet_[kWatcher].census.save(fleet_.now());
    stop(kWatcher);
    const auto row = std::ranges::find(view.rows, key_, &Row::id);
    return row != view.rows.end() ? *row : Row{.status = {.unlisted_unready = 1}};
  }

  void check_a_count() {
    const std::size_t watcher = random_.below(kWatchers);
    const Row row = count(watcher);
    const bool both = fleet_.is_up(kLaptop) && fleet_.is_up(kSpare),
               counts = row.status.all_ready() && !row.status.cloned;
    const std::uint32_t running = fleet_.is_up(kLaptop) ? kLaptop : kSpare;
    EXPECT_EQ(row.answered, fleet_.is_up(running));
    EXPECT_TRUE(overlapped_ || !row.status.cloned) << "a key that never ran twice at once is called cloned";
    EXPECT_TRUE(!both || row.status.cloned) << "two clones answered";
    EXPECT_TRUE(!seen_cloned_.at(watcher) || row.status.cloned) << "a clone is forgotten";
    EXPECT_FALSE(heard_lacking_.at(watcher) && counts) << "it has not been ready since this watcher heard so";
    seen_cloned_.at(watcher) = row.status.cloned;
    if (!fleet_.is_up(running) || row.status.cloned) return;
    EXPECT_EQ(counts, !lacks_[running]) << "one that answers speaks for itself";
    heard_lacking_.at(watcher) = lacks_[running];
  }

  // It starts a few times beside a keeper alone, which then goes off with a card that nobody else has.
  void go_on_a_trip(std::uint32_t machine) {
    const auto keeper = static_cast<std::uint32_t>(kFirstKeeper + random_.below(kKeepers));
    fleet_.restart(keeper);
    for (std::uint64_t left = 1 + random_.below(9); left > 0; --left) {
      fleet_.restart(machine);
      set_lacking(machine, random_.chance(0.2));
      connect(machine, keeper);
      stop(machine);
    }
    kill(keeper);
  }

  void take_a_step(bool with_clones) {
    const std::uint32_t machine = with_clones && random_.chance(0.2) ? kSpare : kLaptop;
    switch (random_.below(11)) {
      case 0:
      case 1:
        return switch_over(machine);
      case 2:
        return set_lacking(machine, !lacks_[machine]);
      case 3:
        return backups_.push_back(fleet_.lineage(kLaptop));
      case 4:
        if (fleet_.is_up(machine)) switch_over(machine);
        fleet_.lineage(machine) = backups_.at(random_.below(backups_.size()));
        set_lacking(machine, random_.chance(0.7));
        return start(machine);
      case 5:
        return go_on_a_trip(machine);
      case 6:
      case 7:
        return switch_over(static_cast<std::uint32_t>(kFirstKeeper + random_.below(kKeepers)));
      default:
        return check_a_count();
    }
  }
  void live(bool with_clones) {
    for (std::size_t step = 0; step < kSteps && !HasFailure(); ++step) {
      SCOPED_TRACE(step);
      take_a_step(with_clones);
      fleet_.run_for(from_seconds(10 * random_.uniform()));
    }
  }

  Random random_{GetParam()};
  Fleet fleet_{{.peers = kWatcher + 1, .sites = 1, .dials = 0, .loss = 0.2, .seed = GetParam()}};
  link::PeerId key_ = fleet_[kLaptop].endpoint.id();
  std::map<std::uint32_t, bool> lacks_;
  std::map<std::uint32_t, Bytes> kept_;
  std::vector<Lineage> backups_{Lineage{}};
  std::array<Bytes, kWatchers> rosters_;
  std::array<bool, kWatchers> heard_lacking_{}, seen_cloned_{};
  bool overlapped_ = false;
};

TEST_P(History, NoRestoreBringsBackACopyThatAWatcherHasHeardToBeLost) { live(false); }

TEST_P(History, NorDoesAClone) { live(true); }

TEST_P(History, NorDoesAHigherCardThatTurnsUpAfterTheLaptopHasGone) {
  go_on_a_trip(kLaptop);
  fleet_.lineage(kLaptop) = {};
  set_lacking(kLaptop, true);
  start(kLaptop);
  EXPECT_FALSE(count(0).status.all_ready());
  switch_over(kLaptop);
  for (std::uint32_t keeper = kFirstKeeper; keeper < kFirstKeeper + kKeepers; ++keeper) start(keeper);
  fleet_.run_for(30s);
  EXPECT_FALSE(count(0).status.all_ready());
}

TEST_P(History, EveryWatcherBelievesTheLastWordOfALaptopThatWasNeverRestored) {
  for (std::size_t step = 0; step < kSteps / 6 && !HasFailure(); ++step) {
    switch_over(static_cast<std::uint32_t>(kFirstKeeper + random_.below(kKeepers)));
    if (!fleet_.is_up(kLaptop)) start(kLaptop);
    set_lacking(kLaptop, random_.chance(0.5));
    if (random_.chance(0.5)) check_a_count();
    set_lacking(kLaptop, random_.chance(0.5));
    fleet_.run_for(10s);
    stop(kLaptop);
    fleet_.run_for(30s);
    EXPECT_EQ(count(random_.below(kWatchers)).status.all_ready(), !lacks_[kLaptop]) << step;
  }
}

TEST_P(History, ClonesThatMetOnlyANeighbourAndWentOffAreCloned) {
  start(kSpare);
  fleet_.run_for(1min);
  for (const std::uint32_t each : {kLaptop, kSpare}) stop(each);
  EXPECT_TRUE(count(0).status.cloned);
}

// A limit: one laptop that made good its loss and restarted would have signed the same cards.
TEST_P(History, OfClonesThatNeverRanTogetherTheLastSpeaksForBoth) {
  set_lacking(kLaptop, true);
  check_a_count();
  stop(kLaptop);
  fleet_.lineage(kSpare) = fleet_.lineage(kLaptop);
  start(kSpare);
  const Row row = count(0);
  EXPECT_TRUE(row.status.all_ready());
  EXPECT_FALSE(row.status.cloned);
}

INSTANTIATE_TEST_SUITE_P(Seeds, History, ::testing::Range<std::uint64_t>(1, 101));

// Nobody who knew it is its neighbour, and the watcher is several lossy hops away.
TEST(Reminder, ReachesARestoredLaptopThroughTheTree) {
  constexpr std::uint32_t kPeers = 60, kFar = 33;
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    Fleet before({.peers = kPeers, .seed = seed}), after({.peers = kPeers, .loss = 0.35, .seed = seed + 100});
    before.lineage(kFar).starts = 20;
    before.restart(kFar);
    before.run_for(30s);
    before[0].census.watch(before.now());
    before.run_for(60s);

    after.run_for(30s);
    after[0].census.restore(after.now(), before[0].census.save(before.now()), 0s);
    after[0].census.watch(after.now());
    after.run_for(80s);
    EXPECT_GT(after.lineage(kFar).starts, 21) << seed;
  }
}

}  // namespace
}  // namespace kestrel::census::testing
