#include <gmock/gmock.h>
#include <sys/socket.h>

#include <future>
#include <numeric>
#include <thread>

#include "app/host/clock.hpp"
#include "app/host/turn_reader.hpp"
#include "app/host/waiter.hpp"

namespace kestrel::host {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

link::Address at(const std::string& ip, std::uint16_t port = 0) { return literal_address({ip, port}).value(); }

struct Arrival {
  Time at;
  link::Address from;
  Bytes bytes;
  link::Local local;
};

struct Side {
  explicit Side(const link::Address& address)
      : network(UdpSocket::open(address).value(), {}, 1,
                [this](std::string text) { warnings.push_back(std::move(text)); }) {}

  [[nodiscard]] link::Address address() const { return network.socket().address; }
  void send(const link::Address& to, const std::vector<Bytes>& datagrams, const link::Local& from = {}) {
    for (const Bytes& datagram : datagrams) network.send(now(), to, datagram, from);
    network.flush(now());
  }
  void await() const {
    Waiter waiter;
    const auto slot = waiter.add(network.socket().fd.get());
    for (const Time give_up = now() + 60s; !waiter.ready(slot) && now() < give_up;) waiter.wait(give_up);
  }
  std::vector<Arrival> receive(std::size_t count) {
    std::vector<Arrival> arrivals;
    Waiter waiter;
    waiter.add(network.socket().fd.get());
    waiter.add(network.spare_fd());
    for (const Time give_up = now() + 60s; arrivals.size() < count && now() < give_up;) {
      waiter.wait(give_up);
      network.receive(count, [&](Time time, const link::Address& from, ByteSpan bytes, const link::Local& local) {
        arrivals.push_back({time, from, to_bytes(bytes), local});
      });
    }
    return arrivals;
  }
  std::vector<Bytes> receive_bytes(std::size_t count) {
    std::vector<Bytes> all;
    for (Arrival& arrival : receive(count)) all.push_back(std::move(arrival.bytes));
    return all;
  }

