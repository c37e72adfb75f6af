#include "net/rate/path.hpp"

#include <gtest/gtest.h>

#include <cfenv>

namespace kestrel::rate {
namespace {

// A paused peer stamps, or reads, a message seconds late. An error under a second is left to the controller.
TEST(Path, SeesNoQueueAfterADelayThatWrapsItsStamps) {
  for (Duration late = 0s; late <= 15s; late += 500ms) {
    Path here(1s), there(1s);
    Time now{};
    const auto trade = [&] {
      there.on_report(now + 50ms, stamp_of(now), here.echo(now));
      here.on_report(now + 100ms, stamp_of(now + 50ms), there.echo(now + 50ms));
      now += 200ms;
    };
    trade(), trade(), trade();
    here.inbound.on_data(now, stamp_of(Time{50ms + late}), kUnlimited);
    trade(), trade();
    EXPECT_NEAR(here.inbound.on_data(now, stamp_of(Time{50ms}), kUnlimited), 0, 0.002) << to_seconds(late);
  }
}

TEST(Path, TakesNoShortRoundTripFromWhatWaitedThroughAPause) {
  Time now{1h};
  Path path(1s);
  path.on_report(now, stamp_of(now - 300ms), stamp_of(now - 600ms));
  now += 20s;
  path.on_report(now, stamp_of(now - 16184ms), stamp_of(now - 16484ms));
  EXPECT_GE(path.rtt_min(), 600ms);
}

TEST(Path, TakesTheQueueOfOthersForItsOwnOnlyTheWayThatTheyMeetIt) {
  Time now{1h};
  const auto time = [&](Path& path, Duration outbound_queue) {
    path.on_report(now, stamp_of(now - 50ms), stamp_of(now - 100ms - outbound_queue));
  };
  Path first(1s), second(1s), young(1s);
  time(first, 0ms), time(second, 0ms);
  now += 1s;
  for (Path* path : {&first, &second, &young}) time(*path, 100ms);
  young.compare(now, std::array<const Path*, 2>{&first, &second});
  EXPECT_LT(young.inbound.on_data(now, stamp_of(Time{50ms}), kUnlimited), 0.005);
  EXPECT_GT(young.outbound.on_data(now, stamp_of(Time{150ms}), kUnlimited), 0.09);
}

TEST(Path, BorrowsANumberFromOthersThatHaveJustBeenLengthened) {
  const Time now{1h};
  Path first(1s), second(1s), young(1s);
  for (Path* path : {&first, &second, &young}) path->on_report(now, stamp_of(now - 50ms), stamp_of(now - 100ms));
  for (Direction* way : {&first.inbound, &first.outbound}) first.lengthen(*way, to_seconds(kStampUnit));
  std::feclearexcept(FE_INVALID);
  young.compare(now, std::array<const Path*, 2>{&first, &second});
  EXPECT_FALSE(std::fetestexcept(FE_INVALID));
}

}  // namespace
}  // namespace kestrel::rate
