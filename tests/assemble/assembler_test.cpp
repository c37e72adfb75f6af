#include <gmock/gmock.h>

#include "tests/assemble/workbench.hpp"

namespace kestrel::assemble::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using Outcome = Assembler::Outcome;
using Testimony = Reputation::Testimony;

constexpr std::uint32_t kSymbols = Workbench::kSymbols;
const Origin kHonest{{1}, {}, 1, false}, kLiar{{2}, {}, 2, false}, kRelay{{3}, {}, 3, true};

void feed_wrong(Workbench& bench, std::uint32_t segment, const std::optional<Origin>& origin) {
  ASSERT_EQ(bench.assembler.accept(bench.now, {bench.slot, segment}, bench.mix(segment + 1).view(), origin),
            Outcome::gained);
}

TEST(Assembler, DecodesASegmentFromPacketsThatNobodyRequested) {
  Workbench bench(3);
  EXPECT_EQ(bench.state(1), SegmentState::wanted);
  EXPECT_EQ(bench.feed(1, 3, kHonest), Outcome::gained);
  EXPECT_EQ(bench.state(1), SegmentState::started);
  EXPECT_EQ(bench.feed(1, kSymbols - 3), Outcome::finished);
  EXPECT_EQ(bench.state(1), SegmentState::held);
  EXPECT_EQ(*bench.submitted<store::PutSegment>().at(0).bytes, Version::content(1, Workbench::kSegmentBytes));
  EXPECT_EQ(bench.feed(1, 1), Outcome::unwanted);
}

TEST(Assembler, TakesNoPacketThatItCannotUse) {
  Workbench bench(3);
  code::Packet packet = bench.mix(0);
  const auto accept = [&](const BlobId& blob) { return bench.assembler.accept(bench.now, blob, packet.view(), {}); };
  EXPECT_EQ(accept({bench.slot + 1, 0}), Outcome::unwanted);
  EXPECT_EQ(accept({bench.slot, 3}), Outcome::unwanted);
  EXPECT_EQ(accept({bench.slot}), Outcome::unwanted);
  EXPECT_EQ(accept({bench.slot, {}, bench.version.head->root}), Outcome::unwanted);
  EXPECT_EQ(accept({bench.slot, 0}), Outcome::gained);
  EXPECT_EQ(accept({bench.slot, 0}), Outcome::useless);
  packet.payload.pop_back();
  EXPECT_EQ(accept({bench.slot, 0}), Outcome::malformed);
  bench.assembler.on_blocked(bench.slot, {bench.version.head.id(), Error{}});
  EXPECT_EQ(bench.feed(1, 1), Outcome::unwanted);
}

TEST(Assembler, SavesWhatCameJustBeforeAPause) {
  Workbench bench(3);
  bench.feed(1, 3);
  bench.assembler.on_hung(bench.slot, {.reason = "paused"});
  for (int second = 0; second < 15; ++second) bench.assembler.save(bench.now += 1s);
  EXPECT_EQ(bench.submitted<store::SavePackets>().at(0).packets.size(), 3);
}

TEST(Assembler, KeepsThePiecesOfTwoBundlesThatAreCorrectedTogether) {
  Workbench bench(3);
  const Version other(3, Workbench::kSegmentBytes, "other"), corrected(3, Workbench::kSegmentBytes, "maps", 2);
  const auto plan = [&](wire::Slot slot, const Version& version) {
    bench.assembler.open(slot, version.head);
    bench.assembler.on_planned(slot, version.plan());
    bench.assembler.carry_over(bench.now, slot);
  };
  plan(bench.slot + 1, other);
  bench.feed(1, 3);
  bench.assembler.accept(bench.now, {bench.slot + 1, 2}, bench.mix(2).view(), {});
  bench.assembler.close(bench.slot);
  bench.assembler.close(bench.slot + 1);
  plan(bench.slot, corrected);
  EXPECT_EQ(bench.feed(1, kSymbols - 3), Outcome::finished);
}

TEST(Assembler, RecallsAPatchsPacketsThoughANewPlanDoesNotNameThem) {
  Workbench bench(3);
  bundle::Head head = *bench.version.head;
  head.patch = bundle::PatchHead{.table_bytes = 1};
  bench.version.head = bundle::SignedHead::sign(head, kPublisherKey).value();
  bench.assembler.close(bench.slot);
  bench.assembler.open(bench.slot, bench.version.head);
  bench.assembler.on_planned(bench.slot, bench.version.plan());
  bench.assembler.spool(bench.now, bench.slot, 1, {bench.mix(1)});
  bench.assembler.on_planned(bench.slot, bench.version.plan());
  EXPECT_EQ(bench.state(1), SegmentState::saved);
  bench.assembler.on_stored({bench.version.head.id(), 1});
  bench.assembler.on_planned(bench.slot, bench.version.plan());
  EXPECT_EQ(bench.state(1), SegmentState::saved);
}

