#include "app/node/strain.hpp"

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

TEST(Strain, MakesAPeerServeLessOnlyWhereMostNeighboursHaveTime) {
  constexpr std::size_t kNeighbours = 3;
  Strain strain;
  Time now{1h};
  EXPECT_FALSE(strain.gives_way(kNeighbours));
  for (int turn = 0; turn < 3; ++turn) strain.add(now += 1s, 1s);
  EXPECT_TRUE(strain.weak());
  strain.set_weak(link::ConnectionId{1}, true);
  EXPECT_TRUE(strain.gives_way(kNeighbours));
  strain.set_weak(link::ConnectionId{2}, true);
  EXPECT_FALSE(strain.gives_way(kNeighbours));
  strain.set_weak(link::ConnectionId{1}, false);
  EXPECT_TRUE(strain.gives_way(kNeighbours));

  strain.add(now += 1s, 0s);
  EXPECT_TRUE(strain.weak());  // or those that have given way would pass for strong
  for (int turn = 0; turn < 10; ++turn) strain.add(now += 1s, 0s);
  EXPECT_FALSE(strain.weak());
}

}  // namespace
}  // namespace kestrel::node
