// The verdict where machines take different versions.
#include <gmock/gmock.h>

#include "tests/verdict/views.hpp"

namespace kestrel::verdict {
namespace {

using census::ListedHead;

ListedHead head(std::string bundle, std::uint8_t number, bundle::Audience audience = {}) {
  // A trial has the higher id, so only its audience can put it behind its promotion.
  const crypto::Hash id{number, static_cast<std::uint8_t>(audience.size())};
  return {.bundle = std::move(bundle), .number = number, .total_bytes = 50, .id = id, .audience = std::move(audience)};
}

census::Row machine(std::string name, const std::vector<ListedHead>& held, const std::vector<ListedHead>& known,
                    std::vector<std::string> only = {}) {
  census::Row row = peer(std::move(name), {});
  for (const ListedHead& one : held) row.status.holdings.push_back(census::Holding::ready_copy(one));
  row.status.list = std::make_shared<const census::HeadList>(known);
  row.status.digest = row.status.list->digest();
  row.status.only = std::move(only);
  row.status.selective = true;
  return row;
}

census::Row off(census::Row row) {
  row.unheard_for = 1h;
  row.status.list = nullptr;
  return row;
}

bool is_go(const std::vector<census::Row>& rows, Goal goal = {}) {
  goal.expected = rows.size();
  return assess(settled(rows), goal).verdict == Verdict::go;
}

class Audiences : public testing::Test {
 protected:
  const ListedHead first = head("maps", 1), trial = head("maps", 2, {"canary"}), promoted = head("maps", 2);
  const ListedHead triage = head("triage", 1);
  const census::Row office = machine("office", {trial}, {first, trial});
  const census::Row canary = machine("Canary", {trial}, {first, trial});
};

TEST_F(Audiences, AMachineThatIsOffIsJudgedByHeadsThatItHasNotHeardOf) {
  EXPECT_TRUE(is_go({office, canary, off(machine("other", {first}, {first}))}));
  EXPECT_FALSE(is_go({office, off(machine("canary", {first}, {first}))}));
  EXPECT_FALSE(is_go({office, canary, machine("other", {}, {trial})}));
  EXPECT_FALSE(is_go({office, canary, machine("other", {first}, {first, trial})}, {.version = 2}));
}

TEST_F(Audiences, APromotionIsOwedByAll) {
  const census::Row after = machine("office", {promoted}, {promoted});
  EXPECT_FALSE(is_go({after, off(machine("other", {first}, {first, trial}))}));
  const Goal goal{.roster = {{"office"}}};
  EXPECT_EQ(assess(settled({after, off(canary)}), goal).verdict, Verdict::go);
}

TEST_F(Audiences, AListThatHasNotArrivedMayHoldAPromotion) {
  census::Row box = machine("box", {triage}, {promoted, triage}, {"triage"});
  const census::Row laptop = machine("canary", {trial, triage}, {first, trial, triage});
  EXPECT_FALSE(is_go({laptop, box}));
  box.status.list = nullptr;
  EXPECT_FALSE(is_go({laptop, box}));
}

TEST_F(Audiences, PatternsDecideWhatIsOwedEvenOfABundleThatCameLater) {
  const census::Row both = machine("office", {first, triage}, {first, triage});
  EXPECT_TRUE(is_go({both, off(machine("clinic", {triage}, {triage}, {"triage"}))}));
  EXPECT_FALSE(is_go({both, off(machine("clinic", {triage}, {triage}, {"m*", "triage"}))}));
  EXPECT_FALSE(is_go({both, machine("clinic", {triage}, {first, triage}, {"mpas", "triage"})}, {.bundle = "triage"}));
}

TEST_F(Audiences, BundlesThatACardHasNoRoomForAreJudgedByItsOwnShareOfTheList) {
  const std::vector known{first, trial, triage};
  census::Row other = machine("other", {triage}, known);
  other.status.unlisted = 1;
  const census::Row tried = machine("canary", {trial, triage}, known);
  EXPECT_TRUE(is_go({tried, other}));
  EXPECT_FALSE(is_go({tried, other}, {.bundle = "maps", .version = 2}));
}

TEST_F(Audiences, WithdrawnFilesPreventAGoWhateverTheMachineTakes) {
  census::Row box = machine("box", {}, {first, trial}, bundle::relay_patterns());
  const Goal goal{.roster = {{"canary"}, {"box"}}};
  EXPECT_EQ(assess(settled({canary, box}), goal).verdict, Verdict::go);
  box.status.leftovers = {"maps"};
  EXPECT_EQ(assess(settled({canary, box}), goal).verdict, Verdict::no_go);
}

TEST_F(Audiences, OnlyAVersionForAllOutdatesTheComplaintOfAPublisherThatIsOff) {
  census::Row branch = off(machine("branch", {}, {first}, {"m*"}));
  branch.status.ignored = {{"maps", census::short_id(first.id)}};
  const Goal goal{.roster = {{"office"}}};
  EXPECT_THAT(assess(settled({office, canary, branch}), goal).reasons,
              testing::ElementsAre(Reason::publication_ignored));
  EXPECT_EQ(assess(settled({machine("office", {promoted}, {promoted}), branch}), goal).verdict, Verdict::go);
}

}  // namespace
}  // namespace kestrel::verdict
