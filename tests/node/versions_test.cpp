// Several versions of one name, and blobs that a holder cannot pack, as one peer's neighbours and store see them.
#include <gmock/gmock.h>

#include "tests/node/mixes.hpp"

namespace kestrel::node::testing {
namespace {

using ::testing::IsEmpty, ::testing::SizeIs;

constexpr std::uint32_t kSegments = 10, kSegmentBytes = 1 << 20;
const Version kOld(kSegments, kSegmentBytes, "maps", 1), kNew(kSegments, kSegmentBytes, "maps", 2);

HeadNote head_of(const Version& version, wire::Slot slot) { return {slot, to_bytes(version.head.bytes())}; }

void pass(Rig& rig, Duration time) {
  for (; time > 0s; time -= 200ms) {
    rig.a.tell({});
    rig.b.tell({});
    rig.a.listen(160ms);
  }
}

template <class Kind>
std::ptrdiff_t count_heard(const Puppet& puppet) {
  return std::ranges::count_if(puppet.heard, [](const Note& note) { return std::holds_alternative<Kind>(note); });
}

TEST(Versions, OneThatIsNearlyHereIsFinishedBeforeANewerOne) {
  Rig rig;
  rig.subject.open(kOld, kOld.plan());
  rig.a.offer(kOld);
  rig.subject.notify(store::Progress{kOld.head.id(), 6 * kSegmentBytes, 6 * kSegmentBytes});
  rig.a.tell({head_of(kNew, 1)});
  EXPECT_THAT(rig.subject.take<store::Adopt>(), IsEmpty());
  EXPECT_THAT(rig.subject.take<store::Remember>(), SizeIs(1));
  EXPECT_FALSE(rig.a.requests.empty());

  rig.subject.notify(store::Completed{kOld.head.id(), "/out/maps"});
  EXPECT_EQ(rig.subject.take<store::Adopt>().at(0).head.id(), kNew.head.id());
}

TEST(Versions, ThatHoldsFromTheMomentThatItIsOpenedAfterARestart) {
  Rig rig;
  rig.subject.notify(store::Opened{.head = kOld.head, .saved_bytes = 6 * kSegmentBytes});
  rig.a.tell({head_of(kNew, 1)});
  EXPECT_THAT(rig.subject.take<store::Adopt>(), IsEmpty());
  EXPECT_THAT(rig.subject.take<store::Remember>(), SizeIs(1));
}

TEST(Versions, NewsThatComesBeforeTheStoreHasOpenedAnythingWaitsForThat) {
  for (const std::uint64_t saved_segments : {1, 6}) {
    Rig rig;
    rig.a.tell({head_of(kOld, 0), head_of(kNew, 1)});
    pass(rig, 1s);
    EXPECT_THAT(rig.subject.take<store::Adopt>(), IsEmpty());
    EXPECT_THAT(rig.subject.take<store::Remember>(), SizeIs(2));
    rig.subject.notify(store::Opened{.head = kOld.head, .saved_bytes = saved_segments * kSegmentBytes});
    EXPECT_THAT(rig.subject.take<store::Adopt>(), SizeIs(saved_segments == 1 ? 1 : 0));
  }
}

TEST(Versions, APeerFallsBackOnAnOlderOneOnlyOnceTheNewestHasRunDry) {
  Rig rig;
  rig.subject.notify(store::Opened{kNew.head});
  rig.a.offer(kOld);
  rig.a.tell({head_of(kNew, 1)});
  pass(rig, 8s);
  EXPECT_THAT(rig.subject.take<store::FallBack>(), IsEmpty());
  pass(rig, 4s);
  EXPECT_EQ(rig.subject.take<store::FallBack>().at(0).head.id(), kOld.head.id());

  rig.subject.notify(store::Lent{kNew.head.id(), false});
  rig.subject.open(kOld, kOld.plan());
  pass(rig, 1s);
  EXPECT_THAT(rig.subject.take<store::Adopt>(), IsEmpty());
  rig.b.offer(kNew);
  pass(rig, 1s);
  EXPECT_EQ(rig.subject.take<store::Adopt>().at(0).head.id(), kNew.head.id());
}

TEST(Versions, TheNewestGetsAnotherTryWhileTheOlderOneIsBlocked) {
  Rig rig;
  rig.subject.notify(store::Opened{kNew.head});
  rig.a.offer(kOld);
  pass(rig, 12s);
  ASSERT_THAT(rig.subject.take<store::FallBack>(), SizeIs(1));
  rig.subject.notify(store::Lent{kNew.head.id(), false});
  rig.subject.open(kOld, kOld.plan());
  rig.subject.notify(store::Blocked{kOld.head.id(), Error{Error::Kind::exists, "something is in the way"}});
  pass(rig, 50s);
  EXPECT_THAT(rig.subject.take<store::Adopt>(), IsEmpty());
  pass(rig, 15s);
  EXPECT_EQ(rig.subject.take<store::Adopt>().at(0).head.id(), kNew.head.id());
}

TEST(Versions, TheNewestIsAdoptedAgainIfItOpenedOnlyAfterAFallBackWasRequested) {
  Rig rig;
  rig.subject.notify(store::Opened{kNew.head});
  rig.subject.notify(store::Lent{kNew.head.id(), false});
  rig.subject.open(kOld, kOld.plan());
  rig.subject.notify(store::Completed{kOld.head.id(), "/out/maps"});
  EXPECT_EQ(rig.subject.take<store::Adopt>().at(0).head.id(), kNew.head.id());
}

// kOld is installed, and kNew is on its way.
struct RepairsAhead : ::testing::Test {
  const Version newest{kSegments, kSegmentBytes, "maps", 3};
  Rig rig;

