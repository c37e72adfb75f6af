// The features together, under faults. Replay a seed with kestrel-faults --mixed --seed N.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "sim/faults/model.hpp"
#include "sim/faults/seed.hpp"

namespace kestrel::sim {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

#ifdef NDEBUG
constexpr int kSeeds = 40;
#else
constexpr int kSeeds = 4;  // sanitizers make each seed several times dearer
#endif

class MixedSeed : public testing::TestWithParam<int> {};
TEST_P(MixedSeed, EndsAsTheModelSays) { EXPECT_THAT(run_seed(GetParam(), {.mixed = true}).violations, IsEmpty()); }
INSTANTIATE_TEST_SUITE_P(Each, MixedSeed, testing::Range(1, kSeeds + 1), testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(FullSize, MixedSeed, testing::Range(kFirstFullSizeSeed, kFirstFullSizeSeed + kSeeds / 4),
                         testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(OnceFailed, MixedSeed, testing::Values(59, 60, 117, 5100, 7020, 8114, 9088, 41148),
                         testing::PrintToStringParamName());

#ifdef NDEBUG  // too dear with sanitizers
// Machines with only TCP, whose first contacts do not take the version, are revoked, or are behind the same firewall.
INSTANTIATE_TEST_SUITE_P(WithNoWayToAHolder, MixedSeed, testing::Values(267, 31135, 31297, 31742, 31893, 41131),
                         testing::PrintToStringParamName());

INSTANTIATE_TEST_SUITE_P(WithLittleRoom, MixedSeed,
                         testing::Values(55642, 58118, 91619, 91678, 93071, 120046, 121179, 124767),
                         testing::PrintToStringParamName());

INSTANTIATE_TEST_SUITE_P(OnceMisjudged, MixedSeed, testing::Values(91780, 92620, 95010, 120013),
                         testing::PrintToStringParamName());

// A known issue: a thin and lossy channel fills with traffic that brings nothing. Any change of timing may let one of
// these pass.
TEST(MixedSeeds, DoNotYetAllPass) {
  const bool all_pass = std::ranges::all_of(
      std::array{120095, 91431, 121798}, [](int seed) { return run_seed(seed, {.mixed = true}).violations.empty(); });
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(all_pass), "all_pass");
}

// A known issue: after two withdrawals that were signed apart, a version waits for a publisher. The model has it
// installed, and the suite's operators do not publish again.
TEST(MixedSeeds, DoNotYetPassAfterTwoWithdrawalsThatWereSignedApart) {
  const bool all_pass = std::ranges::all_of(std::array{140002, 140196, 140198, 140220}, [](int seed) {
    return run_seed(seed, {.mixed = true}).violations.empty();
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(all_pass), "all_pass");
}

class AgedSeed : public testing::TestWithParam<int> {};
TEST_P(AgedSeed, EndsAsTheModelSays) { EXPECT_THAT(run_seed(GetParam(), {.aged = true}).violations, IsEmpty()); }
INSTANTIATE_TEST_SUITE_P(Each, AgedSeed, testing::Values(3, 4, 5), testing::PrintToStringParamName());

// A laptop once gave up packets here though a copy fitted, and then counted a file that its correction had taken over.
TEST(MixedSeeds, KeepThePacketsOfAReplacedVersionAndUncountItsFile) {
  EXPECT_THAT(run_seed(31336, {.mixed = true}).violations, IsEmpty());
}
#endif

TEST(MixedSeeds, WithNarrowCastsEndAsTheModelSays) {
  int casts = 0;
  for (std::uint64_t seed = kFirstNarrowSeed; seed <= kFirstNarrowSeed + kSeeds / 40; ++seed) {
    const SeedOutcome outcome = run_seed(seed, {.mixed = true});
    EXPECT_THAT(outcome.violations, IsEmpty()) << seed;
    casts += outcome.struck.at("narrow_casts");
  }
  EXPECT_GT(casts, 0);
}

std::vector<model::Content> due(const model::Bundle& bundle, const std::string& machine) {
  std::vector<model::Content> contents;
  for (const model::Version& version : bundle.due(machine)) contents.push_back(version.content);
  return contents;
}

TEST(Model, GivesATrialOnlyToItsMachinesAndItsPublisherUntilItIsPromoted) {
  model::Bundle maps;
  maps.add({.number = 1, .content = 1, .signer = "office"});
  maps.add({.number = 2, .content = 2, .signer = "office", .to = {"tester"}});
  EXPECT_THAT(due(maps, "tester"), ElementsAre(2));
  EXPECT_THAT(due(maps, "office"), ElementsAre(2));
  EXPECT_THAT(due(maps, "laptop"), ElementsAre(1));
  maps.add({.number = 2, .content = 2, .signer = "office"});
  EXPECT_THAT(due(maps, "laptop"), ElementsAre(2));
}

// A known flaw of the model. The office takes this rollback if it hears of it while it still holds its own trial.
TEST(Model, DoesNotYetAllowARollbackToAPublisherWhoseTrialHasLost) {
  model::Bundle maps;
  maps.add({.number = 1, .content = 1, .signer = "branch"});
  maps.add({.number = 2, .content = 2, .signer = "branch", .to = {"tester"}});
  maps.add({.number = 1, .content = 3, .signer = "office", .to = {"tester"}});
  maps.add({.number = 3, .content = 1, .signer = "branch", .to = {"tester"}, .is_rollback = true});
  const auto rollbacks = std::ranges::count(maps.due("office"), true, &model::Version::is_rollback);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(rollbacks, 1), "rollbacks");
}

TEST(Model, PutsNewFilesBeforeAWithdrawalOfTheirNumberAndThatBeforeARollback) {
  model::Bundle maps;
  maps.add({.number = 3, .content = 1, .is_rollback = true});
  maps.add({.number = 3, .content = model::kNoFiles});
  EXPECT_THAT(due(maps, "laptop"), ElementsAre(model::kNoFiles));
  maps.add({.number = 3, .content = 2});
  EXPECT_THAT(due(maps, "laptop"), ElementsAre(2));
}

TEST(Model, LetsARollbackGoOnlyToWhatTheFleetHadBeforeItsLastChange) {
  model::Bundle maps;
  for (const model::Content content : {1, 2, 3, 3}) maps.add({.number = maps.highest_number() + 1, .content = content});
  for (const model::Content content : {0, 1, 2, 3, 4}) EXPECT_EQ(maps.may_go_back_to(content, 5), content == 2);
}

}  // namespace
}  // namespace kestrel::sim
