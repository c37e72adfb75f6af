#include "swarm/site/standby.hpp"

#include <gtest/gtest.h>

#include "tests/wire/stub_neighbour.hpp"

namespace kestrel::site {
namespace {

TEST(StandbyProof, ByLosingNothingDoesNotCountAgainstAGatewayThatHasOneToo) {
  const wire::testing::StubNeighbour outsider{1, 100ms};
  const Time now{1h};
  Standby standby;
  for (const bool wired : {false, true}) {
    standby.on_gateway(now, 100ms, 100ms, 10, wired);
    standby.add_hearing({.sent = 1000, .heard = 1000});
    standby.review(now, *outsider.neighbour, nullptr, true);
    EXPECT_EQ(standby.is_wired(), !wired);
  }
}

TEST(StandbyProof, ByLosingNothingDoesNotCountFromBeforeTheOthersLostAny) {
  const wire::testing::StubNeighbour outsider{1, 100ms};
  const Time now{1h};
  Standby standby;
  standby.add_hearing({.sent = 1000, .heard = 1000});
  standby.on_gateway(now, 100ms, 100ms, 10, false);
  standby.review(now, *outsider.neighbour, nullptr, true);
  EXPECT_FALSE(standby.is_wired());
}

TEST(StandbyProof, IsStillSoughtWhileSuchAGatewayMeetsAQueue) {
  const wire::testing::StubNeighbour outsider{1, 100ms};
  const Time now{1h};
  Standby standby;
  standby.on_gateway(now, 200ms, 100ms, 0, true);
  standby.review(now, *outsider.neighbour, nullptr, true);
  EXPECT_TRUE(outsider.neighbour->notes().unconfirmed());
}

}  // namespace
}  // namespace kestrel::site
