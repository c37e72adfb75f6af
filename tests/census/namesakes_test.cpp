// Two machines with one name are told from one that was wiped.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "census/saved.hpp"
#include "tests/census/fleet.hpp"

namespace kestrel::census::testing {
namespace {

class OneName : public ::testing::TestWithParam<std::uint64_t> {
 protected:
  OneName() { fleet_.run_for(1min); }

  auto namesakes_after(Duration duration) {
    fleet_[0].census.watch(fleet_.now());
    fleet_.run_for(duration);
    const View view = fleet_[0].census.view(fleet_.now());
    return std::ranges::count_if(view.rows, &Row::has_namesake);
  }

  Fleet fleet_{{.peers = 12, .sites = 1, .seed = GetParam()}};
};
INSTANTIATE_TEST_SUITE_P(Seeds, OneName, ::testing::Values(1, 2, 3, 4, 5));

TEST_P(OneName, OnTwoMachinesAtOnceIsKnownAlsoAfterTheWatchersRestart) {
  fleet_.names[5] = 4;
  EXPECT_EQ(namesakes_after(10s), 2);
  Saved merged;  // as by another command
  merged.add(Saved::parse(fleet_.now(), fleet_[0].census.save(fleet_.now()), 0s));
  const Bytes saved = merged.encode(fleet_.now());
  fleet_.kill(5);
  fleet_.restart(0);
  fleet_[0].census.restore(fleet_.now(), saved, 0s);
  EXPECT_EQ(namesakes_after(30s), 2);
}

TEST_P(OneName, OnAMachineThatIsWipedInNoTimeIsNotShared) {
  namesakes_after(GetParam() * 1s);
  fleet_.keys[4] = 99;
  fleet_.restart(4);
  EXPECT_EQ(namesakes_after(1min), 0);
}

TEST_P(OneName, NorIfTheWatchEndsWhileItsPastIsStillListed) {
  namesakes_after(30s);
  fleet_.keys[4] = 99;
  fleet_.restart(4);
  for (int second = 0; second < 60; ++second) ASSERT_EQ(namesakes_after(1s), 0);
}

TEST_P(OneName, ThatASecondMachineTakesUnderAWatchIsSharedThoughTheFirstSoonGoesOff) {
  fleet_.kill(5);
  namesakes_after(20s);
  fleet_.keys[5] = 99;
  fleet_.names[5] = 4;
  fleet_.restart(5);
  namesakes_after(15s);
  fleet_.kill(4);
  EXPECT_EQ(namesakes_after(1min), 2);
}

// Two known issues. A watch that ends while both are listed cannot tell yet, and goes by when the second came.
TEST_P(OneName, ButNotIfItComesAsTheWatchEnds) {
  namesakes_after(20s);
  fleet_.names[5] = 4;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(namesakes_after(15s), 2), "");
}

TEST_P(OneName, AndAMachineThatIsWipedInTheFirstWavePassesForTwoUntilItIsMissed) {
  namesakes_after(2s);
  fleet_.keys[4] = 99;
  fleet_.restart(4);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(namesakes_after(4s), 0), "");
}

}  // namespace
}  // namespace kestrel::census::testing
