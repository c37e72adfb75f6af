#include <gmock/gmock.h>

#include "app/cli/demo_figures.hpp"
#include "app/cli/diagnosis.hpp"

namespace kestrel::cli {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

node::BundleStatus bundle_in(census::Phase phase) {
  const bundle::Head head{.name = "maps", .number = 1, .root = {.bytes = 1}};
  return {bundle::SignedHead::sign(head, {}).value(), phase};
}

class Diagnosing : public testing::Test {
 protected:
  std::vector<std::string> watch(Duration span, const host::Health& health) {
    std::vector<std::string> messages;
    for (const Time end = now + span; now < end; now += 1s) {
      for (const node::LogEvent& note : diagnosis.review(now, health)) messages.push_back(note.message);
    }
    return messages;
  }
  Time now{1h};
  Diagnosis diagnosis{{{"relay", 9}}, "abcd1234"};
};

TEST_F(Diagnosing, SilenceIsExplainedOnceAndRecoveryIsNoted) {
  EXPECT_THAT(watch(3s, {}), ElementsAre());
  EXPECT_THAT(watch(5min, {}), ElementsAre(AllOf(HasSubstr("relay:9"), HasSubstr("abcd1234"))));
  const host::Health joined{{.bundles = {bundle_in(census::Phase::receiving)}, .neighbours = 1}};
  EXPECT_THAT(watch(5min, joined), ElementsAre(HasSubstr("connected")));
}

TEST_F(Diagnosing, BeingOfflineIsNotBlamedOnTheFleetFile) {
  EXPECT_THAT(watch(1min, {.refusal = "Network is unreachable"}), ElementsAre(HasSubstr("offline")));
}

TEST_F(Diagnosing, OnlyALastingCauseIsLogged) {
  const auto in = [](census::Phase phase) { return host::Health{{.bundles = {bundle_in(phase)}, .neighbours = 2}}; };
  watch(1s, in(census::Phase::receiving));
  EXPECT_THAT(watch(2s, in(census::Phase::disk_slow)), ElementsAre());
  EXPECT_THAT(watch(1min, in(census::Phase::no_holder)), ElementsAre(HasSubstr("maps v1 is stuck")));
}

TEST_F(Diagnosing, WhateverIsLoggedOfABundleStandsUntilItEnds) {
  const auto of_maps = [&] { return std::ranges::count(diagnosis.causes(), "maps", &node::Cause::bundle); };
  int stuck = 0;
  for (std::uint8_t number = 0; number <= static_cast<std::uint8_t>(census::Phase::blocked); ++number) {
    watch(1s, {{.bundles = {bundle_in(census::Phase::receiving)}, .neighbours = 2}});
    EXPECT_EQ(of_maps(), 0);
    const auto logged = watch(1min, {{.bundles = {bundle_in(static_cast<census::Phase>(number))}, .neighbours = 2}});
    ASSERT_EQ(diagnosis.causes().size(), logged.size());
    if (logged.empty()) continue;
    EXPECT_EQ(diagnosis.causes().front(), (node::Cause{"maps", logged.front()}));
    ++stuck;
  }
  EXPECT_GT(stuck, 5);
}

TEST_F(Diagnosing, BeingAloneIsTheCauseOfABundleThatLacksData) {
  const auto logged = watch(1min, {{.bundles = {bundle_in(census::Phase::no_peers)}}});
  EXPECT_THAT(diagnosis.causes(), ElementsAre(node::Cause{"", logged.at(0)}, node::Cause{"maps", logged.at(0)}));
}

TEST_F(Diagnosing, ABundleHasAReasonWhileOneCauseGivesWayToTheNext) {
  const auto says = [](const char* text) {
    return ElementsAre(testing::Field(&node::Cause::message, HasSubstr(text)));
  };
  watch(1min, {{.bundles = {bundle_in(census::Phase::no_holder)}, .neighbours = 1}});
  watch(1s, {{.bundles = {bundle_in(census::Phase::no_peers)}, .neighbours = 1}});
  EXPECT_THAT(diagnosis.causes(), says("no neighbour answers"));
  watch(1s, {{.bundles = {bundle_in(census::Phase::no_peers)}}});
  EXPECT_THAT(diagnosis.causes(), says("no contact answers"));
}

TEST(DemoJob, TheBoundIsTheTightestCut) {
  DemoJob job{.peers = 9,
              .link = {.up_bits_per_second = 8e6, .down_bits_per_second = 8e6, .loss = 0.5},
              .total_bytes = 2'000'000,
              .wire_bytes = 1'000'000};
  EXPECT_DOUBLE_EQ(job.bound_seconds(), 2);
  job.sources = 3;
  job.link.up_bits_per_second = 2e6;
  EXPECT_DOUBLE_EQ(job.bound_seconds(), 6);  // nine copies through twelve uplinks
}

}  // namespace
}  // namespace kestrel::cli
