// The parts that time a channel, judge it, and seal what is said about it.
#include <gtest/gtest.h>

#include "swarm/cast/answers.hpp"
#include "swarm/cast/verdict.hpp"

namespace kestrel::cast {
namespace {

constexpr Time kStart = Time{} + 1h;

TEST(TrainTimer, LeavesOutPacketsThatWereReadAtOnce) {
  TrainTimer timer;
  for (std::uint8_t place = 0; place < 8; ++place) timer.add(kStart, {.train = 1, .place = place});
  EXPECT_EQ(timer.rate(), 0);
  for (std::uint8_t place = 9; place < 16; place += 2)
    timer.add(kStart + (place - 7) * 1ms, {.train = 1, .place = place});
  EXPECT_NEAR(timer.rate(), 500 * rate::kPacketBytes, 1);
  EXPECT_DOUBLE_EQ(timer.survival(), 0.5);
}

TEST(BunchTimer, TakesNoRunOfLostCallsForABeacon) {
  for (const int missed : {0, 6}) {
    BunchTimer timer;
    timer.add(kStart, 0);
    timer.add(kStart + 1ms, 0);
    timer.add(kStart + 307ms, missed);
    EXPECT_EQ(timer.period(), missed == 0 ? 307ms : 0ms);
  }
}

TEST(Verdict, WeighsSlowMulticastAgainstTheSizeOfTheCrowd) {
  const auto for_members = [](std::size_t members) {
    return judge(Scope::lan, {.members = members, .tested = 400ms, .cast = 1e6, .direct = 6e6}, 1e6);
  };
  EXPECT_EQ(for_members(0), Obstacle::unheard);
  EXPECT_EQ(for_members(1), Obstacle::alone);
  EXPECT_EQ(for_members(5), Obstacle::slower);
  EXPECT_EQ(for_members(10), Obstacle::none);
}

TEST(Verdict, CastsOnASwitchedLanOnlyForALargeAndProvenGain) {
  const auto with = [](double unicast, Duration tested) {
    const Finding found{
        .members = 20, .tested = tested, .unicast = unicast, .carried = 20 * unicast, .cast = 5e6, .direct = 5e6};
    return judge(Scope::lan, found, 5e6);
  };
  EXPECT_EQ(with(3e6, 5s), Obstacle::needless);
  EXPECT_EQ(with(1e6, 400ms), Obstacle::needless);
  EXPECT_EQ(with(1e6, 5s), Obstacle::none);
}

TEST(Verdict, OfAGatewayOnASwitchDoesNotGoByWhenItProbes) {
  for (const double unicast : {0.2e6, 1.6e6}) {
    const Finding found{.members = 5,
                        .relayed = true,
                        .tested = 200ms,
                        .unicast = unicast,
                        .carried = 5 * unicast,
                        .cast = 4e6,
                        .direct = 4e6};
    EXPECT_EQ(judge(Scope::lan, found, found.cast), Obstacle::none);
  }
}

TEST(Verdict, IsUnsureWhileItRestsOnATrainAlone) {
  Finding found{.members = 10, .tested = 400ms, .unicast = 3e5, .cast = 6e5, .direct = 8e6};
  EXPECT_EQ(judge(Scope::lan, found, found.cast), Obstacle::slower);
  EXPECT_TRUE(may_yet_pay(Scope::lan, found));
  found.unicast = 7e5;
  EXPECT_FALSE(may_yet_pay(Scope::lan, found));
}

TEST(CallCipher, OpensOnlyItsOwnFleetsCallsAndEachOnlyOnce) {
  const link::EndpointConfig config;
  const auto suite = config.cryptography.suite(config);
  CallCipher holder(*suite, {1}), member(*suite, {1}), stranger(*suite, {2});
  const Bytes sealed = to_bytes(holder.seal(link::Kind::cast_call, 2, Call{.members = 7}.encode()));
  const auto members_heard_by = [&](CallCipher& peer) {
    Bytes copy = sealed;
    return Call::parse(peer.open(Envelope::of(copy).value_or(Envelope{}), copy)).value_or(Call{}).members;
  };
  EXPECT_EQ(members_heard_by(stranger), 0);
  EXPECT_EQ(members_heard_by(member), 7);
  EXPECT_EQ(members_heard_by(member), 0);
}

}  // namespace
}  // namespace kestrel::cast
