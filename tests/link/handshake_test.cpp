#include <gtest/gtest.h>

#include <list>

#include "net/link/handshaker.hpp"
#include "tests/link/recorder.hpp"

namespace kestrel::link::testing {
namespace {

bool is(const Datagram& datagram, Kind kind) { return datagram.bytes[0] == static_cast<std::uint8_t>(kind); }

struct Handshake : ::testing::Test {
  Handshake() {
    net.filter = [this](const Datagram& datagram) {
      sent.push_back(datagram);
      return !lose || !lose(datagram);
    };
  }
  [[nodiscard]] std::vector<Datagram> sent_by(const Station& station) const {
    std::vector<Datagram> found = sent;
    std::erase_if(found, [&](const Datagram& datagram) { return datagram.from != station.address(); });
    return found;
  }

  Network net;
  Recorder a{net, 1}, b{net, 2};
  std::vector<Datagram> sent;
  std::function<bool(const Datagram&)> lose;
};

TEST_F(Handshake, TakesOneRoundTripAndCarriesLabelNoteAndGreeting) {
  EndpointConfig config = config_of(3);
  config.site = "camp north";
  Recorder c(net, address_of(3), config);
  c.own_greeting = Bytes(kGreetingBytesMax, 9);
  a.dial(c, {.note = 5});
  net.run(100ms);
  ASSERT_EQ(a.connects, 1);
  EXPECT_EQ(c.connects, 0);
  EXPECT_EQ(a.heard_greeting, c.own_greeting);
  EXPECT_EQ(a.remote().site, "camp north");
  EXPECT_EQ(a.remote().id, c.endpoint.id());
  EXPECT_EQ(a.remote().rtt, 100ms);
  EXPECT_TRUE(a.remote().dialled);
  net.run(50ms);
  ASSERT_TRUE(joined(a, c));
  EXPECT_EQ(c.remote().id, a.endpoint.id());
  EXPECT_EQ(c.remote().note, 5);
  EXPECT_FALSE(c.remote().dialled);
}

// The sleep would count as a round trip, and each later request on that connection would be repeated only after as
// long.
TEST_F(Handshake, AReplyThatWaitedThroughASleepMakesNoConnection) {
  a.dial(b);
  a.asleep = true;
  net.run(1h);
  Datagram reply = sent_by(b).front();
  ASSERT_TRUE(is(reply, Kind::reply));
  a.endpoint.receive(net.now, reply.from, reply.bytes, reply.at);
  a.asleep = false;
  a.attend();
  EXPECT_EQ(a.connects, 0);
  a.dial(b);
  net.run(1s);
  ASSERT_TRUE(joined(a, b));
  EXPECT_EQ(a.remote().rtt, 100ms);
}

TEST_F(Handshake, NoReplyIsLargerThanTheInitiationWhateverTheLabelAndGreeting) {
  for (std::uint32_t site_bytes = 0; site_bytes <= kSiteBytesMax + 8; ++site_bytes) {
    EndpointConfig config = config_of(10 + site_bytes);
    config.site = std::string(site_bytes, 's');
    Recorder c(net, address_of(10 + site_bytes), config);
    c.own_greeting = Bytes(kGreetingBytesMax, 9);
    a.dial(c);
    net.run(200ms);
    ASSERT_EQ(c.connects, 1);
    EXPECT_LE(sent_by(c).front().bytes.size(), kInitiationBytes);
    EXPECT_EQ(a.heard_greeting.empty(), site_bytes > 15) << site_bytes;
  }
}

TEST_F(Handshake, StrangersGetNothing) {
  EndpointConfig config = config_of(3);
  config.fleet_secret = {43};
  Recorder stranger(net, address_of(3), config);
  stranger.dial(b);
  for (int i = 0; i < 3000; ++i) {
    Bytes noise(i % 2 == 0 ? kInitiationBytes : net.random.below(1400));
    for (std::uint8_t& byte : noise) byte = static_cast<std::uint8_t>(net.random.next());
    if (!noise.empty()) noise[0] = static_cast<std::uint8_t>(0x51 + i % 5);
    net.deliver_at(net.now, {stranger.address(), b.address(), noise});
  }
  net.run(1min);
  EXPECT_TRUE(sent_by(b).empty());
  EXPECT_EQ(b.endpoint.counters().datagrams_dropped, 3000 + sent.size());
  EXPECT_GE(b.endpoint.counters().foreign_initiations, sent.size());
  EXPECT_EQ(b.endpoint.due(), kNever);
  EXPECT_EQ(stranger.endpoint.due(), kNever) << "it has given up";
}

TEST_F(Handshake, AnUnprovedAddressGetsOneIdenticalReplyForEachCopyAndNothingElse) {
  lose = [&](const Datagram& datagram) { return datagram.from == b.address(); };
  a.dial(b);
  net.run(1min);
  const auto replies = sent_by(b);
  ASSERT_GT(replies.size(), 4U);
  EXPECT_EQ(replies.size(), sent_by(a).size());
  for (const Datagram& reply : replies) EXPECT_EQ(reply.bytes, replies.front().bytes);
  EXPECT_EQ(b.connects, 0);
  EXPECT_EQ(b.endpoint.due(), kNever);
}

TEST_F(Handshake, AReplayedInitiationGetsNoReplyAndDisturbsNothing) {
  a.dial(b);
  net.run(60ms);
  const Datagram initiation = sent.front();
  const Address victim = address_of(9);
  net.deliver_at(net.now, {victim, b.address(), initiation.bytes});
  net.run(5s);
  EXPECT_EQ(std::ranges::count(sent, victim, &Datagram::to), 0);
  sent.clear();
  net.deliver_at(net.now, initiation);
  net.run(1s);
  EXPECT_TRUE(sent.empty());
  EXPECT_TRUE(joined(a, b));
  EXPECT_EQ(b.connects, 1);
}

TEST_F(Handshake, AnyDatagramConfirms) {
  lose = [](const Datagram& datagram) { return is(datagram, Kind::sealed) && datagram.bytes.size() < 100; };
  a.dial(b);
  net.run(1s);
  EXPECT_EQ(b.connects, 0);
  a.say(message_of(200));
  net.run(50ms);
  EXPECT_EQ(b.messages, std::vector<Bytes>{message_of(200)});
}

TEST_F(Handshake, ADialToItselfEndsAndIsRemembered) {
  a.dial(a);
  net.run(kDialTime + kRoundTripMax);
  EXPECT_EQ(a.connects, 0);
  EXPECT_TRUE(a.endpoint.is_own(a.address()));
  EXPECT_EQ(a.endpoint.due(), kNever);
}

TEST_F(Handshake, AReflectedInitiationDoesNotSpoilTheDial) {
  a.dial(b);
  net.deliver_at(net.now, {b.address(), a.address(), sent.front().bytes});
  net.run(1s);
  EXPECT_TRUE(joined(a, b));
  EXPECT_FALSE(a.endpoint.is_own(b.address()));
}

TEST(Endpoints, KeepABoundedNumberOfAnswersAndThenRecover) {
  Network net;
  Recorder victim(net, address_of(0), config_of(0, 0, false));
  std::size_t replies = 0;
  net.filter = [&](const Datagram& datagram) { return datagram.from != victim.address() || (++replies, false); };
  std::list<Recorder> diallers;
  for (std::uint32_t number = 1; number <= Handshaker::kAnswersMax + 100; ++number) {
    diallers.emplace_back(net, address_of(number), config_of(number, 0, false)).dial(victim, {.gap_first = 10s});
  }
  net.run(19s);
  EXPECT_EQ(replies, Handshaker::kAnswersMax);
  net.filter = {};
  diallers.back().dial(victim);
  net.run(1s);
  EXPECT_TRUE(joined(victim, diallers.back()));
}

TEST_F(Handshake, ASecondDialKeepsTheFirstConnection) {
  a.dial(b);
  net.run(1s);
  a.dial(b);
  b.dial(a);
  net.run(30s);
  EXPECT_TRUE(joined(a, b));
  EXPECT_EQ(a.connects + b.connects, 2);
}

std::vector<Datagram> record_session(bool ciphers) {
  Network net({.delay = {.fixed = 10ms}});
  std::vector<Datagram> sent;
  net.filter = [&](const Datagram& datagram) { return sent.push_back(datagram), true; };
  Recorder a(net, address_of(1), config_of(1, 0, ciphers));
  Recorder b(net, address_of(2), config_of(2, 0, ciphers));
  a.dial(b, {.gap_first = 1s});
  net.run(1s);
  a.say(message_of(900));
  net.run(1min);
  return sent;
}

TEST(Endpoints, AreDeterministicAndHaveTheSameSizesWithoutCiphers) {
  const auto real = record_session(true);
  const auto size = [](const Datagram& datagram) { return datagram.bytes.size(); };
  EXPECT_GT(real.size(), 8U);
  EXPECT_TRUE(std::ranges::equal(real, record_session(true), {}, &Datagram::bytes, &Datagram::bytes));
  EXPECT_TRUE(std::ranges::equal(real, record_session(false), {}, size, size));
}

TEST(Endpoints, SimultaneousDialsEndInOneConnectionUnderLossAndReordering) {
  for (std::uint32_t seed = 0; seed < 1000; ++seed) {
    Network net({.delay = {.fixed = 1ms, .jitter = 200ms}, .loss = 0.25}, seed);
    Recorder a(net, address_of(1), config_of(2 * seed, 0, false));
    Recorder b(net, address_of(2), config_of(2 * seed + 1, 0, false));
    a.dial(b, {.gap_max = 250ms});
    net.run(1ms * net.random.below(250));
    b.dial(a, {.gap_max = 250ms});
    net.run(15s);
    ASSERT_TRUE(joined(a, b)) << "seed " << seed;
  }
}

TEST(Endpoints, ConnectSoonAfterOneRoundTripAtHeavyLoss) {
  for (const Duration rtt : {1ms, 100ms, 1200ms}) {
    std::vector<Duration> extra;
    for (std::uint32_t seed = 0; seed < 400; ++seed) {
      Network net({.delay = {.fixed = rtt / 2}, .loss = 0.35, .burst = seed % 2 == 0 ? 1.0 : 2.0}, seed);
      Recorder a(net, address_of(1), config_of(2 * seed, 0, false));
      Recorder b(net, address_of(2), config_of(2 * seed + 1, 0, false));
      const Time start = net.now;
      a.dial(b, {.gap_max = 250ms});
      net.run_until([&] { return a.connects > 0; }, 10s, 1ms);
      extra.push_back(net.now - start - rtt);
      ASSERT_TRUE(net.run_until([&] { return joined(a, b); }, 10s)) << "seed " << seed;
    }
    std::ranges::sort(extra);
    EXPECT_LT(extra[extra.size() / 2], 50ms);
    EXPECT_LT(extra[extra.size() * 9 / 10], 500ms);
  }
}

}  // namespace
}  // namespace kestrel::link::testing
