// The sockets of casts, on loopback.
#include <gmock/gmock.h>
#include <sys/socket.h>

#include <future>

#include "app/host/clock.hpp"
#include "app/host/network.hpp"
#include "app/host/parallel.hpp"
#include "app/host/system.hpp"
#include "app/host/waiter.hpp"
#include "net/link/datagram.hpp"

namespace kestrel::host {
namespace {

const link::Address kLoopback = link::Address::v4(0x7f000001, 0);

class GroupSockets : public testing::Test {
 protected:
  GroupSockets() {
    const Groups::Settings settings{kLoopback, random_secret()};
    holder.groups().emplace(settings);
    laptop.groups().emplace(settings).listen(true);
  }

  static Network open() {
    return {UdpSocket::open(kLoopback).value(), {}, 1, [](const std::string&) {}};
  }
  void cast(int count = 1, link::Kind kind = link::Kind::cast_data) {
    const Bytes datagram(1000, static_cast<std::uint8_t>(kind));
    while (count-- > 0) holder.send(now(), holder.groups()->aim(cast::Scope::lan, kLoopback), datagram);
    holder.flush(now());
  }
  static void await(int fd) {
    Waiter waiter;
    const auto slot = waiter.add(fd);
    for (const Time give_up = now() + 60s; !waiter.ready(slot) && now() < give_up;) waiter.wait(give_up);
  }
  std::vector<Time> arrivals() {
    await(laptop.groups()->fd(0));
    std::vector<Time> times;
    laptop.receive(100, [&](Time at, const link::Address&, ByteSpan, const link::Local&) { times.push_back(at); });
    return times;
  }

  Network holder = open(), laptop = open();
};

TEST_F(GroupSockets, ACastsDatagramsKeepTheirPlacesAmongTheOthers) {
  for (int turn = 0; turn < 2; ++turn) {
    cast();
    await(laptop.groups()->fd(0));
    holder.send(now(), laptop.socket().address, Bytes{1});
    holder.flush(now());
    await(laptop.socket().fd.get());
    cast();
    const std::vector<Time> times = arrivals();
    EXPECT_EQ(times.size(), 3);
    EXPECT_TRUE(std::ranges::is_sorted(times));
  }
}

TEST_F(GroupSockets, ABusyLoopHasItsCastMadeElsewhereAndNoTickOvertakesIt) {
  if (core_count() == 1) GTEST_SKIP() << "there is no other core";
  const link::Address group = holder.groups()->aim(cast::Scope::lan, kLoopback);
  std::promise<std::thread::id> maker;
  std::promise<void> release;
  const auto write = [&, released = release.get_future().share()](const link::Slots& slots) {
    maker.set_value(std::this_thread::get_id());
    released.wait_for(10s);
    std::ranges::fill(slots[0], static_cast<std::uint8_t>(link::Kind::cast_data));
  };
  const Time later = now() + 1s;
  holder.load().busy(now());
  holder.load().add_help(1s);
  holder.send(later, kLoopback, link::Burst{1, 1, true, [](const link::Slots& slots) { slots[0][0] = 0; }});
  holder.flush(later);

  holder.send(later, group, link::Burst{1, 100, true, write});
  holder.send(later, group, Bytes{static_cast<std::uint8_t>(link::Kind::cast_tick)});
  holder.flush(later);
  EXPECT_NE(maker.get_future().get(), std::this_thread::get_id());
  release.set_value();
  std::vector<std::size_t> sizes;
  for (const Time give_up = now() + 60s; sizes.size() < 2 && now() < give_up;)
    laptop.receive(100, [&](Time, auto&, ByteSpan bytes, auto&) { sizes.push_back(bytes.size()); });
  EXPECT_THAT(sizes, testing::ElementsAre(100, 1));
}

// Loopback hands a segmented send on whole, so a read shows how it was sent.
TEST_F(GroupSockets, DataPassesThroughTheKernelAsOneButATrainDoesNot) {
  const auto bytes_of_next_read = [&] {
    await(laptop.groups()->fd(0));
    return ::recv(laptop.groups()->fd(0), nullptr, 0, MSG_TRUNC);
  };
  cast(20);
  EXPECT_EQ(bytes_of_next_read(), 20'000);
  cast(20, link::Kind::cast_probe);
  EXPECT_EQ(bytes_of_next_read(), 1000);
}

TEST_F(GroupSockets, WhatTheirBufferDropsStaysCounted) {
  constexpr int kLeast = 1;
  ::setsockopt(laptop.groups()->fd(0), SOL_SOCKET, SO_RCVBUF, &kLeast, sizeof kLeast);
  for (const Time give_up = now() + 60s; laptop.drops() == 0 && now() < give_up;) cast();
  laptop.groups()->listen(false);
  EXPECT_LT(laptop.groups()->fd(0), 0);
  EXPECT_GT(laptop.drops(), 0);
}

TEST_F(GroupSockets, ASilentGroupIsJoinedAnewEverMoreRarelyAndSoonAfterItHasBeenHeard) {
  GroupInlet inlet(UdpSocket::open(holder.groups()->aim(cast::Scope::lan, kLoopback), Sharing::shared).value());
  Time time = inlet.poll(Time{});
  EXPECT_EQ(time - Time{}, GroupInlet::kFirstSilenceMax);
  for (int i = 0; i < 10; ++i) time = inlet.poll(time);
  EXPECT_EQ(inlet.poll(time) - time, GroupInlet::kSilenceMax);
  cast();
  await(inlet.socket().fd.get());
  inlet.receiver().receive(1, [](auto&&...) {});
  EXPECT_EQ(inlet.poll(time) - time, GroupInlet::kPauseMax);
}

}  // namespace
}  // namespace kestrel::host
