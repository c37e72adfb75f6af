#include <gmock/gmock.h>

#include <atomic>

#include "app/host/address_files.hpp"
#include "app/host/cadence.hpp"
#include "app/host/child.hpp"
#include "app/host/clock.hpp"
#include "app/host/parallel.hpp"
#include "app/host/resolver.hpp"
#include "app/host/waiter.hpp"

namespace kestrel::host {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr Time kStart{1h};

TEST(Cadence, AChildBehindATinyQueueIsNotKeptWaiting) {
  const Cadence::Turn turn{.started_at = kStart, .sent = 4, .deadline = kStart + 200us, .sleep_max = 400us};
  EXPECT_EQ(Cadence().after(turn).until, kStart + 400us);
}

TEST(Cadence, AnIdleLoopSleepsToItsDeadlineAndListens) {
  Cadence cadence;
  const auto rest = cadence.after({.started_at = kStart, .received = 1, .deadline = kStart + 300ms});
  EXPECT_EQ(rest.until, kStart + 300ms);
  EXPECT_TRUE(rest.listen);
}

TEST(Cadence, SteadyTrafficIsGatheredUntilItStops) {
  Cadence cadence;
  const auto busy = cadence.after({.started_at = kStart, .received = 10});
  EXPECT_EQ(busy.until, kStart + Cadence::kRest);
  EXPECT_FALSE(busy.listen);
  EXPECT_TRUE(cadence.after({.started_at = busy.until}).listen);
}

TEST(Cadence, AFloodShortensTheRest) {
  Cadence cadence;
  cadence.after({.started_at = kStart});
  const Time next = kStart + 1ms;
  EXPECT_LE(cadence.after({.started_at = next, .received = 4 * Cadence::kBatch}).until, next + 250us);
}

TEST(Cadence, RestsStayShortForAWhileAfterAFlood) {
  Cadence cadence;
  cadence.after({.started_at = kStart, .received = Cadence::kBatch});
  EXPECT_LT(cadence.after({.started_at = kStart + 5ms, .received = 2}).until, kStart + 5ms + Cadence::kRest);
  EXPECT_EQ(cadence.after({.started_at = kStart + 1s, .received = 2}).until, kStart + 1s + Cadence::kRest);
}

TEST(Cadence, WaitingWorkGetsNoRest) {
  EXPECT_EQ(Cadence().after({.started_at = kStart, .received = 10, .deadline = kStart}).until, kStart);
}

TEST(Cadence, ADatagramMayLieUnreadOnlyWhileAnEmulatedLinkWouldHoldIt) {
  Cadence cadence({.up_bits_per_second = 1e6, .down_bits_per_second = 1e6, .round_trip = 24ms});
  EXPECT_FALSE(cadence.after({.started_at = kStart, .deadline = kStart + 12ms}).listen);
  EXPECT_TRUE(cadence.after({.started_at = kStart, .deadline = kStart + 13ms}).listen);
  EXPECT_EQ(cadence.after({.started_at = kStart, .received = 2}).until, kStart + 12ms);
}

TEST(Resolver, RepeatsLookUpsAndKeepsTheLastGoodAnswer) {
  const auto mailbox = std::make_shared<Mailbox>();
  const link::Address literal = link::Address::v4(0x7f000001, 1), first = link::Address::v4(0x7f000002, 2),
                      second = link::Address::v4(0x7f000003, 2);
  std::optional<link::Address> truth;
  std::vector<std::string> warnings;
  Resolver resolver(
      {{"127.0.0.1", 1}, {"relay", 2}}, mailbox, [&](std::string text) { warnings.push_back(std::move(text)); },
      [&](const HostPort&) -> Result<std::vector<link::Address>> {
        if (truth) return std::vector{*truth};
        return failure(Error::Kind::not_found, "no relay");
      });
  Time time = kStart;
  const auto look_again = [&](std::optional<link::Address> answer) {
    truth = answer;
    resolver.poll(time += Resolver::kRetryEvery, true);
    Waiter waiter;
    for (const auto slot = waiter.add(mailbox->fd()); !waiter.ready(slot);) waiter.wait(kNever);
    mailbox->run();
    return resolver.take_change();
  };

  EXPECT_TRUE(resolver.take_change());
  EXPECT_FALSE(look_again(std::nullopt));
  EXPECT_FALSE(look_again(std::nullopt));
  EXPECT_THAT(warnings, ElementsAre(HasSubstr("no relay")));
  EXPECT_TRUE(look_again(first));
  EXPECT_FALSE(look_again(std::nullopt));
  EXPECT_THAT(resolver.addresses(), ElementsAre(literal, first));
  EXPECT_TRUE(look_again(second));
  EXPECT_THAT(resolver.addresses(), ElementsAre(literal, second));
}

TEST(HostPort, ReadsEveryForm) {
  for (const auto& [typed, meant] : {std::pair{"relay", "relay:7400"},
                                     {"a.b:1", "a.b:1"},
                                     {"::1", "[::1]:7400"},
                                     {"[::1]", "[::1]:7400"},
                                     {"[::1]:9", "[::1]:9"}}) {
    EXPECT_EQ(parse_host_port(typed).value().text(), meant);
  }
  for (const char* bad : {"", ":", ":1", "a:", "a:65536", "a:-1", "a b", "10.1.2", "010.1.2.3", "1.2.3.256",
                          "udp://a:1", "[::1", "a,b"}) {
    EXPECT_FALSE(parse_host_port(bad)) << bad;
  }
}

TEST(AddressFiles, KeepOnlyWholeSoundLines) {
  EXPECT_THAT(parse_addresses("kestrel addresses 1\n127.0.0.1:5\nname:1\n\xff\n127.0.0.1:74"),
              ElementsAre(link::Address::v4(0x7f000001, 5)));
  EXPECT_THAT(parse_addresses("kestrel addresses 2\n127.0.0.1:5\n"), ElementsAre());
}

TEST(Child, GivesItsLinesAndItsExitCode) {
  Child child = Child::start({.arguments = {"/bin/sh", "-c", R"(printf 'a\n%s\n' "$WORD"; exit 3)"},
                              .environment = {"WORD=$(b)"},
                              .capture_output = true})
                    .value();
  std::vector<std::string> lines;
  Waiter waiter;
  for (waiter.add(child.output_fd()); child.output_fd() >= 0;) {
    waiter.wait(kNever);
    std::ranges::move(child.read_lines(), std::back_inserter(lines));
  }
  EXPECT_THAT(lines, ElementsAre("a", "$(b)"));
  EXPECT_EQ(child.wait().code, 3);
  EXPECT_EQ(Child::start({.arguments = {"/no/such/program"}}).error().kind, Error::Kind::not_found);
}

TEST(ParallelFor, CallsEachNumberOnce) {
  std::vector<std::atomic<int>> calls(1000);
  parallel_for(calls.size(), [&](std::size_t i) { ++calls[i]; });
  EXPECT_EQ(std::count(calls.begin(), calls.end(), 1), calls.size());
}

}  // namespace
}  // namespace kestrel::host
