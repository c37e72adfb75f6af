// Casts beyond the LAN: camps under one satellite beam, with a way back or with none. All times are virtual.

#include <gtest/gtest-spi.h>

#include "sim/faults/patching.hpp"
#include "tests/sim/channel.hpp"

namespace kestrel::sim {
namespace {

constexpr double kBeamMbit = 8;

// The source is host 0. Each camp loses 30% at its dish.
Scenario beam(std::uint32_t camps, std::uint32_t laptops, double mb) {
  Scenario scenario{.multicast = Multicast::routed, .bundle = {.bytes = static_cast<std::uint64_t>(mb * 1e6)}};
  scenario.sites[0] = {.name = "hq", .link = {.up_mbit = kBeamMbit, .down_mbit = kBeamMbit}};
  const LinkSpec lan{.up_mbit = 100, .down_mbit = 100, .delay_ms = 1};
  scenario.add_hosts(1, {.group = "source", .role = Role::source, .link = lan});
  for (std::uint32_t camp = 1; camp <= camps; ++camp) {
    scenario.sites.push_back({.name = "camp" + std::to_string(camp),
                              .link = {.up_mbit = 0.3, .down_mbit = 20, .delay_ms = 300, .loss_percent = 30}});
    scenario.add_hosts(laptops, {.group = "laptop" + std::to_string(camp), .site = camp, .link = lan});
  }
  return scenario;
}

// With real bytes, since the broadcaster reads the index.
Scenario one_way(std::uint32_t camps, std::uint32_t laptops, double mb) {
  Scenario scenario = beam(camps, laptops, mb);
  scenario.payloads = true;
  scenario.hosts[0].broadcast_mbit = kBeamMbit;
  for (SiteSpec& site : std::span(scenario.sites).subspan(1)) site.link.one_way = site.lan = true;
  return scenario;
}

double beam_s(const Scenario& scenario) { return static_cast<double>(scenario.bundle.bytes) * 8e-6 / kBeamMbit / 0.7; }

TEST(Beam, IsUsedOnceAndOnlyGatewaysReport) {
  const Scenario scenario = beam(6, 3, 20);
  Simulation fleet(scenario);
  ASSERT_TRUE(fleet.prime());
  fleet.run_for(20s);
  EXPECT_THAT(fleet.host(0).status().bundles.at(0).cast_members, testing::AllOf(testing::Ge(6), testing::Le(12)));
  ASSERT_TRUE(fleet.finish());
  EXPECT_LT(summarise(fleet)["last_s"], 1.45 * beam_s(scenario));
}

TEST(Beam, ThatIsNotDeliveredCostsLittle) {
  Scenario scenario = beam(2, 2, 10);
  for (SiteSpec& site : scenario.sites) site.link.multicast_loss_percent = 100;
  const double with = last_s(scenario);
  scenario.casts = false;
  EXPECT_LT(with, last_s(scenario) + 5);
}

TEST(Broadcast, FitsTheMtuOfItsInterface) {
  Scenario scenario = one_way(2, 1, 2);
  scenario.hosts[0].link.mtu = 1280;
  scenario.deadline_s = 10 * beam_s(scenario);
  EXPECT_LT(last_s(scenario), 5 * beam_s(scenario));
}

TEST(Broadcast, IsNotSlicedWhereItsPacketsFit) {
  Scenario scenario = one_way(2, 1, 2);
  const double usual = last_s(scenario);
  scenario.hosts[0].link.mtu = 1450;
  EXPECT_LT(last_s(scenario), 1.1 * usual);
}

TEST(Broadcast, GivesSitesThatCannotAnswerTheHeadTheIndexAndTheData) {
  Scenario scenario = one_way(3, 1, 6);
  scenario.bundle.files = 3000;  // so that the index has several pages
  scenario.bundle.compressible_percent = 30;
  const Json result = run_to_end(scenario);
  EXPECT_EQ(result["segments_failed"], 0);
  EXPECT_LT(result["last_s"], 3.5 * beam_s(scenario));
}

TEST(Broadcast, TakesEachSiteNoLongerThanItsOwnLossRequires) {
  for (const double loss_percent : {0, 30, 50}) {
    Scenario scenario = one_way(1, 1, 12);
    scenario.sites[1].link.loss_percent = loss_percent;
    EXPECT_LT(last_s(scenario), 1.3 * beam_s(scenario) * 70 / (100 - loss_percent)) << loss_percent;
  }
}

// The simulator's clocks start at midnight.
TEST(Broadcast, WaitsForItsHours) {
  Simulation fleet(one_way(1, 1, 1));
  fleet.host(0).config.options = {{trust::Knob::hours, {trust::Hours{2, 720}.number()}}};
  ASSERT_TRUE(fleet.prime());
  fleet.run_for(20s);
  ASSERT_EQ(fleet.host(0).status().passage.wait, census::Passage::Wait::hours);
  EXPECT_EQ(fleet.host(1).share(), 0);
  EXPECT_TRUE(fleet.finish());
}

TEST(Broadcast, LosesToAFadeOrARestartOnlyTheTimeThatItLasted) {
  constexpr double kGapS = 4, kRoundAndRestartS = 2.5;
  Scenario scenario = one_way(1, 1, 12);
  const double undisturbed_s = last_s(scenario);
  for (EventSpec event :
       {EventSpec{.action = Action::cut, .hosts = {1}}, EventSpec{.action = Action::kill, .hosts = {0}},
        EventSpec{.action = Action::power, .hosts = {1}}}) {
    event.at_s = 9;
    event.for_s = kGapS;
    scenario.events = {event};
    EXPECT_THAT(last_s(scenario) - undisturbed_s, testing::DoubleNear(kGapS, kRoundAndRestartS));
  }
}

TEST(Broadcast, OfANewVersionTakesThePlaceOfOneThatIsNearlyHere) {
  const Scenario scenario = one_way(1, 1, 3);
  Simulation fleet(scenario);
  ASSERT_TRUE(fleet.prime());
  const auto is_nearly_here = [&] {
    return fleet.host(1).tally().packets.innovative * scenario.bundle.geometry.symbol_bytes > 2'400'000;
  };
  ASSERT_TRUE(fleet.run_until(fleet.now() + 1min, is_nearly_here));
  fleet.publish();
  EXPECT_TRUE(fleet.finish());
}

// Counts the packets that go to the disk unexamined, and the segments that are read back.
class SpoolWatch final : public Tap {
 public:
  void on_request(Time /*now*/, Host& /*host*/, store::Request& request) override {
    if (const auto* save = std::get_if<store::SavePackets>(&request); save != nullptr && save->spooled)
      spooled += static_cast<double>(save->packets.size());
    recalls += std::holds_alternative<store::Recall>(request) ? 1 : 0;
  }

