// The rules of scheduling that matter only when something is unusual, and so do not show in an ordinary fleet's time.
#include "tests/fetch/fetching.hpp"

namespace kestrel::fetch {
namespace {

using Reason = wire::RefuseNote::Reason;
using testing::Each;
using testing::Lt;
using testing::Not;
using testing::SizeIs;

TEST_F(Fetching, RestsAParentThatHasStalledAndThenTriesItAgain) {
  says(a, Mark::held, 0, 1);
  plan();
  ASSERT_THAT(requests_of(a), SizeIs(1));
  now += 3s;
  plan();
  EXPECT_THAT(requests_of(a), IsEmpty());
  now += 600ms;
  plan();
  EXPECT_THAT(requests_of(a), SizeIs(1));
}

TEST_F(Fetching, RestsAParentThatIsBusy) {
  says(a, Mark::held, 0, 1);
  plan();
  fetcher.on_note(now, a.id, wire::RefuseNote{requests_of(a).at(0).id, Reason::busy});
  plan();
  EXPECT_THAT(requests_of(a), IsEmpty());
  now += 700ms;
  plan();
  EXPECT_THAT(requests_of(a), SizeIs(1));
}

TEST_F(Fetching, StopsFollowingAHolderThatHasRunDryAndLaterProbesIt) {
  says(b, Mark::started, 0, 1);
  plan();
  ASSERT_EQ(answer(b, requests_of(b).at(0), true), Outcome::gained);
  now += 2s;
  plan();
  EXPECT_THAT(requests_of(b), IsEmpty());
  now += 3s;
  plan();
  EXPECT_EQ(requests_of(b).at(0).mode, Mode::probe);
}

TEST_F(Fetching, TakesNoRecodedPacketsForAWhileAfterASegmentFailsItsHash) {
  feed(0, kSymbols - 1);
  ASSERT_EQ(assembler.accept(now, {slot, 0}, mix(1).view(), {}), Outcome::finished);
  says(b, Mark::started, 0, 2);
  plan();
  EXPECT_THAT(segments_of(b), IsEmpty());
  now += 3s;  // nothing else comes, so they are better than nothing, but not yet for the segment that failed
  plan();
  EXPECT_THAT(segments_of(b), ElementsAre(1));
  now += 10s;
  plan(), now += 1s, plan();
  EXPECT_TRUE(segments_of(b).contains(0));
}

TEST_F(Fetching, RequestsAListOfChunksOfWhoeverHasFetchedLists) {
  const store::WantedPage list{bundle::BlobRef::of(Bytes(50)), 2};
  assembler.on_pages_wanted(slot, {&list, 1}, true);
  plan();
  EXPECT_THAT(requests_of(a), IsEmpty());
  fetcher.on_note(now, a.id, wire::StageNote{kTheirSlot, wire::Stage::listed});
  plan();
  EXPECT_EQ(requests_of(a).at(0).page, list.blob);
}

TEST_F(Fetching, WantsTheFewPagesOfAnIndexInOneRoundTrip) {
  const store::WantedPage page{bundle::BlobRef::of(Bytes(5000))};
  assembler.on_pages_wanted(slot, {&page, 1}, false);
  plan();
  EXPECT_TRUE((requests_of(a).empty() ? requests_of(b) : requests_of(a)).at(0).eager);
}

// That costs useless packets, and saves the round trips of topping up.
TEST_F(Fetching, TurnsEagerOnlyForItsLastPackets) {
  feed(0, kSymbols - 1);
  says(a, Mark::held, 0, 1);
  plan();
  EXPECT_FALSE(requests_of(a).at(0).eager);
  assembler.on_held(slot, {version.head.id(), {1, 2, 3}});
  plan();
  EXPECT_TRUE(requests_of(a).at(0).eager);
}

class FetchingGigabytes : public Fetching {
 protected:
  static constexpr std::uint32_t kSegments = 5000;
  FetchingGigabytes() : Fetching(kSegments, 400'000) {}
};

// So that what a neighbour wants next is still in the page cache.
TEST_F(FetchingGigabytes, StaysNearTheFrontThoughLaterSegmentsAreRarer) {
  says(a, Mark::held, 0, kSegments);
  says(b, Mark::held, 0, kSegments / 2);
  plan();
  EXPECT_THAT(segments_of(a), AllOf(Not(IsEmpty()), Each(Lt(1100))));
}

TEST_F(FetchingGigabytes, TakesNoPlainBytesWhileAnotherHolderCanPackThemAll) {
  says(a, Mark::held, 0, kSegments);
  says(b, Mark::held, 0, kSegments);
  plan();
  ASSERT_THAT(requests_of(a), Not(IsEmpty()));
  for (const wire::Request& request : requests_of(a))
    fetcher.on_note(now, a.id, wire::RefuseNote{request.id, Reason::only_plain});
  plan();
  EXPECT_THAT(requests_of(a), IsEmpty());
}

class FetchingMany : public Fetching {
 protected:
  static constexpr std::uint32_t kSegments = 400;
  FetchingMany() : Fetching(kSegments) {}
};

TEST_F(FetchingMany, ASmallBundleDoesNotWaitForALargeOne) {
  const assemble::testing::Version small(2, kSegmentBytes, "notes");
  const wire::Slot small_slot = catalogue.open(small.head, true);
  catalogue.set_stage(small_slot, wire::Stage::indexed);
  assembler.open(small_slot, small.head);
  assembler.on_planned(small_slot, small.plan());
  fetcher.open(small_slot, small.head);
  fetcher.on_head(a.id, kTheirSlot + 1, small.head, false);
  fetcher.on_note(now, a.id, wire::StageNote{kTheirSlot + 1, wire::Stage::indexed});
  fetcher.on_note(now, a.id, wire::MarkNote{kTheirSlot + 1, Mark::held, true, 0, 2});
  says(a, Mark::held, 0, kSegments);
  for (std::uint32_t round = 0; round < kSegments && assembler.at(small_slot).lacking(); ++round) {
    plan();
    for (const wire::Request& request : requests_of(a)) {
      while (answer(a, request, false) == Outcome::gained) continue;
    }
  }
  EXPECT_FALSE(assembler.at(small_slot).lacking());
  EXPECT_GT(assembler.at(slot).segments.unopened().count(), kSegments / 2);
}

}  // namespace
}  // namespace kestrel::fetch