  RepairsAhead() {
    open_installed();
    rig.subject.notify(store::Completed{kOld.head.id(), "/out/maps"});
    resume();
    rig.a.offer(kNew);
  }
  void open_installed() {
    store::Planned plan = kOld.plan();
    plan.held = everything(kSegments);
    rig.subject.notify(store::Opened{kOld.head, true});
    rig.subject.notify(store::Indexed{kOld.head.id()});
    rig.subject.notify(plan);
  }
  void resume(bool searching = false) {
    store::Planned plan = kNew.plan();
    if (searching) plan.reusable = everything(kSegments);
    rig.subject.notify(store::Lent{kOld.head.id(), true});
    rig.subject.open(kNew, plan);
    rig.subject.requests.clear();
  }
  void save(std::uint64_t segments) {
    rig.subject.notify(store::Progress{kNew.head.id(), segments * kSegmentBytes, segments * kSegmentBytes});
  }
  bool begins_within(Duration time) {
    rig.subject.notify(store::Watched{kOld.head.id(), kOld.head, false, true});
    pass(rig, time);
    if (rig.subject.take<store::FallBack>().empty()) return false;
    rig.subject.notify(store::Lent{kNew.head.id(), false});
    open_installed();
    return true;
  }
  void fail() {
    rig.subject.notify(store::Modified{kOld.head.id()});
    pass(rig, 2s);
  }
};

TEST_F(RepairsAhead, DoNotInterruptAVersionThatHasBeenReplaced) {
  save(6);
  rig.a.tell({head_of(newest, 1)});
  EXPECT_FALSE(begins_within(5s));
}

TEST_F(RepairsAhead, GiveWayToTheVersionThatWasBeingFinished) {
  save(6);
  ASSERT_TRUE(begins_within(2s));
  rig.a.tell({head_of(newest, 1)});
  fail();
  EXPECT_EQ(rig.subject.take<store::Adopt>().at(0).head.id(), kNew.head.id());
}

TEST_F(RepairsAhead, EndOnceTheyTurnOutToNeedMuchThatTheUpdateMayReplace) {
  rig.b.offer(kOld);
  ASSERT_TRUE(begins_within(2s));
  rig.subject.notify(store::Lost{kOld.head.id(), {3}});
  pass(rig, 1s);
  EXPECT_EQ(rig.subject.take<store::Adopt>().at(0).head.id(), kNew.head.id());
}

TEST_F(RepairsAhead, DoNotKeepACorrectionFromTakingOver) {
  save(4);
  ASSERT_TRUE(begins_within(2s));
  fail();
  resume();
  save(4);
  rig.a.tell({head_of(newest, 1)});
  EXPECT_EQ(rig.subject.take<store::Adopt>().at(0).head.id(), newest.head.id());
}

TEST_F(RepairsAhead, DoNotBeginWhileTheUpdateSearchesLocalFiles) {
  resume(true);
  rig.a.offer(kNew);
  EXPECT_FALSE(begins_within(5s));
}

TEST_F(RepairsAhead, AreTriedAgainOnlyOnceTheUpdateHasMadeUpForItsSearch) {
  ASSERT_TRUE(begins_within(2s));
  fail();
  resume(true);
  EXPECT_FALSE(begins_within(90s));
  for (auto asked = rig.subject.take<store::Recall>(); !asked.empty(); asked = rig.subject.take<store::Recall>()) {
    for (const store::Recall& recall : asked) rig.subject.notify(store::Recalled{recall.version, recall.segment});
    pass(rig, 200ms);
  }
  EXPECT_FALSE(begins_within(5min));
  EXPECT_TRUE(begins_within(2min));
}

TEST(Versions, AnOlderOneIsKeptAndServedWhileANeighbourFetchesIt) {
  Rig rig;
  store::Planned plan = kOld.plan();
  plan.held = everything(kSegments);
  rig.subject.open(kOld, plan);
  rig.subject.notify(store::Lent{kOld.head.id(), true});
  rig.subject.notify(store::Opened{kNew.head});
  for (int round = 0; round < 30; ++round) rig.a.tell({}, {Request{.id = 0, .slot = 0, .segment = 3}});
  EXPECT_EQ(rig.subject.take<store::ReadSegment>().at(0).version, kOld.head.id());
  EXPECT_TRUE(rig.subject.take<store::Pin>().at(0).pinned);

  pass(rig, 25s);
  EXPECT_FALSE(rig.subject.take<store::Pin>().at(0).pinned);
  EXPECT_EQ(count_heard<wire::CloseNote>(rig.a), 0);
  rig.subject.notify(store::Closed{kOld.head.id()});
  pass(rig, 4s);
  EXPECT_EQ(count_heard<wire::CloseNote>(rig.a), 1);
}

TEST(Versions, ALossThatComesBeforeThePlanFetchesNothing) {
  Rig rig;
  rig.subject.notify(store::Opened{kOld.head});
  rig.subject.notify(store::Lost{kOld.head.id(), {3}});
  rig.a.offer(kOld);
  EXPECT_THAT(rig.subject.take<store::Recall>(), IsEmpty());
  EXPECT_THAT(rig.a.requests, IsEmpty());
}

TEST(Versions, ABundleThatHasHungOffersNothingUntilItAnswers) {
  Rig rig;
  store::Planned plan = kOld.plan();
  plan.held = everything(kSegments);
  rig.subject.open(kOld, plan);
  rig.subject.notify(store::Hung{"maps", "it is stuck", false});
  EXPECT_EQ(rig.marks(Mark::held).count(), 0);
  rig.subject.notify(store::Hung{"maps"});
  EXPECT_TRUE(rig.marks(Mark::held).all());
}

// One segment, whose plain bytes are twice as long as its blob.
void open_packed(Rig& rig, const Version& version, bool saved = false) {
  const auto plain = std::make_shared<const std::vector<bundle::BlobRef>>(1, bundle::BlobRef{{1}, kSegmentBytes});
  store::Planned plan = version.plan();
  plan.saved.set(0, saved);
  rig.subject.notify(store::Opened{version.head});
  rig.subject.notify(store::Indexed{version.head.id(), plain});
  rig.subject.notify(plan);
}

TEST(PlainBytes, AreFetchedAsAnotherBlobFromAHolderThatCannotPack) {
  Rig rig;
  const Version version(1, kSegmentBytes / 2);
  open_packed(rig, version);
  rig.a.offer(version);
  const Request packed = rig.a.requests.at(0);
  EXPECT_FALSE(packed.form.plain);
  rig.a.tell({RefuseNote{packed.id, RefuseNote::Reason::only_plain}});
  rig.a.tell({});
  EXPECT_TRUE(rig.a.requests.at(0).form.plain);
  EXPECT_NE(rig.a.requests.at(0).id, packed.id) << "late packets of the packed blob must not join the plain one";
  EXPECT_EQ(rig.subject.take<store::DiscardPackets>().at(0).cause, store::DiscardPackets::Cause::only_plain);
  EXPECT_THAT(rig.subject.accusations, IsEmpty());
}

TEST(PlainBytes, AreCarriedOnWithAfterARestart) {
  Rig rig;
  const Version version(1, kSegmentBytes / 2);
  open_packed(rig, version, true);
  rig.a.offer(version);
  ASSERT_THAT(rig.subject.take<store::Recall>(), SizeIs(1));
  rig.subject.notify(store::Recalled{version.head.id(), 0, {code::Packet{}}, {}, {.plain = true}});
  rig.a.tell({});
  EXPECT_TRUE(rig.a.requests.at(0).form.plain);
}

}  // namespace
}  // namespace kestrel::node::testing
