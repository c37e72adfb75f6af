#include "app/hooks/finish_line.hpp"

#include <gtest/gtest.h>

namespace kestrel::hooks {
namespace {

using census::Currency;
using census::Obstacle;

constexpr Time kStart{1h};

node::NodeStatus peer(Currency currency, census::Phase phase = census::Phase::complete,
                      Obstacle obstacle = Obstacle::none) {
  const auto head = bundle::SignedHead::sign({.name = "maps", .number = 1, .root = {.bytes = 1}}, {}).value();
  return {.bundles = {{.head = head, .phase = phase, .obstacle = obstacle}}, .currency = currency};
}

// Whether it succeeds, if it stops after so long.
std::optional<bool> after(Duration wait, const node::NodeStatus& status) {
  FinishLine line;
  line.on_publications(true);
  line.observe(kStart, {});
  if (line.observe(kStart + wait, status)) return line.succeeded();
  EXPECT_FALSE(line.succeeded());
  return std::nullopt;
}

TEST(FinishLine, AWitnessEndsTheWaitAtOnce) { EXPECT_EQ(after(0s, peer(Currency::confirmed)), true); }

TEST(FinishLine, WaitsAWhileForTheLookUnderAWithdrawnNameThatIsLeftOut) {
  node::NodeStatus looking = peer(Currency::confirmed);
  looking.awaits_look = true;
  EXPECT_EQ(after(0s, looking), std::nullopt);
  EXPECT_EQ(after(1h, looking), true);  // and the command's own last look then decides
}

TEST(FinishLine, ACopyThatIsLostWhileThePeerLeavesEndsItsSuccess) {
  for (const census::Phase phase : {census::Phase::checking, census::Phase::modified, census::Phase::no_peers}) {
    FinishLine line;
    EXPECT_TRUE(line.observe(kStart, peer(Currency::confirmed)));
    EXPECT_TRUE(line.review(peer(Currency::confirmed, phase)));
    EXPECT_FALSE(line.succeeded());
  }
}

TEST(FinishLine, ACopyThatIsFoundWholeAgainWhileThePeerLeavesIsASuccess) {
  FinishLine line;
  EXPECT_TRUE(line.observe(kStart, peer(Currency::confirmed)));
  EXPECT_TRUE(line.review(peer(Currency::confirmed, census::Phase::checking)));
  EXPECT_FALSE(line.review(peer(Currency::confirmed)));
  EXPECT_TRUE(line.succeeded());
}

TEST(FinishLine, WhatComesWhileThePeerLeavesCountsIfItTakesTheCopyAway) {
  const auto after_news = [](bool withdrawn, census::Phase phase, Obstacle obstacle) {
    FinishLine line;
    node::NodeStatus status = peer(Currency::confirmed);
    EXPECT_TRUE(line.observe(kStart, status));
    EXPECT_FALSE(line.review(status));
    bundle::Head next = *status.bundles[0].head;
    next.number = 2;
    next.withdrawn = withdrawn;
    status.bundles = {{.head = bundle::SignedHead::sign(next, {}).value(), .phase = phase, .obstacle = obstacle}};
    const bool undone = line.review(status);
    EXPECT_NE(undone, line.succeeded());
    EXPECT_FALSE(line.review(status));
    return line.succeeded();
  };
  EXPECT_FALSE(after_news(true, census::Phase::indexing, Obstacle::none));
  EXPECT_FALSE(after_news(false, census::Phase::complete, Obstacle::hook_running));
  EXPECT_TRUE(after_news(false, census::Phase::complete, Obstacle::none));
  EXPECT_TRUE(after_news(false, census::Phase::indexing, Obstacle::hook_running));
}

TEST(FinishLine, NoTimeMakesUpForOne) {
  for (const Currency currency : {Currency::unknown, Currency::awaited}) {
    EXPECT_EQ(after(1s, peer(currency)), std::nullopt);
    EXPECT_EQ(after(1h, peer(currency)), false);
  }
  EXPECT_EQ(after(FinishLine::kSearchFor, peer(Currency::awaited)), std::nullopt);
}

TEST(FinishLine, ASlowStartDoesNotShortenTheSearch) {
  FinishLine line;
  EXPECT_FALSE(line.observe(kStart + 1h, peer(Currency::unknown)));
  EXPECT_FALSE(line.observe(kStart + 1h + FinishLine::kSearchFor - 1s, peer(Currency::unknown)));
  EXPECT_TRUE(line.observe(kStart + 1h + FinishLine::kSearchFor, peer(Currency::unknown)));
}

TEST(FinishLine, APublisherTakesItsOwnWordOnlyAfterASearch) {
  EXPECT_EQ(after(1s, peer(Currency::own_word)), std::nullopt);
  EXPECT_EQ(after(FinishLine::kSearchFor, peer(Currency::own_word)), true);
}

TEST(FinishLine, NeedsABundleAndEveryCopyAndHook) {
  EXPECT_EQ(after(1h, {.currency = Currency::confirmed}), std::nullopt);
  EXPECT_EQ(after(1h, peer(Currency::confirmed, census::Phase::indexing)), std::nullopt);
  EXPECT_EQ(after(1h, peer(Currency::confirmed, census::Phase::complete, Obstacle::hook_running)), std::nullopt);
  for (const Obstacle obstacle : {Obstacle::hook_failed, Obstacle::publication_ignored}) {
    EXPECT_EQ(after(0s, peer(Currency::confirmed, census::Phase::complete, obstacle)), false);
  }
}

TEST(FinishLine, APublicationCountsAsIgnoredOnlyOnceTheRecordsHaveBeenReadAgain) {
  FinishLine line;
  EXPECT_FALSE(
      line.observe(kStart + 1h, peer(Currency::confirmed, census::Phase::complete, Obstacle::publication_ignored)));
  EXPECT_TRUE(line.observe(kStart + 1h, peer(Currency::confirmed)));
  EXPECT_TRUE(line.succeeded());
}

}  // namespace
}  // namespace kestrel::hooks
