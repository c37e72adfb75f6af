// Which members a caster heeds in setting its pace.
#include "swarm/cast/audience.hpp"

#include <gtest/gtest.h>

namespace kestrel::cast {
namespace {

constexpr Time kStart = Time{} + 1h;

class Crowd : public testing::Test {
 protected:
  // Whether the counts in that member's report are passed on.
  bool counts(MemberId member, const Hearing& hearing, double usable = rate::kUnlimited, std::uint32_t lack = 0) {
    Report report{.in_turn = true, .hearing = hearing, .usable = usable, .stretch = Stretch{.counts = {100, 50}}};
    report.lack = lack;
    const Envelope envelope{link::Kind::cast_report, 0, serial_++, member};
    Bytes datagram = to_bytes(Cipher::of_member(*suite_, {}, member).seal(envelope, report.encode(1000)));
    const auto heard = audience_.receive(kStart, link::Address::v4(member, 1), envelope, datagram);
    audience_.review(kStart, 0, 1s, 1s);
    return heard.value_or(Report{}).stretch.value_or(Stretch{}).counts.settled > 0;
  }
  [[nodiscard]] double usable(double rate) const { return audience_.usable(rate); }
  [[nodiscard]] double loss() const { return audience_.loss().share; }

 private:
  link::EndpointConfig config_;
  std::unique_ptr<link::Suite> suite_ = config_.cryptography.suite(config_);
  Audience audience_{*suite_, {}, 1};  // its train lost nothing
  Counter serial_ = 0;
};

TEST_F(Crowd, ThatLosesMoreThanItsProbeDidStillCounts) {
  for (const double sent : {300, 10'000}) {
    for (MemberId member = 1; member <= 3; ++member) EXPECT_TRUE(counts(member, {sent, 0.35, 1.5})) << sent;
  }
}

TEST_F(Crowd, ThatHasFinishedLeavesALossyMemberThatDoesNotCount) {
  for (MemberId member = 1; member <= 3; ++member) counts(member, {10'000, 0.2, 1.5});
  for (MemberId member = 4; member <= 5; ++member) counts(member, {10'000, 0.6, 1.5});
  for (MemberId member = 6; member <= 20; ++member) counts(member, {10'000, 0.6, 1.5});  // now the middling ones
  EXPECT_FALSE(counts(4, {10'000, 0.6, 1.5}));
  EXPECT_TRUE(counts(4, {10'000, 0.2, 1.5}));
}

TEST_F(Crowd, GoesByItsBetterHalfUnlessThatCannotKeepUp) {
  counts(1, {10'000, 0.3, 1.5}, rate::kUnlimited, 50'000);
  counts(2, {10'000, 0, 1}, rate::kUnlimited, 50'000);
  EXPECT_NEAR(loss(), 0, 0.02);
  counts(1, {10'000, 0.3, 1.5}, rate::kUnlimited, 40'000);
  EXPECT_NEAR(loss(), 0.3, 0.02);
}

TEST_F(Crowd, WaitsLongerForASlowProcessorIfMostAreSlow) {
  for (MemberId member = 1; member <= 3; ++member) counts(member, {});
  counts(4, {}, 9e6);
  counts(5, {}, 7e6);
  counts(6, {}, 2e6);
  EXPECT_NEAR(usable(10e6), 9e6, 0.1e6);
  for (MemberId member = 1; member <= 3; ++member) counts(member, {}, 10e6);
  EXPECT_NEAR(usable(20e6), 7e6, 0.1e6);
}

}  // namespace
}  // namespace kestrel::cast
