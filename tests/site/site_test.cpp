#include "swarm/site/site.hpp"

#include <gmock/gmock.h>

#include <map>
#include <set>

#include "tests/wire/stub_neighbour.hpp"

namespace kestrel::site {
namespace {

using link::Address;
using testing::ElementsAre;
using testing::IsEmpty;
using wire::SiteMessage;
using wire::testing::StubNeighbour;

constexpr link::PeerId kOwn{9}, kBest{8};
const Address kLoopback = Address::v4(0x7f000001, 7400), kPrivate = Address::v4(0x0a000063, 7400),
              kPublic = Address::v4(0xc0000201, 7400), kMulticast = Address::v4(0xe0000001, 7400);

// A peer that is fetching, with one neighbour inside its site and one outside.
class Camp final : public Outputs {
 public:
  explicit Camp(const Address& of_member = Address::v4(0x0a000001, 7400)) {
    member.remote.address = of_member;
    site.add(now, member.neighbour);
    site.add(now, outsider.neighbour);
    run(300ms);
  }

  void run(Duration duration) {
    for (const Time end = now + duration; now < end; now += 25ms)
      site.poll(now, {.lacking = true, .wanting = true, .useful = {++packets, 0}, .uplink = 1e6, .uplink_found = true});
  }
  // The neighbour names a third machine that is much faster than this peer.
  void hear_of_best(const StubNeighbour& from, const Address& address, SiteMessage::Kind kind = {}) {
    const std::uint8_t score = kind == SiteMessage::Kind::nearby ? 40 : 200;  // there, a short round trip
    EXPECT_TRUE(site.on_message(now, from.id, SiteMessage{kind, {{kBest, address, score, now}}}.encode(now)));
    run(500ms);
  }

  Time now{1h};
  std::uint64_t packets = 0;
  Random random{1};
  std::map<link::ConnectionId, bool> near, redirected;
  std::set<Address> sought;
  StubNeighbour member{1, 2ms, "camp"}, outsider{2, 600ms, "hq"};
  Site site{kOwn, "camp", {}, random, *this};

