// While nobody has the newest version, a relay or a broadcast serves as well as a holder of the one before.
#include "sim/faults/patching.hpp"
#include "store/records/paths.hpp"
#include "tests/sim/fleets.hpp"

namespace kestrel::sim {
namespace {

constexpr std::uint32_t kOffice = 0, kBox = 1, kRelay = 2, kLaptop = 3;

// The box has version 1, and either broadcasts it or lies beyond the relay.
struct Outage {
  explicit Outage(bool broadcasts, double laptop_start_s = 0) : trial(scenario_of(broadcasts, laptop_start_s)) {
    fleet.network().reaches = [this, broadcasts](std::uint32_t from, std::uint32_t to) {
      if (from == kOffice || to == kOffice) return true;
      return joined && (broadcasts ? from == kBox && to == kLaptop : from == kRelay || to == kRelay);
    };
    trial.begin();
    const RealContent::Truth& truth = trial.content.newest(RealContent::kName);
    first = truth.head.id();
    largest_file =
        std::ranges::max_element(truth.tree, {}, [](const auto& item) { return item.second.bytes.size(); })->first;
    const auto address = [&](std::uint32_t host) { return fleet.network().address(host); };
    fleet.host(kRelay).set_contacts({address(kBox)});
    fleet.host(kLaptop).set_contacts({address(kOffice), address(kRelay)});
    fleet.run_for(40s);
    Random random(1);
    EXPECT_TRUE(trial.publish(kOffice, RealContent::kName, make_tree(fleet.scenario().bundle, random)));
    fleet.run_for(2s);
    fleet.apply({.action = Action::kill, .hosts = {kOffice}});
    fleet.apply({.action = Action::kill, .for_s = 1, .hosts = {kRelay}});
    joined = true;
  }
  static Scenario scenario_of(bool broadcasts, double laptop_start_s) {
    Scenario scenario = flat_fleet(1, 3, 4, 3);
    scenario.payloads = true;
    scenario.bundle.files = 4;
    scenario.hosts[kRelay].role = Role::relay;
    scenario.hosts[kLaptop].start_s = laptop_start_s;
    if (broadcasts) scenario.multicast = Multicast::routed, scenario.hosts[kBox].broadcast_mbit = 2;
    return scenario;
  }

  Trial trial;
  Simulation& fleet = trial.fleet;
  bundle::VersionId first{};
  std::string largest_file;
  bool joined = false;
};

TEST(PassedOnVersions, RepairTheInstalledOne) {
  for (const bool broadcasts : {false, true}) {
    Outage outage(broadcasts);
    ASSERT_TRUE(outage.trial.checker(kLaptop).finished(outage.first));
    MemoryDisk& disk = outage.trial.storage(kLaptop).disk;
    const std::string path = disk::join("/out", RealContent::kName) + outage.largest_file;
    outage.trial.checker(kLaptop).excuse_discards();
    ASSERT_TRUE(disk.remove(path));
    EXPECT_TRUE(outage.fleet.run_until(outage.fleet.now() + 5min, [&] { return disk.stat(path).has_value(); }))
        << broadcasts;
    EXPECT_THAT(outage.trial.history.violations(), testing::IsEmpty());
  }
}

TEST(PassedOnVersions, AreTakenByAListenerThatHasHeardOfANewerOne) {
  Outage outage(true, 40.5);
  ASSERT_EQ(outage.fleet.host(kLaptop).status().bundles.at(0).head->number, 2);
  const auto has_first = [&] { return outage.trial.checker(kLaptop).finished(outage.first); };
  EXPECT_TRUE(outage.fleet.run_until(outage.fleet.now() + 2min, has_first));
  EXPECT_THAT(outage.trial.history.violations(), testing::IsEmpty());
}

// Notes that the peer has turned to version 1.
struct FallBacks final : Tap {
  void on_request(Time /*now*/, Host& /*host*/, store::Request& request) override {
    count += std::holds_alternative<store::FallBack>(request) ? 1 : 0;
  }
  int count = 0;
};

TEST(PassedOnVersions, MakeWayForAnUrgentOneThatComesBack) {
  for (const bool broadcasts : {false, true}) {
    Scenario scenario = Outage::scenario_of(broadcasts, 31);
    scenario.hosts[kBox].link.up_mbit = 0.5;
    scenario.hosts[kRelay].link.up_mbit = 0.8;
    if (broadcasts) scenario.hosts[kBox].broadcast_mbit = 0.08, scenario.hosts[kOffice].broadcast_mbit = 3;
    FallBacks fall_backs;
    Trial trial(scenario);
    Simulation& fleet = trial.fleet;
    fleet.host(kLaptop).taps.push_back(&fall_backs);
    trial.begin();
    fleet.host(kLaptop).set_contacts({fleet.network().address(kRelay)});
    fleet.run_for(30s);
    fleet.apply({.action = Action::set, .hosts = {kBox}, .to = {{&LinkSpec::down_mbit, 0.1}}});
    fleet.network().reaches = [&](std::uint32_t from, std::uint32_t to) {
      return broadcasts ? to == kLaptop : from == kRelay || to == kRelay;
    };
    const bundle::VersionId first = trial.content.newest(RealContent::kName).head.id();
    Random random(1);
    trial.storage(kOffice).set_time(fleet.now());
    ASSERT_TRUE(
        trial.content.publish(trial.storage(kOffice), RealContent::kName, make_tree(scenario.bundle, random), {}, 9));
    const bundle::VersionId urgent = trial.content.newest(RealContent::kName).head.id();
    fleet.run_for(5s);
    fleet.host(kOffice).kill(fleet.now());
    ASSERT_TRUE(fleet.run_until(fleet.now() + 2min, [&] { return fall_backs.count > 0; })) << broadcasts;
    fleet.host(kOffice).start_at(fleet.now() + 15s);
    const Checker& laptop = trial.checker(kLaptop);
    fleet.run_until(fleet.now() + 3min, [&] { return laptop.finished(first) || laptop.finished(urgent); });
    EXPECT_TRUE(laptop.complete(urgent)) << broadcasts;
  }
}

}  // namespace
}  // namespace kestrel::sim
