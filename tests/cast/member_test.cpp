#include "swarm/cast/member.hpp"

#include <gtest/gtest.h>

#include "tests/assemble/workbench.hpp"

namespace kestrel::cast {
namespace {

// Notes every need that reaches the caster.
struct Listener final : Outputs {
  void unicast(const link::Address& /*to*/, ByteView sealed) override {
    Bytes datagram = to_bytes(sealed);
    const Envelope envelope = Envelope::of(datagram).value_or(Envelope{});
    const auto report = Report::parse(Cipher::of_member(*suite, key, envelope.member).open(envelope, datagram));
    for (const Need& need : report.value_or(Report{}).needs) needs.insert(need.blob);
  }
  void tell(Time /*now*/, link::ConnectionId /*connection*/, const Notice& /*notice*/) override {}
  void on_announced(Time /*now*/, const link::Address& /*from*/, ByteView /*head*/, bool /*has_pass*/) override {}
  void on_heard(Time /*now*/, const link::Address& /*peer*/, ByteView /*word*/) override {}
  void submit(store::Request /*request*/) override {}

  link::EndpointConfig config;
  std::unique_ptr<link::Suite> suite = config.cryptography.suite(config);
  crypto::Secret key{1};
  std::set<Blob> needs;
};

// A relay can send only the few that it holds, which may be any of them.
TEST(Member, TellsAnIdleCasterAllItsNeedsThoughNoReportHasRoomForThem) {
  constexpr std::uint32_t kSegments = 200;
  assemble::testing::Workbench bench(kSegments);
  std::vector<store::WantedPage> lists;
  for (std::uint32_t segment = 1; segment < kSegments; ++segment)
    lists.push_back({bench.version.segments[segment], segment});
  bench.assembler.on_pages_wanted(bench.slot, lists, true);
  bench.assembler.open_ahead(bench.now, bench.slot);
  bench.feed(0, 1);

  Listener caster;
  Shedding shedding;
  Member member(bench.now, {.key = caster.key}, *caster.suite, bench.assembler, bench.slot, shedding, bench.random,
                caster);
  const Tick idle{.stage = Tick::Stage::running, .idle = true, .rate = 1e6, .gap = 50ms, .asks_below = Tick::kAsksAll};
  for (Counter counter = 0; counter < 250; ++counter, bench.now += 20ms) {
    member.receive(bench.now, {}, {link::Kind::cast_tick, 0, counter}, idle.encode());
    member.poll(bench.now, {});
  }
  EXPECT_EQ(caster.needs.size(), kSegments);
}

TEST(Member, WhoseDiskCannotTakeAllThatIsNewAsksForNothingOldUntilTheCastPauses) {
  using assemble::testing::Workbench;
  constexpr std::uint32_t kUnwritten = 2500;
  Workbench bench(kUnwritten + 2);
  Shedding shedding;
  Collector collector({}, bench.assembler, bench.slot, shedding);
  const auto asks = [&](Duration later) {
    Report report;
    collector.settle(bench.now += later, 0, false);
    collector.add_runs(report);
    return !report.runs.empty();
  };
  for (std::uint32_t segment = 0; segment < kUnwritten; ++segment) bench.feed(segment, Workbench::kSymbols + 2);
  EXPECT_FALSE(asks(0s));
  for (std::uint32_t segment = 0; segment < kUnwritten; ++segment)
    bench.assembler.on_stored({bench.version.head.id(), segment});
  collector.add(bench.now, 0, {.name = Name::of({kUnwritten})}, Bytes(code::Geometry{}.symbol_bytes));
  EXPECT_FALSE(asks(100ms));
  EXPECT_TRUE(asks(2s));
}

}  // namespace
}  // namespace kestrel::cast
