#include "net/rate/gauge.hpp"

#include <gtest/gtest.h>

namespace kestrel::rate {
namespace {

// A tiny bundle's last packets come too soon after a reading to be read, and the next download comes much later.
TEST(Gauge, GivesNoReadingFromAFlowThatEndedLongAgo) {
  const Gauge::Observation seen{.packet_bytes = kPacketBytes, .round_trip = 1ms};
  Gauge gauge(End::downlink);
  Time now{1h};
  gauge.add(now, FlowId{1}, seen);
  ASSERT_TRUE(gauge.read(now));
  gauge.add(now += 1ms, FlowId{1}, seen);
  ASSERT_FALSE(gauge.read(now));
  EXPECT_FALSE(gauge.read(now += 12s));
  gauge.add(now, FlowId{2}, seen);
  EXPECT_DOUBLE_EQ(gauge.read(now + 10ms).value().round_trip, 0.001);
}

// What that end reads, if three of 24 flows met a queue of 2 ms, and the rest were held up for 30.
double queue_among_held_flows(End end) {
  Gauge gauge(end);
  const Time now = kLongAgo + 1h;
  for (FlowId id = 0; id < 24; ++id)
    gauge.add(now, id, {.queue = id % 8 == 0 ? 0.002 : 0.03, .packet_bytes = kPacketBytes, .round_trip = 60ms});
  return gauge.read(now).value().queue;
}

TEST(Gauge, TakesOnlyWhatAllParentsMeetForADownlinksQueue) {
  EXPECT_EQ(queue_among_held_flows(End::downlink), 0.002);
  EXPECT_EQ(queue_among_held_flows(End::uplink), 0.03);
}

}  // namespace
}  // namespace kestrel::rate
