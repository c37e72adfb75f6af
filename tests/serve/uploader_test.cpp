#include "swarm/serve/uploader.hpp"

#include <gmock/gmock.h>

#include <numeric>

#include <deque>

#include "tests/assemble/workbench.hpp"
#include "tests/wire/stub_neighbour.hpp"

namespace kestrel::serve {
namespace {

using assemble::testing::Version;
using Reason = wire::RefuseNote::Reason;

// Segment 0 is held, and segment 1 has three of its packets.
class Uploading : public testing::Test, protected assemble::testing::Workbench, Outputs {
 protected:
  Uploading() : Workbench(3) {
    assembler.on_held(slot, {version.head.id(), {0}});
    feed(1, 3);
    uploader.open(slot, version.head);
    uploader.add(child.neighbour);
  }

  void submit(store::Request request) override { Workbench::submit(std::move(request)); }
  // Reports these requests, and serves for a tenth of a second.
  void request(std::vector<wire::Request> requests) {
    report(child, std::move(requests));
    serve();
  }
  void report(const wire::testing::StubNeighbour& stub, std::vector<wire::Request> requests) {
    wire::Report report{.feedback = rate::Feedback{.grant = 1e6, .loss = {0, 1}}, .requests = std::move(requests)};
    EXPECT_EQ(uploader.on_report(now, stub.id, report), 0);
  }
  void serve() {
    for (const Time end = now + 100ms; now < end; now += 1ms) uploader.poll(now);
  }
  void answer_read(const SharedBytes& bytes) {
    const store::ReadSegment read = submitted<store::ReadSegment>().at(0);
    uploader.on_read(now, {read.version, read.blob, bytes});
    serve();
  }
  // The rank of what the child has been sent, all of which must be true mixes of that segment.
  [[nodiscard]] std::uint32_t rank_sent(std::uint32_t segment) const {
    code::Decoder decoder(code::Layout::of({}, kSegmentBytes), true);
    for (const Bytes& message : child.sent) {
      Reader in(message);
      const auto header = wire::DataHeader::read(in);
      Bytes seeded(kSymbols);
      code::coefficients_from_seed(header.seed(child.remote.salt), seeded);
      const code::PacketView packet{header.group, header.recoded ? in.raw(kSymbols) : seeded, in.rest()};
      EXPECT_TRUE(code::is_true_mix(decoder.layout(), Version::content(segment, kSegmentBytes), packet));
      decoder.add(packet);
    }
    return decoder.rank();
  }
  std::vector<std::pair<wire::RequestId, Reason>> refusals() {
    std::vector<std::pair<wire::RequestId, Reason>> found;
    for (const wire::Note& note : child.take_notes(now)) {
      if (const auto* refusal = std::get_if<wire::RefuseNote>(&note))
        found.emplace_back(refusal->request, refusal->reason);
    }
    return found;
  }

