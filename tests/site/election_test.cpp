#include "swarm/site/election.hpp"

#include <gtest/gtest.h>

#include "swarm/site/trials.hpp"

namespace kestrel::site {
namespace {

constexpr link::PeerId kOwn{1}, kRival{2};

class Electing : public testing::Test {
 protected:
  // This peer stands all the while. So does the rival, if it is given a score.
  void run(Duration duration, std::optional<std::uint8_t> rival_score = {}, std::uint8_t rival_wins = 0) {
    for (const Time end = now + duration; now < end; now += 25ms) {
      if (rival_score)
        election.hear(now, kRival, std::vector<wire::Candidate>{{kRival, {}, *rival_score, now, rival_wins}});
      election.stand(now, standing, [](auto&) { return true; });
    }
  }

  Time now{1h};
  Election::Standing standing{.eligible = true, .uplink = 1e6, .intake = 0, .fed_inside_at = kLongAgo};
  Election election{kOwn};  // its uplink scores 39
};

TEST_F(Electing, MakesTheFirstTheGatewayOnceItHasLedForAMoment) {
  run(100ms, 30);
  EXPECT_FALSE(election.is_gateway());
  run(100ms, 30);
  EXPECT_TRUE(election.is_gateway());
}

TEST_F(Electing, WaitsWhileThisPeerHearsNobodyOfItsCrowd) {
  standing.heard_at = now - 1s;
  run(2s);
  EXPECT_FALSE(election.is_gateway());
  standing.heard_at = now;
  run(25ms);
  EXPECT_TRUE(election.is_gateway());
}

TEST_F(Electing, KeepsTheGatewayUntilAnotherIsClearlyFaster) {
  run(2s);
  run(2s, 46);
  EXPECT_TRUE(election.is_gateway());
  run(300ms, 48);
  EXPECT_FALSE(election.is_gateway());
}

TEST_F(Electing, TakesTheSystemsWordForACableUntilPacketsAreLost) {
  election.set_cabled(true);
  run(300ms, 80);
  EXPECT_TRUE(election.is_gateway());
  standing.hearing = {.sent = 500, .heard = 400};
  run(300ms, 80);
  EXPECT_FALSE(election.is_gateway());
}

TEST_F(Electing, PutsAMemberThatLosesNothingBeforeAGatewayThatLosesATenth) {
  standing.hearing = {.sent = 500, .heard = 450};
  run(2s, 65);
  EXPECT_FALSE(election.is_gateway());
  standing.hearing.heard = 500;
  run(300ms, 65);
  EXPECT_TRUE(election.is_gateway());
}

TEST_F(Electing, GivesSuchAMemberOneRematchAgainstAWinner) {
  standing.hearing = {.sent = 500, .heard = 500};
  run(300ms, 65, 1);
  EXPECT_TRUE(election.is_gateway());
  run(2s, 65, 2);
  EXPECT_FALSE(election.is_gateway());
}

TEST_F(Electing, IgnoresTheOldScoreOfOneThatHasFallenOffTheList) {
  constexpr link::PeerId kThird{3}, kFourth{4};
  const wire::Candidate old{kRival, {}, 60, now, 0};
  run(100ms, 10);
  election.hear(now, kThird, std::vector<wire::Candidate>{{kThird, {}, 30, now, 0}, {kFourth, {}, 30, now, 0}});
  election.hear(now, kThird, std::vector<wire::Candidate>{old, {kThird, {}, 30, now, 0}});
  EXPECT_FALSE(election.is_candidate(kRival));
}

TEST_F(Electing, DoesNotWaitForALeaderThatHasLeftItsOwnList) {
  run(100ms, 60);
  election.hear(now, kRival, std::vector<wire::Candidate>{{kOwn, {}, 39, now, 0}});
  run(200ms);
  EXPECT_TRUE(election.is_gateway());
}

TEST_F(Electing, ReplacesAGatewayThatFallsSilent) {
  run(2s, 60);
  run(1400ms);
  EXPECT_FALSE(election.is_gateway());
  run(400ms);
  EXPECT_TRUE(election.is_gateway());
}

TEST_F(Electing, KeepsAGatewayThatBringsDataUntilTheNewLeaderDoes) {
  standing.intake = 1e5;
  run(2s);
  run(20s, 60);
  EXPECT_TRUE(election.is_gateway());
  standing.fed_inside_at = now;
  run(25ms, 60);
  EXPECT_FALSE(election.is_gateway());
}

TEST_F(Electing, PutsABetterWayInBeforeAFasterSender) {
  run(2s, 60);
  election.win();
  run(2s, 60);
  EXPECT_TRUE(election.is_gateway());
  run(100ms, 10, 2);
  EXPECT_FALSE(election.is_gateway());
}

TEST_F(Electing, CountsNoWinOfAMemberThatCannotPassOnWhatItGets) {
  run(2s, 60);
  election.win();
  standing.intake = 3 * standing.uplink;
  standing.fed_inside_at = now + 1s;
  run(100ms, 60);
  EXPECT_FALSE(election.is_gateway());
}

TEST_F(Electing, CountsTheWinOfOneThatWasMissedHoweverLittleTheOthersTake) {
  run(2s, 60);
  election.win();
  standing.recalled = true;
  standing.intake = 3 * standing.uplink;
  standing.fed_inside_at = now + 1s;
  run(100ms, 60);
  EXPECT_TRUE(election.is_gateway());
}

TEST(Trials, GoOnOnlyIfTheyRaiseTheRateEnough) {
  for (const double through : {130.0, 150.0}) {
    Trials trials;
    const Time start{1h};
    const Trials::Reading before{.behind = true, .gateway = false, .through = 100, .inside = 100, .patience = 3s};
    ASSERT_TRUE(trials.review(start, before));
    trials.start(start, before);
    trials.review(start + 3s, {.behind = true, .gateway = false, .through = through, .inside = 100, .patience = 3s});
    EXPECT_EQ(trials.trying(), through > 140);
    if (trials.trying()) continue;
    EXPECT_FALSE(trials.review(start + 12s, before));
    EXPECT_TRUE(trials.review(start + 13s, before));
  }
}

TEST(Trials, OutlastCatchingUpWhileTheSiteGivesLittle) {
  for (const double inside : {100.0, 500.0}) {
    Trials trials;
    const Time start{1h};
    trials.start(start, {.behind = true, .gateway = false, .through = 100, .inside = 100, .patience = 3s});
    trials.review(start + 3s, {.behind = false, .gateway = false, .through = 1000, .inside = inside, .patience = 3s});
    EXPECT_EQ(trials.trying(), inside < 250);
  }
}

}  // namespace
}  // namespace kestrel::site
