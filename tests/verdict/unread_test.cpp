// What was not read, or may have been lost, prevents a go.
#include <gmock/gmock.h>

#include "tests/verdict/views.hpp"

namespace kestrel::verdict {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

Assessment of_c1(std::vector<census::Row> rows) { return assess(settled(std::move(rows)), {.roster = {{"c1"}}}); }

TEST(Unread, AListOfAnyHeightPreventsAGoIfItsPeerAnswersOrHasPublishedInIt) {
  const auto beside = [](Duration unheard_for, bool hides_own) {
    census::Row laptop = peer("c1", {verified()}), office = peer("office", {verified()}, unheard_for);
    laptop.status.digest.height = 9;
    office.status.digest.height = 8;
    office.status.unlisted = 1;
    office.status.hides_own = hides_own;
    return of_c1({laptop, office});
  };
  EXPECT_THAT(beside(0s, false).reasons, ElementsAre(Reason::unknown_version));
  EXPECT_THAT(beside(1h, true).summary, HasSubstr("have not: office."));
  EXPECT_EQ(beside(1h, false).verdict, Verdict::go);
}

TEST(Unread, AGoWaitsForThePassOverTheFilesOfEachMachineThatIsJudged) {
  std::vector rows{peer("c1", {verified()}), peer("other", {verified()})};
  rows[1].is_looking = true;
  EXPECT_EQ(of_c1(rows).verdict, Verdict::go);
  rows[0].is_looking = true;
  EXPECT_EQ(of_c1(rows).verdict, Verdict::counting);
}

TEST(Unread, BesideAFullTableAMachineThatNobodySpeaksForDoesNotCount) {
  std::vector rows{peer("c1", {verified()}, 1h), peer("hub", {verified()})};
  rows[0].only_saved = true;
  EXPECT_EQ(of_c1(rows).verdict, Verdict::go);
  rows[1].status.has_dropped_cards = true;
  EXPECT_THAT(of_c1(rows).reasons, ElementsAre(Reason::list_full));
  rows[0].only_saved = false;
  EXPECT_EQ(of_c1(rows).verdict, Verdict::go);
}

TEST(Unread, ACopyThatIsLeftOutMayBeAThiefsUntilItsMachineHasHeardOfTheReplacement) {
  census::View view = settled({peer("c1", {verified()}, 1h), peer("hub", {verified(), verified(1, "orders")})});
  view.rows[0].status.only = {"maps"};
  view.rows[0].status.dropped = {"orders"};
  const Goal goal{.roster = {{"c1"}}};
  EXPECT_EQ(assess(view, goal).verdict, Verdict::go);
  view.replacements = 1;
  EXPECT_EQ(assess(view, goal).peers.at(0).own_state, State::untrusted);
  view.rows[0].status.replacements = 1;
  EXPECT_EQ(assess(view, goal).verdict, Verdict::go);
}

}  // namespace
}  // namespace kestrel::verdict
