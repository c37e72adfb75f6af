#include <gmock/gmock.h>

#include "tests/assemble/workbench.hpp"

namespace kestrel::assemble::testing {
namespace {

using Outcome = Assembler::Outcome;

constexpr std::uint32_t kSymbols = Workbench::kSymbols;
const Origin kSender{{1}, {}, 1, false};

struct OnOtherCores : ::testing::Test {
  bool run_and_collect() {
    for (const auto& task : std::exchange(tasks, {})) task();
    return bench.assembler.collect(bench.now);
  }

  std::vector<std::function<void()>> tasks;
  bool willing = true;
  Workbench bench{8, Workbench::kSegmentBytes, [this](std::function<void()> task) {
                    if (willing) tasks.push_back(std::move(task));
                    return willing;
                  }};
};

TEST_F(OnOtherCores, ASegmentIsHeldOnlyOnceItsHashHasPassedThere) {
  EXPECT_EQ(bench.feed(1, kSymbols, kSender), Outcome::finished);
  EXPECT_EQ(bench.feed(1, 1, kSender), Outcome::useless);
  EXPECT_FALSE(bench.assembler.collect(bench.now));
  EXPECT_EQ(bench.state(1), SegmentState::started);
  EXPECT_TRUE(run_and_collect());
  EXPECT_EQ(bench.state(1), SegmentState::held);
  ASSERT_EQ(bench.submitted<store::PutSegment>().size(), 1);
  EXPECT_EQ(*bench.submitted<store::PutSegment>()[0].bytes, Version::content(1, Workbench::kSegmentBytes));
}

TEST_F(OnOtherCores, AWrongSegmentStartsOver) {
  bench.assembler.accept(bench.now, {bench.slot, 0}, bench.mix(1).view(), kSender);
  bench.feed(0, kSymbols - 1, kSender);
  run_and_collect();
  EXPECT_EQ(bench.assembler.failures(), 1);
  EXPECT_EQ(bench.piece(0)->decoder().rank(), 0);
  EXPECT_TRUE(bench.submitted<store::PutSegment>().empty());
}

TEST_F(OnOtherCores, AMiscountedSegmentKeepsItsPacketsAndBlamesNobody) {
  bench.feed_counted_twice(0, kSymbols, kSender);
  run_and_collect();
  EXPECT_EQ(bench.piece(0)->missing(), 1);
  bench.feed(0, 1, kSender);
  run_and_collect();
  EXPECT_EQ(bench.state(0), SegmentState::held);
  EXPECT_EQ(bench.assembler.failures(), 0);
  EXPECT_THAT(bench.accused, ::testing::IsEmpty());
}

TEST_F(OnOtherCores, AVersionThatClosesMeanwhileGetsNothing) {
  bench.feed(0, kSymbols, kSender);
  bench.assembler.close(bench.slot);
  run_and_collect();
  EXPECT_TRUE(bench.submitted<store::PutSegment>().empty());
}

TEST_F(OnOtherCores, WhatItDeclinesOrHasNoRoomForIsDecodedAtOnce) {
  for (std::uint32_t segment = 0; segment < 7; ++segment) bench.feed(segment, kSymbols, kSender);
  EXPECT_EQ(bench.state(5), SegmentState::started);
  EXPECT_EQ(bench.state(6), SegmentState::held);
  run_and_collect();
  willing = false;
  bench.feed(7, kSymbols, kSender);
  EXPECT_EQ(bench.submitted<store::PutSegment>().size(), 8);
}

}  // namespace
}  // namespace kestrel::assemble::testing