  double spooled = 0, recalls = 0;
};

TEST(Broadcast, OfMoreThanFitsInMemoryWaitsOnTheDiskAndSurvivesAPowerCut) {
  Scenario scenario = one_way(1, 1, 300);
  scenario.payloads = false;
  scenario.deadline_s = 1000;
  Simulation fleet(scenario);
  SpoolWatch disk;
  fleet.host(1).taps.push_back(&disk);
  ASSERT_TRUE(fleet.prime());
  fleet.run_for(300s);
  const node::BundleStatus before = fleet.host(1).status().bundles.at(0);
  EXPECT_GT(before.saved_bytes, 190e6);
  fleet.apply({.action = Action::power, .for_s = 30, .hosts = {1}});
  fleet.run_for(32s);
  EXPECT_GE(fleet.host(1).status().bundles.at(0).saved_bytes, before.saved_bytes);
  ASSERT_TRUE(fleet.finish());
  EXPECT_LT(summarise(fleet)["last_s"], 30 + 1.25 * beam_s(scenario));
  EXPECT_GT(disk.spooled * 1376, 200e6);
  EXPECT_LT(disk.recalls, 1.5 * before.head->segment_count);
}

// One pass gives each laptop 60% of what it needs, and one alone takes two passes.
// The other bundle is published again more often than a pass of either lasts. It is the more urgent one.
TEST(Broadcast, GivesEachBundleItsTurnHoweverOftenAnotherIsPublished) {
  for (const std::uint64_t bytes : {2'000, 200'000}) {
    Scenario scenario = one_way(1, 1, 0.4);
    scenario.hosts[0].broadcast_mbit = 0.8;
    Trial trial(scenario);
    trial.begin();
    Random random(bytes);
    ASSERT_TRUE(trial.publish(0, "maps", make_tree({.bytes = 500'000}, random)));
    for (int version = 0; version < 20; ++version) {
      trial.storage(0).set_time(trial.fleet.now());
      ASSERT_TRUE(trial.content.publish(trial.storage(0), "records", make_tree({.bytes = bytes}, random), {}, 1));
      trial.fleet.run_for(bytes > 100'000 ? 3s : 5s);
    }
    for (const char* name : {RealContent::kName, "maps"})
      EXPECT_TRUE(trial.checker(1).complete(trial.content.newest(name).head.id())) << name << " beside " << bytes;
    expect_settles(trial);
  }
}

TEST(Broadcast, SendsTheFirstCorrectionOfItsLargestBundleAtOnce) {
  Scenario scenario = one_way(1, 1, 0.1);
  scenario.hosts[0].broadcast_mbit = 0.8;
  Trial trial(scenario);
  trial.begin();
  Random random(1);
  FileTree records = make_tree({.bytes = 3'100'000}, random);
  const auto arrives_within = [&](Duration limit) {
    trial.storage(0).set_time(trial.fleet.now());
    EXPECT_TRUE(trial.content.publish(trial.storage(0), "records", records, {}, 9));
    const bundle::VersionId version = trial.content.newest("records").head.id();
    trial.fleet.run_for(limit);
    return trial.checker(1).complete(version);
  };
  for (const char* name : {"maps", "tiles"})
    ASSERT_TRUE(trial.publish(0, name, make_tree({.bytes = 3'000'000}, random)));
  arrives_within(70s);
  records = make_tree({.bytes = 20'000}, random);
  EXPECT_TRUE(arrives_within(15s));
}

TEST(Broadcast, GivesAWholeVersionThoughEachIsCorrectedBeforeACopyHasBeenHeard) {
  Scenario scenario = one_way(1, 1, 3);
  scenario.hosts[0].broadcast_mbit = 2;
  Trial trial(scenario);
  trial.begin();
  FileTree tree = trial.content.first();
  const auto is_whole = [&] { return trial.checker(1).complete(trial.content.newest(RealContent::kName).head.id()); };
  for (int corrections = 0; !trial.fleet.run_until(trial.fleet.now() + 11s, is_whole); ++corrections) {
    ASSERT_LT(corrections, 3);
    ++tree.at("").bytes.at(1'000'000);
    ASSERT_TRUE(trial.publish(0, RealContent::kName, tree));
  }
  expect_settles(trial);
}

TEST(Broadcast, SendsACorrectionOfMoreSegmentsThanAlternate) {
  Scenario scenario = one_way(1, 1, 8);
  scenario.bundle.geometry.symbol_bytes = 1152;  // which makes enough segments
  scenario.hosts[0].broadcast_mbit = 4;
  Trial trial(scenario);
  trial.begin();
  trial.fleet.run_for(5s);
  FileTree tree = trial.content.first();
  for (std::size_t at = 0; at < scenario.bundle.bytes; at += 330'000) ++tree.at("").bytes.at(at);
  ASSERT_TRUE(trial.publish(0, RealContent::kName, tree));
  ASSERT_GT(trial.content.newest(RealContent::kName).head->segment_count, 48);
  expect_settles(trial);
}

TEST(Broadcast, TakesThePlaceOfAPatchWhoseLinkHasFailed) {
  Scenario scenario = one_way(1, 1, 2);
  scenario.hosts[0].broadcast_mbit = 1;
  scenario.hosts[0].up_cap_mbit = 1.5;
  scenario.sites[1].link.one_way = false;
  Trial trial(scenario);
  trial.begin();
  expect_settles(trial);
  Random random(1);
  ASSERT_TRUE(trial.publish(0, RealContent::kName, sprinkled(trial.content.first(), random, 2000, 400)));
  trial.fleet.run_for(5s);
  trial.fleet.apply({.action = Action::set, .sites = {1}, .to = {{&LinkSpec::one_way, 1}}});
  expect_settles(trial, 2min);
}

// Its segments have begun in narrow symbols, which no broadcast has.
TEST(Broadcast, FinishesADownloadThatANarrowPathHasBegun) {
  Scenario scenario = one_way(1, 1, 2);
  scenario.hosts[0].broadcast_mbit = 2;
  scenario.hosts[1].link.mtu = 1280;
  scenario.sites[1].link = {.up_mbit = 1, .down_mbit = 3, .delay_ms = 50, .multicast_loss_percent = 100};
  Trial trial(scenario);
  trial.begin();
  ASSERT_TRUE(trial.fleet.run_until(trial.fleet.now() + 2min, [&] { return trial.fleet.host(1).share() > 0.3; }));
  trial.fleet.apply({.action = Action::set, .sites = {1}, .to = {{&LinkSpec::one_way, 1}}});
  trial.fleet.apply({.action = Action::cut, .for_s = 5, .hosts = {1}});
  trial.fleet.apply({.action = Action::set, .hosts = {1}, .to = {{&LinkSpec::mtu, 1500}}});
  trial.fleet.apply({.action = Action::set,
                     .sites = {1},
                     .to = {{&LinkSpec::multicast_loss_percent, 30}, {&LinkSpec::down_mbit, 20}}});
  expect_settles(trial, 1min);
}

// A broadcaster with sixty small bundles, and a listener that starts with it.
struct PastOfABroadcast {
  explicit PastOfABroadcast(bool withdrawn) {
    trial.begin();
    trial.fleet.apply({.action = Action::kill, .for_s = 5, .hosts = {1}});
    Random random(1);
    for (int day = 0; day < 60; ++day) {
      const std::string name = fmt::format("day{}", day);
      EXPECT_TRUE(trial.publish(0, name, make_tree({.bytes = 1000}, random)));
      EXPECT_TRUE(!withdrawn || trial.publish(0, name, {}));
    }
    trial.fleet.apply({.action = Action::kill, .for_s = 5, .hosts = {0}});
    trial.fleet.run_for(6s);
  }
  bool brings(const std::string& name, Duration limit) {
    const bundle::VersionId version = trial.content.newest(name).head.id();
    return trial.fleet.run_until(trial.fleet.now() + limit, [&] { return trial.checker(1).complete(version); });
  }

  Trial trial{one_way(1, 1, 2)};
};

TEST(Broadcast, IsNotHeldUpByWithdrawalsAndTellsOfANewOneAtOnce) {
  PastOfABroadcast past(/*withdrawn=*/true);
  EXPECT_TRUE(past.brings(RealContent::kName, 10s));
  ASSERT_TRUE(past.trial.publish(0, RealContent::kName, {}));
  EXPECT_TRUE(past.brings(RealContent::kName, 6s));
  expect_settles(past.trial, 3min);
}

// A known issue: no pass is shorter than 2 s.
TEST(Broadcast, IsStillHeldUpByManySmallBundles) {
  const bool brings = PastOfABroadcast(/*withdrawn=*/false).brings(RealContent::kName, 30s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(brings), "brings");
}

TEST(Broadcast, GoesOnWithTheLastWholeVersionWhileTheNewestCannotBeHad) {
  Scenario scenario = one_way(1, 1, 1);
  scenario.hosts[1].start_s = 20;
  scenario.add_hosts(1, {.group = "box", .link = scenario.hosts[0].link, .broadcast_mbit = 1});
  scenario.hosts[0].broadcast_mbit = 0;
  scenario.hosts[0].link.up_mbit = 2;
  Trial trial(scenario);
  trial.begin();
  const bundle::VersionId first = trial.content.newest(RealContent::kName).head.id();
  trial.fleet.run_for(12s);
  Random random(1);
  ASSERT_TRUE(trial.publish(0, RealContent::kName, make_tree(scenario.bundle, random)));
  trial.fleet.run_for(2s);
  trial.fleet.apply({.action = Action::kill, .for_s = 60, .hosts = {0}});
  EXPECT_TRUE(trial.fleet.run_until(trial.fleet.now() + 50s, [&] { return trial.checker(1).holds(first); }));
  expect_settles(trial);
}

TEST(Broadcast, TellsOfAWithdrawalThatATrialHasFollowed) {
  Trial trial(one_way(1, 1, 0.2));
  trial.begin();
  expect_settles(trial);
  for (Host& host : trial.fleet.hosts()) host.kill(trial.fleet.now());
  const auto withdrawal = trial.publish(0, RealContent::kName, {});
  Random random(1);
  trial.content.audience = {"tester"};
  ASSERT_TRUE(withdrawal && trial.publish(0, RealContent::kName, make_tree(trial.fleet.scenario().bundle, random)));
  for (Host& host : trial.fleet.hosts()) host.start_at(trial.fleet.now());
  EXPECT_TRUE(
      trial.fleet.run_until(trial.fleet.now() + 1min, [&] { return trial.checker(1).complete(withdrawal->id()); }));
}

TEST(Broadcast, IsPassedOnByARelayWithLessMemoryThanTheBundle) {
  Scenario scenario = one_way(1, 2, 6);
  scenario.hosts[1].role = Role::relay;
  scenario.hosts[1].relay_mb = 2.5;
  Trial trial(scenario);
  trial.fleet.network().reaches = [](std::uint32_t from, std::uint32_t to) { return from == 1 || to == 1; };
  trial.begin();
  expect_settles(trial, from_seconds(5 * beam_s(scenario)));
}

// A known issue. The second laptop cannot hear the broadcast, and the first does without that bundle.
TEST(Broadcast, IsNotYetPassedOnByAListenerThatDoesNotTakeIt) {
  Scenario scenario = one_way(1, 2, 1);
  scenario.hosts[1].only = {"other"};
  Trial trial(scenario);
  trial.fleet.network().reaches = [](std::uint32_t from, std::uint32_t to) { return from == 1 || to == 1; };
  trial.begin();
  const bundle::VersionId id = trial.content.newest(RealContent::kName).head.id();
  const bool arrives = trial.fleet.run_until(trial.fleet.now() + 3min, [&] { return trial.checker(2).complete(id); });
  ASSERT_GT(trial.fleet.host(2).status().neighbours, 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(arrives), "arrives");
}

TEST(Broadcast, OfALargeBundleLeavesARelayRoomForASmallOne) {
  Scenario scenario = one_way(1, 2, 6);
  scenario.hosts[0].broadcast_mbit = 1;
  scenario.hosts[1].role = Role::relay;
  scenario.hosts[1].relay_mb = 2.5;
  Trial trial(scenario);
  trial.fleet.network().reaches = [](std::uint32_t from, std::uint32_t to) { return from == 1 || to == 1; };
  trial.begin();
  trial.fleet.run_for(5s);
  Random random(1);
  ASSERT_TRUE(trial.publish(0, "records", make_tree({.bytes = 800'000}, random)));
  const bundle::VersionId records = trial.content.newest("records").head.id();
  EXPECT_TRUE(trial.fleet.run_until(trial.fleet.now() + 25s, [&] { return trial.checker(2).complete(records); }));
}

TEST(Broadcast, SendsAnIndexThatOutweighsAllData) {
  Scenario scenario = one_way(1, 1, 0.005);
  scenario.hosts[0].broadcast_mbit = 0.1;
  Trial trial(scenario);
  trial.begin();
  FileTree names{{"", {.kind = disk::Kind::folder}}};
  for (Random random(1); names.size() < 3000;)
    names[fmt::format("/{:x}{:x}{:x}", random.next(), random.next(), random.next())] = {};
  ASSERT_TRUE(trial.publish(0, "names", names));
  expect_settles(trial, 2min);
}

TEST(Broadcast, IsMendedAmongTheLaptopsOfASite) {
  Scenario scenario = one_way(1, 4, 10);
  for (const std::uint32_t laptop : scenario.hosts_with(Role::peer)) scenario.hosts[laptop].link.loss_percent = 50;
  const double pass_s = 1.75 * 1.05 * 0.7 * beam_s(scenario);
  EXPECT_LT(last_s(scenario), 1.5 * pass_s);
}

TEST(Broadcast, BringsAnUpdateWithoutListsOrPatches) {
  Scenario scenario = one_way(2, 1, 4);
  scenario.bundle.files = 5;
  scenario.bundle.changed_percent = 10;
  EXPECT_LT(last_s(scenario), 5 * beam_s(scenario));
}

}  // namespace
}  // namespace kestrel::sim
