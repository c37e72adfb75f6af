// What version 2 of the wire added: the hello's fields, deferrals, long round trips and the choice of a local end.
#include <gmock/gmock.h>

#include "core/base/tagged.hpp"
#include "net/link/handshaker.hpp"
#include "tests/link/recorder.hpp"

namespace kestrel::link::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::Pair;

class Doorman : public Recorder {
 public:
  using Recorder::Recorder;

  Reception screen(Time /*now*/, const Remote& caller) override {
    callers.insert(caller.id);
    return reception;
  }
  void on_deferred(Time /*now*/, const Address& from, Duration wait, ByteView advice) override {
    deferrals.emplace_back(from, Reception{Reception::Kind::defer, wait, to_bytes(advice)});
  }
  void on_other_wire(Time /*now*/, const Address& from, unsigned version) override {
    other_wires.emplace_back(from, version);
  }
  void send_from(const Local& from, const Address& to, ByteView datagram) override {
    locals.push_back(from);
    if (!only_default_works) send(to, datagram);
  }

  Reception reception;
  std::set<PeerId> callers;
  std::vector<std::pair<Address, Reception>> deferrals;
  std::vector<std::pair<Address, unsigned>> other_wires;
  std::vector<Local> locals;
  bool only_default_works = false;
};

struct Wire2 : ::testing::Test {
  // Has all that is sent to `station` arrive at this end.
  void arrive_at(Doorman& station, const Local& local) {
    net.filter = [&station, local](Datagram& datagram) {
      if (datagram.to == station.address()) datagram.at = local;
      return true;
    };
  }

  Network net;
  Doorman a{net, 1}, b{net, 2};
};

TEST_F(Wire2, TheHelloCarriesTheReleaseAndWhereTheDialCameFrom) {
  a.dial(b);
  net.run(1s);
  EXPECT_EQ(a.remote().release, own_release());
  EXPECT_EQ(b.remote().release, own_release());
  EXPECT_EQ(a.remote().seen_as, a.address());
  EXPECT_EQ(a.remote().capabilities, crypto::has_aes_instructions() ? kHasAes : 0);
}

TEST(Hello, UnknownFieldsAndCapabilitiesArePassedOver) {
  Bytes bytes = Hello{.capabilities = kHasAes | 1 << 20}.encode();
  ASSERT_EQ(bytes.back(), 0) << "no fields";
  bytes.pop_back();
  Bytes fields;
  Writer out(fields);
  write_field(out, 1, as_bytes("camp"));
  write_field(out, 90, Bytes(80, 7));
  Writer(bytes).sized(fields);
  bytes.resize(bytes.size() + 50);
  const auto hello = Hello::parse(bytes);
  ASSERT_TRUE(hello);
  EXPECT_EQ(hello->site, "camp");
  EXPECT_EQ(hello->capabilities & kHasAes, kHasAes);
}

TEST_F(Wire2, ADeferralIsSmallEndsTheCopiesAndAllowsANewDial) {
  b.reception = {Reception::Kind::defer, 1500ms, {1, 2, 3}};
  a.dial(b, {.gap_first = 1s});
  net.run(3s);
  ASSERT_EQ(a.deferrals.size(), 1U);
  EXPECT_EQ(a.deferrals[0].first, b.address());
  EXPECT_EQ(a.deferrals[0].second.wait, 1500ms);
  EXPECT_THAT(a.deferrals[0].second.advice, ElementsAre(1, 2, 3));
  EXPECT_THAT(b.callers, ElementsAre(a.endpoint.id()));
  EXPECT_EQ(a.endpoint.counters().control_bytes_sent, kInitiationBytes + 28);
  EXPECT_EQ(b.endpoint.counters().control_bytes_sent, 38 + 28);
  EXPECT_EQ(b.endpoint.due(), kNever) << "it keeps nothing";

  b.reception = {};
  a.dial(b);
  net.run(200ms);
  EXPECT_TRUE(joined(a, b));
}

TEST_F(Wire2, AChangedDeferralIsDropped) {
  b.reception = {Reception::Kind::defer, 1min};
  net.filter = [&](Datagram& datagram) {
    if (datagram.from == b.address()) datagram.bytes[net.random.below(datagram.bytes.size())] ^= 0x40;
    return true;
  };
  for (int i = 0; i < 20; ++i, net.run(6s)) a.dial(b);
  EXPECT_THAT(a.deferrals, IsEmpty());
}

TEST_F(Wire2, AnIgnoredDialGetsNothing) {
  b.reception.kind = Reception::Kind::ignore;
  a.dial(b);
  net.run(1min);
  EXPECT_EQ(b.endpoint.counters().control_bytes_sent, 0);
}

