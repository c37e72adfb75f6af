#include <gmock/gmock.h>

#include "console/history.hpp"
#include "tests/console/views.hpp"

namespace kestrel::console {
namespace {

Verdict verdict(std::vector<census::Row> rows, const Goal& goal = {}) {
  return assess(settled(std::move(rows)), goal).verdict;
}

TEST(Verdict, IsGoOnlyWhenEveryPeerHasVerifiedTheNewest) {
  EXPECT_EQ(verdict({peer("a", {verified()}), peer("b", {verified()})}, {.expected = 2}), Verdict::go);
  EXPECT_EQ(verdict({peer("a", {verified()}), peer("b", {verified(1)})}), Verdict::no_go);
  EXPECT_EQ(verdict({peer("a", {verified()}), peer("b", {})}), Verdict::no_go);
  EXPECT_EQ(verdict({peer("a", {verified()}), peer("b", {fetching(1, 0, node::Phase::complete)})}), Verdict::no_go);
}

TEST(Verdict, IsNeverGoWithoutAnExpectedNumber) {
  EXPECT_EQ(verdict({peer("publisher", {verified()})}), Verdict::unconfirmed);
}

TEST(Verdict, IsNeverGoWithNothingToHold) {
  EXPECT_EQ(verdict({}), Verdict::no_go);
  EXPECT_EQ(verdict({peer("a", {})}), Verdict::no_go);
  EXPECT_EQ(verdict({peer("a", {verified()})}, {.bundle = "mpas"}), Verdict::no_go);
}

TEST(Verdict, IsNeverGoWhileAnyRowMayHideANewerVersion) {
  std::vector rows{peer("a", {verified(), verified(1, "forms")}), peer("publisher", {verified()})};
  rows[1].status.unlisted = 1;
  EXPECT_EQ(verdict(rows, {.expected = 1}), Verdict::no_go);
  EXPECT_EQ(verdict(rows, {.expected = 1, .bundle = "forms"}), Verdict::no_go);
  EXPECT_EQ(verdict(rows, {.expected = 2, .bundle = "maps"}), Verdict::go);
}

TEST(Verdict, WaitsForTheFleetToAnswer) {
  EXPECT_EQ(assess({.rows = {peer("a", {verified()})}}, {.expected = 1}).verdict, Verdict::counting);
}

TEST(Verdict, CountsAgainstTheExpectedNumber) {
  const std::vector rows{peer("a", {verified()}), peer("b", {verified()}), peer("c", {fetching(0, 0)}, 1min)};
  EXPECT_EQ(verdict(rows, {.expected = 2}), Verdict::go);
  EXPECT_EQ(verdict(rows, {.expected = 3}), Verdict::no_go);
  EXPECT_THAT(assess(settled(rows), {.expected = 10}).summary, testing::HasSubstr("Never heard from: 7"));
}

TEST(Verdict, APeerCountsOnceWhateverItLists) {
  EXPECT_EQ(verdict({peer("a", {verified(), verified()})}, {.expected = 2}), Verdict::no_go);
  EXPECT_EQ(verdict({peer("a", {verified(), verified()}), peer("b", {verified(), verified(1, "aid")})}),
            Verdict::no_go);
}

TEST(Verdict, AMachineWithANewKeyCountsOnceAndForWhatItNowHolds) {
  for (const Duration unheard : std::array<Duration, 3>{3s, 1min, 24h}) {
    const census::Row old = peer("wiped", {verified()}, unheard);
    const Assessment all = assess(settled({old, peer("wiped", {verified()})}), {.expected = 2});
    EXPECT_EQ(all.verdict, Verdict::no_go);
    EXPECT_THAT(all.summary, testing::HasSubstr("the same name and site: 1."));
    EXPECT_EQ(all.versions.at(0).verified, 1);
    EXPECT_EQ(all.peers.at(0).row.id, old.id);
    EXPECT_EQ(all.peers.at(0).state, State::silent);

    EXPECT_EQ(verdict({old, peer("wiped", {verified()})}, {.expected = 1}), Verdict::go);
    EXPECT_EQ(verdict({old, peer("wiped", {fetching(0.1, 1e4)})}, {.expected = 1}), Verdict::no_go);
    EXPECT_EQ(verdict({old, peer("wiped", {fetching(0.1, 1e4)}, unheard - 1s)}, {.expected = 1}), Verdict::no_go);
    EXPECT_EQ(verdict({old, peer("wiped", {verified()}, unheard)}, {.expected = 2}), Verdict::no_go);
  }
}

TEST(Verdict, DoesNotRestOnWhichOfAMachinesSilentRowsSeemsTheLater) {
  const census::Row done = peer("wiped", {verified()}, 1min);
  EXPECT_EQ(verdict({done, peer("wiped", {fetching(0.1, 1e4)}, 1h)}, {.expected = 1}), Verdict::no_go);
  EXPECT_EQ(verdict({done, peer("wiped", {}, 1h)}, {.expected = 1}), Verdict::no_go);
  EXPECT_EQ(verdict({done, peer("wiped", {verified()}, 1h)}, {.expected = 1}), Verdict::go);
  EXPECT_EQ(verdict({done, peer("wiped", {verified(1)}, 1h)}, {.expected = 1}), Verdict::no_go);
  const census::Row other_life = peer("wiped", {verified(1, "aid")}, 1s);
  EXPECT_EQ(verdict({done, other_life}, {.expected = 1, .bundle = "maps"}), Verdict::no_go);
  EXPECT_EQ(verdict({done, other_life}, {.expected = 1, .bundle = "aid"}), Verdict::no_go);
  EXPECT_EQ(verdict({peer("wiped", {verified()}), peer("wiped", {}, 1h)}, {.expected = 1}), Verdict::go);
}

TEST(Verdict, MachinesWithOneNameCountWhileAllAreHeardOrIfTheirSitesDiffer) {
  EXPECT_EQ(verdict({peer("pc", {verified()}), peer("pc", {verified()})}, {.expected = 2}), Verdict::go);
  EXPECT_EQ(verdict({peer("pc", {verified()}, 1h, "east"), peer("pc", {verified()}, 0s, "west")}, {.expected = 2}),
            Verdict::go);
}

TEST(Verdict, AMachineCountsOnceThoughAnEarlierReleaseFoldedItsSiteOtherwise) {
  const std::vector rows{peer("pc", {verified()}, 1h, "Équipe"), peer("pc", {verified()}, 0s, "équipe")};
  EXPECT_EQ(verdict(rows, {.expected = 2}), Verdict::no_go);
  EXPECT_EQ(assess(settled(rows), {}).sites.size(), 1);
}

TEST(Verdict, OfTwoVersionsWithOneNumberOnlyTheWinnerCounts) {
  census::Holding winner = verified();
  winner.version_id = 9;
  const Assessment all = assess(settled({peer("a", {winner}), peer("b", {verified()})}), {});
  EXPECT_EQ(all.verdict, Verdict::no_go);
  EXPECT_EQ(all.peers[0].row.status.name, "b");
  EXPECT_EQ(all.peers[0].state, State::old_version);
}

TEST(Verdict, FollowsTheGoalsBundleAndVersion) {
  const std::vector rows{peer("a", {verified(), verified(1, "aid")}), peer("b", {verified()})};
  EXPECT_EQ(verdict(rows), Verdict::no_go);
  EXPECT_EQ(verdict(rows, {.expected = 2, .bundle = "maps"}), Verdict::go);
  EXPECT_EQ(verdict(rows, {.expected = 2, .bundle = "maps", .version = 2}), Verdict::go);
  EXPECT_EQ(verdict(rows, {.bundle = "maps", .version = 3}), Verdict::no_go);
}

TEST(Verdict, AVersionThatNoPeerHasHeardOfIsStillTheNewest) {
  const std::vector rows{peer("a", {verified()})};
  const census::Holding held = verified();
  EXPECT_EQ(verdict(rows, {.expected = 1, .known = {{"maps", held.number, held.version_id}}}), Verdict::go);
  EXPECT_EQ(verdict(rows, {.expected = 1, .known = {{"maps", held.number - 1}}}), Verdict::go);
  EXPECT_EQ(verdict(rows, {.expected = 1, .known = {{"maps", held.number + 1}}}), Verdict::no_go);
  EXPECT_EQ(verdict(rows, {.expected = 1, .known = {{"aid", 1}}}), Verdict::no_go);
  EXPECT_EQ(verdict(rows, {.expected = 1, .bundle = "maps", .known = {{"aid", 1}}}), Verdict::go);
}

TEST(Verdict, ASilentPeerCountsForWhatItLastSaid) {
  EXPECT_EQ(verdict({peer("a", {verified()}), peer("b", {verified()}, 1h)}, {.expected = 2}), Verdict::go);
  const std::vector rows{peer("a", {verified()}), peer("b", {fetching(0.9, 1e6)}, 1h)};
  EXPECT_EQ(verdict(rows), Verdict::no_go);
  EXPECT_EQ(verdict(rows, {.forget_after = 30min}), Verdict::unconfirmed);
}

TEST(Assessment, PutsStragglersFirstWithTheirReasons) {
  const Assessment all = assess(
      settled({peer("done", {verified()}), peer("fine", {fetching(0.5, 1e4)}), peer("fine", {fetching(0.5, 1e4)}),
               peer("fine", {fetching(0.5, 1e4)}), peer("slow", {fetching(0.5, 100)}), peer("old", {verified(1)}),
               peer("bad", {fetching(0.5, 0, node::Phase::bad_data)}),
               peer("full", {fetching(0.5, 0, node::Phase::disk_full)}), peer("gone", {fetching(0.5, 1e4)}, 5min)}),
      {});
  std::vector<std::string> order;
  order.reserve(all.peers.size());
  for (const Peer& each : all.peers) order.push_back(fmt::format("{} {}", each.row.status.name, name_of(each.state)));
  EXPECT_THAT(order,
              testing::ElementsAre("gone silent", "full disk_full", "bad bad_data", "old old_version", "slow slow_link",
                                   "fine receiving", "fine receiving", "fine receiving", "done verified"));
  EXPECT_EQ(all.fleet.stragglers, 5);
  EXPECT_EQ(all.fleet.stalled, 4);
}

TEST(Assessment, ASitesTimeLeftIsThatOfItsLastPeer) {
  const Assessment all =
      assess(settled({peer("a", {verified()}, 0s, "east"), peer("b", {fetching(0.5, 1e4)}, 0s, "west"),
                      peer("c", {fetching(0.1, 1e4)}, 0s, "west")}),
             {});
  ASSERT_EQ(all.sites.size(), 2);
  EXPECT_EQ(all.sites[0].name, "west");
  EXPECT_DOUBLE_EQ(all.sites[0].tally.progress, 0.3);
  EXPECT_EQ(all.sites[0].tally.seconds_left, 90);
  EXPECT_EQ(all.sites[1].tally.seconds_left, std::nullopt);
}

TEST(History, StaysBoundedAndKeepsItsStart) {
  History history;
  for (Time now{}; now < Time{48h}; now += 2s) history.add(now, {.peers = 1});
  EXPECT_LE(history.points().size(), History::kPointsMax);
  EXPECT_EQ(history.points().front().at, Time{});
  EXPECT_GT(history.points().back().at, Time{47h});
}

TEST(Assessment, ALinkIsJudgedByTheRatesAtWhichOthersFinished) {
  for (const int finished : {2, 20}) {
    for (const double others_rate : {0.5, 100.0}) {
      std::vector<census::Row> rows{peer("late", {fetching(0.1, 1)})};
      for (int i = 0; i < finished; ++i) {
        rows.emplace_back(peer(fmt::format("p{}", i), {verified()})).last_bytes_per_second = others_rate;
      }
      EXPECT_EQ(assess(settled(rows), {}).peers[0].state, others_rate > 1 ? State::slow_link : State::receiving);
    }
  }
}

TEST(Assessment, AGoMentionsASilentPeerWithoutACopy) {
  const Assessment all = assess(settled({peer("a", {verified()}), peer("b", {fetching(0.1, 1)}, 1h)}), {.expected = 1});
  EXPECT_EQ(all.verdict, Verdict::go);
  EXPECT_THAT(all.summary, testing::HasSubstr("not ready when last heard: 1"));
}

}  // namespace
}  // namespace kestrel::console
