// When `kestrel fleet` has its answer.
#include "fleet/verdict/inquiry.hpp"

#include <gmock/gmock.h>

namespace kestrel::verdict {
namespace {

constexpr Time kBegan{1h};

Inquiry inquiry(Patience patience = {}) { return {kBegan, {.expected = 1}, patience, {}}; }

TEST(Inquiry, EndsWithAnyVerdictUnlessItWaitsForAGo) {
  for (const Verdict verdict : {Verdict::no_go, Verdict::unconfirmed, Verdict::go}) {
    EXPECT_TRUE(inquiry().is_over(kBegan, {.verdict = verdict}));
    EXPECT_EQ(inquiry({.until_go = true}).is_over(kBegan + 24h, {.verdict = verdict}), verdict == Verdict::go);
    EXPECT_EQ(exit_code(verdict), verdict == Verdict::go ? 0 : 1);
  }
  EXPECT_EQ(exit_code(Verdict::counting), 1);
}

TEST(Inquiry, EveryCountThatGivesNoVerdictEndsAndSaysWhy) {
  const std::vector<std::tuple<Assessment, Duration, Hitch>> cases{{{}, kSearchFor, Hitch::no_answer},
                                                                   {{.refused = true}, kAwaitTurnFor, Hitch::no_turn},
                                                                   {{.reached = true}, kCountFor, Hitch::no_end}};
  for (const auto& [fleet, limit, hitch] : cases) {
    EXPECT_FALSE(inquiry().is_over(kBegan + limit - 1ms, fleet));
    EXPECT_TRUE(inquiry().is_over(kBegan + limit, fleet));
    EXPECT_EQ(inquiry().hitch(kBegan + limit, fleet), hitch);
    EXPECT_FALSE(inquiry({.until_go = true}).is_over(kBegan + limit, fleet));
    EXPECT_TRUE(inquiry({.until_go = true, .timeout = 2s}).is_over(kBegan + 2s, fleet));
  }
  EXPECT_TRUE(inquiry().is_over(kBegan, {.reached = true, .overdue = true}));
}

TEST(Inquiry, EndsWhenItIsInterrupted) {
  Inquiry waiting = inquiry({.until_go = true});
  waiting.interrupt();
  EXPECT_TRUE(waiting.is_over(kBegan, {.verdict = Verdict::no_go}));
}

}  // namespace
}  // namespace kestrel::verdict