  wire::testing::StubNeighbour child{1};
  link::UpCap up_cap;
  Uploader uploader{{}, up_cap, catalogue, assembler, random, *this};
  const SharedBytes first_segment = std::make_shared<const Bytes>(Version::content(0, kSegmentBytes));
};

TEST_F(Uploading, ReadsAHeldSegmentOnceAndSendsJustWhatIsNeeded) {
  request({{.id = 0, .segment = 0}});
  EXPECT_TRUE(child.sent.empty());
  answer_read(first_segment);
  EXPECT_EQ(child.sent.size(), kSymbols);
  EXPECT_EQ(rank_sent(0), kSymbols);

  request({{.id = 1, .segment = 0, .need = {2}}});
  EXPECT_EQ(uploader.packets_sent(slot), kSymbols + 2);
  EXPECT_EQ(submitted<store::ReadSegment>().size(), 1);
}

TEST_F(Uploading, RecodesAnUnfinishedSegmentAsFarAsItLeads) {
  request({{.id = 0, .segment = 1, .mode = Mode::follow}});
  EXPECT_EQ(child.sent.size(), 3);
  feed(1, 2);
  uploader.on_holdings_changed();
  serve();
  EXPECT_EQ(child.sent.size(), 5);
  EXPECT_EQ(rank_sent(1), 5);
}

TEST_F(Uploading, AWeakPeerPassesEachNewPacketOnOnceAndRecodesTheRest) {
  uploader.set_weak(true);
  const auto is_held = [&](const Bytes& message) {
    const code::Decoder& decoder = assembler.at(slot).pieces.at(1)->decoder();
    const ByteView payload = ByteView(message).last(decoder.layout().symbol_bytes());
    for (std::uint32_t i = 0; i < decoder.rank(); ++i) {
      if (std::ranges::equal(decoder.packet(i).payload, payload)) return true;
    }
    return false;
  };
  // The child's one packet may be any of the three that are here.
  request({{.id = 0, .segment = 1, .mode = Mode::follow, .ranks = {1}}});
  ASSERT_EQ(child.sent.size(), 2);
  EXPECT_EQ(std::ranges::count_if(child.sent, is_held), 0);
  feed(1, 2);
  uploader.on_holdings_changed();
  serve();
  ASSERT_EQ(child.sent.size(), 4);
  EXPECT_EQ(std::ranges::count_if(child.sent, is_held), 2);
  EXPECT_EQ(rank_sent(1), 4);
}

TEST_F(Uploading, APeerThatBecomesWeakPassesOnNothingThatItHasRecoded) {
  request({{.id = 0, .segment = 1, .mode = Mode::follow}});
  uploader.set_weak(true);
  feed(1, 2);
  request({{.id = 0, .segment = 1, .mode = Mode::follow}});
  EXPECT_EQ(child.sent.size(), 5);
  EXPECT_EQ(rank_sent(1), 5);
}

TEST_F(Uploading, RefusesWhatItDoesNotHoldOrCannotRead) {
  request({{.id = 0, .segment = 1}, {.id = 1, .segment = 2, .mode = Mode::follow}, {.id = 2, .segment = 0}});
  answer_read(nullptr);
  EXPECT_THAT(refusals(), testing::ElementsAre(std::pair{0, Reason::lacking}, std::pair{1, Reason::lacking},
                                               std::pair{2, Reason::lacking}));
  EXPECT_TRUE(child.sent.empty());
}

TEST_F(Uploading, SendsNothingForARequestThatHasBeenLeftOutEvenIfItComesBack) {
  request({{.id = 0, .segment = 0}});
  request({});
  request({{.id = 0, .segment = 0}});
  answer_read(first_segment);
  EXPECT_TRUE(child.sent.empty());
}

TEST_F(Uploading, ReadsTheNextSegmentBeforeItIsDue) {
  assembler.on_held(slot, {version.head.id(), {2}});
  request({{.id = 0, .segment = 0}, {.id = 1, .segment = 2}});
  EXPECT_EQ(submitted<store::ReadSegment>().size(), 2);
}

class UploadingMuch : public testing::Test, protected assemble::testing::Workbench, Outputs {
 protected:
  static constexpr std::uint32_t kSegments = 800, kBytes = 1'000'000;
  UploadingMuch() : Workbench(kSegments, kBytes) {}
  void submit(store::Request request) override { Workbench::submit(std::move(request)); }

