// News, picking, serving and gathering, as one peer's neighbours and store see them.
#include <gtest/gtest.h>

#include <set>

#include "tests/node/mixes.hpp"

namespace kestrel::node::testing {
namespace {

constexpr std::uint32_t kLongSegment = 1 << 20;

// What a neighbour has been told is held.
Bitmap held_by_news(const Puppet& puppet, std::uint32_t size) {
  Bitmap held(size);
  for (const Note& note : puppet.heard) {
    const auto* mark = std::get_if<MarkNote>(&note);
    if (mark == nullptr || mark->mark != Mark::held) continue;
    for (std::uint32_t i = 0; i < mark->count; ++i) held.set(mark->first + i, mark->value);
  }
  return held;
}

void open_held(Rig& rig, const Version& version) {
  store::Planned plan = version.plan();
  plan.held = everything(version.head->segment_count);
  rig.subject.open(version, plan);
}

TEST(News, BringsANeighbourToTheTruthHoweverRaggedAndChanging) {
  Rig rig;
  const Version version(3000, 16);
  store::Planned plan = version.plan();
  for (std::uint32_t segment = 0; segment < 3000; ++segment) plan.held.set(segment, rig.net.random.below(2) == 0);
  rig.subject.open(version, plan);
  for (int round = 0; round < 500; ++round) {
    const std::vector<std::uint32_t> segment{static_cast<std::uint32_t>(rig.net.random.below(3000))};
    if (round < 100 && round % 2 == 0) rig.subject.notify(store::Held{version.head.id(), segment});
    if (round < 100 && round % 2 == 1) rig.subject.notify(store::Lost{version.head.id(), segment});
    rig.a.tell({});
  }
  EXPECT_EQ(held_by_news(rig.a, 3000), rig.marks(Mark::held));
}

TEST(News, TellsOfEveryOneOfManyBundlesEmptyOrNot) {
  Rig rig;
  for (std::uint32_t i = 0; i < 60; ++i) open_held(rig, Version(i % 2, 16, fmt::format("b{}", i)));
  rig.a.tell({wire::DigestNote{catalogue::Digest::fine(0).encode()}});
  for (int round = 0; round < 100; ++round) rig.a.tell({});
  open_held(rig, Version(1, 16, "b3", 2));
  for (int round = 0; round < 10; ++round) rig.a.tell({});
  EXPECT_EQ(std::ranges::count_if(rig.a.heard, [](const Note& n) { return std::holds_alternative<HeadNote>(n); }), 61);
  EXPECT_FALSE(rig.subject.swarm.assembler().lacking());
}

TEST(Origin, IsNoLaptopThatWasRestartedOrHasReusedItsFiles) {
  Rig rig;
  const auto is_origin = [&](const Version& version, const store::Opened& opened) {
    store::Planned plan = version.plan();
    plan.held = everything(version.head->segment_count);
    rig.subject.notify(opened), rig.subject.notify(store::Indexed{version.head.id()}), rig.subject.notify(plan);
    const Swarm& swarm = rig.subject.swarm;
    return swarm.is_origin(swarm.assembler().at(swarm.catalogue().find(version.head.id())->slot));
  };
  const Version seeded(1, 16, "seeded"), first(1, 16, "maps", 1), second(1, 16, "maps", 2), third(1, 16, "maps", 3);
  EXPECT_TRUE(is_origin(seeded, {.head = seeded.head, .whole = true}));
  EXPECT_FALSE(is_origin(first, {.head = first.head, .whole = true, .installed = true}));
  EXPECT_FALSE(is_origin(second, {.head = second.head}));
  EXPECT_TRUE(is_origin(third, {.head = third.head, .whole = true, .published_here = true}));
}

TEST(News, AdoptsOnlyAHeadThatIsSignedAndNewer) {
  Rig rig;
  open_held(rig, Version(1, 16, "maps", 2));
  const Version older(1, 16, "maps", 1), newer(1, 16, "maps", 3);
  Bytes forged = to_bytes(newer.head.bytes());
  forged.back() ^= 1;
  rig.a.tell({HeadNote{0, to_bytes(older.head.bytes())}, HeadNote{1, forged}});
  EXPECT_TRUE(rig.subject.take<store::Adopt>().empty());
  rig.a.offer(newer), rig.b.offer(newer);
  EXPECT_EQ(rig.subject.take<store::Adopt>().size(), 1);
}

TEST(News, WarnsOnceOfAHeadInALaterFormat) {
  Rig rig;
  Bytes later = to_bytes(Version(1, 16, "maps", 1).head.bytes());
  ++later[4];
  rig.a.tell({HeadNote{0, later}}), rig.b.tell({HeadNote{0, later}});
  EXPECT_TRUE(rig.subject.take<store::Adopt>().empty());
  EXPECT_EQ(rig.subject.warnings.size(), 1);
}

TEST(Fetching, RequestsFirstWhatFewestHave) {
  Rig rig;
  const Version version(100, kLongSegment);
  rig.a.offer(version), rig.b.offer(version);
  rig.b.tell({MarkNote{0, Mark::held, false, 70, 1}});
  rig.subject.open(version, version.plan());
  rig.a.listen(50ms);
  EXPECT_EQ(rig.a.requests.at(0).segment, 70);
}

TEST(Fetching, FollowsAnUnfinishedHolderAndTellsAheadOnlyIfItIsTheOnlyOne) {
  for (const bool alone : {true, false}) {
    Rig rig;
    const Version version(100, kLongSegment);
    rig.a.offer(version, Mark::started);
    if (!alone) rig.b.offer(version);
    rig.subject.open(version, version.plan());
    rig.a.listen(50ms);
    EXPECT_EQ(rig.a.requests.at(0).mode, Request::Mode::follow);
    EXPECT_EQ(rig.marks(Mark::started).count() > 0, alone);
  }
}

TEST(Fetching, RequestsTheIndexEarlyOnlyOfTheOneWhoBroughtTheHead) {
  Rig rig;
  const Version version(1, 16);
  for (Puppet* puppet : {&rig.b, &rig.a}) puppet->tell({HeadNote{0, to_bytes(version.head.bytes())}});
  rig.subject.notify(store::Opened{version.head});
  rig.subject.notify(store::PagesWanted{version.head.id(), {{version.head->root}}});
  rig.a.listen(50ms), rig.b.listen(0ms);
  EXPECT_TRUE(rig.a.requests.empty());
  EXPECT_EQ(rig.b.requests.at(0).page, version.head->root);
  rig.a.tell({StageNote{0, Stage::indexed}});
  rig.a.listen(100ms), rig.b.listen(0ms);
  EXPECT_EQ(rig.a.requests.at(0).page, version.head->root);
  EXPECT_TRUE(rig.b.requests.empty());
}

// The request would keep that neighbour from serving any less urgent bundle.
TEST(Fetching, StopsWaitingForAnIndexThatItsNeighbourDoesNotGet) {
  Rig rig;
  const Version version(1, 16);
  rig.a.tell({HeadNote{0, to_bytes(version.head.bytes())}});
  rig.subject.notify(store::Opened{version.head});
  rig.subject.notify(store::PagesWanted{version.head.id(), {{version.head->root}}});
  rig.a.listen(50ms);
  ASSERT_EQ(rig.a.requests.size(), 1);
  for (int second = 0; second < 15; ++second) rig.a.tell({}), rig.a.listen(1s);
  EXPECT_TRUE(rig.a.requests.empty());
  rig.a.tell({StageNote{0, Stage::indexed}});
  rig.a.listen(100ms);
  EXPECT_EQ(rig.a.requests.at(0).page, version.head->root);
}

TEST(Assembling, PacketsForAnOldVersionNeverReachTheNewOne) {
  Rig rig(true);
  const Version old(1, 4000), fresh(1, 4000, "maps", 2);
  const auto send = [&](RequestId request) {
    for (std::uint16_t i = 0; i < 6; ++i)
      rig.a.say(mix_of(Version::content(0, 4000), {}, {.request = request, .sequence = i}, rig.a));
    rig.a.listen(20ms);
  };
  rig.subject.open(old, old.plan());
  rig.a.offer(old);
  const RequestId old_request = rig.a.requests.at(0).id;
  rig.subject.open(fresh, fresh.plan());
  rig.a.offer(fresh);
  send(old_request);
  EXPECT_EQ(rig.subject.swarm.fetcher().transfer(rig.assembly().slot).received, 0);
  send(rig.a.requests.at(0).id);
  EXPECT_EQ(*rig.subject.take<store::PutSegment>().at(0).bytes, Version::content(0, 4000));
}

TEST(Assembling, EverySavedSegmentIsOfferedInItsTurnThoughFewFitInMemory) {
  Rig rig;
  const Version version(150, kLongSegment);
  store::Planned plan = version.plan();
  plan.saved = everything(150);
  rig.subject.open(version, plan);
  const code::Packet packet{0, Bytes(code::Layout::of({}, kLongSegment)->members(0).size(), 1), {}};
  std::set<std::uint32_t> offered;
  for (int second = 0; second < 600; ++second) {
    for (const store::Recall& recall : rig.subject.take<store::Recall>()) {
      rig.subject.notify(store::Recalled{recall.version, recall.segment, {packet}});
      if (rig.marks(Mark::started).test(recall.segment)) offered.insert(recall.segment);
    }
    ASSERT_LE(rig.assembly().pieces.size(), 64);
    rig.net.run(1s);
  }
  EXPECT_EQ(offered.size(), 150);
}

std::vector<Request> requests_for_one_packet_each(std::uint32_t first, std::uint32_t count) {
  GroupCounts need(code::Layout::of({}, kLongSegment)->groups());
  need[0] = 1;
  std::vector<Request> requests;
  for (std::uint32_t i = first; i < first + count; ++i)
    requests.push_back({.id = static_cast<RequestId>(i), .segment = i, .need = need});
  return requests;
}

// Returns how often a parent is named that offers everything, and for `lasting` refuses every request.
std::size_t times_named(Duration lasting, bool then_withdraws) {
  Rig rig;
  const Version version(100, kLongSegment);
  rig.a.offer(version);
  rig.subject.open(version, version.plan());
  for (const Time end = rig.net.now + lasting; rig.net.now < end;) {
    std::vector<Note> refusals;
    refusals.reserve(rig.a.requests.size());
    for (const Request& request : rig.a.requests)
      refusals.emplace_back(RefuseNote{request.id, RefuseNote::Reason::lacking});
    rig.a.tell(refusals);
  }
  if (then_withdraws) rig.a.tell({MarkNote{0, Mark::held, false, 0, 100}});
  for (int i = 0; i < 500; ++i) rig.a.tell({});
  return rig.subject.accusations.size();
}

TEST(Fetching, NamesAParentThatKeepsRefusingButNotOneThatSoonFindsItsCopyGone) {
  EXPECT_EQ(times_named(20s, false), 1);
  EXPECT_EQ(times_named(2500ms, true), 0);
}

TEST(Fetching, HoldsNoEarlierMixesAgainstARelayThatHasClosedTheVersionSince) {
  using Testimony = assemble::Reputation::Testimony;
  Rig rig;
  const Version version(2, kLongSegment);
  rig.subject.open(version, version.plan());
  rig.a.offer(version, Mark::started);
  const fetch::Fetcher& fetcher = rig.subject.swarm.fetcher();
  const fetch::Parent& relay = *fetcher.parents().begin();
  const link::Remote& remote = relay.remote();
  const assemble::Reputation::Case mixes{
      {remote.id, remote.address, remote.salt, true, relay.offers.made()}, rig.assembly().slot, 0};
  rig.a.offer(version);
  EXPECT_EQ(fetcher.testimony(mixes), Testimony::held);
  rig.a.tell({wire::CloseNote{0}});
  rig.a.offer(version);
  EXPECT_EQ(fetcher.testimony(mixes), Testimony::retracted);
}

TEST(Serving, RetractsAStartedSegmentThatIsThenFoundOnTheDisk) {
  Rig rig;
  const Version version(1, kLongSegment);
  store::Planned plan = version.plan();
  plan.saved = everything(1);
  rig.subject.open(version, plan);
  rig.a.offer(version, Mark::given);
  const code::Packet packet{0, Bytes(code::Layout::of({}, kLongSegment)->members(0).size(), 1), {}};
  rig.subject.notify(store::Recalled{version.head.id(), 0, {packet}});
  for (int i = 0; i < 50; ++i) rig.a.tell({});
  rig.subject.notify(store::Held{version.head.id(), {0}});
  for (int i = 0; i < 50; ++i) rig.a.tell({});
  std::vector<std::pair<Mark, bool>> marks;
  for (const Note& note : rig.a.heard) {
    if (const auto* mark = std::get_if<MarkNote>(&note)) marks.emplace_back(mark->mark, mark->value);
  }
  EXPECT_EQ(marks, (decltype(marks){{Mark::started, true}, {Mark::started, false}, {Mark::held, true}}));
}

TEST(Serving, AChildThatKeepsChangingItsRequestsCannotFloodTheDiskOrKeepOthersOut) {
  Rig rig;
  open_held(rig, Version(1000, kLongSegment));
  for (std::uint32_t first = 0; first < 990; first += 30) rig.a.tell({}, requests_for_one_packet_each(first, 30));
  EXPECT_EQ(rig.subject.take<store::ReadSegment>().size(), 32);
  rig.b.tell({}, requests_for_one_packet_each(999, 1));
  const store::ReadSegment read = rig.subject.take<store::ReadSegment>().at(0);
  rig.subject.notify(store::BlobRead{read.version, read.blob, std::make_shared<const Bytes>()});
  rig.b.listen(20ms);
  EXPECT_GT(rig.b.data_packets, 0);
}

TEST(Serving, GoesOnServingWhenAnotherChildLeavesWithItsRequestsOpen) {
  Rig rig;
  open_held(rig, Version(2, kLongSegment));
  rig.a.tell({}, {{.id = 0, .segment = 0}});
  rig.b.tell({}, {{.id = 0, .segment = 0}});
  rig.subject.swarm.on_closed((*rig.subject.swarm.neighbours().begin())->connection());
  const store::ReadSegment read = rig.subject.take<store::ReadSegment>().at(0);
  rig.subject.notify(store::BlobRead{read.version, read.blob, std::make_shared<const Bytes>()});
  rig.b.listen(20ms);
  rig.a.listen(20ms);
  EXPECT_GT(rig.b.data_packets, 0);
  EXPECT_EQ(rig.a.data_packets, 0);
  EXPECT_EQ(rig.subject.swarm.uploader().admission().children(), 1);
}

TEST(Serving, RefusesWhatItLacksAndSendsNothing) {
  Rig rig;
  const Version version(2, kLongSegment);
  rig.subject.open(version, version.plan());
  rig.a.tell({}, {{.id = 0, .segment = 0}, {.id = 1, .segment = 2}, {.id = 2, .slot = 9, .segment = 0}});
  EXPECT_EQ(std::ranges::count_if(rig.a.heard, [](const Note& n) { return std::holds_alternative<RefuseNote>(n); }), 3);
  EXPECT_EQ(rig.a.data_packets, 0);
}

TEST(Serving, DropsANeighbourThatNeverConfirmsItsRefusals) {
  Rig rig;
  Report report{.feedback = rate::Feedback{}, .requests = std::vector<Request>(100, {.segment = 0})};
  for (RequestId id = 0; id < 5000; ++report.serial) {
    for (Request& request : report.requests) request.id = id++;
    rig.a.say(report.encode(link::kMessageBytesMax));
    rig.net.run(20ms);
  }
  EXPECT_EQ(rig.subject.swarm.neighbours().size(), 1);
}

}  // namespace
}  // namespace kestrel::node::testing
