// What follows from the operator's decisions, in whichever order they are heard.
#include <gmock/gmock.h>

#include "bundle/head.hpp"
#include "tests/trust/office.hpp"

namespace kestrel::trust::testing {
namespace {

using enum Standing;

SharedRecords both(const SharedRecords& one, const SharedRecords& other) {
  SharedRecords all = one->merged(other->bytes()).value();
  EXPECT_EQ(all->summary(), other->merged(one->bytes()).value()->summary());
  return all;
}

bundle::SignedHead head_by(std::string_view signer, const Basis& basis, std::uint64_t number = 1) {
  return bundle::SignedHead::sign({.name = "maps", .number = number, .root = {.bytes = 1}, .basis = basis},
                                  secret(signer), id("first"))
      .value();
}

SharedRecords with_branch() { return recovered(fresh(), {.publisher = id("branch")}); }
SharedRecords without_thief() {
  return after(with_branch(), {.join = id("join"), .listed = {id("a"), id("b")}, .revoked = {id("thief")}});
}

TEST(Records, KeepOnlyTheLatestSettingOfEachKeyInAnyOrder) {
  const Subject cap{.knob = Knob::down};
  const SharedRecords early = after(with_branch(), {.settings = {{cap, Value{1}}}});
  SharedRecords late = early;
  for (std::uint64_t value = 2; value < 50; ++value) late = after(late, {.settings = {{cap, Value{value}}}});
  EXPECT_EQ(both(early, late)->book(Part::settings).edition.entries, 1);

  // This signer has heard none of those, and wins by its date until it is replaced.
  const SharedRecords rival = after(with_branch(), {.serial = 1000, .settings = {{cap, Value{7}}}}, "branch");
  EXPECT_EQ(both(late, rival)->settings().at(cap), Value{7});
  const SharedRecords replaced = recovered(rival, {.join = id("join"), .retired = id("branch")});
  EXPECT_EQ(both(both(late, rival), replaced)->settings().at(cap), Value{49});
}

TEST(Records, KeepRoomForARevocationAndAPauseHoweverManySettingsThereAre) {
  const Keys machines = crowd(5000);
  SharedRecords records = fresh();
  for (std::size_t first = 0;; ++first) {
    Settings settings;
    for (const Key& it : std::span(machines).subspan(first)) settings[{Scope::machine, to_hex(it)}] = Value{first};
    const auto next = records->after({.settings = settings}, secret("first"));
    if (!next) break;
    records = *next;
  }
  EXPECT_TRUE(records->after({.join = id("join"), .listed = crowd(20'000)}, secret("first")));
  EXPECT_TRUE(records->after({.settings = {{{.knob = Knob::paused}, Value{1}}}}, secret("first")));
}

TEST(Records, TellWhichSettingsASignerHadSeen) {
  const Subject cap{.knob = Knob::down};
  const SharedRecords first = after(with_branch(), {.serial = 100, .settings = {{cap, Value{1}}}});
  const SharedRecords aside = after(first, {.serial = 150, .settings = {{cap, Value{2}}}}, "branch");
  const SharedRecords second = after(first, {.serial = 200, .settings = {{cap, Value{3}}}});
  const SharedRecords all = both(aside, after(second, {.settings = {{cap, Value{4}}}}));
  EXPECT_TRUE(all->entry_for(cap).has_seen(100));
  EXPECT_FALSE(all->entry_for(cap).has_seen(150));
  EXPECT_TRUE(after(all, {.settings = {{cap, Value{5}}}})->entry_for(cap).has_seen(150));
}

TEST(Records, AdmitAllUntilThereIsAPolicy) {
  EXPECT_EQ(with_branch()->standing(id("any")), admitted);
  EXPECT_EQ(with_branch()->basis(), Basis{});
}

TEST(Records, AdmitTheListedAndThoseWithAGoodTicket) {
  const SharedRecords records = without_thief();
  EXPECT_EQ(records->standing(id("a")), admitted);
  EXPECT_EQ(records->standing(id("new")), waiting);
  for (const char* voucher : {"join", "a", "first", "branch", "recovery"})
    EXPECT_EQ(records->standing(id("new"), ticket("new", voucher)), admitted) << voucher;
  for (const Ticket& bad : {ticket("new", "thief"), ticket("new", "new"), ticket("other", "join")})
    EXPECT_EQ(records->standing(id("new"), bad), waiting);
  EXPECT_EQ(records->standing(id("thief"), ticket("thief", "join")), revoked);
}

TEST(Records, ALaterPolicyKeepsTheMembersAndRetiresTheJoinKey) {
  const SharedRecords records = after(without_thief(), {.join = id("next"), .revoked = {id("b")}}, "branch");
  EXPECT_EQ(records->members(), Keys{id("a")});
  EXPECT_EQ(records->standing(id("new"), ticket("new", "join")), waiting);
  EXPECT_EQ(records->standing(id("new"), ticket("new", "b")), waiting);
  EXPECT_EQ(records->standing(id("new"), ticket("new", "next")), admitted);
  EXPECT_LT(records->bytes().size() - without_thief()->bytes().size(), 200);
}

TEST(Records, RivalPoliciesAreBothObeyed) {
  const SharedRecords stale =
      after(with_branch(),
            {.join = id("rival"), .listed = {id("a"), id("thief"), id("accomplice")}, .revoked = {id("b")}}, "branch");
  const SharedRecords records = both(without_thief(), stale);
  EXPECT_EQ(records->members(), Keys{id("a")});
  EXPECT_FALSE(records->join());
  EXPECT_EQ(records->standing(id("new"), ticket("new", "rival")), waiting);
  EXPECT_TRUE(after(records, {.listed = {id("new")}})->lists(id("new")));

  const SharedRecords merged = after(records, {.join = id("next")});
  EXPECT_EQ(merged->join(), id("next"));
  EXPECT_EQ(merged->members(), Keys{id("a")});
}

TEST(Records, OnlyThoseWithASayChangeThem) {
  const SharedRecords records = with_branch();
  EXPECT_EQ(after(records, {.join = id("join")}, "thief")->summary(), records->summary());
  EXPECT_EQ(recovered(records, {.publisher = id("thief")}, "another recovery")->summary(), records->summary());
  EXPECT_FALSE(records->after({.publisher = id("thief")}, secret("first")));
  EXPECT_FALSE(fresh()->after({.charter = sign_charter(secret("thief"), id("thief"))}, secret("thief")));
  EXPECT_FALSE(Records::none(id("another fleet"))->merged(records->bytes()));
  for (std::size_t i = 0; i < records->bytes().size(); ++i) {
    Bytes damaged = to_bytes(records->bytes());
    damaged[i] ^= 1;
    EXPECT_FALSE(fresh()->merged(damaged)) << i;
  }
}

TEST(Records, AHeadWaitsForItsPolicyAndAllBeforeThat) {
  const SharedRecords first = without_thief(), second = after(first, {.join = id("next")});
  const bundle::SignedHead head = head_by("first", second->basis());
  EXPECT_EQ(head.validity(*first), Validity::early);
  EXPECT_EQ(head.validity(*fresh()->merged(second->bytes().subspan(first->bytes().size())).value()), Validity::early);
  EXPECT_EQ(head.validity(*after(second, {.join = id("third")})), Validity::valid);
}

TEST(Records, AnotherKeysHeadCountsOnlyInItsFleetAndOnceThatKeyIsAdded) {
  const bundle::SignedHead head = head_by("branch", {});
  EXPECT_FALSE(bundle::SignedHead::parse(head.bytes(), id("first")));
  EXPECT_FALSE(bundle::SignedHead::parse_any_signer(head.bytes(), id("another fleet")));
  const bundle::SignedHead read = bundle::SignedHead::parse_any_signer(head.bytes(), id("first")).value();
  EXPECT_EQ(read.validity(*fresh()), Validity::early);
  EXPECT_EQ(read.validity(*with_branch()), Validity::valid);
}

TEST(Records, ReplacingAKeyVoidsItsDecisionsButNotAColleaguesRevocation) {
  const SharedRecords before = without_thief();
  const bundle::SignedHead own = head_by("first", before->basis());
  const SharedRecords unheard = after(after(before, {.listed = {id("accomplice")}, .revoked = {id("a")}}),
                                      {.join = id("rival"), .revoked = {id("b")}}, "branch");
  const SharedRecords records = both(unheard, recovered(before, {.join = id("next"),
                                                                 .listed = before->members(),
                                                                 .revoked = before->revoked(),
                                                                 .publisher = id("new"),
                                                                 .retired = id("first"),
                                                                 .kept = {own.id()}}));
  EXPECT_EQ(records->members(), Keys{id("a")});
  EXPECT_EQ(records->join(), id("next"));
  EXPECT_EQ(records->standing(id("thief"), ticket("thief", "next")), revoked);
  EXPECT_EQ(records->standing(id("accomplice"), ticket("accomplice", "first")), waiting);
  EXPECT_THAT(after(records, {.listed = {id("thief"), id("b")}}, "new")->revoked(), ::testing::ElementsAre(id("b")));

  EXPECT_EQ(own.validity(*records), Validity::valid);
  EXPECT_EQ(head_by("first", records->basis(), 2).validity(*records), Validity::retired);
  EXPECT_EQ(head_by("branch", unheard->basis()).validity(*records), Validity::valid);
  EXPECT_EQ(head_by("new", records->basis(), std::uint64_t{1} << 53).validity(*records), Validity::valid);
}

TEST(Records, StillCoverAHeadWhenOneKeyTurnsOutToHaveBeenReplacedTwice) {
  const trust::Decision of_first{.join = id("one"), .retired = id("first")},
      of_branch{.join = id("two"), .retired = id("branch")};
  const SharedRecords here = recovered(with_branch(), of_first),
                      heard = both(here, recovered(with_branch(), of_branch));
  EXPECT_TRUE(both(heard, recovered(here, of_branch))->covers(heard->basis()));
}

TEST(Records, AThiefWhoFillsThemCannotPreventTheReplacement) {
  const SharedRecords full = after(fresh(), {.listed = crowd(kBookBytesMax / sizeof(Key) - 4)});
  EXPECT_FALSE(full->after({.join = id("join")}, secret("first")));
  EXPECT_LT(
      both(full, recovered(full, {.join = id("join"), .publisher = id("new"), .retired = id("first")}))->bytes().size(),
      300);
}

}  // namespace
}  // namespace kestrel::trust::testing
