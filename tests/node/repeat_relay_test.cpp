#include "node/repeat_relay.hpp"

#include <gtest/gtest.h>

#include "base/random.hpp"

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
  std::array relays{RepeatRelay(lossy(0)), RepeatRelay(lossy(1))};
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

}  // namespace
}  // namespace kestrel::node
