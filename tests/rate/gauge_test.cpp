#include "net/rate/gauge.hpp"

#include <gtest/gtest.h>

namespace kestrel::rate {
namespace {

// A tiny bundle's last packets come too soon after a reading to be read, and the next download comes much later.
TEST(Gauge, GivesNoReadingFromAFlowThatEndedLongAgo) {
  const Gauge::Observation seen{.packet_bytes = kPacketBytes, .round_trip = 1ms};
  Gauge gauge;
  Time now{1h};
  gauge.add(now, FlowId{1}, seen);
  ASSERT_TRUE(gauge.read(now));
  gauge.add(now += 1ms, FlowId{1}, seen);
  ASSERT_FALSE(gauge.read(now));
  EXPECT_FALSE(gauge.read(now += 12s));
  gauge.add(now, FlowId{2}, seen);
  EXPECT_DOUBLE_EQ(gauge.read(now + 10ms).value().round_trip, 0.001);
}

}  // namespace
}  // namespace kestrel::rate
