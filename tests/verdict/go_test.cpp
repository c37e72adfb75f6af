// What a go needs besides a count of copies.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "fleet/verdict/versions.hpp"
#include "tests/verdict/views.hpp"

namespace kestrel::verdict {
namespace {

using census::Obstacle;
using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

std::vector<Reason> reasons(std::vector<census::Row> rows, const Goal& goal) {
  const Assessment all = assess(settled(std::move(rows)), goal);
  EXPECT_EQ(all.verdict == Verdict::go, all.reasons.empty());
  return all.reasons;
}

census::Holding with(Obstacle obstacle) {
  census::Holding holding = verified();
  holding.obstacle = obstacle;
  return holding;
}

census::Holding withdrawal(std::uint64_t number, std::string bundle) {
  return {.bundle = std::move(bundle), .number = number, .verified = true, .withdrawn = true};
}

// Of 1,000 bundles, of which the last has this number.
census::SharedList thousand(std::uint64_t last_number = 1) {
  std::vector<census::ListedHead> heads;
  heads.reserve(1000);
  for (int i = 0; i < 1000; ++i) heads.push_back({fmt::format("b{:03}", i), i == 999 ? last_number : 1, 50});
  return std::make_shared<const census::HeadList>(std::move(heads));
}

census::Row holder_of(const census::SharedList& list, const std::string& name, Duration unheard_for = 0s) {
  census::Row row = peer(name, as_holdings(*list), unheard_for);
  row.status.holdings.resize(30);
  row.status.unlisted = 970;
  row.status.digest = list->digest();
  row.status.list = list;
  return row;
}

census::Row without_list(census::Row row) {
  row.status.list = nullptr;
  return row;
}

TEST(Go, NeedsEveryPeerThatIsHeardWhateverTheCount) {
  const std::vector<std::pair<census::Holding, State>> faults{
      {fetching(0.5, 1e4), State::receiving},
      {fetching(1, 0, census::Phase::modified), State::modified},
      {verified(1), State::old_version},
      {verified(2, "maps-2"), State::no_bundle},
      {with(Obstacle::hook_running), State::hook_running},
      {with(Obstacle::hook_failed), State::hook_failed},
      {with(static_cast<Obstacle>(40)), State::checking}};
  for (const auto& [holding, state] : faults) {
    const Goal goal{.expected = 1, .bundle = "maps"};
    const Assessment all = assess(settled({peer("a", {verified()}), peer("spare", {holding})}), goal);
    EXPECT_THAT(all.reasons, ElementsAre(Reason::peer_not_ready));
    EXPECT_THAT(all.summary, HasSubstr("not counted: 1 " + words_for(state)));

    const std::vector once_silent{peer("a", {verified()}), peer("spare", {holding}, 1h)};
    EXPECT_THAT(reasons(once_silent, goal), ElementsAre(Reason::silent_peer_not_ready));
    EXPECT_THAT(reasons(once_silent, {.expected = 2, .bundle = "maps", .forget_after = 30min}),
                ElementsAre(Reason::too_few));
    EXPECT_THAT(reasons(once_silent, {.expected = 1, .bundle = "maps", .forget_after = 30min}), IsEmpty());
  }
}

TEST(Go, AWithdrawnNameIsNeededByNobodyButMustBeGone) {
  const census::Row office = peer("office", {verified(), withdrawal(4, "aid")});
  EXPECT_THAT(reasons({office, peer("new", {verified()})}, {.expected = 2}), IsEmpty());
  const census::Row unheard = peer("new", {verified()}, 1h);  // it may have fetched aid since that card
  EXPECT_THAT(reasons({office, unheard}, {.expected = 2}), Contains(Reason::silent_peer_not_ready));
  EXPECT_THAT(reasons({office, unheard}, {.expected = 2, .bundle = "maps"}), IsEmpty());
  EXPECT_EQ(assess(settled({office}), {}).versions.size(), 1);

  const census::Row packed = peer("packed", {verified(), verified(3, "aid")}, 1h);
  EXPECT_THAT(reasons({office, packed}, {.roster = {{"office"}}}), IsEmpty());
  EXPECT_THAT(reasons({office, packed}, {.expected = 2}), ElementsAre(Reason::too_few, Reason::silent_peer_not_ready));
  EXPECT_THAT(reasons({office}, {.expected = 1, .bundle = "aid"}), ElementsAre(Reason::no_bundle));
}

TEST(Go, CoversBundlesThatNoCardLists) {
  const census::SharedList list = thousand(7);
  std::vector rows{holder_of(list, "a"), holder_of(list, "b", 1h)};
  EXPECT_THAT(reasons(rows, {.expected = 2}), IsEmpty());
  EXPECT_THAT(reasons(rows, {.expected = 2, .bundle = "b999", .version = 7}), IsEmpty());
  EXPECT_THAT(reasons(rows, {.expected = 2, .bundle = "b999", .version = 8}), Not(IsEmpty()));
  EXPECT_THAT(reasons(rows, {.expected = 2, .bundle = "b1000"}), ElementsAre(Reason::no_bundle));
  EXPECT_THAT(reasons(rows, {.expected = 2, .known = {{"b999", 8}}}), Not(IsEmpty()));
  EXPECT_THAT(reasons(rows, {.expected = 2, .known = {{"b1000", 1}}}), Not(IsEmpty()));
  const Assessment all = assess(settled(rows), {});
  EXPECT_EQ(all.versions.size(), 1000);
  EXPECT_THAT(all.versions, Each(testing::Field(&Version::verified, 2)));
  EXPECT_DOUBLE_EQ(all.fleet.progress, 1);

  rows[1].status.unlisted_unready = 1;
  EXPECT_THAT(reasons(rows, {.expected = 2}), ElementsAre(Reason::too_few, Reason::silent_peer_not_ready));
  EXPECT_THAT(reasons(rows, {.expected = 2, .bundle = "b999"}),
              ElementsAre(Reason::too_few, Reason::silent_peer_not_ready));
}

TEST(Go, NoticesOneOtherHeadAmongAThousand) {
  const census::Row office = holder_of(thousand(2), "office");
  for (const census::Row& old : {holder_of(thousand(1), "old"), without_list(holder_of(thousand(1), "old"))}) {
    EXPECT_EQ(assess(settled({office, old}), {}).peers.at(0).state, State::old_version);
  }
  EXPECT_THAT(reasons({office, without_list(holder_of(thousand(1), "retired", 1h))}, {.roster = {{"office"}}}),
              IsEmpty());
  EXPECT_THAT(reasons({office, without_list(holder_of(thousand(3), "courier", 1h))}, {.roster = {{"office"}}}),
              ElementsAre(Reason::unknown_version));
}

TEST(Go, NoneAfterAPublicationThatTheFleetIgnored) {
  const std::vector rows{peer("laptop", {verified(3)})};
  const auto after = [&](std::uint64_t number) {
    return reasons(rows, {.expected = 1, .publications = {{.bundle = "maps", .number = number, .id = {9}}}});
  };
  EXPECT_THAT(after(2), ElementsAre(Reason::publication_ignored));
  EXPECT_THAT(after(3), ElementsAre(Reason::publication_ignored));
  EXPECT_THAT(reasons(rows, {.expected = 1}), IsEmpty());
  EXPECT_THAT(
      reasons({peer("a", {verified()}), peer("office", {with(Obstacle::publication_ignored)})}, {.expected = 1}),
      ElementsAre(Reason::peer_not_ready, Reason::publication_ignored));
  for (const Duration unheard : std::array<Duration, 2>{0s, 1h}) {
    EXPECT_THAT(reasons({peer("a", {verified()}), peer("office", {with(Obstacle::publication_ignored)}, unheard)},
                        {.roster = {{"a"}}}),
                ElementsAre(Reason::publication_ignored));
  }
}

TEST(Go, NoneFromAListThatHadNoRoomForSomePeers) {
  census::View view = settled({peer("a", {verified()})});
  view.full = true;
  view.settled = false;  // as it then stays
  EXPECT_THAT(assess(view, {.expected = 1}).reasons, ElementsAre(Reason::list_full));
}

TEST(Go, AMemberThatIsOffDoesNotCountWhileItsNewIdentityCouldHaveBeenTurnedAway) {
  census::View view = settled({peer("on", {verified()}), peer("off", {verified()}, 1min)});
  for (int i = 0; i < 255; ++i) view.waiting.push_back(peer(std::to_string(i), {}, 1h));
  const Goal both{.roster = {{"on"}, {"off"}}};
  EXPECT_EQ(assess(view, both).verdict, Verdict::go);
  view.waiting.push_back(peer("last", {}, 1h));
  EXPECT_THAT(assess(view, both).reasons, ElementsAre(Reason::list_full));
  EXPECT_EQ(assess(view, {.roster = {{"on"}}}).verdict, Verdict::go);
}

TEST(Go, NeedsAFreshWordOfASourceOrTheOperatorsWordForTheVersion) {
  census::View camp = settled({peer("a", {verified(), verified(5, "aid")})});
  camp.has_source = false;
  const Assessment all = assess(camp, {.expected = 1});
  EXPECT_EQ(all.verdict, Verdict::unconfirmed);
  EXPECT_THAT(all.summary, AllOf(HasSubstr("out of touch"), Not(HasSubstr("newest"))));
  EXPECT_FALSE(all.is_newest(all.versions.at(0)));

  EXPECT_EQ(assess(camp, {.expected = 1, .bundle = "maps", .version = 2}).verdict, Verdict::go);
  EXPECT_EQ(assess(camp, {.expected = 1, .version = 2}).verdict, Verdict::unconfirmed) << "it names one of two";
  EXPECT_EQ(assess(camp, {.expected = 2}).verdict, Verdict::no_go);
  const std::vector<records::Publication> own{{.bundle = "maps", .number = 2}};
  EXPECT_EQ(assess(camp, {.expected = 1, .bundle = "maps", .publications = own}).verdict, Verdict::go);
  EXPECT_EQ(assess(camp, {.expected = 1, .publications = own}).verdict, Verdict::unconfirmed) << "aid is another's";
}

TEST(Go, TheLowestVersionThatCountsIsNotTakenForOneThatExists) {
  const std::vector rows{peer("a", {verified(7), verified(1, "forms")})};
  const Assessment all = assess(settled(rows), {.expected = 1, .version = 7});
  EXPECT_THAT(all.reasons, Contains(Reason::version_too_old));
  EXPECT_THAT(all.summary, AllOf(HasSubstr("after forms v1."), HasSubstr("--bundle")));
  EXPECT_THAT(all.versions, ElementsAre(testing::Field(&Version::number, 1), testing::Field(&Version::number, 7)));
  EXPECT_THAT(reasons(rows, {.expected = 1, .bundle = "maps", .version = 7}), IsEmpty());
}

// A known issue. The card of an earlier release names no signer, so a sound version 9 would look the same.
TEST(Go, AThiefsNumberOnAnAbsentMachineOfAnEarlierReleaseStillPreventsIt) {
  census::View view = settled({peer("office", {verified()}), peer("laptop", {verified(9)}, 1h)});
  view.retired_signers = {1};
  view.renewed = {"maps"};
  const Assessment all = assess(view, {.roster = {{"office"}}});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(all.fleet.verified, 1), "");
}

TEST(Go, ARestartedMachineOfAnEarlierReleaseDoesNotCountByItsLastCheck) {
  census::Row row = peer("laptop", {verified()});
  row.status.holdings[0].obstacle = census::Obstacle::rereading;
  EXPECT_THAT(reasons({row}, {.expected = 1}), Contains(Reason::too_few));
  EXPECT_EQ(assess(settled({row}), {.expected = 1}).peers.at(0).state, State::checking);
  EXPECT_THAT(reasons({row}, {.expected = 1, .live = true}), Contains(Reason::too_few));
}

}  // namespace
}  // namespace kestrel::verdict
