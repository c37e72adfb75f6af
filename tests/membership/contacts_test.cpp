// Contacts that are not neighbours: their rounds, their turns, and the parts that decide about them.
#include <gmock/gmock.h>

#include <list>

#include "tests/membership/fleet.hpp"

namespace kestrel::membership::testing {
namespace {

using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

TEST(Gossip, ReadsTheDocumentedExampleAndSkipsFurtherAddresses) {
  Bytes bytes{0x31, 0, 1, 0xa1, 0xa2, 0xa3, 0xa4, 0xa5, 0xa6, 0xa7, 0xa8, 1, 4, 10, 0, 2, 1, 0xe8, 0x1c};
  const Gossip example{.kind = Gossip::Kind::peers,
                       .far = {{ShortId{0xa8a7a6a5a4a3a2a1}, Access::open, address_of(2)}}};
  EXPECT_EQ(Gossip::parse(bytes), example);
  EXPECT_EQ(example.encode(), bytes);
  bytes[11] |= 4;
  EXPECT_FALSE(Gossip::parse(bytes));
  Writer out(bytes);
  address_of(3).write(out);
  EXPECT_EQ(Gossip::parse(bytes), example);
}

TEST(Gossip, TheLargestTermsFitADatagram) {
  const Terms terms{.round = 1 << 30, .access = Access::closed, .keeps = true, .need = Need::starved, .audience = 9};
  const std::vector<Record> list(Gossip::kListMax, {.address = {{0x20, 1}, 7400}});
  const Gossip base{.kind = Gossip::Kind::terms, .serial = UINT32_MAX, .terms = terms};
  Gossip with_peers = base, with_news = base;
  with_peers.near = with_peers.far = list;
  with_news.news.resize(Gossip::kNewsBytesMax);
  for (const Gossip& gossip : {with_peers, with_news}) {
    EXPECT_LE(gossip.encode().size(), link::kMessageBytesMax);
    EXPECT_EQ(Gossip::parse(gossip.encode()), gossip);
  }
}

TEST(Reachability, FollowsTheEvidenceAndForgetsItOnAnotherNetwork) {
  const auto outside = [](std::uint32_t host, std::uint16_t port) {
    return link::Address::v4(0xc6336400 + host, port);
  };
  const link::Remote caller{.address = outside(1, 7400)};
  Reachability own;
  Time now{1h};
  const auto seen_as = [&](const link::Address& address) {
    own.on_connected(now, {.address = caller.address, .dialled = true, .seen_as = address}, false);
  };
  seen_as(outside(9, 100));
  now += 1min;
  seen_as(outside(9, 200));
  EXPECT_EQ(own.access(), Access::unknown) << "its NAT may only have forgotten the port";
  seen_as(outside(9, 300));
  EXPECT_EQ(own.access(), Access::closed);
  for (int i = 0; i < 5; ++i) own.on_connected(now, {.address = address_of(5), .rtt = 100ms}, true);
  EXPECT_EQ(own.access(), Access::closed) << "those came from inside the NAT";

  seen_as(outside(8, 100));
  EXPECT_EQ(own.access(), Access::unknown);
  for (int i = 0; i < 3; ++i) own.on_introduced();
  EXPECT_EQ(own.access(), Access::filtered);
  for (int i = 0; i < 2; ++i) own.on_connected(now, caller, true);
  EXPECT_EQ(own.access(), Access::open);
}

struct Allowed : ::testing::Test {
  // Sends as much as it may for so long, and gives the bytes.
  double spend(Duration duration, Upload upload) {
    const std::uint64_t before = counters.control_bytes_sent;
    for (const Time end = now + duration; now < end; now += 2ms) {
      upload.arrived_bytes = arrived_bytes += upload.delivered * to_seconds(2ms);
      allowance.set_upload(now, upload);
      for (int i = 0; i < 10'000 && allowance.has_credit(now); ++i) counters.control_bytes_sent += 100;
    }
    return static_cast<double>(counters.control_bytes_sent - before);
  }
  double arrived_bytes = 0;
  link::Counters counters;
  Allowance allowance{counters};
  Time now{1h};
  Upload source{.children = 1, .full = true, .delivered = 1e5, .source_bytes = 20'000'000, .source_edition = 1};
};

TEST_F(Allowed, ASourceHasANinthOfItsFirstCopyAndThenHalfOfItsLink) {
  EXPECT_NEAR(spend(200s, source), 20e6 / 9, 2e4);
  spend(60s, source);
  EXPECT_NEAR(spend(100s, source), 5e6, 1e5);
}

TEST_F(Allowed, ASmallUpdateLeavesAPublisherWhatItsLinkHasCarried) {
  spend(300s, source);
  const Upload update{.children = 1, .delivered = 2e3, .source_bytes = 20'000'000, .source_edition = 2};
  spend(1s, update);
  EXPECT_GT(spend(20s, update), 20 * source.delivered / 2);
}

TEST_F(Allowed, AFewCallersAreAnsweredWithoutCreditAndACrowdIsNot) {
  const auto answers_to = [&](std::uint8_t callers) {
    int answers = 0;
    for (const Time end = now + 1min; now < end; now += 100ms) {
      for (std::uint8_t caller = 0; caller < callers; ++caller) answers += allowance.excuses(now, {caller}) ? 1 : 0;
    }
    now += 1h;
    return answers;
  };
  EXPECT_EQ(answers_to(200), 33);
  EXPECT_EQ(answers_to(20), 20 * 17) << "twice a second for 8 s";
}

TEST_F(Allowed, ALoneCallerIsAnsweredHoweverOftenItRestarts) {
  for (int life = 0; life < 20; ++life, now += 2s) {
    ASSERT_TRUE(allowance.excuses(now, {1})) << life;
    allowance.on_reply_delivered(now, {1});
  }
}

TEST_F(Allowed, ACallerKeepsItsAnswersWhileItStaysAway) {
  ASSERT_TRUE(allowance.excuses(now, {1}));
  EXPECT_TRUE(allowance.excuses(now + 1min, {1}));
}

TEST_F(Allowed, TheCensusCostsNothing) {
  allowance.set_upload(now, source);
  counters.control_bytes_sent = counters.census_bytes_sent = 1'000'000'000;
  EXPECT_TRUE(allowance.has_credit(now));
}

TEST_F(Allowed, ASourceThatNobodyAsksIsSoonFree) {
  const Upload unasked{.source_bytes = 1000, .source_edition = 1};
  EXPECT_LT(spend(2s, unasked), 10e3);
  EXPECT_GT(spend(10s, unasked), 5e6);
}

struct Waiting : ::testing::Test {
  Contact& add(Duration waited, Need need, std::uint8_t audience) {
    return contacts.emplace_back(Contact{.id = link::ConnectionId(contacts.size() + 1),
                                         .remote = &remote,
                                         .own = {.round = 1},
                                         .theirs = {.keeps = true, .need = need, .audience = audience},
                                         .waiting_since = now - waited});
  }
  Contact& serve(Duration served_for, Need need = Need::more) {
    Contact& contact = add(0s, need, 0);
    contact.own.round = 2;
    neighbours.add({.contact = &contact, .since = now - served_for, .traded_at = now, .standing = {.trading = true}});
    return contact;
  }
  Turns::Changes plan() {
    std::vector<Contact*> waiting;
    for (Contact& contact : contacts) {
      if (is_waiting(now, contact)) waiting.push_back(&contact);
    }
    return Turns().plan(now, waiting, 0, neighbours, {.offers = true, .full = true}, false);
  }
  Time now{10h};
  link::Remote remote{.heard_at = now};
  std::list<Contact> contacts;
  Neighbours neighbours;
};

TEST_F(Waiting, ThoseWhoCanPassDataOnGoFirstButNobodyWaitsForEver) {
  add(1h, Need::none, 5);
  add(10s, Need::more, 0);
  Contact &starved = add(1s, Need::starved, 0), &gateway = add(0s, Need::more, 4), &patient = add(1h, Need::more, 0);
  EXPECT_THAT(plan().begin, ElementsAre(&patient, &gateway, &starved));
}

TEST_F(Waiting, ATurnEndsWithTheNeedOrAfterAMinuteOrForAGateway) {
  for (int i = 0; i < 2; ++i) serve(1s);
  Contact &early = serve(20s), &done = serve(1s, Need::none);
  EXPECT_THAT(plan().end, IsEmpty()) << "nobody waits";
  Contact& next = add(1s, Need::starved, 0);
  EXPECT_THAT(plan().end, ElementsAre(&done));
  neighbours.remove(done);
  next.theirs.audience = 3;
  EXPECT_THAT(plan().end, ElementsAre(&early));
  next.theirs.audience = 0;
  Contact& long_served = serve(61s);
  EXPECT_THAT(plan().end, ElementsAre(&long_served));
}

// Member aborts if it is told of a change that is none.
TEST_F(Waiting, NearTheEndOfTheQueueOneWhoIsAheadMakesWayForOneWhoIsBehind) {
  Contact &ahead = serve(30s), &level = serve(30s), &just_begun = serve(1s), &next = add(1s, Need::more, 0);
  ahead.theirs.remaining = just_begun.theirs.remaining = 8;
  level.theirs.remaining = 20;
  next.theirs.remaining = 9;
  EXPECT_THAT(plan().end, IsEmpty());
  next.theirs.remaining = 20;
  EXPECT_THAT(plan().end, ElementsAre(&ahead));
  EXPECT_THAT(plan().begin, ElementsAre(&next));
  for (int i = 0; i < 20; ++i) add(1s, Need::more, 0);
  EXPECT_THAT(plan().end, IsEmpty()) << "in a long queue, those who have begun finish first";
}

TEST(Rounds, BothEndsAgreeAfterTurnsUnderLossAndReordering) {
  Fleet fleet(1, {.delay = {.fixed = 5ms, .jitter = 150ms}, .loss = 0.35});
  fleet.net.filter = [](const Datagram& d) { return number_of(d.from) == 0 || number_of(d.to) == 0; };
  fleet.start_all(100);
  Member& host = fleet.members.at(0);
  host.membership.set_upload(fleet.net.now, {.offers = true});
  for (int step = 0; step < 600; ++step) {
    Member& guest = fleet.members.at(1 + fleet.net.random.below(99));
    guest.membership.set_need(static_cast<Need>(fleet.net.random.below(3)));
    if (step % 5 == 0) guest.membership.seek(fleet.net.now, host.endpoint.id(), host.address());
    guest.attend();
    fleet.net.run(200ms);
  }
  for (auto& [number, member] : fleet.members) {
    member.membership.set_need(Need::none);
    member.attend();
  }
  fleet.net.run(1min);
  EXPECT_GT(host.connects, 100U);
  EXPECT_EQ(host.membership.contacts(), 99U);
  for (const auto& [connection, number] : host.neighbours) {
    const Member& guest = fleet.members.at(number);
    ASSERT_EQ(guest.neighbours.size(), 1U) << number;
    EXPECT_EQ(guest.endpoint.remote(guest.neighbours.begin()->first).salt, host.endpoint.remote(connection).salt);
  }
  const auto degrees = fleet.degrees();
  EXPECT_EQ(std::accumulate(degrees.begin(), degrees.end(), 0.0), 2 * host.neighbours.size());
}

TEST(Contacts, ThoseWithNeighboursLeaveAndTheRestCostAPongEach) {
  for (const bool can_meet : {true, false}) {
    Fleet fleet(1);
    fleet.net.filter = [=](const Datagram& d) { return can_meet || number_of(d.from) == 0 || number_of(d.to) == 0; };
    fleet.start_all(201);
    fleet.net.run(10min);
    const Member& host = fleet.members.at(0);
    const std::uint64_t sent = host.endpoint.counters().control_bytes_sent;
    fleet.net.run(10min);
    if (can_meet) {
      EXPECT_LE(host.membership.contacts(), Membership::kLimit);
    } else {
      EXPECT_EQ(host.membership.contacts(), 200U);
      EXPECT_LT((host.endpoint.counters().control_bytes_sent - sent) / 600 / 200, 15U) << "bytes a second for each";
    }
  }
}

TEST(Saving, NeitherAnOutageNorARestartInItErasesTheOtherCamp) {
  Fleet fleet(1);
  fleet.start_all(7);
  fleet.net.run(10s);
  fleet.members.erase(0);
  fleet.net.filter = [](const Datagram& d) { return number_of(d.from) % 2 == number_of(d.to) % 2; };
  for (int restart = 0; restart < 3; ++restart) {
    fleet.net.run(3h);
    for (std::uint32_t number = 1; number < 7; ++number) {
      const auto saved = fleet.members.at(number).membership.worth_saving();
      ASSERT_THAT(saved, Contains(address_of(number % 6 + 1)));
      Member& member = fleet.start(number);
      member.membership.add_saved(fleet.net.now, saved);
      member.attend();
    }
  }
  fleet.net.run(3h);
  fleet.net.filter = {};
  EXPECT_TRUE(fleet.net.run_until([&] { return fleet.hops_from(1) > 0; }, 10min, 1s));
}

}  // namespace
}  // namespace kestrel::membership::testing
