// A station's cast is dropped on its way up unless it keeps clear of the bursts, so members must find their period.
#include "swarm/cast/beacons.hpp"

#include <gtest/gtest.h>

#include "core/base/random.hpp"

namespace kestrel::cast {
namespace {

constexpr Time kStart = Time{} + 1h;
constexpr Duration kPeriod = 307ms, kAirtime = 1600us;
constexpr std::uint32_t kBuffer = 124;

struct Channel {
  std::uint32_t sent;  // for each beacon, evenly over `sending` before it
  Duration sending;
  std::uint32_t lost_run = 0;  // which a member meets in each burst, anywhere but at its start
};

BeaconFinder listen(const Channel& channel) {
  BeaconFinder finder;
  Random random(1);
  for (std::uint32_t beacon = 0; beacon < 20; ++beacon) {
    const Time at = kStart + beacon * kPeriod;
    const std::uint64_t lost_from = 1 + random.below(kBuffer - channel.lost_run);
    for (std::uint32_t place = 0; place < kBuffer; ++place) {
      if (place >= lost_from && place < lost_from + channel.lost_run) continue;
      const Time sent = at - channel.sending + channel.sending * place / channel.sent, heard = at + place * kAirtime;
      finder.add(heard, beacon * channel.sent + place, rate::stamp_of(sent), std::nullopt);
    }
  }
  return finder;
}

TEST(BeaconFinder, TakesNoRunOfLossesForABeacon) {
  const BeaconFinder finder = listen({.sent = kBuffer, .sending = 100ms, .lost_run = 40});
  EXPECT_EQ(finder.period(), kPeriod);
  EXPECT_NEAR(finder.link() * to_seconds(kAirtime) / rate::kPacketBytes, 1, 0.01);
}

TEST(BeaconFinder, FindsThemWhileTheCasterOverflowsTheirBufferAtAnyRate) {
  for (const std::uint32_t sent : {150U, 192U, 400U})  // the second is just the channel's rate
    EXPECT_EQ(listen({.sent = sent, .sending = kPeriod}).period(), kPeriod) << sent;
}

// A peer that is short of processor time reads its socket in turns, and all of a turn's packets bear one time.
TEST(BeaconFinder, TakesNoBacklogForABeacon) {
  BeaconFinder finder;
  for (std::uint32_t counter = 0; counter < 5000; ++counter) {
    finder.add(kStart + counter / 512 * 150ms, counter, rate::stamp_of(kStart + counter * 200us), std::nullopt);
    ASSERT_EQ(finder.period(), 0s) << counter;
  }
}

TEST(BeaconFinder, TakesNoSingleStallForABeacon) {
  BeaconFinder finder;
  for (std::uint32_t counter = 0; counter < 200; ++counter) {
    const Duration stalls = counter < 50 ? 0ms : counter < 100 ? 10ms : 160ms;
    const Time sent = kStart + counter * 200us;
    finder.add(sent + stalls, counter, rate::stamp_of(sent), std::nullopt);
    ASSERT_EQ(finder.period(), 0s) << counter;
  }
}

// A caster that wrongly believes in beacons pauses for each, and builds a short queue in between.
TEST(BeaconFinder, TakesNoPauseOfTheCasterForABeacon) {
  BeaconFinder finder;
  for (std::uint32_t counter = 0; counter < 20 * kBuffer; ++counter) {
    const Time sent = kStart + counter / kBuffer * 100ms + counter % kBuffer * 300us;
    const Duration queue = counter % kBuffer * 100us;
    finder.add(sent + queue, counter, rate::stamp_of(sent), queue);
  }
  EXPECT_EQ(finder.period(), 0s);
}

}  // namespace
}  // namespace kestrel::cast
