// When a site's gateway fetches from outside what another member has claimed.
#include <gtest/gtest.h>

#include "tests/node/rig.hpp"

namespace kestrel::node::testing {
namespace {

class Claims : public ::testing::Test {
 protected:
  // Keeps both neighbours talking. Returns whether the subject requested anything of the outsider.
  bool goes_outside_within(Duration duration) {
    bool requested = false;
    for (const Time end = net.now + duration; net.now < end;) {
      member.tell({});
      outsider.tell({});
      requested |= !outsider.requests.empty();
    }
    return requested;
  }

  link::testing::Network net{{.delay = {.fixed = 2ms}}};
  Subject subject{net, false, "camp"};
  Puppet member{subject, 1, "camp"}, outsider{subject, 2, "hq"};
  const Version maps{10, 1 << 20, "maps"};
};

TEST_F(Claims, StandForAQuarterOfAMinuteWithNothingToShow) {
  member.offer(maps, Mark::claimed);
  outsider.offer(maps);
  subject.open(maps, maps.plan());
  EXPECT_FALSE(goes_outside_within(14s));
  EXPECT_TRUE(goes_outside_within(2s));
}

TEST_F(Claims, StandAsLongBesideABundleThatNobodyHas) {
  const Version lost(10, 1 << 20, "lost");
  subject.open(lost, lost.plan());
  EXPECT_FALSE(goes_outside_within(30s));
  member.offer(maps, Mark::claimed);
  outsider.offer(maps);
  subject.open(maps, maps.plan());
  EXPECT_FALSE(goes_outside_within(14s));
  EXPECT_TRUE(goes_outside_within(2s));
}

TEST_F(Claims, StandAsLongOnceAnOutageIsOver) {
  subject.open(maps, maps.plan());
  EXPECT_FALSE(goes_outside_within(30s));
  member.offer(maps, Mark::claimed);
  outsider.offer(maps);
  EXPECT_FALSE(goes_outside_within(13s));
  EXPECT_TRUE(goes_outside_within(3s));
}

}  // namespace
}  // namespace kestrel::node::testing
