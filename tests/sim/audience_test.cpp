// Fleets in which machines take different versions. All times are virtual.
#include <fmt/format.h>

#include "sim/must.hpp"
#include "store/publish/publish.hpp"
#include "tests/sim/fleets.hpp"

namespace kestrel::sim {
namespace {

// Host 0 publishes. Every machine has a small common bundle, and has been running for a while.
class Mixed {
 public:
  using Patterns = std::function<std::vector<std::string>(std::uint32_t host)>;

  Mixed(Scenario scenario, const Patterns& patterns) : fleet(prepared(std::move(scenario))) {
    for (Host& host : fleet.hosts()) {
      if (host.index() == 0 || !patterns) continue;
      std::vector<std::string> only = patterns(host.index());
      only.emplace_back(RealContent::kName);
      storage(host.index()).config.only = host.config.only = bundle::as_set(only, bundle::kPatternsBytesMax).value();
    }
    EXPECT_TRUE(fleet.prime() && fleet.finish());
    fleet.run_for(5s);
  }

  bundle::SignedHead publish(const std::string& name, std::uint64_t bytes, const std::vector<std::uint32_t>& to = {},
                             std::uint32_t priority = 0) {
    publish::PublishRequest request{.path = "/" + name,
                                    .name = name,
                                    .state = storage(0).config.state,
                                    .key = Content::publisher_key(),
                                    .priority = priority};
    for (const std::uint32_t host : to) request.audience.push_back(fleet.host(host).config.name);
    std::ranges::sort(request.audience);
    write_tree(storage(0).disk, request.path, make_tree({.bytes = bytes}, random_));
    return *must(publish::publish(storage(0).disk.outside(), request)).signed_head;
  }

  // Until all who take it have it. No other machine may have begun on it.
  double seconds_for(const bundle::SignedHead& head) {
    const auto is_done = [&](const Host& host) {
      const node::NodeStatus status = host.status();
      const auto own = std::ranges::find(status.bundles, head.id(), [](const auto& it) { return it.head.id(); });
      if (host.index() > 0 && !bundle::Choice(host.config.name, {}, host.config.only).takes(head))
        return own == status.bundles.end() && status.passes_heads;
      return own != status.bundles.end() && own->phase == census::Phase::complete;
    };
    const Time began = fleet.now();
    while (!std::ranges::all_of(fleet.hosts(), is_done) && fleet.now() < began + 5min) fleet.run_for(100ms);
    return to_seconds(fleet.now() - began);
  }

  // Through the link of host 1's site.
  double bytes_in() {
    const auto& traffic = fleet.network().site(fleet.host(1).spec().site).down.traffic;
    return static_cast<double>(traffic.bytes - traffic.lost_bytes);
  }

  Simulation fleet;

