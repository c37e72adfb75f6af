#include "swarm/site/challenges.hpp"

#include <gmock/gmock.h>

namespace kestrel::site {
namespace {

using Result = Challenges::Result;
constexpr Time kStart{1h};

// The site was fed at 100 kB/s before.
Result result_of(double far, double near, double uplink = 1e7) {
  Challenges challenges;
  challenges.start(kStart, {{0, 1e5}, uplink, 3s});
  EXPECT_EQ(challenges.review(kStart + 2s, {{far, near}, uplink, 3s}), Result::none);
  return challenges.review(kStart + 3s, {{far, near}, uplink, 3s});
}

TEST(Challenges, AreWonByBringingMostOfAClearlyGreaterTotal) {
  EXPECT_EQ(result_of(8e4, 5e4), Result::won);
  EXPECT_EQ(result_of(9e4, 2e4), Result::lost);  // it has only crowded the gateway out
  EXPECT_EQ(result_of(5e4, 1e5), Result::lost);
  EXPECT_EQ(result_of(1e6, 1e5, 1.1e5), Result::lost);  // it could not pass that on
}

TEST(Challenges, EndOnceAGatewayThatGotNothingIsTheFirstToGetSomething) {
  Challenges challenges;
  challenges.start(kStart, {{0, 0}, 1e7, 3s});
  EXPECT_EQ(challenges.review(kStart + 1s, {{0, 5e4}, 1e7, 3s}), Result::lost);
  EXPECT_FALSE(challenges.running());
}

TEST(Challenges, ComeEverMoreSeldomAndAfreshWhenTheGatewaySlowsDown) {
  Challenges challenges;
  challenges.restart(kStart);
  std::vector<int> due_at;
  for (int second = 1; second <= 120; ++second) {
    if (challenges.due(kStart + second * 1s, {{0, second < 100 ? 1e5 : 4e4}, 1e7, 1s}) != Challenges::Due::no)
      due_at.push_back(second);
  }
  EXPECT_THAT(due_at, testing::ElementsAre(1, 4, 16, 64, 100, 103, 115));
}

TEST(Challenges, AGatewayThatFadesIsLookedAtAtOnceButNotAgainWhileItsRateFalls) {
  Challenges challenges;
  challenges.restart(kStart);
  for (const Duration at : {3s, 6s, 9s}) challenges.due(kStart + at, {{0, 1e5}, 1e7, 3s});
  EXPECT_EQ(challenges.due(kStart + 10s, {{0, 4e4}, 1e7, 3s}), Challenges::Due::if_suspect);
  EXPECT_EQ(challenges.due(kStart + 11s, {{0, 1e4}, 1e7, 3s}), Challenges::Due::no);
}

}  // namespace
}  // namespace kestrel::site
