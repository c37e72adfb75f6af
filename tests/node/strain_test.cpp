#include "app/node/strain.hpp"

#include <gtest/gtest.h>

#include "app/node/overrun.hpp"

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

TEST(Overrun, LimitsAPeerThatCannotKeepUpButNotOneThatStalled) {
  Overrun overrun;
  Time now{1h};
  std::uint64_t drops = 0;
  const auto period = [&](int read) {
    for (int i = 0; i < read; ++i) overrun.on_datagram(1000);
    overrun.review(now += 250ms, true, 4e6, [&] { return drops += 1000 - read; });
    return overrun.limit(now);
  };
  for (const int read : {1000, 1000, 100, 1000}) EXPECT_EQ(period(read), rate::kUnlimited);
  period(500);
  EXPECT_NEAR(period(100), 2e6, 1e5);
  EXPECT_GT(overrun.limit(now + 10s), 1e7);
}

}  // namespace
}  // namespace kestrel::node
