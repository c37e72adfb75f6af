#include "tests/fetch/fetching.hpp"

namespace kestrel::fetch {
namespace {

TEST_F(Fetching, RequestsOnlyWhatIsOfferedStatesWhatIsStillNeededAndThenEndsTheRequest) {
  says(a, Mark::held, 2, 1);
  plan();
  EXPECT_THAT(requests_of(b), IsEmpty());
  const wire::Request request = requests_of(a).at(0);
  EXPECT_TRUE(request.segment == 2 && request.slot == kTheirSlot && request.mode == Mode::whole);
  for (std::uint32_t i = 0; i < kSymbols - 1; ++i) ASSERT_EQ(answer(a, request, false), Outcome::gained);
  EXPECT_THAT(requests_of(a).at(0).need, ElementsAre(1));
  EXPECT_EQ(answer(a, request, false), Outcome::finished);
  plan();
  EXPECT_EQ(state(2), SegmentState::held);
  EXPECT_EQ(fetcher.active_parents(), 0);
}

TEST_F(Fetching, TakesAPacketOnlyAsItsRequestAllows) {
  says(a, Mark::held, 0, 1);
  says(b, Mark::started, 1, 1);
  plan();
  const wire::Request whole = requests_of(a).at(0), follow = requests_of(b).at(0);
  EXPECT_EQ(follow.mode, Mode::follow);
  EXPECT_EQ(answer(a, whole, true), Outcome::malformed);
  EXPECT_EQ(answer(b, follow, true), Outcome::gained);
  EXPECT_EQ(answer(a, {.id = 9, .segment = 0}, false), Outcome::unwanted);
  fetcher.close(slot);
  EXPECT_EQ(answer(b, follow, true), Outcome::unwanted);
}

TEST_F(Fetching, NamesAHolderThatKeepsRefusingWhatItOffersButNoRelay) {
  a.remote.id[0] = 1, b.remote.id[0] = 2;
  fetcher.on_relay(a.id, kTheirSlot);
  says(a, Mark::held, 0, 2);
  says(b, Mark::held, 2, 2);
  for (const Time end = now + 1min; now < end;) {
    plan();
    for (const StubNeighbour* stub : {&a, &b}) {
      for (const wire::Request& request : requests_of(*stub))
        fetcher.on_note(now, stub->id, wire::RefuseNote{request.id, wire::RefuseNote::Reason::lacking});
    }
  }
  EXPECT_THAT(accused, ElementsAre(b.remote.id));
}

TEST_F(Fetching, CarriesOnWithAnotherParentWhenOneLeavesRefusesOrFallsSilent) {
  const std::vector<std::function<void(const wire::Request&)>> failings{
      [&](const wire::Request&) { now += 2s; },
      [&](const wire::Request& request) {
        fetcher.on_note(now, a.id, wire::RefuseNote{request.id, wire::RefuseNote::Reason::lacking});
      },
      [&](const wire::Request&) { fetcher.remove(a.id); }};
  for (std::uint32_t segment = 0; segment < failings.size(); ++segment) {
    now += 30s;
    says(a, Mark::held, segment, 1);
    plan();
    const wire::Request first = requests_of(a).at(0);
    ASSERT_EQ(answer(a, first, false), Outcome::gained);
    failings[segment](first);
    says(b, Mark::held, segment, 1);
    plan();
    const wire::Request second = requests_of(b).at(0);
    EXPECT_THAT(second.need, ElementsAre(kSymbols - 1)) << segment;
    for (std::uint32_t i = 1; i < kSymbols; ++i) answer(b, second, false);
    EXPECT_EQ(state(segment), SegmentState::held);
  }
}

class FetchingInASite : public Fetching,
                        public testing::WithParamInterface<std::pair<Reach, std::set<std::uint32_t>>> {};

// The member holds segment 0 but is too busy to send it, and has claimed segment 1.
TEST_P(FetchingInASite, RequestsOfAnOutsiderWhatTheReachAllows) {
  fetcher.set_near(a.id, true);
  fetcher.on_report(now, a.id, {.busy = true}, 60);
  says(a, Mark::held, 0, 1);
  says(a, Mark::claimed, 1, 1);
  says(b, Mark::held, 0, 3);
  plan(GetParam().first);
  EXPECT_EQ(segments_of(b), GetParam().second);
  EXPECT_EQ(assembler.at(slot).segments.marks()[Mark::claimed].count(), GetParam().second.size());
}
INSTANTIATE_TEST_SUITE_P(
    Reaches, FetchingInASite,
    testing::ValuesIn(std::vector<FetchingInASite::ParamType>{
        {Reach::inside, {}}, {Reach::one_copy, {2}}, {Reach::copies, {0}}, {Reach::anywhere, {0, 1, 2}}}));

TEST_F(Fetching, BeginsWithWhatASourceHasGivenToNobody) {
  says(a, Mark::held, 0, 4);
  says(a, Mark::given, 0, 2);
  says(a, Mark::given, 3, 1);
  plan();
  EXPECT_EQ(requests_of(a).at(0).segment, 2);
}

TEST_F(Fetching, AsksASourceForWhatTheFleetLacksBeforeWhatIsOnlyLate) {
  feed(0, 2);
  says(a, Mark::held, 0, 4);
  says(a, Mark::given, 0, 3);
  says(b, Mark::started, 0, 1);
  plan();
  EXPECT_EQ(requests_of(a).at(0).segment, 3);
}

TEST_F(Fetching, TellsWhatARelayHasSinceSaidOfASegment) {
  using Testimony = assemble::Reputation::Testimony;
  const auto testimony = [&](std::uint32_t segment, std::uint64_t salt) {
    return fetcher.testimony({{a.remote.id, {}, salt, true, fetcher.parents().at(a.id).offers.made()}, slot, segment});
  };
  says(a, Mark::started, 0, 3);
  fetcher.on_note(now, a.id, wire::MarkNote{kTheirSlot, Mark::started, false, 1, 1});
  says(a, Mark::held, 1, 2);
  EXPECT_EQ(testimony(0, a.remote.salt), Testimony::pending);
  EXPECT_EQ(testimony(1, a.remote.salt), Testimony::retracted);
  EXPECT_EQ(testimony(2, a.remote.salt), Testimony::held);
  EXPECT_EQ(testimony(2, 77), Testimony::retracted);  // that connection has gone
}

TEST_F(Fetching, GrantsLittleToAParentThatPromisesFarLessThanAnotherHoweverLowTheBudget) {
  const auto grant_of = [&](const StubNeighbour& stub) { return fetcher.parents().at(stub.id).inflow.grant(); };
  fetcher.on_report(now, a.id, {.child_rate = 1e7}, 100);
  fetcher.on_report(now, b.id, {.child_rate = 6e4}, 100);
  says(a, Mark::held, 0, 2), says(b, Mark::held, 2, 2);
  plan();
  ASSERT_FALSE(requests_of(b).empty());
  EXPECT_GT(grant_of(a), 10 * grant_of(b));
}

}  // namespace
}  // namespace kestrel::fetch
