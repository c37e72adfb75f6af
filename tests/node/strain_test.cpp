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

TEST(Strain, MakesAPeerServeLessOnlyOnceItIsBehindThoseThatStillFetch) {
  Strain strain;
  Time now{1h};
  strain.set_need(link::ConnectionId{1}, 0.3);
  EXPECT_FALSE(strain.gives_way(0.5));
  for (int turn = 0; turn < 3; ++turn) strain.add(now += 1s, 1s);
  EXPECT_TRUE(strain.weak());
  EXPECT_TRUE(strain.gives_way(0.5));
  EXPECT_FALSE(strain.gives_way(0.3));
  strain.set_need(link::ConnectionId{2}, 0.8);
  strain.set_need(link::ConnectionId{3}, 0);
  EXPECT_FALSE(strain.gives_way(0.5));
  strain.set_need(link::ConnectionId{2}, 0);
  EXPECT_TRUE(strain.gives_way(0.5));

  strain.add(now += 1s, 0s);
  EXPECT_TRUE(strain.weak());  // or those that have given way would pass for strong
  for (int turn = 0; turn < 10; ++turn) strain.add(now += 1s, 0s);
  EXPECT_FALSE(strain.weak());
}

}  // namespace
}  // namespace kestrel::node