 private:
  static Scenario prepared(Scenario scenario) {
    scenario.payloads = true;
    scenario.bundle = {.bytes = 20'000, .changed_percent = 10};
    return scenario;
  }
  DiskStorage& storage(std::uint32_t host) { return dynamic_cast<DiskStorage&>(fleet.host(host).storage()); }

  Random random_{1};
};

Scenario camp(int laptops) {
  return must(parse_scenario(fmt::format(R"(
    bundle = {{mb = 1}}
    site = [{{name = "camp", up_mbit = 2, down_mbit = 8, delay_ms = 297, loss_percent = 25}}]
    group = [
      {{name = "origin", role = "source", site = "hq", up_mbit = 200, down_mbit = 200, delay_ms = 1}},
      {{name = "laptop", count = {}, site = "camp", up_mbit = 50, down_mbit = 50, delay_ms = 2, loss_percent = 10}},
    ])",
                                         laptops)));
}

constexpr std::uint64_t kBytes = 12'000'000;

TEST(Audience, ASiteFetchesOneCopyOfWhatItsMembersWantAndNothingElse) {
  Mixed mixed(camp(8), [](std::uint32_t host) { return std::vector<std::string>{host % 2 == 0 ? "north" : "south"}; });
  const double before = mixed.bytes_in();
  const auto north = mixed.publish("north", kBytes), south = mixed.publish("south", kBytes);
  mixed.publish("east", kBytes);
  double seconds = mixed.seconds_for(north);
  seconds += mixed.seconds_for(south);
  EXPECT_LT(seconds, 55);
  EXPECT_LT(mixed.bytes_in() - before, 1.3 * 2 * kBytes);
}

TEST(Audience, AnUrgentTrialDoesNotWaitForAGatewayThatIsNotNamed) {
  Mixed mixed(camp(8), {});
  const double before = mixed.bytes_in();
  const auto maps = mixed.publish("maps", 2 * kBytes);
  mixed.fleet.run_for(8s);
  std::vector<std::uint32_t> members = mixed.fleet.scenario().hosts_with(Role::peer);
  std::ranges::sort(members, {}, [&](std::uint32_t host) { return mixed.fleet.host(host).tally().data_bytes_sent; });
  members.resize(3);
  const double seconds = mixed.seconds_for(mixed.publish("orders", kBytes / 3, members, 1));
  const double rest = mixed.seconds_for(maps);
  EXPECT_LT(seconds, 20);
  EXPECT_LT(seconds + rest, 60);
  EXPECT_LT(mixed.bytes_in() - before, 1.3 * 7 / 3 * kBytes);
}

TEST(Audience, NamedMachinesFindThePublisherInARestingFleet) {
  Scenario scenario = flat_fleet(1, 100, 20, 1);
  Mixed mixed(scenario, {});
  for (Host& host : mixed.fleet.hosts()) host.set_contacts({mixed.fleet.network().address(1)});
  mixed.fleet.apply({.action = Action::kill, .for_s = 150, .hosts = {0}});
  mixed.fleet.run_for(5min);
  const double seconds = mixed.seconds_for(mixed.publish("maps", 500'000, {40, 70, 100}));
  EXPECT_LT(seconds, 20);
}

TEST(Audience, NamedMachinesAndThePublisherMeetThroughTheirNats) {
  Scenario scenario = flat_fleet(2, 60, 20, 1);
  for (HostSpec& host : scenario.hosts) host.nat.kind = NatKind::ordinary;
  scenario.hosts[1].nat.kind = NatKind::none;
  Mixed mixed(scenario, {});
  mixed.fleet.run_for(3min);
  EXPECT_LT(mixed.seconds_for(mixed.publish("maps", 500'000, {10, 20, 30, 40, 50})), 30);
}

// Hosts 0 and 4 cannot connect.
Scenario behind_two_nats() {
  Scenario scenario = flat_fleet(2, 4, 20, 1);
  for (const std::uint32_t host : {0, 4}) scenario.hosts[host].nat.kind = NatKind::port_changing;
  return scenario;
}

double bytes_relayed(Simulation& fleet) {
  double bytes = 0;
  for (const Host& host : fleet.hosts() | std::views::drop(1)) bytes += host.tally().data_bytes_sent;
  return bytes;
}

TEST(Audience, ATrialCrossesTwoNatsThatChangePortsAndIsOtherwiseNotRelayed) {
  Mixed mixed(behind_two_nats(), {});
  const double before = bytes_relayed(mixed.fleet);
  EXPECT_LT(mixed.seconds_for(mixed.publish("maps", 50'000, {3})), 30);
  EXPECT_EQ(bytes_relayed(mixed.fleet), before);
  EXPECT_LT(mixed.seconds_for(mixed.publish("notes", 50'000, {4})), 30);
}

TEST(Audience, AMeteredMachineRelaysNoTrial) {
  Mixed mixed(behind_two_nats(), {});
  for (const std::uint32_t host : {1, 2, 3, 5}) mixed.fleet.host(host).set_uplinks({{1, true}});
  mixed.fleet.run_for(5s);
  const double before = mixed.fleet.host(0).tally().data_bytes_sent;
  const auto notes = mixed.publish("notes", 50'000, {4});
  mixed.fleet.run_for(2min);
  EXPECT_EQ(mixed.fleet.host(0).tally().data_bytes_sent, before);
  mixed.fleet.host(1).set_uplinks({{1, false}});
  EXPECT_LT(mixed.seconds_for(notes), 290);
}

// Each host reaches only the next.
TEST(Audience, ABundlePassesSeveralMachinesThatDoNotAskForItWhichThenRest) {
  Scenario scenario = flat_fleet(1, 4, 20, 1);
  scenario.chain = Chain::hosts;
  Mixed mixed(scenario, [](std::uint32_t host) { return std::vector<std::string>{host == 4 ? "maps" : "other"}; });
  EXPECT_LT(mixed.seconds_for(mixed.publish("maps", 3'000'000)), 290);
  mixed.fleet.run_for(3min);
  const double before = mixed.fleet.host(2).tally().control_bytes_sent;
  mixed.fleet.run_for(10min);
  EXPECT_LT(mixed.fleet.host(2).tally().control_bytes_sent - before, 20e3);
}

}  // namespace
}  // namespace kestrel::sim
