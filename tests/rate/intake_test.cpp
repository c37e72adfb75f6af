#include "net/rate/intake.hpp"

#include <gtest/gtest.h>

namespace kestrel::rate {
namespace {

// As when a busy publisher sends a few small pages. The update's data follows by the same flow.
TEST(Intake, DoesNotHoldAFlowToATrickleBecauseAFewLonePacketsCameLate) {
  Intake intake;
  std::array<Inflow, 2> inflows;
  std::array paths{Path(100ms), Path(100ms)};
  const std::array flows{Intake::Flow{FlowId{1}, &inflows[0], &paths[0]},
                         Intake::Flow{FlowId{2}, &inflows[1], &paths[1]}};
  std::array<std::uint16_t, 2> sequences{};
  const auto arrives = [&](std::size_t flow, Time now, Duration delay, Half half = Half::neither) {
    paths[flow].on_stamp(now, stamp_of(now - delay));
    inflows[flow].on_data(now, {sequences[flow]++, stamp_of(now - delay), half, true}, kPacketBytes);
  };
  for (int step = 0; step <= 505; ++step) {
    const Time now = Time{1h} + step * 10ms;
    if (step % 4 == 0) arrives(0, now, 50ms);
    if (step < 8) arrives(1, now, 50ms + step * 10ms, step < 4 ? Half::first : Half::second);  // shows the link's rate
    if (step >= 200 && step % 100 == 0) arrives(1, now, 250ms);
    intake.update(now, flows, kUnlimited);
  }
  EXPECT_GT(inflows[1].grant(), 5 * kPacketBytes);
}

}  // namespace
}  // namespace kestrel::rate
