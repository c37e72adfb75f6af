// Boxes that store nothing pass on bundles that are many times their memory.
#include "sim/faults/patching.hpp"
#include "sim/must.hpp"
#include "tests/sim/camp.hpp"

namespace kestrel::sim {
namespace {

constexpr double kMb = 8, kRelayMb = 2.5;

// The source reaches only the first relay, and the laptops, which come last, only the last one.
struct Line {
  Line(std::uint32_t relays, std::uint32_t laptops, const std::function<void(Scenario&)>& vary = {})
      : trial(scenario_of(relays, laptops, vary)), laptop(relays + 1) {
    fleet.network().reaches = [relays](std::uint32_t from, std::uint32_t to) {
      const auto [near, far] = std::minmax(from, to);
      return near == relays || (near < relays && far == near + 1);
    };
    trial.begin();
    for (std::uint32_t host = 1; host < fleet.hosts().size(); ++host)
      fleet.host(host).set_contacts({fleet.network().address(std::min(host - 1, relays))});
  }
  static Scenario scenario_of(std::uint32_t relays, std::uint32_t laptops, const std::function<void(Scenario&)>& vary) {
    Scenario scenario = flat_fleet(1, 0, 4, kMb);
    const LinkSpec link = scenario.hosts[0].link;
    LinkSpec wide = link;
    wide.up_mbit *= laptops;
    scenario.add_hosts(relays, {.group = "box", .role = Role::relay, .link = wide, .relay_mb = kRelayMb});
    scenario.add_hosts(laptops, {.group = "laptop", .link = link});
    scenario.bundle.files = 4;
    if (vary) vary(scenario);
    return scenario;
  }
  // As a multiple of what one copy takes.
  double copies_into(std::uint32_t host) {
    return static_cast<double>(fleet.network().access(host).down.traffic.bytes) * 0.7 / (kMb * 1e6);
  }

