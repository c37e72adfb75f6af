#include <gmock/gmock.h>

#include "tests/verdict/views.hpp"

namespace kestrel::verdict {
namespace {

Verdict verdict(std::vector<census::Row> rows, const Goal& goal = {}) {
  return assess(settled(std::move(rows)), goal).verdict;
}

TEST(Verdict, IsGoOnlyWhenEveryPeerHasVerifiedTheNewest) {
  EXPECT_EQ(verdict({peer("a", {verified()}), peer("b", {verified()})}, {.expected = 2}), Verdict::go);
  EXPECT_EQ(verdict({peer("a", {verified()}), peer("b", {verified(1)})}), Verdict::no_go);
  EXPECT_EQ(verdict({peer("a", {verified()}), peer("b", {})}), Verdict::no_go);
  EXPECT_EQ(verdict({peer("a", {verified()}), peer("b", {fetching(1, 0, census::Phase::complete)})}), Verdict::no_go);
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
  const std::vector rows{peer("a", {verified()}), peer("b", {verified()})};
  EXPECT_EQ(verdict(rows, {.expected = 2}), Verdict::go);
  EXPECT_EQ(verdict(rows, {.expected = 3}), Verdict::no_go);
  EXPECT_THAT(assess(settled(rows), {.expected = 10}).summary, testing::HasSubstr("Never heard from: 8"));
}

TEST(Verdict, APeerCountsOnceWhateverItLists) {
  EXPECT_EQ(verdict({peer("a", {verified(), verified()})}, {.expected = 2}), Verdict::no_go);
  EXPECT_EQ(verdict({peer("a", {verified(), verified()}), peer("b", {verified(), verified(1, "aid")})}),
            Verdict::no_go);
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
      settled({peer("done", {verified()}), peer("x", {fetching(0.5, 1e4)}), peer("y", {fetching(0.5, 1e4)}),
               peer("fine", {fetching(0.5, 1e4)}), peer("slow", {fetching(0.5, 100)}), peer("old", {verified(1)}),
               peer("bad", {fetching(0.5, 0, census::Phase::bad_data)}),
               peer("full", {fetching(0.5, 0, census::Phase::disk_full)}), peer("gone", {fetching(0.5, 1e4)}, 5min)}),
      {});
  std::vector<std::string> order;
  order.reserve(all.peers.size());
  for (const Peer& each : all.peers) order.push_back(fmt::format("{} {}", each.row.status.name, name_of(each.state)));
  EXPECT_THAT(order,
              testing::ElementsAre("gone silent", "full disk_full", "bad bad_data", "old old_version", "slow slow_link",
                                   "fine receiving", "x receiving", "y receiving", "done verified"));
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

TEST(Assessment, OnlyAPeerThatWaitsForOthersIsExpectedToCatchUp) {
  const auto left = [](census::Bottleneck cause, const std::string& site) {
    std::vector rows{peer("slow", {fetching(0.1, 1e3)}, 0s, site), peer("gateway", {fetching(0.9, 2e3)}, 0s, "dish")};
    rows[0].status.readings = {.bottleneck = cause};
    rows[1].status.readings = {.bottleneck = census::Bottleneck::link, .gateway = true};
    for (const char* name : {"a", "b", "c"}) rows.push_back(peer(name, {fetching(0.5, 1e4)}));
    return assess(settled(rows), {}).fleet.seconds_left.value_or(0);
  };
  EXPECT_NEAR(left(census::Bottleneck::senders, "town"), 90, 3);
  EXPECT_NEAR(left(census::Bottleneck::senders, "dish"), 450, 3);
  EXPECT_NEAR(left(census::Bottleneck::link, "town"), 900, 3);
  EXPECT_NEAR(left(census::Bottleneck::cap, "town"), 900, 3);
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

}  // namespace
}  // namespace kestrel::verdict
