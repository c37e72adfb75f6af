// Which machines a go is about, and which key speaks for each.
#include <gmock/gmock.h>

#include "tests/verdict/views.hpp"

namespace kestrel::verdict {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

Verdict verdict(std::vector<census::Row> rows, const Goal& goal) {
  return assess(settled(std::move(rows)), goal).verdict;
}

census::Row off(std::string name, census::Holding holding, std::uint64_t answer_number, Duration unheard_for = 1h) {
  census::Row row = peer(std::move(name), {std::move(holding)}, unheard_for);
  row.answer_number = row.news_number = answer_number;
  return row;
}

std::string id_of(const census::Row& row) { return to_hex(row.id).substr(0, kRosterIdDigitsMin); }

census::Row after(const census::Row& forerunner, census::Row row) {
  row.status.forerunners = {{census::short_id(forerunner.id), forerunner.starts}};
  return row;
}

std::vector<census::Row> convoy_and_depot() {
  return {peer("c1", {verified()}, 0s, "convoy"), peer("C2", {verified()}, 1h, "convoy"),
          peer("d1", {verified()}, 0s, "depot"), peer("d2", {fetching(0.1, 1e4)}, 0s, "depot")};
}

TEST(Machines, OthersDoNotFillInForOneOnTheRoster) {
  const Assessment all = assess(settled(convoy_and_depot()), {.roster = {{"c1"}, {"c2"}, {"c3"}}});
  EXPECT_THAT(all.reasons, ElementsAre(Reason::too_few));
  EXPECT_THAT(all.summary, AllOf(HasSubstr("2 of 3 machines on the roster"), HasSubstr("Missing: c3.")));
  EXPECT_EQ(all.versions.at(0).verified, 2);
}

TEST(Machines, OthersDoNotHoldARosterBackButMayKnowOfALaterVersion) {
  std::vector rows = convoy_and_depot();
  const Goal goal{.roster = {{"c1"}, {"c2"}}};
  EXPECT_EQ(verdict(rows, goal), Verdict::go);
  EXPECT_EQ(verdict(rows, {.expected = 3, .roster = goal.roster}), Verdict::no_go);
  rows.push_back(peer("office", {verified(3)}));
  EXPECT_EQ(verdict(rows, goal), Verdict::no_go);
}

TEST(Machines, OneThatIsOffDoesNotCountWhileAnotherWithItsNameIsShutOut) {
  for (const auto list : {&census::View::waiting, &census::View::revoked}) {
    const auto verdict_with = [&](Duration member_unheard_for, Duration other_unheard_for,
                                  bool answered_since = false) {
      census::View view = settled({off("a", verified(), answered_since ? 3 : 1, member_unheard_for)});
      (view.*list).push_back(off("A", {}, 2, other_unheard_for));
      return assess(view, {.roster = {{"a"}}}).verdict;
    };
    EXPECT_EQ(verdict_with(1h, 1s), Verdict::no_go);
    EXPECT_EQ(verdict_with(5s, 1min), Verdict::no_go);
    const Verdict once_heard = list == &census::View::revoked ? Verdict::go : Verdict::no_go;
    EXPECT_EQ(verdict_with(0s, 1s), once_heard);
    EXPECT_EQ(verdict_with(1h, 2h), Verdict::no_go) << "an age is only as good as some machine's date";
    EXPECT_EQ(verdict_with(1h, 2h, true), once_heard);
  }
}

TEST(Machines, ANamesakeAtAnotherSiteCountsOnlyByItsId) {
  const std::vector rows{peer("l1", {verified()}, 0s, "south"), peer("l2", {verified()}, 0s, "north")};
  Goal goal{.expected = 2, .roster = {{"l1", "north"}, {"l2", "north"}}, .site = "north"};
  EXPECT_EQ(verdict(rows, goal), Verdict::unconfirmed);
  goal.roster[0].id = id_of(rows[0]);
  EXPECT_EQ(verdict(rows, goal), Verdict::go);
}

TEST(Machines, ANumberThatIsTooLowConfirmsNoSite) {
  EXPECT_EQ(verdict(convoy_and_depot(), {.expected = 1, .site = "convoy"}), Verdict::unconfirmed);
}

TEST(Machines, OneThatWaitsPreventsAGoByHeadCountUnlessItIsARelay) {
  census::View view = settled({peer("c1", {verified()})});
  view.waiting = {peer("spare", {})};
  EXPECT_EQ(assess(view, {.expected = 1}).verdict, Verdict::no_go);
  EXPECT_EQ(assess(view, {.roster = {{"c1"}}}).verdict, Verdict::go);
  view.waiting[0].status.only = bundle::relay_patterns();
  EXPECT_EQ(assess(view, {.expected = 1}).verdict, Verdict::go);
}

TEST(Machines, OneWhosePatternsMatchOnlyAWithdrawnNameIsNotReady) {
  census::Holding withdrawal = verified(2, "old");
  withdrawal.withdrawn = true;
  std::vector rows{peer("c1", {withdrawal}), peer("hub", {verified(), withdrawal})};
  rows[0].status.only = {"old"};
  EXPECT_EQ(assess(settled(rows), {.roster = {{"c1"}}}).peers.at(0).state, State::no_bundle);
}

TEST(Machines, ASiteIsJudgedByItself) {
  EXPECT_EQ(verdict(convoy_and_depot(), {.expected = 2, .site = "Convoy"}), Verdict::go);
  EXPECT_EQ(verdict(convoy_and_depot(), {.expected = 3, .site = "convoy"}), Verdict::no_go);
  EXPECT_EQ(verdict(convoy_and_depot(), {.site = "convoy"}), Verdict::unconfirmed);
  EXPECT_EQ(verdict(convoy_and_depot(), {.site = "convyo"}), Verdict::no_go);
  EXPECT_EQ(verdict(convoy_and_depot(), {.roster = {{"c1"}}, .site = "convyo"}), Verdict::no_go);
}

TEST(Machines, OneOnTheRosterIsLeftOutOfASiteOnlyIfAllWordPutsItElsewhere) {
  const auto with = [](Machine other) {
    return verdict(convoy_and_depot(), {.expected = 1, .roster = {{"c1"}, std::move(other)}, .site = "convoy"});
  };
  EXPECT_EQ(with({"d2"}), Verdict::go);
  EXPECT_EQ(with({"d2", "convoy"}), Verdict::no_go);
  EXPECT_EQ(with({"d9", "depot"}), Verdict::go);
  EXPECT_EQ(with({"d9"}), Verdict::no_go);
}

TEST(Machines, ARowIsElsewhereOnlyIfSomeMachineShowsThatItsPlaceIsAnother) {
  const auto with = [](const Roster& roster, const std::vector<census::Row>& more = {}) {
    std::vector rows = convoy_and_depot();
    rows.insert(rows.end(), more.begin(), more.end());
    return assess(settled(rows), {.expected = 1, .roster = roster, .site = "convoy"});
  };
  const auto slow = [](std::string site) { return peer("x", {fetching(0.1, 1e4)}, 0s, std::move(site)); };
  EXPECT_THAT(with({{"c1"}, {"c9", "convyo"}}).summary, AllOf(HasSubstr("1 of 2"), HasSubstr("c9 (convyo)")));
  EXPECT_EQ(with({{"c1"}, {"d1", "Stores"}, {"d9", "Stores"}}).verdict, Verdict::go);
  EXPECT_EQ(with({{"c1", "Trucks"}, {"x", "Trucks"}}, {slow("trucks")}).verdict, Verdict::no_go);
  EXPECT_EQ(with({{"c1"}, {"x", "depot"}}, {slow("")}).verdict, Verdict::no_go);
  EXPECT_EQ(with({{"c1"}, {"x"}}, {slow("Con-voy")}).verdict, Verdict::no_go);
  const census::Row moved = peer("x", {verified()}, 0s, "depot");
  EXPECT_EQ(with({{"x", "convoy", id_of(moved)}, {"d2", "depot"}, {"d9", "depot"}}, {moved}).verdict, Verdict::go);
}

TEST(Machines, OneThatIsNotReadyIsLeftOutOfASiteOnlyIfTheNumberBearsThatOut) {
  std::vector rows = convoy_and_depot();
  rows.push_back(peer("office", {verified()}, 0s, ""));
  const auto with = [&](const Machine& other, std::size_t expected) {
    return verdict(rows, {.expected = expected, .roster = {{"c1"}, {"office"}, other}, .site = "convoy"});
  };
  EXPECT_EQ(with({"d1"}, 0), Verdict::go);
  for (const Machine& other : Roster{{"d2"}, {"d2", "depot"}, {"d9", "depot"}}) {
    EXPECT_EQ(with(other, 0), Verdict::unconfirmed);
    EXPECT_EQ(with(other, 1), Verdict::go);
    EXPECT_EQ(with(other, 2), Verdict::unconfirmed) << "one with no label must not make up the number";
  }
}

TEST(Machines, OneWithNoLabelGivesNoGoToASiteThatNobodyHas) {
  EXPECT_EQ(verdict({peer("hq", {verified()}, 0s, "")}, {.roster = {{"hq"}}, .site = "convyo"}), Verdict::no_go);
  EXPECT_EQ(verdict({peer("a", {verified()}, 0s, "ward 1-1")}, {.expected = 1, .site = "ward 11"}), Verdict::no_go);
}

TEST(Machines, PunctuationOfAnyScriptDoesNotMatterInASitesName) {
  const auto is_at = [](const std::string& label, const std::string& site) {
    return verdict({peer("a", {verified()}, 0s, label)}, {.expected = 1, .site = site}) == Verdict::go;
  };
  for (const std::string mark : {"\u2019", "\u2013", "\u00B4", "\u02BC", "\u02BF", "\u00AD", "\u060C"})
    EXPECT_TRUE(is_at("St John" + mark + "s", "St John's")) << mark;
  EXPECT_FALSE(is_at("ward 1\u20131", "ward 11"));
  EXPECT_FALSE(is_at("camp \u5317", "camp \u5357"));
}

TEST(Machines, OnesThatAreOffCountAndAreDatedUnlessAllMustAnswer) {
  const std::vector rows{peer("a", {verified()}), off("b", verified(), 1, 5min), off("c", verified(), 0, 3h)};
  const Assessment all = assess(settled(rows), {.expected = 3});
  EXPECT_EQ(all.verdict, Verdict::go);
  EXPECT_THAT(all.summary,
              AllOf(HasSubstr("last heard: 2, as of 5 min 0 s to 3 h 0 min ago"), HasSubstr("only a head count")));
  EXPECT_EQ(verdict(rows, {.expected = 2, .live = true}), Verdict::no_go);
  EXPECT_EQ(verdict(rows, {.expected = 1, .live = true}), Verdict::go);
  EXPECT_EQ(verdict(rows, {.roster = {{"a"}, {"b"}}, .live = true}), Verdict::no_go);
  EXPECT_EQ(verdict(rows, {.roster = {{"a"}, {"c"}}, .forget_after = 1h}), Verdict::no_go);
}

TEST(Machines, ASpareDoesNotHideOneThatWentOffUnfinished) {
  const census::Row dead = off("b", fetching(0.1, 1), 1);
  const Assessment all = assess(settled({peer("spare", {verified()}), dead}), {.expected = 1});
  EXPECT_THAT(all.reasons, ElementsAre(Reason::silent_peer_not_ready));
  EXPECT_THAT(all.summary, HasSubstr("not ready when last heard: 1 (b)"));
  EXPECT_EQ(verdict({peer("spare", {verified()}), dead}, {.expected = 1, .live = true}), Verdict::no_go);
  EXPECT_EQ(verdict({peer("spare", {verified()}), dead}, {.expected = 1, .forget_after = 1min}), Verdict::go);
  EXPECT_EQ(verdict({peer("B", {verified()}), dead}, {.expected = 1}), Verdict::no_go);
}

TEST(Machines, ANameCountsOnceForTheWorstOfThoseThatAnswer) {
  const std::vector rows{peer("pc", {verified()}, 0s, "east"), peer("PC", {verified()}, 0s, "west")};
  const Assessment all = assess(settled(rows), {.expected = 2});
  EXPECT_EQ(all.verdict, Verdict::no_go);
  EXPECT_THAT(all.summary, HasSubstr("--name of its own"));
  EXPECT_EQ(all.peers.size(), 2);
  EXPECT_EQ(all.versions.at(0).verified, 1);
  EXPECT_EQ(verdict(rows, {.expected = 1}), Verdict::go);
  EXPECT_EQ(verdict({rows[0], peer("pc", {fetching(0.5, 1e4)})}, {.roster = {{"pc"}}}), Verdict::no_go);
}

TEST(Machines, NoKeyStandsInForAnotherWhicheverAnsweredLast) {
  const Goal goal{.roster = {{"pc"}}};
  for (const Duration age : std::array<Duration, 4>{0s, 3s, 1h, 24h}) {
    for (const std::uint64_t answer : {0, 1, 2}) {
      EXPECT_EQ(verdict({off("pc", verified(), answer, age), off("pc", fetching(0.1, 1e4), 1)}, goal), Verdict::no_go);
      EXPECT_EQ(verdict({off("pc", verified(), answer, age), off("pc", verified(), 1)}, goal), Verdict::go);
    }
  }
}

TEST(Machines, AnIdOnTheRosterSaysWhichKeyIsMeant) {
  const census::Row old = off("pc", fetching(0.1, 1e4), 0, 2h), spare = off("pc", verified(), 0);
  EXPECT_THAT(assess(settled({old, spare}), {.roster = {{"pc"}}}).summary,
              AllOf(HasSubstr(id_of(old)), HasSubstr(id_of(spare)), HasSubstr("column 'id'")));
  const Machine first{.name = "pc", .id = id_of(old)}, second{.name = "pc", .id = id_of(spare)};
  EXPECT_EQ(verdict({old, spare}, {.roster = {second}}), Verdict::go);
  EXPECT_EQ(verdict({old, spare}, {.roster = {first}}), Verdict::no_go);
  EXPECT_THAT(assess(settled({old, spare}), {.roster = {first, second}}).summary, HasSubstr("1 of 2 machines"));
  EXPECT_EQ(assess(settled({spare}), {.roster = {first}}).missing, Roster{first});
}

TEST(Machines, AnIdDoesNotBringBackACopyThatMayHaveBeenWipedSince) {
  census::Row meant = off("pc", verified(), 0);
  const Goal goal{.roster = {{.name = "pc", .id = id_of(meant)}}};
  for (const Duration age : std::array<Duration, 2>{0s, 1min}) {
    const census::Row later = off("pc", fetching(0.1, 1e4), 0, age);
    EXPECT_THAT(assess(settled({meant, later}), goal).summary,
                AllOf(HasSubstr("0 of 1"), HasSubstr("Switch these on")));
  }
  meant.unheard_for = 0s;
  EXPECT_EQ(verdict({meant, peer("pc", {fetching(0.1, 1e4)})}, goal), Verdict::go);
}

TEST(Machines, AForerunnerIsPassedOverOnlyIfTheRosterGivesAnotherId) {
  const census::Row old = off("pc", fetching(0.1, 1e4), 0);
  const census::Row next = after(old, peer("pc", {verified()}));
  EXPECT_EQ(verdict({old, next}, {.expected = 1}), Verdict::no_go);
  EXPECT_EQ(verdict({old, next}, {.roster = {{.name = "pc", .id = id_of(next)}}}), Verdict::go);
}

TEST(Machines, AClonedKeyPreventsAGoEvenAfterANewKeyHasItsOutputFolder) {
  for (const Duration age : std::array<Duration, 2>{0s, 1h}) {
    census::Row clone = off("pc", verified(), 1, age);
    clone.status.cloned = true;
    const Assessment all = assess(settled({clone, peer("spare", {verified()})}), {.expected = 1});
    EXPECT_THAT(all.reasons, ElementsAre(Reason::cloned));
    EXPECT_EQ(all.peers.at(0).state, State::cloned);
    EXPECT_EQ(verdict({clone, after(clone, peer("pc", {verified()}))}, {.expected = 1}), Verdict::no_go);
  }
}

}  // namespace
}  // namespace kestrel::verdict