TEST(Assembler, OpensNoMoreSegmentsThanFitInMemoryHoweverManyAreSent) {
  Workbench bench(200, 1 << 20);
  for (std::uint32_t segment = 0; segment < 200; ++segment) bench.feed(segment, 1);
  EXPECT_EQ(bench.assembler.at(bench.slot).pieces.size(), 64);
}

// As on a cast that leaves a far laptop short in every segment.
TEST(Assembler, TakesNoMorePacketsWhileTheirLogIsBehindAndAPauseDoesNotLiftThat) {
  constexpr std::uint32_t kLongBytes = 44'000;  // one group
  Workbench bench(5000, kLongBytes);
  const auto layout = code::Layout::of({}, kLongBytes);
  code::Packet packet{0, Bytes(layout->members(0).size()), Bytes(layout->symbol_bytes())};
  const auto hear = [&](std::uint32_t segment) {
    for (std::uint32_t i = 0; i + 1 < layout->symbols(); ++i) {
      code::coefficients_from_seed(i, packet.coefficients);
      if (bench.assembler.accept(bench.now, {bench.slot, segment}, packet.view(), {}) == Outcome::unwanted)
        return false;
    }
    return true;
  };
  std::uint32_t heard = 0;
  while (heard < 4000 && hear(heard)) ++heard;
  EXPECT_LT(heard * kLongBytes, 100 << 20);
  EXPECT_TRUE(bench.assembler.disk_behind());
  bench.assembler.on_hung(bench.slot, {.reason = "paused"});
  bench.assembler.on_hung(bench.slot, {});
  EXPECT_FALSE(hear(heard + 1));
  for (const auto& save : bench.submitted<store::SavePackets>())
    bench.assembler.on_logged({save.version, save.segment});
  EXPECT_TRUE(hear(heard + 1));
}

TEST(Assembler, ABundleWhoseDiskTakesNothingGivesUpItsMemoryToOthers) {
  for (const bool hangs : {false, true}) {
    Workbench bench(200, 1 << 20);
    for (std::uint32_t segment = 0; segment < 200; ++segment) bench.feed(segment, 1);
    ASSERT_FALSE(bench.assembler.room().for_whole);
    hangs ? bench.assembler.on_hung(bench.slot, {"maps", "it hangs"})
          : bench.assembler.on_blocked(bench.slot, {bench.version.head.id(), Error{Error::Kind::no_space, "full"}});
    const Version other(3, Workbench::kSegmentBytes, "other");
    bench.assembler.open(bench.slot + 1, other.head);
    bench.assembler.on_planned(bench.slot + 1, other.plan());
    bench.assembler.save(bench.now + 11s);
    EXPECT_TRUE(bench.assembler.room().for_unfinished);
  }
}

TEST(Assembler, ButKeepsItsUnsavedPacketsWhileMemoryIsPlentiful) {
  Workbench bench(3);
  bench.feed(1, 3);
  bench.assembler.on_blocked(bench.slot, {bench.version.head.id(), Error{Error::Kind::no_space, "full"}});
  bench.assembler.save(bench.now + 1h);
  bench.assembler.on_blocked(bench.slot, {bench.version.head.id()});
  EXPECT_EQ(bench.feed(1, kSymbols - 3), Outcome::finished);
}