  link::UpCap up_cap;
  Uploader uploader{{}, up_cap, catalogue, assembler, random, *this};
};

TEST_F(UploadingMuch, ChildrenThatNeedLittleOfManySegmentsShareOneBudgetOfMemory) {
  store::Held all{version.head.id(), std::vector<std::uint32_t>(kSegments)};
  std::iota(all.segments.begin(), all.segments.end(), 0);
  assembler.on_held(slot, all);
  uploader.open(slot, version.head);
  wire::GroupCounts little(code::Layout::of(version.head->geometry, kBytes)->groups());
  little[0] = 1;
  std::deque<wire::testing::StubNeighbour> children;
  std::uint32_t segment = 0;
  for (std::uint8_t number = 1; number <= 8; ++number) {
    uploader.add(children.emplace_back(number).neighbour);
    wire::Report report{.feedback = rate::Feedback{.grant = 1e6, .loss = {0, 1}}};
    for (wire::RequestId id = 0; id < 100; ++id)
      report.requests.push_back({.id = id, .segment = segment++, .need = little});
    ASSERT_EQ(uploader.on_report(now, children.back().id, report), 0);
  }
  for (std::size_t answered = 0; uploader.poll(now += 1ms), answered < submitted<store::ReadSegment>().size();
       ++answered) {
    const store::ReadSegment read = submitted<store::ReadSegment>().at(answered);
    uploader.on_read(now, {read.version, read.blob, std::make_shared<const Bytes>(kBytes)});
  }
  EXPECT_LT(submitted<store::ReadSegment>().size() * kBytes, 1.5 * assembler.spare_bytes());
  for (const auto& each : children) EXPECT_FALSE(each.sent.empty());
}

TEST_F(UploadingMuch, WhereTheProcessorIsTheLimitThoseWhoLackMostAreSentMost) {
  assembler.on_held(slot, {version.head.id(), {0}});
  uploader.open(slot, version.head);
  std::deque<wire::testing::StubNeighbour> children;
  for (std::uint8_t number = 0; number < 30; ++number) {
    auto& child = children.emplace_back(number);
    child.remote.address = child.remote.address.by(link::kFirstStream);  // which no budget holds back
    uploader.add(child.neighbour = std::make_shared<wire::Neighbour>(child.id, child.remote, child));
    wire::Report report{.need = number % 2 == 0 ? 1 : 0.1,
                        .feedback = rate::Feedback{.grant = 1e7, .loss = {0, 1}},
                        .requests = {{.id = 0, .segment = 0}}};
    ASSERT_EQ(uploader.on_report(now, child.id, report), 0);
  }
  uploader.poll(now);
  const store::ReadSegment read = submitted<store::ReadSegment>().at(0);
  uploader.on_read(now, {read.version, read.blob, std::make_shared<const Bytes>(kBytes)});
  for (int turn = 0; turn < 6; ++turn) uploader.poll(now += 20ms);
  EXPECT_GT(children[0].sent.size(), 2 * children[1].sent.size());
}

TEST_F(Uploading, SendsNothingToAChildThatHasFallenSilent) {
  request({{.id = 0, .segment = 0}});
  now += 3s;
  answer_read(first_segment);
  EXPECT_TRUE(child.sent.empty());
}

TEST_F(Uploading, GivesTheTopPageEvenToAChildForWhichItHasNoRoom) {
  std::deque<wire::testing::StubNeighbour> crowd;
  for (std::uint8_t number = 2; number < 40; ++number) uploader.add(crowd.emplace_back(number).neighbour);
  for (const auto& other : crowd) report(other, {{.id = 0, .segment = 0}});
  serve();
  request({{.id = 0, .page = version.head->root}, {.id = 1, .segment = 0}});
  EXPECT_THAT(refusals(), testing::ElementsAre(std::pair{1, Reason::busy}));
}

TEST_F(Uploading, SendsNothingOfAVersionThatHasBeenClosed) {
  request({{.id = 0, .segment = 0}});
  uploader.close(slot);
  assembler.close(slot);
  answer_read(first_segment);
  EXPECT_TRUE(child.sent.empty());
}

TEST(Admission, PromisesAChildInAnExemptSiteMoreThanTheCap) {
  const site::Caps caps{.up = 1e3, .exempt_site = true};
  const Admission admission(caps);
  EXPECT_EQ(admission.child_rate(false), caps.up);
  EXPECT_GT(admission.child_rate(true), 100 * caps.up);
}

TEST(Admission, GivesAQuarterOfItsPlacesToThoseWithOtherParentsWhileACrowdWaits) {
  Admission admission({.up = 1e3});
  const Time start{1h};
  Child independent, dependent{.dependent = true};
  independent.admitted_at = dependent.admitted_at = start;
  admission.update(start, {.far = {.children = 8, .independent = 3}});
  EXPECT_TRUE(admission.admit(start, independent));
  admission.set_queue(true);
  EXPECT_FALSE(admission.admit(start, independent));
  EXPECT_TRUE(admission.admit(start, dependent));
  admission.update(start, {.far = {.children = 8, .independent = 2}});
  EXPECT_TRUE(admission.admit(start, independent));
}

TEST(Admission, RefusesAChildTooManyAndLaterEndsAnEarlierOnesTurnForIt) {
  Admission admission({.up = 1e5});
  const Time start{1h};
  const site::Sides<Admission::Load> full{.far = {.children = 4, .granted = 1e6}};
  Child early, late;
  EXPECT_TRUE(admission.admit(start, early));
  admission.update(start, full);
  EXPECT_TRUE(admission.admit(start + 20s, early));  // since nobody is waiting
  EXPECT_FALSE(admission.admit(start + 20s, late));
  EXPECT_FALSE(admission.admit(start + 20s, early));
  late.near = true;
  EXPECT_TRUE(admission.admit(start + 20s, late));
}

TEST(Admission, TakesNoMoreOfACrowdWhileItLacksTheProcessorTimeToFillItsGrants) {
  for (const bool weak : {false, true}) {
    Admission admission({});
    admission.set_weak(weak);
    Time now{1h};
    for (int i = 0; i < 10; ++i) admission.update(now += 200ms, {.far = {.children = 200, .granted = 1e6}});
    EXPECT_EQ(admission.busy(false), weak);
  }
}

// An uplink of 100 kB/s, with four places.
class ThinUplink : public testing::Test {
 protected:
  // It has a place, and would take the whole uplink.
  Child& add_child(double need, bool first_copy = false, double link = 0) {
    Child& child = children.emplace_back(
        Child{.neighbour = stub.neighbour, .relayed = true, .need = need, .uplink = uplink, .admitted_at = now});
    rate::Path path(50ms);
    admission.outlet(false).on_feedback(now, children.size(), child.outflow, path,
                                        {.grant = 1e5, .loss = {.share = loss}, .sample = {.link = link}});
    child.uploads.push_back({.first_copy = first_copy, .need_total = 500});
    load.add(child);
    admission.update(now, {.far = load});
    return child;
  }

