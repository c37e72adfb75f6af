#include "node/strain.hpp"

#include <gtest/gtest.h>

namespace kestrel::node {
namespace {

TEST(Strain, ComesWithASaturatedProcessorAndGoesOnlyWhenThereIsRoomAgain) {
  Strain strain;
  Time now{1h};
  const auto run_at = [&](int percent) {
    for (int turn = 0; turn < 200; ++turn) strain.add(now += 10ms, Duration(100 * percent));
    return strain.strained();
  };
  EXPECT_FALSE(run_at(80));
  EXPECT_TRUE(run_at(95));
  EXPECT_TRUE(run_at(80));
  EXPECT_FALSE(run_at(60));
}

}  // namespace
}  // namespace kestrel::node
