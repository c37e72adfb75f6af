#include <gtest/gtest.h>

#include "swarm/wire/marks.hpp"
#include "swarm/wire/site_message.hpp"
#include "tests/wire/stub_neighbour.hpp"

namespace kestrel::wire::testing {
namespace {

constexpr Time kStart{1h};

TEST(Neighbour, TakesOnlyAReportThatIsLaterThanTheLastAcrossTheWrap) {
  const StubNeighbour stub(1);
  const auto takes = [&](std::uint16_t serial) {
    return stub.neighbour->receive_report(kStart, Report{.serial = serial}.encode(link::kMessageBytesMax));
  };
  EXPECT_TRUE(takes(65'535));
  EXPECT_TRUE(takes(1));
  EXPECT_EQ(takes(0).error(), Neighbour::Rejection::outdated);
  EXPECT_EQ(takes(1).error(), Neighbour::Rejection::outdated);
  EXPECT_EQ(stub.neighbour->receive_report(kStart, Bytes{0x20}).error(), Neighbour::Rejection::malformed);
}

TEST(Neighbour, MeasuresTheRoundTripAndDeliversAPingOnce) {
  StubNeighbour at_a(1, 1s), at_b(2, 1s);
  at_a.neighbour->tell(PingNote{});
  at_a.neighbour->send_report(kStart, {});
  at_a.neighbour->send_report(kStart, {});
  const auto first = at_b.neighbour->receive_report(kStart + 20ms, at_a.sent[0]).value();
  EXPECT_TRUE(std::holds_alternative<PingNote>(first.notes.at(0)));
  EXPECT_TRUE(at_b.neighbour->receive_report(kStart + 20ms, at_a.sent[1]).value().notes.empty());

  EXPECT_TRUE(at_a.neighbour->notes().unconfirmed());
  at_b.neighbour->send_report(kStart + 100ms, {});
  ASSERT_TRUE(at_a.neighbour->receive_report(kStart + 120ms, at_b.sent[0]));
  EXPECT_FALSE(at_a.neighbour->notes().unconfirmed());
  EXPECT_NEAR(to_seconds(at_a.neighbour->path().rtt_min()), 0.04, 0.001);
}

TEST(Neighbour, IsUrgentForAsManyReportsAsTheMostThatWereCalledFor) {
  const StubNeighbour stub(1);
  stub.neighbour->report_soon(3);
  stub.neighbour->report_soon(1);
  while (stub.neighbour->urgent()) stub.neighbour->send_report(kStart, {});
  EXPECT_EQ(stub.sent.size(), 3);
}

TEST(Marks, ASegmentThatBecomesHeldIsNoLongerStartedOrClaimed) {
  Marks marks(100);
  marks.apply({0, Mark::started, true, 10, 20});
  marks.apply({0, Mark::claimed, true, 10, 20});
  marks.apply({0, Mark::held, true, 0, 25});
  EXPECT_EQ(marks[Mark::started].find(true), 25);
  EXPECT_EQ(marks[Mark::claimed].count(), 5);
  EXPECT_TRUE(marks.fits({0, Mark::held, true, 99, 1}));
  EXPECT_FALSE(marks.fits({0, Mark::held, true, 2, UINT32_MAX}));
}

TEST(SiteMessage, KeepsItsCandidatesAndRoundsTheirAgesUp) {
  const Candidate candidate{{7}, link::Address::v4(0x0a000001, 7400), 40, kStart - 120ms};
  Bytes bytes = SiteMessage{SiteMessage::Kind::redirect, {candidate}}.encode(kStart);
  EXPECT_EQ(bytes.size(), 55);
  EXPECT_EQ(bytes[0], 0x41);
  const SiteMessage read = SiteMessage::parse(kStart, bytes).value();
  const Candidate& again = read.candidates.at(0);
  EXPECT_EQ(read.kind, SiteMessage::Kind::redirect);
  EXPECT_TRUE(again.id == candidate.id && again.address == candidate.address && again.score == 40);
  EXPECT_EQ(again.alive_at, kStart - 150ms);
  bytes.pop_back();
  EXPECT_FALSE(SiteMessage::parse(kStart, bytes));
}

}  // namespace
}  // namespace kestrel::wire::testing
