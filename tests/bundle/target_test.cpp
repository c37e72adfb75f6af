#include "bundle/target.hpp"

#include "tests/bundle/samples.hpp"

namespace kestrel::bundle {
namespace {

SignedHead version(std::uint64_t number, std::uint64_t floor = 0, bool withdrawn = false) {
  return must(SignedHead::sign(
      {.name = "maps", .number = number, .root = {{9}, 80}, .floor = floor, .withdrawn = withdrawn}, {1}));
}

std::uint64_t target(const std::vector<Candidate>& candidates) { return choose_target(candidates)->number; }

const SignedHead kV1 = version(1), kV2 = version(2), kV3 = version(3);

TEST(Target, IsTheNewestThatCanBeHad) {
  EXPECT_EQ(target({{.head = &kV1, .obtainable = true}, {.head = &kV2, .obtainable = true}}), 2);
  EXPECT_EQ(target({{.head = &kV3, .current = true}, {.head = &kV1, .obtainable = true}, {&kV2, false, true}}), 2);
}

TEST(Target, StaysIfNoneCanBeHadUnlessItIsWhole) {
  EXPECT_EQ(target({{.head = &kV1, .current = true}, {.head = &kV2}}), 1);
  EXPECT_EQ(target({{.head = &kV1, .whole = true, .obtainable = true, .current = true}, {&kV2}, {&kV3}}), 3);
}

TEST(Target, IsFinishedFirstOnlyWhileItCanBeHad) {
  Candidate current{.head = &kV1, .obtainable = true, .current = true, .worth_finishing = true};
  EXPECT_EQ(target({current, {.head = &kV2, .obtainable = true}}), 1);
  current.obtainable = false;
  EXPECT_EQ(target({current, {.head = &kV2, .obtainable = true}}), 2);
}

TEST(Target, NoFallBackToANumberThatThePublisherPassedUnseen) {
  const SignedHead blind =
      must(SignedHead::sign({.name = "maps", .number = 3, .root = {{9}, 80}, .unseen_up_to = 1}, {1}));
  EXPECT_EQ(target({{.head = &kV1, .obtainable = true}, {&blind}}), 3);
  EXPECT_EQ(target({{.head = &kV2, .obtainable = true}, {&blind}}), 2);
}

TEST(Target, IsNotFinishedFirstIfANewerOneThatCanBeHadIsMoreUrgent) {
  const Candidate nearly_done{.head = &kV1, .obtainable = true, .current = true, .worth_finishing = true};
  bundle::Head head = *kV2;
  head.priority = 1;
  const SignedHead urgent = must(SignedHead::parse(must(SignedHead::sign(head, {1})).bytes(), crypto::public_key({1})));
  EXPECT_EQ(target({nearly_done, {.head = &urgent, .obtainable = true}}), 2);
  EXPECT_EQ(target({nearly_done, {.head = &urgent}}), 1);
}

TEST(Target, IsNeverBelowAFloorAWithdrawalOrAWholeVersion) {
  const Candidate nearly_done{.head = &kV1, .obtainable = true, .current = true, .worth_finishing = true};
  const SignedHead raised = version(3, 2), withdrawal = version(2, 2, true);
  EXPECT_EQ(target({nearly_done, {&raised}}), 3);
  EXPECT_EQ(target({nearly_done, {&raised}, {.head = &kV2, .obtainable = true}}), 2);
  EXPECT_EQ(target({nearly_done, {&withdrawal}}), 2);
  EXPECT_EQ(target({nearly_done, {.head = &kV2, .whole = true}, {&kV3}}), 3);
}

TEST(Target, NoPaceOfVersionsCostsMoreThanTwiceTheBundle) {
  const Head head{.total_bytes = 12'000'000'000};
  for (std::uint64_t each = 0; each < head.total_bytes; each += each / 7 + 1) {
    unsigned given_up = 0;
    while (!is_worth_finishing(head, each, given_up)) ++given_up;
    EXPECT_LT(given_up * each, head.total_bytes);
    EXPECT_LE(given_up, 24);
  }
  EXPECT_FALSE(is_worth_finishing(head, head.total_bytes / 3, 0)) << "one correction must not wait for the mistake";
}

}  // namespace
}  // namespace kestrel::bundle