  std::vector<std::string> warnings;
  Network network;
};

std::vector<Bytes> numbered(const std::vector<std::size_t>& sizes) {
  std::vector<Bytes> datagrams;
  datagrams.reserve(sizes.size());
  for (const std::size_t size : sizes) datagrams.emplace_back(size, static_cast<std::uint8_t>(datagrams.size()));
  return datagrams;
}

TEST(Udp, BatchingKeepsEveryDatagramsEdgesAndOrder) {
  Side a(at("127.0.0.1")), b(at("127.0.0.1"));
  Random random(1);
  for (int round = 0; round < 50; ++round) {
    std::vector<std::size_t> sizes;
    while (sizes.size() < 100)
      sizes.insert(sizes.end(), 1 + random.below(round < 25 ? 4 : 70),
                   random.chance(0.5) ? 1200 : 1 + random.below(1232));
    sizes.resize(100);
    a.send(b.address(), numbered(sizes));
    ASSERT_EQ(b.receive_bytes(sizes.size()), numbered(sizes));
  }
  EXPECT_THAT(a.warnings, IsEmpty());
}

// Each is filled with its number, from `first` on.
link::Burst numbered_burst(std::size_t first, std::size_t count, std::size_t bytes) {
  return {count, bytes, true, [first](const link::Slots& slots) {
            for (std::size_t i = 0; i < slots.size(); ++i) std::ranges::fill(slots[i], first + i);
          }};
}

TEST(Udp, BurstsOfAnySizeKeepTheirPlacesAmongSingleDatagrams) {
  Side a(at("127.0.0.1")), b(at("127.0.0.1"));
  Random random(1);
  for (int round = 0; round < 50; ++round) {
    std::vector<std::size_t> sizes;
    while (sizes.size() < 120) {
      const std::size_t count = 1 + random.below(120 - sizes.size()), bytes = 1199 + random.below(3);
      a.network.send(now(), b.address(), numbered_burst(sizes.size(), count, bytes));
      sizes.insert(sizes.end(), count, bytes);
      a.network.send(now(), b.address(), Bytes(30, sizes.size()));
      sizes.push_back(30);
    }
    a.network.flush(now());
    ASSERT_EQ(b.receive_bytes(sizes.size()), numbered(sizes));
  }
  EXPECT_THAT(a.warnings, IsEmpty());
}

TEST(SendThreads, KeepEachAddressInOrder) {
  Side a(at("127.0.0.1"));
  std::deque<Side> children;
  for (int i = 0; i < 5; ++i) children.emplace_back(at("127.0.0.1"));
  SendThreads threads(a.network.socket(), 3);
  threads.flush(true);
  ASSERT_TRUE(threads.in_use());
  Random random(1);
  for (int round = 0; round < 50; ++round) {
    std::vector<std::vector<std::size_t>> sizes(children.size());
    for (int i = 0; i < 30; ++i) {
      const std::size_t child = random.below(children.size()), count = 1 + random.below(20);
      link::Burst burst = numbered_burst(sizes[child].size(), count, 100 + random.below(2));
      sizes[child].insert(sizes[child].end(), count, burst.bytes);
      if (random.chance(0.2)) {
        burst.portable = false;
        burst.write = [write = burst.write, own = std::this_thread::get_id()](const link::Slots& slots) {
          EXPECT_EQ(std::this_thread::get_id(), own);
          write(slots);
        };
      }
      threads.send(now(), children[child].address(), std::move(burst), {});
    }
    threads.flush(true);
    for (std::size_t child = 0; child < children.size(); ++child)
      ASSERT_EQ(children[child].receive_bytes(sizes[child].size()), numbered(sizes[child]));
  }
}

TEST(SendThreads, StayInUseUntilAllHasLeft) {
  Side a(at("127.0.0.1")), b(at("127.0.0.1"));
  SendThreads threads(a.network.socket(), 1);
  threads.flush(true);
  std::promise<void> release;
  const auto held = [released = release.get_future().share()](const link::Slots& slots) {
    released.wait();
    std::ranges::fill(slots[0], 0);
  };
  threads.send(now(), b.address(), {1, 10, true, held}, {});
  threads.flush(false);
  EXPECT_TRUE(threads.in_use());
  release.set_value();
  EXPECT_EQ(b.receive_bytes(1), numbered({10}));
  while (threads.in_use()) threads.flush(false);
}

TEST(SendThreads, AreNotUsedOnOneCore) {
  const Side a(at("127.0.0.1"));
  SendThreads threads(a.network.socket(), 0);
  threads.flush(true);
  EXPECT_FALSE(threads.in_use());
}

TEST(Udp, FallsBackToPlainSendsOnceSegmentedOnesAreRefused) {
  Side a(at("127.0.0.1")), b(at("127.0.0.1"));
  if (!a.network.socket().can_segment) GTEST_SKIP() << "this kernel has no UDP GSO";
  const auto burst = numbered({1200, 1200, 1200, 70});
  a.send(b.address(), burst);
  EXPECT_EQ(b.receive_bytes(4), burst);

  const int on = 1;  // the kernel refuses to segment without checksums
  ASSERT_EQ(::setsockopt(a.network.socket().fd.get(), SOL_SOCKET, SO_NO_CHECK, &on, sizeof on), 0);
  for (int round = 0; round < 3; ++round) {
    a.send(b.address(), burst);
    EXPECT_EQ(b.receive_bytes(4), burst);
  }
  EXPECT_THAT(a.warnings, ElementsAre(HasSubstr("segmented")));
}

TEST(Udp, OneRoutesRefusalLeavesOthersSegmented) {
  Side a(at("127.0.0.1")), narrow(at("127.0.0.1")), wide(at("127.0.0.1"));
  const auto burst = numbered({1200, 1200});
  // Loopback hands a segmented send over whole, so the first read shows how it was sent.
  const auto first_read_at_wide = [&] {
    a.send(wide.address(), burst);
    wide.await();
    const ssize_t bytes = ::recv(wide.network.socket().fd.get(), nullptr, 0, MSG_PEEK | MSG_TRUNC);
    EXPECT_EQ(wide.receive_bytes(2), burst);
    return bytes;
  };
  if (first_read_at_wide() != 2400) GTEST_SKIP() << "this kernel has no UDP GSO or GRO";
  for (const int refusing : {1, 0}) {
    ASSERT_EQ(::setsockopt(a.network.socket().fd.get(), SOL_SOCKET, SO_NO_CHECK, &refusing, sizeof refusing), 0);
    a.send(narrow.address(), burst);
    EXPECT_EQ(narrow.receive_bytes(2), burst);
  }
  EXPECT_THAT(a.warnings, ElementsAre(HasSubstr(narrow.address().text())));
  EXPECT_EQ(first_read_at_wide(), 2400);
}

TEST(Udp, RepliesFromTheAddressThatWasDialled) {
  for (const std::string wildcard : {"0.0.0.0", "::"}) {
    Side client(at("127.0.0.1")), server(at(wildcard));
    const link::Address dialled = at("127.0.0.9", server.address().port);
    client.send(dialled, numbered({10}));
    const Arrival dial = server.receive(1).at(0);
    ASSERT_EQ(dial.from, client.address());
    server.send(client.address(), numbered({20, 20}), dial.local);
    EXPECT_EQ(client.receive(2).at(1).from, dialled) << wildcard;
    server.send(client.address(), numbered({20}));
    EXPECT_EQ(client.receive(1).at(0).from.ip, client.address().ip) << "what merely arrives changes no later source";
  }
}

TEST(Udp, TheSparePortLastsWhileItHearsSomething) {
  Side a(at("127.0.0.1")), b(at("127.0.0.1"));
  EXPECT_LT(a.network.spare_fd(), 0);
  a.send(b.address(), numbered({10}), {.spare_port = true});
  const link::Address spare = b.receive(1).at(0).from;
  EXPECT_NE(spare.port, a.address().port);
  b.send(spare, numbered({10}));
  EXPECT_TRUE(a.receive(1).at(0).local.spare_port);
  const Time later = now() + 1h;
  a.network.flush(later);
  EXPECT_GE(a.network.spare_fd(), 0);
  a.network.flush(later + Network::kSpareSilenceMax);
  EXPECT_LT(a.network.spare_fd(), 0);
}

TEST(Detours, SendFromThePeersPortAndLeaveItAllThatArrives) {
  for (const std::string listen : {"0.0.0.0", "::", "127.0.0.1"}) {
    Side a(at(listen)), b(at("127.0.0.1"));
    Detours detours(a.network.socket());
    EXPECT_EQ(detours.towards(b.address()), a.network.socket().fd.get());
    detours.on_full();
    const int detour = detours.towards(b.address());
    ASSERT_NE(detour, a.network.socket().fd.get()) << listen;
    const SocketAddress to = SocketAddress::of(b.address(), a.network.socket().family);
    ASSERT_EQ(::sendto(detour, "x", 1, 0, &to.any, to.size()), 1);
    const link::Address from = b.receive(1).at(0).from;
    EXPECT_EQ(from, at("127.0.0.1", a.address().port));
    b.send(from, numbered({10}));
    EXPECT_EQ(a.receive(1).size(), 1);
    Detours of_another_thread(a.network.socket());
    of_another_thread.on_full();
    EXPECT_NE(of_another_thread.towards(b.address()), a.network.socket().fd.get()) << listen;
    EXPECT_FALSE(UdpSocket::open(a.address()));
    detours.poll(Time{});
    detours.poll(Time{} + 2min);
    EXPECT_EQ(detours.towards(b.address()), a.network.socket().fd.get());
  }
}

TEST(Udp, ARefusedDatagramDoesNotHoldUpOthers) {
  Side a(at("127.0.0.1")), b(at("127.0.0.1"));
  for (const link::Address& to : {at("127.0.0.1", 0), at("127.0.0.1", 0), at("::1", b.address().port), b.address()}) {
    a.network.send(now(), to, Bytes(100));
  }
  a.network.flush(now());
  EXPECT_EQ(b.receive(1).size(), 1);
  EXPECT_TRUE(a.network.take_refusal());
  EXPECT_FALSE(a.network.take_refusal());
  EXPECT_THAT(a.warnings, IsEmpty());
}

TEST(Udp, ATakenPortIsAClearError) {
  const Side first(at("127.0.0.1"));
  const Error error = UdpSocket::open(first.address()).error();
  EXPECT_EQ(error.kind, Error::Kind::busy);
  EXPECT_THAT(error.message, HasSubstr("--listen"));
}

TEST(Udp, SmallBuffersNameTheSetting) {
  EXPECT_THAT(UdpSocket{.buffer_bytes = 212'992}.buffer_advice().value(), HasSubstr("net.core.rmem_max"));
  EXPECT_FALSE(UdpSocket{.buffer_bytes = 4 << 20}.buffer_advice());
}

TEST(UdpSocket, OfACastHoldsHalfASecondAt300MbitOrAllThatTheSystemAllows) {
  const Fd other = open_udp(AF_INET);
  if (!set_option(other, SOL_SOCKET, SO_RCVBUFFORCE, 16 << 20)) set_option(other, SOL_SOCKET, SO_RCVBUF, 16 << 20);
  int doubled = 0;
  socklen_t size = sizeof doubled;
  ASSERT_EQ(::getsockopt(other.get(), SOL_SOCKET, SO_RCVBUF, &doubled, &size), 0);
  EXPECT_EQ(UdpSocket::open(at("239.255.7.7"), Sharing::shared).value().buffer_bytes, doubled / 2);
}

// The sleep stands for a process that is stopped. A longer one changes nothing.
TEST(TurnReader, TimeDoesNotPassDatagramsThatCameWhileTheProcessWasStopped) {
  Side a(at("127.0.0.1")), b(at("127.0.0.1"));
  TurnReader reader(b.network, now());
  a.send(b.address(), numbered({10}));
  b.await();
  Time sent_at = kNever;
  const Deliver stopped = [&](Time, const link::Address&, ByteSpan, const link::Local&) {
    sent_at = now();
    a.send(b.address(), numbered({20}));
    std::this_thread::sleep_for(10 * TurnReader::kUnreadMax);
  };
  ASSERT_EQ(reader.read(now(), stopped), 1);
  EXPECT_LE(reader.now(), sent_at + TurnReader::kUnreadMax);

  b.await();
  const Time started_at = now();
  EXPECT_EQ(reader.read(started_at, [](Time, const link::Address&, ByteSpan, const link::Local&) {}), 1);
  EXPECT_GE(reader.now(), started_at) << "all has been read";
}

TEST(TurnReader, AFloodEndsTheTurnAndWhatIsLeftForLongCountsAsQueued) {
  Side a(at("127.0.0.1")), b(at("127.0.0.1")), witness(at("127.0.0.1"));
  if (!a.network.socket().can_segment) GTEST_SKIP() << "without UDP GSO, so many may not fit the socket's buffer";
  TurnReader reader(b.network, now());
  constexpr std::size_t kFlood = 5 * TurnReader::kDatagramsMax;
  for (std::size_t i = 0; i < kFlood; ++i) a.network.send(now(), b.address(), Bytes(10));
  a.send(witness.address(), numbered({10}));
  witness.await();

  std::vector<Time> times;
  const Deliver note = [&](Time time, const link::Address&, ByteSpan, const link::Local&) { times.push_back(time); };
  const Time first_at = now();
  ASSERT_GE(reader.read(first_at, note), TurnReader::kDatagramsMax);
  EXPECT_LT(times.size(), kFlood);
  EXPECT_EQ(reader.now(), times.back()) << "later ones are unread";

  ASSERT_GE(reader.read(first_at + TurnReader::kCatchUpMax / 2, note), TurnReader::kDatagramsMax);
  EXPECT_LE(times.back(), first_at) << "it may only have been stopped";

  times.clear();
  const Time started_at = first_at + TurnReader::kCatchUpMax;
  reader.read(started_at, note);
  EXPECT_GE(times.at(0), started_at);
}

TEST(DelayLine, ALostPacketHasUsedItsAirtime) {
  const Impairment link{.down_bits_per_second = 8e6, .loss = 0.3, .round_trip = 20ms, .queue = 10s};
  DelayLine line(link.down(), 1);
  for (int i = 0; i < 2000; ++i) line.enter(Time{}, {}, Bytes(1000 - netem::kHeaderBytes));  // 1 ms each
  std::vector<Time> times;
  const Deliver note = [&](Time time, const link::Address&, ByteSpan, const link::Local&) { times.push_back(time); };
  line.release(Time{10ms}, note);
  EXPECT_THAT(times, IsEmpty());
  line.release(Time{1h}, note);
  EXPECT_NEAR(static_cast<double>(times.size()), 1400, 60);
  EXPECT_NEAR(to_seconds(times.back() - Time{}), 2.01, 0.01);
  EXPECT_EQ(line.next_due(), kNever);
}

TEST(DelayLine, ABurstIsMadeOnlyOnceItHasCrossedAndKeepsItsPlace) {
  DelayLine line(Impairment{.up_bits_per_second = 80e6, .round_trip = 20ms}.up(), 1);
  const std::size_t bytes = 1000 - netem::kHeaderBytes;  // 100 us each
  EXPECT_FALSE(line.is_brief(numbered_burst(0, 11, bytes)));
  ASSERT_TRUE(line.is_brief(numbered_burst(0, 9, bytes)));
  line.enter(Time{}, {}, Bytes(bytes));
  line.enter(Time{}, {}, numbered_burst(0, 9, bytes), {});
  line.enter(Time{}, {}, Bytes(bytes));
  std::vector<std::size_t> counts;
  const auto release = [&](Duration after) {
    line.release(
        Time{after}, [&](auto&&...) { counts.push_back(1); },
        [&](const link::Address&, const link::Burst& burst, const link::Local&) { counts.push_back(burst.count); });
    return counts;
  };
  EXPECT_THAT(release(10'950us), testing::ElementsAre(1));
  EXPECT_THAT(release(11'150us), testing::ElementsAre(1, 9, 1));
}

TEST(DelayLine, WhatCannotHaveCrossedYetWaitsInTheSocketAndComesInOrder) {
  Side a(at("127.0.0.1"));
  Network slow(UdpSocket::open(at("127.0.0.1")).value(), {.down_bits_per_second = 8e6, .round_trip = 20ms}, 1, {});
  std::vector<std::size_t> sizes(60);
  std::iota(sizes.begin(), sizes.end(), 100);
  a.send(slow.socket().address, numbered(sizes));
  TurnReader reader(slow, now());
  std::vector<Bytes> heard;
  for (const Time give_up = now() + 60s; heard.size() < sizes.size() && now() < give_up;) {
    reader.read(now(), [&](Time, auto&, ByteSpan bytes, auto&) { heard.push_back(to_bytes(bytes)); });
    if (slow.unread_from() == kNever) continue;
    EXPECT_LE(reader.now(), slow.unread_from());
    EXPECT_LT(slow.flush(reader.now()), kNever) << "nothing else would wake the loop";
  }
  EXPECT_EQ(heard, numbered(sizes));
}

TEST(DelayLine, WhatIsReadLateCrossesAsIfItHadBeenHeld) {
  const Impairment link{.down_bits_per_second = 8e6, .loss = 0.3, .round_trip = 20ms};
  DelayLine held(link.down(), 1), late(link.down(), 1);
  std::vector<std::pair<Time, Bytes>> of_held, of_late;
  Time now;
  const auto into = [&](auto& list) -> Deliver {
    return [&](Time time, const link::Address&, ByteSpan bytes, const link::Local&) {
      EXPECT_LE(time, now);
      list.emplace_back(time, to_bytes(bytes));
    };
  };
  for (int i = 0; i < 2000; ++i) {
    Bytes datagram(500 + i % 700, static_cast<std::uint8_t>(i));
    now = Time{(i / 40 + 1) * 40ms};
    held.enter(Time{i * 1ms}, {}, datagram);
    late.pass(now, Time{i * 1ms}, {}, datagram, {}, into(of_late));
  }
  EXPECT_GT(of_late.size(), 1300U);
  now = Time{1h};
  held.release(now, into(of_held));
  late.release(now, into(of_late));
  EXPECT_EQ(of_late, of_held);
}

}  // namespace
}  // namespace kestrel::host
