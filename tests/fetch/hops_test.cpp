// Which neighbours count as relays, and when a peer goes past one.
#include <deque>

#include "tests/fetch/fetching.hpp"

namespace kestrel::fetch {
namespace {

using testing::Not;

// `a` is a source, 100 ms away. The box is 30 ms away, and has started one segment.
class Hopping : public Fetching {
 protected:
  Hopping() {
    fetcher.add(box.neighbour);
    fetcher.on_head(box.id, kTheirSlot, version.head, false);
    fetcher.on_note(now, box.id, wire::StageNote{kTheirSlot, wire::Stage::indexed});
    says(box, Mark::started, 0, 1);
    says(a, Mark::held, 0, 4);
    is_at(a, 0ms);
  }

  void is_at(const StubNeighbour& stub, Duration from_source, double rate = rate::kUnlimited) {
    fetcher.on_note(now, stub.id, wire::WayNote{kTheirSlot, {.delay = to_seconds(from_source), .rate = rate}});
  }
  void pass(Duration time, bool box_answers = true) {
    for (const Time end = now + time; now < end; plan()) {
      if (box_answers) box.remote.heard_at = now;
    }
  }

  StubNeighbour box{3, 30ms};
};

TEST_F(Hopping, RequestsNothingFromBeyondARelay) {
  is_at(box, 72ms);
  is_at(b, 60ms);
  says(b, Mark::held, 0, 4);
  pass(500ms);
  EXPECT_THAT(segments_of(box), ElementsAre(0));
  EXPECT_THAT(requests_of(a), IsEmpty());
  EXPECT_THAT(requests_of(b), IsEmpty());
}

TEST_F(Hopping, EndsItsRequestsOfTheSourceWhenItFindsARelay) {
  pass(100ms);
  ASSERT_THAT(requests_of(a), Not(IsEmpty()));
  is_at(box, 72ms);
  pass(100ms);
  EXPECT_THAT(requests_of(a), IsEmpty());
}

TEST_F(Hopping, ANearerNeighbourThatIsOffTheWayIsOnlyASibling) {
  is_at(box, 92ms);
  pass(100ms);
  EXPECT_THAT(requests_of(a), Not(IsEmpty()));
  EXPECT_TRUE(fetcher.parents().at(box.id).sibling);
}

TEST_F(Hopping, TakesManyThatAreHardlyFurtherThanARelayForItsEquals) {
  is_at(box, 72ms);
  std::deque<StubNeighbour> others;
  for (std::uint8_t id = 10; id < 16; ++id) {
    const StubNeighbour& other = others.emplace_back(id, 40ms);
    fetcher.add(other.neighbour);
    fetcher.on_head(other.id, kTheirSlot, version.head, false);
    is_at(other, 65ms);
    pass(100ms);
    EXPECT_EQ(fetcher.parents().at(other.id).offers.all().front().passed_over(), others.size() < 6);
  }
  EXPECT_TRUE(fetcher.parents().at(a.id).offers.all().front().passed_over());
  for (const StubNeighbour& other : others) fetcher.remove(other.id);
}

TEST_F(Hopping, OneThatPassesNothingOnIsNoRelay) {
  is_at(box, 72ms, 0);
  pass(100ms);
  EXPECT_THAT(requests_of(a), Not(IsEmpty()));
}

TEST_F(Hopping, GoesPastARelayThatHasFallenSilent) {
  is_at(box, 72ms);
  pass(1400ms, false);
  ASSERT_THAT(requests_of(a), IsEmpty());
  pass(300ms, false);
  EXPECT_THAT(requests_of(a), Not(IsEmpty()));
}

TEST_F(Hopping, GoesPastARelayThatAnswersButBringsNothing) {
  is_at(box, 72ms);
  pass(2200ms);
  ASSERT_THAT(requests_of(a), IsEmpty());
  pass(300ms);
  EXPECT_THAT(requests_of(a), Not(IsEmpty()));
}

TEST_F(Hopping, KnowsItsDistanceFromASourceThatItMetOnlyInTheHandshake) {
  fetcher.remove(a.id);
  pass(100ms);
  EXPECT_DOUBLE_EQ(fetcher.way(slot).delay, 0.1);
}

}  // namespace
}  // namespace kestrel::fetch