  Trial trial;
  Simulation& fleet = trial.fleet;
  std::uint32_t laptop;
};

TEST(Relays, InALineCarryOneCopyAndAddSeconds) {
  Line line(3, 1);
  expect_settles(line.trial);
  EXPECT_LT(summarise(line.fleet)["last_over_bound"], 1.4);
  for (const std::uint32_t relay : {1, 2, 3}) {
    EXPECT_LT(line.copies_into(relay), 1.25);
    EXPECT_THAT(line.trial.storage(relay).disk.files("/out/bundle"), testing::IsEmpty());
  }
}

TEST(Relays, KeepUpWithLinksOnWhichASegmentTakesAMillisecond) {
  Line line(1, 1, [](Scenario& scenario) {
    for (HostSpec& host : scenario.hosts) host.link = {.up_mbit = 1000, .down_mbit = 1000, .delay_ms = 0.2};
  });
  expect_settles(line.trial);
  EXPECT_LT(summarise(line.fleet)["last_s"], 5);
}

TEST(Relays, FetchOneCopyForLaptopsThatCannotReachEachOther) {
  Line line(1, 3);
  expect_settles(line.trial);
  EXPECT_LT(line.copies_into(1), 1.25);
}

TEST(Relays, ShareTheirMemoryAmongEquallyUrgentBundles) {
  constexpr std::uint32_t kBundles = 5;
  const auto name_of = [](std::uint32_t number) { return fmt::format("maps{}", number); };
  Line line(1, kBundles, [&](Scenario& scenario) {
    scenario.hosts[0].link.up_mbit *= kBundles;
    scenario.hosts[1].link.down_mbit *= kBundles;
    scenario.hosts[1].relay_mb = 1.5;
    for (std::uint32_t number = 0; number < kBundles; ++number) scenario.hosts[2 + number].only = {name_of(number)};
  });
  Random random(1);
  for (std::uint32_t number = 0; number < kBundles; ++number)
    ASSERT_TRUE(line.trial.publish(0, name_of(number), make_tree(line.fleet.scenario().bundle, random)));
  const auto copies = std::views::iota(line.laptop, line.laptop + kBundles) |
                      std::views::transform([&](std::uint32_t host) { return line.copies_into(host); });
  ASSERT_TRUE(line.fleet.run_until(line.fleet.now() + 5min, [&] { return std::ranges::max(copies) > 0.9; }));
  EXPECT_GT(std::ranges::min(copies), 0.3);
}

TEST(Relays, FetchAgainOnlyWhatALateLaptopHasMissed) {
  Line line(1, 2, [](Scenario& scenario) { scenario.hosts.back().start_s = 14; });
  expect_settles(line.trial);
  EXPECT_THAT(line.copies_into(1), testing::AllOf(testing::Gt(1.2), testing::Lt(1.8)));
}

TEST(Relays, CarryOnAfterAPowerCutFromWhatTheLaptopHolds) {
  Line line(2, 1);
  line.fleet.run_for(14s);
  line.fleet.apply({.action = Action::power, .for_s = 1, .hosts = {1, 2}});
  expect_settles(line.trial);
  EXPECT_LT(line.copies_into(1), 1.35);
  EXPECT_LT(line.copies_into(line.laptop), 1.25);
}

TEST(Relays, PassOnAPatchAndNoMore) {
  Line line(2, 1);
  expect_settles(line.trial);
  line.fleet.network().start_clock(line.fleet.now());
  Random random(1);
  ASSERT_TRUE(line.trial.publish(0, RealContent::kName,
                                 sprinkled(line.trial.content.newest(RealContent::kName).tree, random, 50'000, 20)));
  expect_settles(line.trial);
  EXPECT_LT(line.copies_into(1), 0.05);
}

TEST(Relays, GoOnWithAPatchAfterAPauseOrAnOutage) {
  for (const bool pause : {true, false}) {
    Line line(1, 1);
    expect_settles(line.trial);
    line.fleet.network().start_clock(line.fleet.now());
    Random random(1);
    ASSERT_TRUE(line.trial.publish(0, RealContent::kName,
                                   sprinkled(line.trial.content.newest(RealContent::kName).tree, random, 2000, 300)));
    ASSERT_TRUE(line.fleet.run_until(line.fleet.now() + 1min, [&] { return line.copies_into(line.laptop) > 0.05; }));
    pause ? steer(line.fleet, line.laptop, {.paused = true})
          : line.fleet.apply({.action = Action::cut, .for_s = 25, .hosts = {0}});
    line.fleet.run_for(25s);
    steer(line.fleet, line.laptop, {});
    expect_settles(line.trial);
    EXPECT_LT(line.copies_into(line.laptop), 0.4) << (pause ? "pause" : "outage");
  }
}

TEST(Relays, PassOnTheLastWholeVersionWhileNobodyHasTheNewest) {
  // The first box is an ordinary one, and the laptop is late.
  Line line(3, 1, [](Scenario& scenario) {
    scenario.bundle.bytes /= 2;
    scenario.hosts[1].role = Role::peer;
    for (HostSpec& host : std::span(scenario.hosts).subspan(2)) host.start_s = 40;
  });
  const bundle::VersionId first = line.trial.content.newest(RealContent::kName).head.id();
  line.fleet.run_for(30s);
  Random random(1);
  ASSERT_TRUE(line.trial.publish(0, RealContent::kName, make_tree(line.fleet.scenario().bundle, random)));
  line.fleet.run_for(3s);
  line.fleet.apply({.action = Action::kill, .for_s = 100, .hosts = {0}});
  EXPECT_TRUE(
      line.fleet.run_until(line.fleet.now() + 90s, [&] { return line.trial.checker(line.laptop).holds(first); }));
  expect_settles(line.trial);
}

TEST(Relays, GoOnWithTheLastWholeVersionAfterAnOutage) {
  Line line(2, 1, [](Scenario& scenario) {
    scenario.bundle.bytes /= 2;
    scenario.hosts[1].role = Role::peer;
    for (HostSpec& host : std::span(scenario.hosts).subspan(2)) host.start_s = 40;
  });
  const bundle::VersionId first = line.trial.content.newest(RealContent::kName).head.id();
  const auto has_first = [&] { return line.trial.checker(line.laptop).holds(first); };
  line.fleet.run_for(30s);
  Random random(1);
  ASSERT_TRUE(line.trial.publish(0, RealContent::kName, make_tree(line.fleet.scenario().bundle, random)));
  line.fleet.run_for(3s);
  line.fleet.apply({.action = Action::kill, .hosts = {0}});
  ASSERT_TRUE(line.fleet.run_until(line.fleet.now() + 90s, [&] { return line.copies_into(line.laptop) > 0.15; }));
  line.fleet.apply({.action = Action::cut, .for_s = 40, .hosts = {1}});
  ASSERT_FALSE(line.fleet.run_until(line.fleet.now() + 40s, has_first));
  EXPECT_TRUE(line.fleet.run_until(line.fleet.now() + 3min, has_first));
}

TEST(Relays, PassOnCompressedSegmentsAndTheirListsOfChunks) {
  Line line(1, 1, [](Scenario& scenario) { scenario.bundle.compressible_percent = 70; });
  expect_settles(line.trial);
  line.fleet.host(line.laptop).kill(line.fleet.now());
  Random random(1);
  for (int version = 0; version < 3; ++version) {  // so that the latest patch is of no use
    ASSERT_TRUE(line.trial.publish(0, RealContent::kName,
                                   sprinkled(line.trial.content.newest(RealContent::kName).tree, random, 400'000, 20)));
    line.fleet.run_for(3s);
  }
  line.fleet.network().start_clock(line.fleet.now());
  line.fleet.host(line.laptop).start_at(line.fleet.now());
  expect_settles(line.trial);
  EXPECT_LT(line.copies_into(line.laptop), 0.15);
}

// The laptop asks for each list while its segment is still on the way, and orders for other bundles fill the memory.
TEST(Relays, KeepASegmentForItsListOfChunksThoughTheirMemoryIsFull) {
  Line line(1, 1, [](Scenario& scenario) {
    scenario.bundle.bytes = 900'000;
    scenario.bundle.segment_groups = 1;
    scenario.hosts[0].link.up_mbit = 0.5;
    scenario.hosts[1].relay_mb = 0.5;
  });
  expect_settles(line.trial);
  for (const std::uint32_t host : {1U, line.laptop}) line.fleet.host(host).kill(line.fleet.now());
  RealContent& content = line.trial.content;
  Random random(1);
  for (int version = 0; version < 3; ++version) {  // so that the latest patch is of no use
    must(content.publish(line.trial.storage(0), RealContent::kName,
                         sprinkled(content.newest(RealContent::kName).tree, random, 40'000, 20), {}, 1));
  }
  for (const char* name : {"maps", "forms", "orders"})
    ASSERT_TRUE(line.trial.publish(0, name, make_tree(line.fleet.scenario().bundle, random)));
  for (const std::uint32_t host : {1U, line.laptop}) line.fleet.host(host).start_at(line.fleet.now());
  expect_settles(line.trial);
}

TEST(Relays, ServeALateMemberOfTheirCast) {
  Line line(1, 5, [](Scenario& scenario) {
    scenario.multicast = Multicast::site;
    scenario.sites.push_back({.name = "camp", .family = "camp", .link = {.delay_ms = 50, .medium_mbit = 6}});
    for (HostSpec& host : std::span(scenario.hosts).subspan(1)) {
      host.site = 1;
      host.link.delay_ms = 2;
      host.link.wired = host.role == Role::relay;
      if (host.role == Role::peer) host.link.down_mbit = 50;
    }
    scenario.hosts.back().start_s = 14;
  });
  expect_settles(line.trial, 70s);
  const node::PacketCounts packets = line.fleet.host(line.laptop).status().bundles.at(0).packets;
  EXPECT_GT(packets.cast, packets.received / 2);
}

TEST(Relays, DoNotKeepALaptopFromAVersionThatCanBeHad) {
  // Host 1 is an ordinary box, behind which stand two relays. The first laptop stays on the first version.
  Line line(3, 2, [](Scenario& scenario) {
    scenario.bundle.bytes /= 4;
    scenario.hosts[1].role = Role::peer;
    scenario.hosts.back().start_s = 70;
  });
  const bundle::VersionId first = line.trial.content.newest(RealContent::kName).head.id();
  line.fleet.run_for(25s);
  line.fleet.apply({.action = Action::kill, .for_s = 40, .hosts = {line.laptop}});
  Random random(1);
  for (const Duration spreads : {30s, 3s}) {
    ASSERT_TRUE(line.trial.publish(0, RealContent::kName, make_tree(line.fleet.scenario().bundle, random)));
    line.fleet.run_for(spreads);
  }
  line.fleet.apply({.action = Action::kill, .hosts = {0, 1}});
  line.fleet.network().reaches = [](std::uint32_t, std::uint32_t) { return true; };
  line.fleet.host(line.laptop + 1)
      .set_contacts({line.fleet.network().address(3), line.fleet.network().address(line.laptop)});
  EXPECT_TRUE(
      line.fleet.run_until(line.fleet.now() + 2min, [&] { return line.trial.checker(line.laptop + 1).holds(first); }));
}

TEST(Relays, FetchLittleForALaptopThatDoesWithoutThem) {
  Scenario scenario = flat_fleet(1, 1, 4, kMb);
  LinkSpec trickle = scenario.hosts[0].link;
  scenario.hosts[0].link.up_mbit *= 3;
  trickle.up_mbit = 0.1;
  scenario.add_hosts(1, {.group = "box", .role = Role::relay, .link = trickle});
  Simulation fleet((scenario.payloads = true, scenario));
  ASSERT_TRUE(fleet.prime() && fleet.finish());
  EXPECT_LT(summarise(fleet)["last_over_bound"], 1.3);
  EXPECT_LT(fleet.network().access(2).down.traffic.bytes * 0.7, 0.6 * kMb * 1e6);
}

TEST(Relays, InARingForgetTheNeedsOfALaptopThatHasGone) {
  Line line(3, 1);
  line.fleet.network().reaches = [](std::uint32_t from, std::uint32_t to) { return from + to != 4 || from % 4 != 0; };
  line.fleet.run_for(5s);
  line.fleet.host(line.laptop).kill(line.fleet.now());
  line.fleet.run_for(5min);
  line.fleet.network().start_clock(line.fleet.now());
  line.fleet.run_for(5min);
  for (const std::uint32_t relay : {1, 2, 3}) EXPECT_LT(line.fleet.network().access(relay).down.traffic.bytes, 30e3);
}

}  // namespace
}  // namespace kestrel::sim
