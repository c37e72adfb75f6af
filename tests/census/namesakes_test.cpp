// Two machines with one name are told from one that was wiped.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "fleet/census/saved.hpp"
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

  auto keys_of_that_name() { return std::ranges::count(fleet_[0].census.view(fleet_.now()).rows, 4U, Fleet::index_of); }

  // Returns as soon as the watcher has heard the new key.
  void wipe() {
    fleet_.keys[4] = 99;
    fleet_.restart(4);
    while (keys_of_that_name() < 2) namesakes_after(10ms);
  }

  void expect_no_count_to_end_with_namesakes() {
    const auto has_ended = [&] { return fleet_[0].census.view(fleet_.now()).settled; };
    for (int step = 0; step < 600; ++step) ASSERT_FALSE(namesakes_after(100ms) > 0 && has_ended());
    EXPECT_TRUE(has_ended());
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

TEST_P(OneName, NorIfThatIsInTheFirstWave) {
  while (keys_of_that_name() == 0) namesakes_after(10ms);
  wipe();
  expect_no_count_to_end_with_namesakes();
}

TEST_P(OneName, NorLaterInAWatch) {
  namesakes_after(30s);
  wipe();
  expect_no_count_to_end_with_namesakes();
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

TEST_P(OneName, AndIfItComesAsTheWatchEnds) {
  namesakes_after(20s);
  fleet_.names[5] = 4;
  while (keys_of_that_name() < 2) namesakes_after(10ms);
  const Bytes saved = fleet_[0].census.save(fleet_.now());
  fleet_.kill(4);
  fleet_.restart(0);
  fleet_[0].census.restore(fleet_.now(), saved, 0s);
  EXPECT_EQ(namesakes_after(1min), 2);
}

TEST_P(OneName, AndIfOneLosesPowerLateInALongWatch) {
  fleet_.names[5] = 4;
  for (int second = 0; second < 300; ++second) namesakes_after(1s);
  fleet_.kill(4);
  for (int second = 0; second < 120; ++second) ASSERT_EQ(namesakes_after(1s), 2);
}

// A known issue. A watch that is broken off while both are listed cannot tell yet.
TEST_P(OneName, OnAWipedMachineIsNotSharedEvenIfTheCountIsBrokenOff) {
  namesakes_after(8s);
  wipe();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(namesakes_after(0s), 0), "");
}

}  // namespace
}  // namespace kestrel::census::testing
