// Links that carry more packets in a beat than one poll sends. All times are virtual.
#include "tests/sim/fleets.hpp"

namespace kestrel::sim {
namespace {

TEST(FastLink, OneParentFillsAGigabitAtThirtyPercentLoss) {
  Scenario scenario = flat_fleet(1, 1, 1000, 600);
  for (HostSpec& host : scenario.hosts) host.link.delay_ms = 10;
  EXPECT_LT(run_to_end(scenario)["last_over_bound"], 1.5);
}

// Each source has room for any one of them. Peers that left each other for the sources would be refused, and come back.
TEST(FastLink, StaysFullBesideSourcesThatPromiseRoomToAll) {
  Scenario scenario = flat_fleet(3, 12, 60, 100);
  for (HostSpec& host : scenario.hosts) {
    host.link.up_mbit = host.role == Role::source ? 180 : 120;
    host.link.delay_ms = host.role == Role::source ? 5 : 30;
  }
  EXPECT_LT(run_to_end(scenario)["last_over_bound"], 1.13);  // seeds give 1.09, and 1.16 to 1.20 if they leave
}

}  // namespace
}  // namespace kestrel::sim