 private:
  void on_side_changed(link::ConnectionId connection, bool is_near) override { near[connection] = is_near; }
  void on_redirected(link::ConnectionId connection, bool is) override { redirected[connection] = is; }
  void on_sent_on(Time, link::ConnectionId, const wire::Candidate&) override {}
  void seek(Time /*now*/, const link::PeerId& /*peer*/, const Address& address) override { sought.insert(address); }
};

wire::Candidate first_named(const StubNeighbour& to) {
  return SiteMessage::parse({}, to.sent.at(to.sent.size() - 1)).value().candidates.at(0);
}

std::vector<SiteMessage::Kind> besides_asks(const StubNeighbour& to) {
  std::vector<SiteMessage::Kind> kinds;
  kinds.reserve(to.sent.size());
  for (const Bytes& message : to.sent) kinds.push_back(SiteMessage::parse({}, message).value().kind);
  std::erase(kinds, SiteMessage::Kind::ask);
  return kinds;
}

TEST(Site, AsksAnOutsiderForNearerOnesAndDialsEachOnce) {
  Camp camp;
  EXPECT_EQ(SiteMessage::parse({}, camp.outsider.sent.at(0))->kind, SiteMessage::Kind::ask);
  camp.hear_of_best(camp.outsider, kPublic, SiteMessage::Kind::nearby);
  EXPECT_THAT(std::exchange(camp.sought, {}), ElementsAre(kPublic));
  camp.hear_of_best(camp.outsider, kPublic, SiteMessage::Kind::nearby);
  EXPECT_THAT(camp.sought, IsEmpty());
}

TEST(Site, DialsNoGroupOrLoopbackAddressThatAnOutsiderCallsNearby) {
  for (const Address& address : {kLoopback, kMulticast}) {
    Camp camp;
    camp.hear_of_best(camp.outsider, address, SiteMessage::Kind::nearby);
    EXPECT_THAT(camp.sought, IsEmpty());
  }
}

TEST(Site, FetchesForItsMembersUntilABetterOneStandsAndThenSendsOutsidersThere) {
  Camp camp;
  EXPECT_TRUE(camp.near[camp.member.id] && !camp.near[camp.outsider.id]);
  EXPECT_TRUE(camp.site.represents(camp.now));
  EXPECT_EQ(camp.site.policy(camp.now).reach, Reach::one_copy);
  EXPECT_THAT(besides_asks(camp.outsider), IsEmpty());

  camp.hear_of_best(camp.member, kPrivate);
  EXPECT_EQ(camp.site.policy(camp.now).reach, Reach::inside);
  EXPECT_TRUE(camp.redirected[camp.outsider.id]);
  EXPECT_EQ(first_named(camp.outsider).address, kPrivate);
}

TEST(Site, ServesAnOutsiderForAsLongAsItCannotReachTheGateway) {
  Camp camp;
  camp.hear_of_best(camp.member, kPrivate);
  camp.hear_of_best(camp.outsider, {}, SiteMessage::Kind::appeal);
  EXPECT_FALSE(camp.redirected[camp.outsider.id]);
  for (int round = 0; round < 20; ++round) camp.hear_of_best(camp.member, kPrivate);
  EXPECT_TRUE(camp.redirected[camp.outsider.id]);
}

TEST(Site, AppealsToOneMemberOfASiteWhoseGatewayItCannotReach) {
  Camp camp;
  StubNeighbour second(3, 600ms, "hq"), gateway(kBest[0], 600ms, "hq");
  camp.site.add(camp.now, second.neighbour);
  for (const StubNeighbour* from : {&camp.outsider, &second})
    camp.hear_of_best(*from, kPublic, SiteMessage::Kind::redirect);
  EXPECT_THAT(besides_asks(camp.outsider), IsEmpty());  // it is still dialling
  camp.run(3s);
  EXPECT_EQ(besides_asks(camp.outsider).at(0), SiteMessage::Kind::appeal);
  EXPECT_THAT(besides_asks(second), IsEmpty());

  camp.site.add(camp.now, gateway.neighbour);
  camp.outsider.sent.clear();
  camp.run(1s);
  EXPECT_THAT(besides_asks(camp.outsider), IsEmpty());
}

TEST(Site, TakesInAVisitorWithAnotherLabelOnlyIfItIsOnTheLanAndClose) {
  Camp camp;
  StubNeighbour courier(3, 3ms, "hq"), bridged(4, 20ms, "hq"), routed(5, 3ms, "hq");
  for (StubNeighbour* visitor : {&courier, &bridged, &routed}) camp.site.add(camp.now, visitor->neighbour);
  for (const StubNeighbour* heard : {&courier, &bridged}) camp.site.add_nearby(heard->remote.address);
  camp.run(50ms);
  EXPECT_TRUE(camp.near[courier.id]);
  EXPECT_FALSE(camp.near[bridged.id] || camp.near[routed.id]);
}

TEST(Probes, GiveTheShareOfPacketsThatCameAndTheirRate) {
  Probes sender, receiver;
  StubNeighbour to_receiver(1), to_sender(2);
  const Time now{1h};
  sender.send(now, *to_receiver.neighbour, 5);
  for (const int at : {1, 2, 4})
    receiver.on_message(now + at * 10ms, *to_sender.neighbour, wire::ProbeMessage::parse(to_receiver.sent[at]).value());
  for (const Bytes& answer : to_sender.sent)
    sender.on_message(now, *to_receiver.neighbour, wire::ProbeMessage::parse(answer).value());
  EXPECT_NEAR(sender.result().rate, 100 * to_sender.neighbour->packet_bytes(wire::ProbeMessage::kBytes), 1);
  EXPECT_DOUBLE_EQ(sender.result().share, 0.6);
}

TEST(Site, SeesNoSharedLinkInANamesakeThatIsSomewhatFurtherAway) {
  Camp camp;
  Site site{kOwn, "camp", {}, camp.random, camp};
  StubNeighbour further(3, 80ms, "camp");
  for (StubNeighbour* neighbour : {&camp.member, &further}) site.add(camp.now, neighbour->neighbour);
  site.poll(camp.now, {.lacking = true, .wanting = true});
  EXPECT_FALSE(site.is_near(further.id) || site.shares_link());
  EXPECT_EQ(site.policy(camp.now).reach, Reach::anywhere);
}

TEST(Site, TakesNoListFromAnOutsider) {
  Camp camp;
  camp.hear_of_best(camp.outsider, kPrivate);
  EXPECT_FALSE(camp.site.is_candidate(kBest));
}

TEST(Site, DialsACandidateOnlyAtAnAddressThatMeansTheSameHere) {
  struct Case {
    Address member, named;
    bool dials;
  };
  for (const Case& test : std::vector<Case>{{kPrivate, kLoopback, false},
                                            {kPublic, kPrivate, false},
                                            {kPrivate, kMulticast, false},
                                            {kPrivate, {}, false},
                                            {kLoopback, kLoopback, true},
                                            {kPrivate, kPublic, true}}) {
    Camp camp(test.member);
    camp.hear_of_best(camp.member, test.named);
    EXPECT_TRUE(camp.site.is_candidate(kBest));
    EXPECT_EQ(camp.sought, test.dials ? std::set{test.named} : std::set<Address>{}) << test.named.text();
  }
}

TEST(Site, FollowsARedirectOnlyToSuchAnAddress) {
  Camp camp;
  for (const Address& named : {kLoopback, kMulticast, kPublic})
    camp.hear_of_best(camp.outsider, named, SiteMessage::Kind::redirect);
  EXPECT_THAT(camp.sought, ElementsAre(kPublic));
}

TEST(Site, PassesOnACandidateButNotItsLoopbackAddressToAnotherMachine) {
  Camp camp(kLoopback);
  StubNeighbour other_machine(3, 2ms, "camp");
  camp.site.add(camp.now, other_machine.neighbour);
  camp.hear_of_best(camp.member, kLoopback);
  EXPECT_EQ(first_named(camp.member).address, kLoopback);
  EXPECT_EQ(first_named(other_machine).id, kBest);
  EXPECT_EQ(first_named(other_machine).address, Address{});
  EXPECT_EQ(first_named(camp.outsider).address, Address{});

  // Hearing of it again with no address does not make this peer forget the one that it has.
  camp.hear_of_best(other_machine, {});
  camp.sought.clear();
  camp.run(500ms);
  EXPECT_THAT(camp.sought, ElementsAre(kLoopback));
}

}  // namespace
}  // namespace kestrel::site
