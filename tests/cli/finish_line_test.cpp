#include "cli/finish_line.hpp"

#include <gtest/gtest.h>

namespace kestrel::cli {
namespace {

using census::Currency;
using census::Obstacle;

constexpr Time kStart{1h};

FinishLine after(Currency currency, bool has_contacts = true, node::Phase phase = node::Phase::complete,
                 Obstacle obstacle = Obstacle::none) {
  const auto head = bundle::SignedHead::sign({.name = "maps", .number = 1, .root = {.bytes = 1}}, {}).value();
  FinishLine line(kStart, has_contacts);
  line.observe(kStart, {.bundles = {{.head = head, .phase = phase, .obstacle = obstacle}}, .currency = currency});
  return line;
}

TEST(FinishLine, AWitnessEndsTheWaitAtOnce) {
  EXPECT_TRUE(after(Currency::confirmed).crossed(kStart));
  EXPECT_TRUE(after(Currency::confirmed).succeeded());
}

TEST(FinishLine, NoTimeMakesUpForOne) {
  for (const Currency currency : {Currency::unknown, Currency::awaited}) {
    EXPECT_FALSE(after(currency).crossed(kStart + 1s));
    EXPECT_TRUE(after(currency).crossed(kStart + 1h));
    EXPECT_FALSE(after(currency).succeeded());
  }
  EXPECT_FALSE(after(Currency::awaited).crossed(kStart + FinishLine::kSearchFor));
}

TEST(FinishLine, WithNobodyToAskItGoesByWhatItKnows) {
  EXPECT_FALSE(after(Currency::unknown, false).crossed(kStart + 1s));
  EXPECT_TRUE(after(Currency::unknown, false).succeeded());
  EXPECT_FALSE(after(Currency::awaited, false).succeeded());
}

TEST(FinishLine, NeedsABundleAndEveryCopyAndHook) {
  FinishLine blank(kStart, true);
  blank.observe(kStart, {.currency = Currency::confirmed});
  EXPECT_FALSE(blank.crossed(kStart + 1h));
  EXPECT_FALSE(after(Currency::confirmed, true, node::Phase::indexing).crossed(kStart + 1h));
  EXPECT_FALSE(after(Currency::confirmed, true, node::Phase::complete, Obstacle::hook_running).crossed(kStart + 1h));
  for (const Obstacle obstacle : {Obstacle::hook_failed, Obstacle::publication_ignored}) {
    const FinishLine line = after(Currency::confirmed, true, node::Phase::complete, obstacle);
    EXPECT_TRUE(line.crossed(kStart));
    EXPECT_FALSE(line.succeeded());
  }
}

}  // namespace
}  // namespace kestrel::cli
