#include "swarm/fetch/link_rate.hpp"

#include "tests/fetch/fetching.hpp"

namespace kestrel::fetch {
namespace {

TEST(LinkRate, IsTheClosestThatDatagramsHaveCome) {
  LinkRate link;
  EXPECT_EQ(link.proven(), 0);
  const Time start{1h};
  link.on_datagram(start, 500);
  link.on_datagram(start + 100ms, 800);
  link.on_datagram(start + 5s, 1200);
  EXPECT_DOUBLE_EQ(link.proven(), 8000);
  link.on_datagram(start + 5s + 1ms, 100);
  EXPECT_DOUBLE_EQ(link.proven(), 100e3);
}

TEST_F(Fetching, AThinLinkStartsWithOneParentAndAsksNoMoreOfItThanItCarries) {
  for (int datagram = 0; datagram < 10; ++datagram) fetcher.on_datagram(now += 100ms, 800, false);
  for (const StubNeighbour* stub : {&a, &b}) says(*stub, Mark::held, 0, 4);
  fetcher.plan(now, {});
  ASSERT_EQ(fetcher.active_parents(), 1);
  wire::Report report;
  fetcher.fill(now, (fetcher.parents().at(a.id).active() ? a : b).id, report);
  EXPECT_LT(report.feedback.value().grant, 9000);
}

}  // namespace
}  // namespace kestrel::fetch