  const Time now{1h};
  wire::testing::StubNeighbour stub{1};
  Admission admission{{.up = 1e5}};
  double uplink = 1e6, loss = 0.2;  // of the next child
  Admission::Load load;
  std::deque<Child> children;
};

TEST_F(ThinUplink, GivesMostToTheChildThatLacksMostAndSomeToEach) {
  const Child &behind = add_child(0.8), &ahead = add_child(0.6), &nearly_done = add_child(0.01);
  EXPECT_EQ(admission.weight(behind), 1);
  EXPECT_LT(admission.weight(ahead), 0.5);
  EXPECT_LT(admission.weight(nearly_done), admission.weight(ahead));
  EXPECT_GE(admission.weight(nearly_done), 0.1);
}

TEST_F(ThinUplink, LetsInAChildThatIsFarBehindInPlaceOfTheOneFurthestAhead) {
  Child &furthest = add_child(0.2), &other = add_child(0.3);
  add_child(0.3), add_child(0.3);
  EXPECT_TRUE(admission.shuts_out({.need = 0.25}));
  EXPECT_FALSE(admission.shuts_out({.need = 0.7}));
  EXPECT_TRUE(admission.admit(now, furthest));
  add_child(0.7);
  EXPECT_FALSE(admission.admit(now, furthest));
  EXPECT_TRUE(admission.admit(now, other));
}

TEST_F(ThinUplink, LetsInThoseFarBehindHoweverManyItHasUntilTheyFillItsPlaces) {
  for (int i = 0; i < 30; ++i) add_child(0.2);
  for (int i = 0; i < 4; ++i) {
    EXPECT_FALSE(admission.shuts_out({.need = 0.7}));
    add_child(0.7);
  }
  EXPECT_TRUE(admission.shuts_out({.need = 0.7}));
}

TEST_F(ThinUplink, KeepsItsPlacesForThinChildrenBesideOneWhosePacketsComeInClumps) {
  for (int i = 0; i < 10; ++i) add_child(1, false, 1e4);
  add_child(1, false, 1e9);
  EXPECT_FALSE(admission.busy(false));
}

TEST_F(ThinUplink, GivesNoFirstCopyToAChildThatCannotPassItOnUnlessThatHasNoOtherParent) {
  add_child(1, true), add_child(1, true);
  EXPECT_TRUE(admission.shuts_out({.relayed = true, .uplink = 2e4}));
  EXPECT_FALSE(admission.shuts_out({.relayed = true, .uplink = 2e5}));
  EXPECT_FALSE(admission.shuts_out({.relayed = false, .uplink = 2e4}));
}

TEST_F(ThinUplink, GivesNoFirstCopyToAChildThatLosesFarMoreThanAnother) {
  loss = 0.3;
  Child& lossy = add_child(1, true);
  loss = 0.25;
  add_child(1, true);
  EXPECT_TRUE(admission.admit(now, lossy));
  loss = 0;
  Child& clean = add_child(1, true);
  EXPECT_FALSE(admission.admit(now, lossy));
  EXPECT_TRUE(admission.admit(now, clean));
}

TEST_F(ThinUplink, TakesChildrenUntilEachGetsNoMoreThanItCanPassOn) {
  uplink = 1e4;
  for (int i = 0; i < 9; ++i) add_child(1);
  EXPECT_FALSE(admission.busy(false));
  add_child(1);
  EXPECT_TRUE(admission.busy(false));
}

TEST_F(ThinUplink, EndsACarriersTurnOnlyForAChildThatTheCarriersDoNotFeed) {
  for (int i = 0; i < 4; ++i) add_child(1, true);
  Child fed{.relayed = true, .uplink = 1e6}, alone{.uplink = 1e6};
  EXPECT_FALSE(admission.admit(now + 30s, fed));
  EXPECT_FALSE(admission.overstays(now + 30s, children.front()));
  EXPECT_FALSE(admission.admit(now + 30s, alone));
  EXPECT_TRUE(admission.overstays(now + 30s, children.front()));
}

}  // namespace
}  // namespace kestrel::serve