TEST(Unsaved, LetsAPieceThatIsAboutToFinishWaitOnlyWhileMuchFlows) {
  Workbench bench(2);
  bench.feed(0, 1);
  bench.feed(1, kSymbols - 1);
  Piece *const slow = bench.piece(0).get(), *const nearly_done = bench.piece(1).get();
  Unsaved unsaved;
  const auto chosen = [&](Duration age, std::uint64_t packets) {
    return unsaved.choose(bench.now + age, packets, bench.assembler.at(bench.slot).pieces);
  };
  chosen(0s, 0);
  EXPECT_THAT(chosen(2s, 100), ElementsAre(slow, nearly_done));
  EXPECT_THAT(chosen(3s, 10'000), ElementsAre(slow));
  EXPECT_THAT(chosen(6s, 10'000), ElementsAre(slow, nearly_done));
}

TEST(Assembler, SavesASlowPieceOnceAndResumesFromWhatTheDiskHas) {
  Workbench before(1), after(1);
  before.feed(0, 4);
  for (const Duration age : {2s, 3s, 4s}) before.assembler.save(before.now + age);
  ASSERT_EQ(before.submitted<store::SavePackets>().size(), 1);

  const bundle::VersionId& version = after.version.head.id();
  after.assembler.on_lost(after.slot, {version, {0}});
  EXPECT_EQ(after.state(0), SegmentState::saved);
  EXPECT_EQ(after.feed(0, 4), Outcome::unwanted);  // until the disk has answered
  ASSERT_EQ(after.submitted<store::Recall>().size(), 1);
  after.assembler.on_recalled(after.now, after.slot, {version, 0, before.submitted<store::SavePackets>()[0].packets});
  EXPECT_EQ(after.feed(0, kSymbols - 4), Outcome::finished);
  EXPECT_EQ(after.state(0), SegmentState::held);
}

TEST(Assembler, SavesNoPacketThatWasOnlyCountedAsUseful) {
  Workbench bench(1);
  bench.feed_counted_twice(0, 4, kHonest);
  bench.assembler.save(bench.now + 4s);
  EXPECT_EQ(bench.submitted<store::SavePackets>().at(0).packets.size(), 3);
}

TEST(Assembler, GoesOnWithASegmentThatWasOnlyCountedAsFull) {
  Workbench bench(1);
  EXPECT_EQ(bench.feed_counted_twice(0, kSymbols, kHonest), Outcome::gained);
  EXPECT_EQ(bench.feed(0, 1, kHonest), Outcome::finished);
  EXPECT_EQ(bench.state(0), SegmentState::held);
  EXPECT_THAT(bench.accused, IsEmpty());
}

TEST(Assembler, LeavesToServingWhatItsPiecesDoNotTakeOfOneBudget) {
  constexpr std::uint32_t kBytes = 1 << 20;
  Workbench bench(100, kBytes);
  const std::uint64_t budget = bench.assembler.spare_bytes();
  std::uint32_t opened = 0;
  for (; bench.assembler.room().for_whole; ++opened) {
    EXPECT_EQ(bench.assembler.spare_bytes(), std::max<std::uint64_t>(budget - opened * kBytes, 24 << 20));
    bench.assembler.open_segment(bench.now, bench.slot, opened);
  }
  EXPECT_EQ(opened * kBytes, budget);
}

TEST(Assembler, KeepsAClaimWhileThereIsASenderAndAPieceWhileItHasPackets) {
  Workbench bench(2);
  const Bitmap& claimed = bench.assembler.at(bench.slot).segments.marks()[wire::Mark::claimed];
  for (const std::uint32_t segment : {0, 1}) {
    bench.assembler.add_sender(*bench.assembler.open_segment(bench.now, bench.slot, segment), true);
    bench.feed(segment, segment);
    EXPECT_TRUE(claimed.test(segment));
    bench.assembler.remove_sender(*bench.piece(segment));
    EXPECT_FALSE(claimed.test(segment));
  }
  EXPECT_EQ(bench.state(0), SegmentState::wanted);
  EXPECT_EQ(bench.state(1), SegmentState::started);
  EXPECT_THAT(bench.paused, ElementsAre(1));
}

TEST(Assembler, StartsOverAfterAWrongPacketAndThenBlamesOnlyItsSender) {
  Workbench bench(1);
  feed_wrong(bench, 0, kLiar);
  const std::shared_ptr<Piece> spoilt = bench.piece(0);
  bench.feed(0, kSymbols - 1, kHonest);
  EXPECT_THAT(bench.submitted<store::PutSegment>(), IsEmpty());
  EXPECT_EQ(bench.submitted<store::DiscardPackets>().size(), 1);
  EXPECT_THAT(bench.spoilt, ElementsAre(0));
  EXPECT_THAT(bench.accused, IsEmpty());
  EXPECT_EQ(bench.assembler.accept(bench.now, *spoilt, bench.mix(0).view(), kHonest), Outcome::unwanted);

  bench.feed(0, kSymbols, kHonest);
  EXPECT_EQ(bench.state(0), SegmentState::held);
  EXPECT_THAT(bench.accused, ElementsAre(kLiar.peer));
}

TEST(Assembler, BlamesNobodyForAWrongPacketOfNoOrigin) {
  Workbench bench(1);
  feed_wrong(bench, 0, std::nullopt);
  bench.feed(0, 2 * kSymbols - 1, kHonest);
  EXPECT_EQ(bench.state(0), SegmentState::held);
  EXPECT_THAT(bench.accused, IsEmpty());
}

TEST(Assembler, DropsWhatElseAConvictHasAddedTo) {
  Workbench bench(3);
  bench.feed(1, 1, kLiar);
  bench.feed(2, 1, kHonest);
  feed_wrong(bench, 0, kLiar);
  bench.feed(0, kSymbols - 1, kLiar);
  ASSERT_THAT(bench.reputation.take_convicts(), ElementsAre(kLiar.peer));
  bench.assembler.drop_tainted(kLiar.peer);
  EXPECT_EQ(bench.state(1), SegmentState::wanted);
  EXPECT_EQ(bench.state(2), SegmentState::started);
}

TEST(Reputation, ConvictsARelayOnlyIfItGoesOnToHoldWhatItNeverRetracted) {
  for (const Testimony testimony : {Testimony::retracted, Testimony::held}) {
    Workbench bench(1);
    feed_wrong(bench, 0, kRelay);
    bench.feed(0, kSymbols - 1, kRelay);
    EXPECT_FALSE(bench.reputation.takes_recoded(bench.now, kRelay.peer));
    for (const Testimony said : {Testimony::pending, testimony, Testimony::held})
      bench.reputation.review(bench.now, [&](const Reputation::Case&) { return said; });
    EXPECT_EQ(bench.reputation.shuns(bench.now, kRelay.peer), testimony == Testimony::held);
    EXPECT_TRUE(bench.reputation.takes_recoded(bench.now + 30s, kRelay.peer));
  }
}

}  // namespace
}  // namespace kestrel::assemble::testing
