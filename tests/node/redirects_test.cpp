// Whom an outsider fetches from, once a member of a site has sent it to the gateway.
#include <gtest/gtest.h>

#include "tests/node/rig.hpp"

namespace kestrel::node::testing {
namespace {

class Redirects : public ::testing::Test {
 protected:
  Redirects() {
    subject.open(maps, maps.plan());
    net.run(500ms);
  }

  // The member offers its first few segments and sends the subject on. Then the gateway offers all.
  void meet_both(std::uint32_t held) {
    member.tell({HeadNote{0, to_bytes(maps.head.bytes())}, StageNote{0, Stage::indexed},
                 MarkNote{0, Mark::held, true, 0, held}});
    const wire::Candidate named{gateway.endpoint.id(), {}, 0, net.now};
    member.say(wire::SiteMessage{wire::SiteMessage::Kind::redirect, {named}}.encode(net.now));
    member.listen(100ms);
    ASSERT_FALSE(member.requests.empty());
    gateway.offer(maps);
    gateway.listen(50ms);
    member.listen(50ms);
    ASSERT_FALSE(gateway.requests.empty());
  }

  link::testing::Network net{{.delay = {.fixed = 2ms}}};
  Subject subject{net, false, "hq"};
  Puppet member{subject, 1, "camp"}, gateway{subject, 2, "camp"};
  const Version maps{10, 1 << 20, "maps"};
};

TEST_F(Redirects, EndAMembersServiceOnceItsGatewayServes) {
  meet_both(5);
  EXPECT_TRUE(member.requests.empty());
}

TEST_F(Redirects, LapseWhenTheGatewayFallsSilent) {
  meet_both(5);
  bool requested = false;
  for (const Time end = net.now + 2s; net.now < end;) {
    member.tell({});
    requested |= !member.requests.empty();
  }
  EXPECT_TRUE(requested);
}

TEST_F(Redirects, DoNotKeepAPeerFromAMemberThatHasFinished) {
  meet_both(10);
  EXPECT_FALSE(member.requests.empty());
}

}  // namespace
}  // namespace kestrel::node::testing
