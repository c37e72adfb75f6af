#include <gmock/gmock.h>

#include "cli/demo_figures.hpp"
#include "cli/diagnosis.hpp"

namespace kestrel::cli {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

node::BundleStatus bundle_in(node::Phase phase) {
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
  const host::Health joined{{.bundles = {bundle_in(node::Phase::receiving)}, .neighbours = 1}};
  EXPECT_THAT(watch(5min, joined), ElementsAre(HasSubstr("connected")));
}

TEST_F(Diagnosing, BeingOfflineIsNotBlamedOnTheFleetFile) {
  EXPECT_THAT(watch(1min, {.refusal = "Network is unreachable"}), ElementsAre(HasSubstr("offline")));
}

TEST_F(Diagnosing, OnlyALastingCauseIsLogged) {
  const auto in = [](node::Phase phase) { return host::Health{{.bundles = {bundle_in(phase)}, .neighbours = 2}}; };
  watch(1s, in(node::Phase::receiving));
  EXPECT_THAT(watch(2s, in(node::Phase::disk_slow)), ElementsAre());
  EXPECT_THAT(watch(1min, in(node::Phase::no_holder)), ElementsAre(HasSubstr("maps v1 is stuck")));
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