TEST_F(Wire2, AnotherWiresDialIsNamedOnceAndOnlyAFewInAnHour) {
  const auto knock = [&](std::uint32_t from, std::uint8_t first_byte, std::size_t size) {
    net.deliver_at(net.now, {address_of(from), b.address(), Bytes(size, first_byte)});
    net.run(1ms);
  };
  knock(5, 0x21, 500), knock(5, 0x21, 500), knock(6, 0x61, 700);
  knock(7, 0x13, 500), knock(7, 0x11, 80), knock(7, 0xc1, 1200), knock(7, 0x51, 600);
  EXPECT_THAT(b.other_wires, ElementsAre(Pair(address_of(5), 2), Pair(address_of(6), 6)));
  for (std::uint32_t from = 10; from < 1000; ++from) knock(from, 0x11, 500);
  EXPECT_EQ(b.other_wires.size(), 16U);
  net.run(1h);
  knock(5, 0x11, 500);
  EXPECT_EQ(b.other_wires.size(), 17U);
  EXPECT_EQ(b.endpoint.counters().control_bytes_sent, 0);
}

TEST(LongRoundTrips, ConnectOnceAndStayConnected) {
  for (const Duration rtt : {Duration{4s}, Duration{6s}, kRoundTripMax}) {
    for (std::uint32_t seed = 0; seed < 50; ++seed) {
      Network net({.delay = {.fixed = rtt / 2}, .loss = 0.3}, seed);
      Recorder a(net, address_of(1), config_of(1, 0, false)), b(net, address_of(2), config_of(2, 0, false));
      for (const Time end = net.now + 30s; a.open.empty() && net.now < end; net.run(100ms))
        a.dial(b, {.gap_max = 250ms});
      net.run(10min);
      ASSERT_TRUE(joined(a, b)) << "seed " << seed;
      ASSERT_EQ(a.connects + b.connects, 2) << "seed " << seed;
    }
  }
}

TEST_F(Wire2, AResponderKeepsToTheAddressThatWasDialledAndADiallerToNone) {
  const Local second{.ip = address_of(9).ip};
  net.filter = [&](Datagram& datagram) { return datagram.at = second, true; };
  a.dial(b);
  net.run(1min);
  EXPECT_THAT(a.locals, IsEmpty());
  EXPECT_THAT(b.locals, ::testing::AllOf(::testing::Not(IsEmpty()), ::testing::Each(second)));
}

TEST_F(Wire2, AResponderWhoseDialledAddressCannotSendAnyMoreIsHeardFromAnother) {
  arrive_at(b, {.ip = address_of(9).ip});
  a.dial(b);
  net.run(1s);
  b.only_default_works = true;
  a.say(message_of(10));
  net.run(7s);
  EXPECT_GT(a.remote().heard_at, net.now - 3s);
}

TEST_F(Wire2, AConnectionFromTheSparePortAlsoTriesThePeersOwn) {
  a.dial(b, {.spare_port = true});
  net.run(1s);
  ASSERT_TRUE(joined(a, b));
  EXPECT_THAT(a.locals, ::testing::Each(Local{.spare_port = true}));
  a.only_default_works = true;
  net.run(5min);
  EXPECT_EQ(a.connects, 1);
  EXPECT_TRUE(joined(a, b));
}

TEST_F(Wire2, APassiveEndAnswersPingsAndSendsNothingToTheDead) {
  a.dial(b);
  net.run(1s);
  b.endpoint.set_vigil(net.now, *b.open.begin(), Vigil::passive);
  net.run(1h);
  ASSERT_TRUE(joined(a, b));
  a.asleep = true;
  b.say(message_of(10));
  const std::uint64_t sent = b.endpoint.counters().control_bytes_sent;
  net.run(90s);
  EXPECT_EQ(b.endpoint.counters().control_bytes_sent, sent);
  EXPECT_THAT(b.open, IsEmpty());
}

TEST_F(Wire2, StartingAfreshRefusesWhatWasOvertakenAndChangesTheSalt) {
  a.dial(b);
  net.run(1s);
  std::vector<Datagram> held;
  net.filter = [&](const Datagram& datagram) { return held.push_back(datagram), false; };
  for (const std::size_t size : {1, 2, 3}) a.say(message_of(size));
  const auto deliver = [&](std::size_t i) { net.deliver_at(net.now, held.at(i)), net.run(1ms); };
  deliver(1);
  b.endpoint.start_afresh(*b.open.begin(), 2);
  EXPECT_NE(a.remote().salt, b.remote().salt);
  a.endpoint.start_afresh(*a.open.begin(), 2);
  EXPECT_EQ(a.remote().salt, b.remote().salt);
  deliver(0), deliver(2);
  EXPECT_THAT(b.messages, ElementsAre(message_of(2), message_of(3)));
}

}  // namespace
}  // namespace kestrel::link::testing
