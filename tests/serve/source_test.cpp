// What a source does so that nothing leaves it twice while the fleet lacks anything, and who gets a place.
#include <gmock/gmock.h>

#include <deque>

#include "swarm/serve/uploader.hpp"
#include "tests/assemble/workbench.hpp"
#include "tests/wire/stub_neighbour.hpp"

namespace kestrel::serve {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr std::size_t kAlone = 4;  // the child that has no other parents

// It holds all of eight segments, and its uplink is capped far under what any child grants.
class Source : public testing::Test, protected assemble::testing::Workbench, Outputs {
 protected:
  Source() : Workbench(8) {
    assembler.on_held(slot, {version.head.id(), {0, 1, 2, 3, 4, 5, 6, 7}});
    up_cap.set_rate(1e4);
    uploader.open(slot, version.head);
    for (std::uint8_t number = 1; number <= 6; ++number) uploader.add(children.emplace_back(number).neighbour);
  }

  void submit(store::Request request) override { Workbench::submit(std::move(request)); }
  void request(std::size_t child, std::vector<wire::Request> requests, double grant = 1e6) {
    wire::Report report{.relayed = child != kAlone,
                        .feedback = rate::Feedback{.grant = grant, .loss = {0, 1}},
                        .requests = std::move(requests)};
    uploader.on_report(now, children.at(child).id, report);
    uploader.poll(now += 20ms);
  }
  [[nodiscard]] bool given(std::uint32_t segment) const {
    return assembler.at(slot).segments.marks()[wire::Mark::given].test(segment);
  }
  // The children that have been refused something since the last call.
  std::vector<std::size_t> refused() {
    std::vector<std::size_t> found;
    for (std::size_t child = 0; child < children.size(); ++child) {
      if (!children[child].take_notes(now).empty()) found.push_back(child);
    }
    return found;
  }

  std::deque<wire::testing::StubNeighbour> children;
  link::UpCap up_cap;
  Uploader uploader{{.up = 1e4}, up_cap, catalogue, assembler, random, *this};
};

TEST_F(Source, MarksASegmentAsGivenUnlessItsChildLeavesWithoutIt) {
  request(0, {{.id = 0, .segment = 5}});
  EXPECT_TRUE(given(5));
  request(1, {{.id = 0, .segment = 5}});
  request(1, {});
  EXPECT_TRUE(given(5));
  request(0, {});
  EXPECT_FALSE(given(5));
}

TEST_F(Source, RefusesASecondCopyOnlyWhileFirstCopiesFillItsUplink) {
  request(0, {{.id = 0, .segment = 0}});
  request(1, {{.id = 0, .segment = 0}});
  EXPECT_THAT(refused(), ElementsAre(1));
  request(kAlone, {{.id = 0, .segment = 0}});
  EXPECT_THAT(refused(), IsEmpty());
  request(0, {{.id = 0, .segment = 0, .need = {0}}});
  request(0, {});
  ASSERT_TRUE(given(0));
  request(1, {{.id = 1, .segment = 0}});
  EXPECT_THAT(refused(), IsEmpty());
}

TEST_F(Source, ServesASecondCopyBesideAFirstThatLeavesRoom) {
  request(0, {{.id = 0, .segment = 0}}, 2e3);
  request(1, {{.id = 0, .segment = 0}});
  EXPECT_THAT(refused(), IsEmpty());
}

TEST_F(Source, EndsAChildsTurnInTheMiddleOfASegmentIfOthersAreWaiting) {
  const auto all_request = [&] {
    for (std::uint32_t child = 0; child < 4; ++child) request(child, {{.id = 0, .segment = child}});
  };
  for (int second = 0; second < 30; ++second, now += 900ms) all_request();
  EXPECT_THAT(refused(), IsEmpty());
  request(kAlone, {{.id = 0, .segment = 4}});
  EXPECT_THAT(refused(), testing::IsSupersetOf({0, 4}));
}

}  // namespace
}  // namespace kestrel::serve
