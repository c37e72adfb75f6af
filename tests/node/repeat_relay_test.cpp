#include "app/node/repeat_relay.hpp"

#include <gtest/gtest.h>

#include "core/base/random.hpp"

namespace kestrel::node {
namespace {

TEST(RepeatRelay, TheLastOfEachSeriesCrossesALossyLinkWhichThenFallsSilent) {
  constexpr link::ConnectionId kConnection{1};
  Random random(1);
  std::array<std::vector<Bytes>, 2> sent;
  const auto lossy = [&](std::size_t from) {
    return [&, from](Time, link::ConnectionId, ByteView message) {
      if (random.next() % 100 >= 35) sent.at(from).push_back(to_bytes(message));
    };
  };
  const auto never = [](const bundle::Repeat&) { return false; };
  std::array relays{RepeatRelay(lossy(0), never), RepeatRelay(lossy(1), never)};
  for (RepeatRelay& relay : relays) relay.on_neighbour(kConnection, true);
  for (std::uint64_t i = 0; i < 600; ++i) {
    relays[0].add({.bundle = "maps" + std::to_string(i % 100), .number = 1, .series = i / 100 % 2, .serial = i});
  }
  Time now{};
  for (; now < Time{} + 1h; now += 1s) {
    for (std::size_t from = 0; from < 2; ++from) {
      relays.at(from).poll(now);
      for (const Bytes& message : std::exchange(sent.at(from), {})) {
        relays.at(1 - from).on_message(now, kConnection, message);
      }
    }
  }
  EXPECT_EQ(relays[1].repeats().of(""), relays[0].repeats().of(""));
  ASSERT_EQ(relays[1].repeats().of("maps7").size(), 2);
  EXPECT_EQ(relays[1].repeats().of("maps7").back().serial, 507);
  for (RepeatRelay& relay : relays) EXPECT_EQ(relay.poll(now), kNever);
}

TEST(RepeatRelay, AStaleRepeatDiesOutOnASlowLink) {
  constexpr link::ConnectionId kConnection{1};
  std::array<std::vector<Bytes>, 2> sent;
  const auto relay_of = [&](std::size_t from, std::uint64_t newest) {
    return RepeatRelay([&, from](Time, link::ConnectionId, ByteView it) { sent.at(from).push_back(to_bytes(it)); },
                       [newest](const bundle::Repeat& repeat) { return repeat.number < newest; });
  };
  std::array relays{relay_of(0, 2), relay_of(1, 2)};
  for (RepeatRelay& relay : relays) relay.on_neighbour(kConnection, true);
  RepeatRelay behind = relay_of(0, 1);
  behind.on_neighbour(kConnection, true);
  behind.add({.bundle = "maps", .number = 1, .serial = 1});
  behind.poll(Time{});
  ASSERT_EQ(sent[0].size(), 1);
  for (Time now{}; now < Time{} + 1min; now += 1s) {
    for (std::size_t to = 0; to < 2; ++to) {
      for (const Bytes& message : std::exchange(sent.at(1 - to), {}))
        relays.at(to).on_message(now, kConnection, message);
      relays.at(to).poll(now);
      relays.at(to).erase_stale();
    }
  }
  EXPECT_TRUE(sent[0].empty() && sent[1].empty());
}

}  // namespace
}  // namespace kestrel::node
