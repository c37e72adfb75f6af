// A bundle with a higher priority goes first, and others get what it cannot use.
#include "tests/fetch/fetching.hpp"

namespace kestrel::fetch {
namespace {

using testing::Each;
using testing::Field;
using testing::Not;

class FetchingUrgent : public Fetching {
 protected:
  static constexpr std::uint32_t kSegments = 400;
  static constexpr wire::Slot kUrgentSlot = kTheirSlot + 1;

  // Both neighbours are already parents for the other bundle.
  FetchingUrgent() : Fetching(kSegments) {
    for (const StubNeighbour* stub : {&a, &b}) says(*stub, Mark::held, 0, kSegments);
    plan();
    urgent.set_priority(1);
    const wire::Slot own = catalogue.open(urgent.head, true);
    catalogue.set_stage(own, wire::Stage::indexed);
    assembler.open(own, urgent.head);
    assembler.on_planned(own, urgent.plan());
    fetcher.open(own, urgent.head);
  }

  void offers_urgent(const StubNeighbour& stub) {
    fetcher.on_head(stub.id, kUrgentSlot, urgent.head, false);
    fetcher.on_note(now, stub.id, wire::StageNote{kUrgentSlot, wire::Stage::indexed});
    fetcher.on_note(now, stub.id, wire::MarkNote{kUrgentSlot, Mark::held, true, 0, kSegments});
  }
  // Each of these answers its requests with a packet in every round.
  void flow(std::initializer_list<const StubNeighbour*> stubs, Duration time) {
    for (const Time end = now + time; now < end; plan()) {
      for (const StubNeighbour* stub : stubs) {
        if (const auto requests = requests_of(*stub); !requests.empty()) answer(*stub, requests.front(), false);
      }
    }
  }
  static auto all_of_slot(wire::Slot of) { return AllOf(Not(IsEmpty()), Each(Field(&wire::Request::slot, of))); }

  assemble::testing::Version urgent{kSegments, kSegmentBytes, "orders"};
};

TEST_F(FetchingUrgent, DoesNotQueueBehindEarlierRequests) {
  offers_urgent(a);
  plan();
  EXPECT_THAT(requests_of(a), all_of_slot(kUrgentSlot));
}

TEST_F(FetchingUrgent, HoldsNothingUpWhileNobodyOffersIt) {
  flow({&a, &b}, 2s);
  EXPECT_THAT(requests_of(a), all_of_slot(kTheirSlot));
  EXPECT_THAT(requests_of(b), all_of_slot(kTheirSlot));
}

TEST_F(FetchingUrgent, HasTheWholeDownlinkForAsLongAsItCanUseIt) {
  offers_urgent(a);
  flow({&a, &b}, 2s);
  EXPECT_THAT(requests_of(a), all_of_slot(kUrgentSlot));
  EXPECT_THAT(requests_of(b), IsEmpty());
  fetcher.on_note(now, a.id, wire::MarkNote{kUrgentSlot, Mark::held, false, 0, kSegments});
  flow({&b}, 4s);
  EXPECT_THAT(requests_of(b), all_of_slot(kTheirSlot));
}

}  // namespace
}  // namespace kestrel::fetch
