#include <gmock/gmock.h>

#include "tests/link/recorder.hpp"

namespace kestrel::link::testing {
namespace {

struct Connected : ::testing::Test {
  Connected() {
    a.dial(*b);
    net.run(1s);
  }
  // Whether a message gets through each way.
  bool works() {
    a.messages.clear();
    b->messages.clear();
    a.say(message_of(10));
    b->say(message_of(10));
    net.run(60ms);
    return a.messages.size() == 1 && b->messages.size() == 1;
  }
  void stream(std::size_t message_bytes, Duration duration) {
    for (const Time end = net.now + duration; net.now < end; net.run(100ms)) a.say(message_of(message_bytes));
  }

  Network net;
  Recorder a{net, 1};
  std::optional<Recorder> b{std::in_place, net, 2};
};

TEST_F(Connected, CountsBytesWithTheirHeaders) {
  const Counters before = a.endpoint.counters();
  const std::uint64_t received = b->endpoint.counters().bytes_received;
  a.endpoint.send(net.now, *a.open.begin(), message_of(100));
  a.say({first_byte(Channel::report)});
  net.run(60ms);
  EXPECT_EQ(a.endpoint.counters().data_bytes_sent, 100 + kOverheadBytes + 28);
  EXPECT_EQ(a.endpoint.counters().control_bytes_sent - before.control_bytes_sent, 1 + kOverheadBytes + 28);
  EXPECT_EQ(b->endpoint.counters().bytes_received - received, 101 + 2 * (kOverheadBytes + 28));
}

TEST_F(Connected, ClosingReachesBothEndsAndLeavesNothing) {
  const ConnectionId connection = *a.open.begin();
  a.endpoint.close(net.now, connection);
  EXPECT_EQ(a.open.size(), 1U);
  a.endpoint.send(net.now, connection, message_of(5));
  a.attend();
  EXPECT_TRUE(a.open.empty());
  net.run(60ms);
  EXPECT_TRUE(b->open.empty());
  EXPECT_TRUE(b->messages.empty());
  net.run(1min);
  EXPECT_EQ(std::min(a.endpoint.due(), b->endpoint.due()), kNever);
}

TEST_F(Connected, AnIdleConnectionIsNearlySilentAndKeepsANatOpen) {
  std::map<Address, Time> sent_at{{a.address(), net.now}, {b->address(), net.now}};
  int count = 0;
  net.filter = [&](const Datagram& datagram) {
    EXPECT_LT(net.now - std::exchange(sent_at[datagram.from], net.now), 25s);
    return ++count > 0;
  };
  net.run(1h);
  EXPECT_LE(count, 2 * 180);
  EXPECT_TRUE(works());
}

TEST_F(Connected, HeavyLossNeverReplacesOrEndsIt) {
  net.filter = [&](const Datagram&) { return !net.random.chance(0.35); };
  net.run(10h);
  stream(kDataBytesMax, 1h);
  EXPECT_EQ(b->remote().narrow, false);
  EXPECT_TRUE(joined(a, *b));
  EXPECT_EQ(a.connects, 1);
  EXPECT_EQ(a.clones, 0);
}

TEST_F(Connected, OutlastsAMinutesOutage) {
  net.filter = [](const Datagram&) { return false; };
  stream(1000, 1min);
  EXPECT_NE(a.remote().unanswered_since, kNever);
  net.filter = {};
  net.run(1200ms);
  EXPECT_EQ(a.remote().unanswered_since, kNever);
  EXPECT_TRUE(works());
  EXPECT_EQ(a.connects, 1);
}

TEST_F(Connected, EndsWhenTheOtherEndHasDied) {
  b.reset();
  net.run(90s);
  EXPECT_TRUE(a.open.empty());
}

TEST_F(Connected, EndsAtOnceAndQuietlyAfterHoursAsleep) {
  a.asleep = true;
  net.run(5h);
  const std::uint64_t sent = a.endpoint.counters().control_bytes_sent;
  a.asleep = false;
  a.attend();
  EXPECT_TRUE(a.open.empty());
  EXPECT_EQ(a.endpoint.counters().control_bytes_sent, sent);
}

TEST_F(Connected, ARestartedPeerThatDialsReplacesItselfAtOnce) {
  b.emplace(net, address_of(2), config_of(2, 1));
  b->dial(a);
  net.run(150ms);
  EXPECT_TRUE(joined(a, *b));
  EXPECT_EQ(a.clones, 0);
}

TEST_F(Connected, ARestartedPeerThatKnowsNobodyIsFoundAgain) {
  b.emplace(net, address_of(2), config_of(2, 1));
  stream(100, 6s);
  EXPECT_TRUE(joined(a, *b));
}

TEST_F(Connected, APeerThatRestartedElsewhereIsNoClone) {
  b.emplace(net, address_of(3), config_of(2, 1));
  b->dial(a);
  net.run(4s);
  EXPECT_TRUE(joined(a, *b));
  EXPECT_EQ(a.clones, 0);
}

TEST_F(Connected, ClonesAreReportedAndBothServed) {
  Recorder clone(net, address_of(3), config_of(2, 1));
  clone.dial(a);
  clone.dial(*b);
  net.run(5min);
  EXPECT_EQ(a.open.size(), 2U);
  EXPECT_EQ(a.connects, 2);
  EXPECT_EQ(clone.open.size(), 2U);
  EXPECT_EQ(a.clones, 1);
  EXPECT_EQ(clone.clones, 1);
}

TEST_F(Connected, FollowsAPeerToANewAddress) {
  b->move_to(address_of(7));
  b->say(message_of(50));
  net.run(60ms);
  EXPECT_EQ(a.messages.size(), 1U);
  EXPECT_EQ(a.remote().address, address_of(2)) << "not proved yet";
  net.run(100ms);
  EXPECT_EQ(a.remote().address, address_of(7));
  EXPECT_TRUE(works());
  EXPECT_EQ(a.connects, 1);
}

TEST_F(Connected, SurvivesBothEndsMovingAtOnce) {
  a.move_to(address_of(6));
  b->move_to(address_of(7));
  net.filter = [&](Datagram& datagram) { return datagram.to = b->address(), true; };  // the last to be forwarded
  a.say(message_of(50));
  net.filter = {};
  stream(50, 5s);
  b->say(message_of(50));
  net.run(5s);
  EXPECT_TRUE(works());
  EXPECT_EQ(a.connects, 1);
}

TEST_F(Connected, ADialToANewAddressReplacesAConnectionThatHasStoppedAnswering) {
  a.move_to(address_of(6));
  b->move_to(address_of(7));
  stream(100, 6s);
  a.dial(*b);
  net.run(200ms);
  EXPECT_TRUE(joined(a, *b));
  EXPECT_TRUE(works());
}

TEST_F(Connected, AForgedSourceGetsNoMoreThanItSentAndNoData) {
  const Address victim = address_of(9);
  std::size_t forged_bytes = 0;
  std::size_t victims_bytes = 0;
  net.filter = [&](Datagram& datagram) {
    if (datagram.to == victim) victims_bytes += datagram.bytes.size();
    if (datagram.from == b->address()) {
      datagram.from = victim;
      forged_bytes += datagram.bytes.size();
    }
    return true;
  };
  for (std::size_t size = 1; size < 20; ++size) {
    b->say(message_of(size));
    stream(1000, 1s);
    ASSERT_LE(victims_bytes, forged_bytes);
  }
  EXPECT_GT(victims_bytes, 0U);
  EXPECT_EQ(a.remote().address, b->address());
}

TEST_F(Connected, FollowsALossyPathThatNarrowsAndWidensAgain) {
  std::size_t path_bytes = 0;
  net.filter = [&](const Datagram& datagram) {
    return datagram.bytes.size() <= path_bytes && !net.random.chance(0.35);
  };
  // A message arrives if all its slices do.
  for (const auto& [bytes, slices] : {std::pair{1472, 1}, {1252, 2}, {972, 3}, {1172, 2}, {1452, 1}}) {
    path_bytes = bytes;
    stream(kDataBytesMax, 2min);
    b->messages.clear();
    stream(kDataBytesMax, 200s);
    EXPECT_NEAR(b->messages.size() / 2000.0, std::pow(0.65, slices), 0.04) << bytes;
    EXPECT_THAT(b->messages, ::testing::Each(message_of(kDataBytesMax)));
    EXPECT_EQ(b->remote().narrow, slices > 1) << bytes;
  }
}

TEST_F(Connected, SlicesThatOvertakeEachOtherMakeOnlyTheirOwnMessages) {
  net.filter = [](const Datagram& datagram) { return datagram.bytes.size() <= 1000; };
  stream(kDataBytesMax, 30s);
  net.filter = [&](const Datagram& datagram) {
    if (datagram.bytes.size() <= 1000) net.deliver_at(net.now + 1ms * net.random.below(300), datagram);
    return false;
  };
  net.run(1s);
  b->messages.clear();
  std::vector<Bytes> sent;
  for (std::size_t size = 500; size <= kDataBytesMax; ++size, net.run(50ms)) {
    Bytes& message = sent.emplace_back(message_of(size));
    std::ranges::fill(std::span(message).subspan(1), static_cast<std::uint8_t>(size));
    a.say(message);
  }
  net.run(1s);
  std::ranges::sort(b->messages, {}, &Bytes::size);
  EXPECT_EQ(b->messages, sent);
}

TEST_F(Connected, LeavesANarrowPathForAnotherAtWhichTheSenderAnswers) {
  const std::map<Address, Address> wide{{a.address(), address_of(6)}, {b->address(), address_of(7)}};
  net.filter = [&](Datagram& datagram) {
    if (wide.contains(datagram.to)) return datagram.bytes.size() <= 1000;
    datagram.to = datagram.from == a.address() ? b->address() : a.address();
    datagram.from = wide.at(datagram.from);
    return true;
  };
  stream(kMessageBytesMax, 30s);
  ASSERT_EQ(b->remote().narrow, true);
  b->endpoint.dial(net.now, wide.at(a.address()), {});
  b->attend();
  stream(kMessageBytesMax, 30s);
  EXPECT_EQ(b->remote().address, wide.at(a.address()));
  EXPECT_EQ(b->remote().narrow, false);
  EXPECT_TRUE(joined(a, *b));
}

}  // namespace
}  // namespace kestrel::link::testing
