#include "swarm/serve/announcer.hpp"

#include <gmock/gmock.h>

#include "tests/assemble/workbench.hpp"
#include "tests/wire/stub_neighbour.hpp"

namespace kestrel::serve {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// A neighbour that has already been told of the version.
class Announcing : public testing::Test, protected assemble::testing::Workbench {
 protected:
  Announcing() : Workbench(200) {
    announcer.add(stub.neighbour);
    news();
  }

  // The mark notes of one report, such as "+held 5 2".
  std::vector<std::string> news() {
    announcer.tell_news(stub.id);
    std::vector<std::string> said;
    for (const wire::Note& note : stub.take_notes(now)) {
      const auto* mark = std::get_if<wire::MarkNote>(&note);
      if (mark == nullptr) continue;
      const char* name = std::array{"held", "started", "claimed"}.at(static_cast<std::size_t>(mark->mark));
      said.push_back(fmt::format("{}{} {} {}", mark->value ? '+' : '-', name, mark->first, mark->count));
    }
    EXPECT_FALSE(announcer.has_news(stub.id));
    return said;
  }

  wire::testing::StubNeighbour stub{1};
  Announcer announcer{catalogue, assembler};
};

TEST_F(Announcing, TellsEachChangeOnceAndInRuns) {
  assembler.on_held(slot, {version.head.id(), {63, 64, 65}});
  feed(7, 1);
  EXPECT_TRUE(announcer.has_news(stub.id));
  EXPECT_THAT(news(), ElementsAre("+held 63 3", "+started 7 1"));
  feed(7, kSymbols - 1);
  EXPECT_THAT(news(), ElementsAre("+held 7 1"));
  EXPECT_THAT(news(), IsEmpty());
}

TEST_F(Announcing, TellsClaimsOnlyInsideTheSiteAndNothingToARedirectedOutsider) {
  assembler.add_sender(*assembler.open_segment(now, slot, 4), true);
  EXPECT_THAT(news(), IsEmpty());
  announcer.set_redirected(stub.id, true);
  feed(4, 1);
  EXPECT_THAT(news(), IsEmpty());
  announcer.set_redirected(stub.id, false);
  announcer.set_near(stub.id, true);
  EXPECT_THAT(news(), ElementsAre("+started 4 1", "+claimed 4 1"));
}

TEST_F(Announcing, TellsOnlyOfPatchesThatTheNeighbourCanUseAndOfALongChainLast) {
  for (std::uint8_t number = 2; number < 7; ++number) {
    bundle::Head head = *version.head;
    head.number = number;
    head.patch = {.target = {number}, .base = {static_cast<std::uint8_t>(number - 1)}, .table_bytes = 1};
    const bundle::SignedHead patch = bundle::SignedHead::sign(head, {1}).value();
    assembler.open(catalogue.open(patch, false), patch);
  }
  std::uint8_t named = 0;
  announcer.set_has_named(
      [&](link::ConnectionId, const bundle::VersionId& id) { return id == bundle::VersionId{named}; });
  const auto all_notes = [&](std::uint32_t held) {
    assembler.on_held(slot, {version.head.id(), {held}});
    std::string kinds;
    while (announcer.has_news(stub.id)) {
      announcer.tell_news(stub.id);
      for (const wire::Note& note : stub.take_notes(now))
        kinds += std::holds_alternative<wire::HeadNote>(note) ? 'p' : 'm';
    }
    return kinds;
  };
  EXPECT_EQ(all_notes(0), "pm");
  named = 4;
  EXPECT_EQ(all_notes(1), "pm");
  named = 1;
  EXPECT_EQ(all_notes(2), "mppp");
}

TEST_F(Announcing, TellsANewNeighbourFirstWhatItLacksThenTheUrgentThenTheNewest) {
  std::vector<bundle::VersionId> ids;
  for (std::uint32_t number = 1; number <= 40; ++number) {
    assemble::testing::Version other(1, kSegmentBytes, fmt::format("bundle-{}", number));
    if (number == 20) other.set_priority(9);
    const wire::Slot opened = catalogue.open(other.head, true);
    assembler.open(opened, other.head);
    assembler.on_planned(opened, other.plan());
    assembler.on_held(opened, {other.head.id(), {0}});
    ids.push_back(other.head.id());
  }
  const auto slots_in = [](const std::vector<wire::Note>& notes) {
    std::vector<wire::Slot> slots;
    for (const wire::Note& note : notes) {
      if (const auto* head = std::get_if<wire::HeadNote>(&note)) slots.push_back(head->slot);
    }
    return slots;
  };
  wire::testing::StubNeighbour newcomer{2};
  announcer.add(newcomer.neighbour);
  announcer.review();
  announcer.on_named(newcomer.id, catalogue.find(ids[6])->head, true);
  announcer.on_digest(newcomer.id, {catalogue::Digest::fine(0).encode()});
  std::vector<wire::Slot> told;
  while (announcer.has_news(newcomer.id)) {
    announcer.tell_news(newcomer.id);
    std::ranges::copy(slots_in(newcomer.take_notes(now)), std::back_inserter(told));
  }
  ASSERT_EQ(told.size(), 41);
  told.resize(5);
  EXPECT_THAT(told, ElementsAre(7, slot, 20, 40, 39));  // this peer lacks its first version
  EXPECT_EQ(slots_in(wire::parse_notes(announcer.greeting()).value()).at(1), 20);
}

TEST_F(Announcing, SendsNoHeadBackToARedirectedOutsiderThatHasNamedIt) {
  wire::testing::StubNeighbour outsider{2};
  announcer.add(outsider.neighbour);
  announcer.set_redirected(outsider.id, true);
  announcer.set_has_named([](link::ConnectionId, const bundle::VersionId&) { return true; });
  EXPECT_FALSE(announcer.has_news(outsider.id));
  announcer.set_redirected(outsider.id, false);
  EXPECT_TRUE(announcer.has_news(outsider.id));
}

TEST_F(Announcing, RepeatsAStartOnRequest) {
  feed(4, 1);
  news();
  announcer.repeat(slot, 4);
  feed(3, 1);
  feed(5, 1);
  EXPECT_THAT(news(), ElementsAre("+started 3 3"));
}

TEST_F(Announcing, TakesBackAStartThatWasToBeRepeatedIfThePieceIsClosedFirst) {
  feed(4, 1);
  news();
  announcer.repeat(slot, 4);
  assembler.on_lost(slot, {version.head.id(), {4}, false});
  EXPECT_THAT(news(), ElementsAre("-started 4 1"));
}

TEST_F(Announcing, LetsNoLaterChangeOvertakeARetraction) {
  feed(4, 1);
  news();
  announcer.retract(stub.id, slot, 4);
  feed(4, kSymbols - 1);
  EXPECT_THAT(news(), ElementsAre("-started 4 1", "+held 4 1"));
}

}  // namespace
}  // namespace kestrel::serve
