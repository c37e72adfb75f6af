// What an update costs the links when it has a patch, whatever the laptops have and whatever fails.

#include "sim/faults/patching.hpp"
#include "sim/must.hpp"
#include "sim/top_of.hpp"
#include "store/records/paths.hpp"
#include "tests/sim/camp.hpp"

namespace kestrel::sim {
namespace {

constexpr double kMb = 3;
constexpr std::uint32_t kLaptop = 1;

// All have the first version, and only the source is running.
struct Updated {
  explicit Updated(Scenario scenario = flat_fleet(1, 1, 4, kMb, 0), bool keeps_patches = true)
      : trial((scenario.bundle.files = 4, std::move(scenario))), with_patches(keeps_patches) {
    trial.begin();
    expect_settles(trial);
    for (const std::uint32_t peer : peers()) fleet.host(peer).kill(fleet.now());
  }
  [[nodiscard]] std::vector<std::uint32_t> peers() const { return fleet.scenario().hosts_with(Role::peer); }
  [[nodiscard]] const FileTree& newest() const { return trial.content.newest(RealContent::kName).tree; }
  [[nodiscard]] std::string patches() const { return records::paths::patches("/state", RealContent::kName); }
  void publish(FileTree tree) {
    ASSERT_TRUE(trial.publish(0, RealContent::kName, std::move(tree)));
    if (!with_patches) must(disk::remove_tree(trial.storage(0).disk.outside(), patches()));
    fleet.run_for(3s);
  }
  double patch_bytes() {
    MemoryDisk& disk = trial.storage(0).disk;
    std::uint64_t bytes = 0;
    for (const std::string& path : disk.files(patches())) bytes += must(disk.outside().stat(path)).size;
    return static_cast<double>(bytes);
  }
  void start() {
    fleet.network().start_clock(fleet.now());
    for (const std::uint32_t peer : peers()) fleet.host(peer).start_at(fleet.now());
  }
  double received(std::uint32_t host = kLaptop) {
    return static_cast<double>(fleet.network().access(host).down.traffic.bytes);
  }

  Trial trial;
  Simulation& fleet = trial.fleet;
  bool with_patches;
  Random random{1};
};

bool completes_soon_after_a_courier_comes(std::uint64_t down_cap) {
  constexpr std::uint32_t kCourier = 2;
  Scenario scenario = flat_fleet(1, 0, 4, kMb, 0);
  scenario.sites.push_back({.name = "camp", .link = {.up_mbit = 4, .down_mbit = 4, .delay_ms = 100}});
  scenario.add_hosts(2, {.group = "camp", .site = 1, .link = {.up_mbit = 50, .down_mbit = 50, .delay_ms = 1}});
  Updated it(scenario);
  it.publish(sprinkled(it.newest(), it.random, 1000, 200));
  const bundle::VersionId newest = it.trial.content.newest(RealContent::kName).head.id();
  const auto completes = [&](std::uint32_t host) {
    return it.fleet.run_until(it.fleet.now() + 1min, [&] { return it.trial.checker(host).complete(newest); });
  };
  it.fleet.host(kCourier).start_at(it.fleet.now());
  EXPECT_TRUE(completes(kCourier));
  it.fleet.host(kCourier).kill(it.fleet.now());
  must(disk::remove_tree(it.trial.storage(kCourier).disk.outside(), it.patches()));
  it.fleet.apply({.action = Action::set, .sites = {1}, .to = {{&LinkSpec::down_mbit, 0.032}}});
  it.fleet.host(kLaptop).start_at(it.fleet.now());
  it.fleet.run_for(30s);
  if (down_cap > 0) steer(it.fleet, kLaptop, {.down = down_cap});
  it.fleet.host(kCourier).start_at(it.fleet.now());
  const bool completed = completes(kLaptop);
  EXPECT_THAT(it.trial.history.violations(), testing::IsEmpty());
  return completed;
}

TEST(TricklingPatch, HidesNoMemberThatHasTheVersionItself) { EXPECT_TRUE(completes_soon_after_a_courier_comes(0)); }

TEST(TricklingPatch, NorUnderACapThatCoversTheSite) { EXPECT_TRUE(completes_soon_after_a_courier_comes(5'000'000)); }

TEST(LostPatch, IsGivenUpThoughTheHolderIsThereOnlyInSpells) {
  Updated it(flat_fleet(1, 2, 2, 1, 0));
  it.publish(sprinkled(it.newest(), it.random, 1000, 200));
  steer(it.fleet, 0, {.up = 10'000});
  it.start();
  it.fleet.run_for(6s);
  it.fleet.apply({.action = Action::kill, .for_s = 20, .hosts = {0}});
  must(disk::remove_tree(it.trial.storage(0).disk.outside(), it.patches()));
  it.fleet.run_for(21s);
  for (int spell = 0; spell < 30; ++spell) {
    steer(it.fleet, 0, {.paused = spell % 2 == 0});
    it.fleet.run_for(4s);
  }
  EXPECT_TRUE(it.trial.checker(kLaptop).complete(it.trial.content.newest(RealContent::kName).head.id()));
}

struct Plight {
  const char* name;
  void (*prepare)(Updated& it);
  double most;            // of what the laptop receives without patches
  double for_tables = 0;  // bytes more, where that is so little that they show
};

void rot(Updated& it, std::uint64_t gap) {
  MemoryDisk& disk = it.trial.storage(kLaptop).disk;
  for (const std::string& path : disk.files(top_of(disk, "/out/bundle"))) {
    for (std::uint64_t at = gap / 2; at < must(disk.outside().stat(path)).size; at += gap) disk.flip(path, at);
  }
  it.trial.checker(kLaptop).excuse_discards();
  // Nothing shows such decay until the bytes are read, so only the update is held to the promises.
  auto& inspect = it.trial.storage(kLaptop).inspect;
  inspect = [&it, check = inspect](Time now, const store::Notice& notice) {
    const auto* done = std::get_if<store::Completed>(&notice);
    if (done != nullptr && done->version == it.trial.content.newest(RealContent::kName).head.id()) check(now, notice);
  };
  it.publish(sprinkled(it.newest(), it.random, 3000, 1200));
}

constexpr std::array kPlights{
    Plight{"Sound", [](Updated& it) { it.publish(sprinkled(it.newest(), it.random, 2000)); }, 0.05},
    Plight{"WithNoCopy",
           [](Updated& it) {
             for (const char* folder : {"/out", "/state"})
               must(disk::remove_tree(it.trial.storage(kLaptop).disk.outside(), folder));
             it.trial.checker(kLaptop).forget_reports();
             it.publish(sprinkled(it.newest(), it.random, 3000, 1200));
           },
           1.05},
    Plight{"DecayedInOnePlace", [](Updated& it) { rot(it, 2'000'000); }, 0.8},
    Plight{"DecayedAllOver", [](Updated& it) { rot(it, 50'000); }, 1.05},
    Plight{"FiveBehind",
           [](Updated& it) {
             for (int i = 0; i < 5; ++i) it.publish(sprinkled(it.newest(), it.random, 2000));
           },
           0.25},
    Plight{"FiveBehindWithLargePatches",
           [](Updated& it) {
             for (int i = 0; i < 5; ++i) it.publish(sprinkled(it.newest(), it.random, 3000, 300));
           },
           1.05},
    Plight{"FiveBehindWithPatchesThatUndoEachOther",
           [](Updated& it) {
             for (const int gap : {1000, 1000, 1000, 1000, 50'000})
               it.publish(sprinkled(it.trial.content.first(), it.random, gap));
           },
           1, 5 * 8000},
};

class ALaptop : public testing::TestWithParam<Plight> {};
TEST_P(ALaptop, NeverReceivesMuchMoreThanWithoutPatches) {
  const auto cost = [](bool with_patches) {
    Updated it(flat_fleet(1, 1, 4, kMb, 0), with_patches);
    GetParam().prepare(it);
    it.start();
    expect_settles(it.trial);
    return it.received();
  };
  EXPECT_LT(cost(true), GetParam().most * cost(false) + GetParam().for_tables);
}
INSTANTIATE_TEST_SUITE_P(Patches, ALaptop, testing::ValuesIn(kPlights),
                         [](const auto& test) { return test.param.name; });

TEST(Patches, ASmallChangeCostsFarLessThanThePagesThatItTouches) {
  Updated it;
  FileTree tree = it.newest();
  for (int file = 0; file < 1000; ++file) {
    std::string name = "/";
    while (name.size() < 80) name += fmt::format("{:016x}", it.random.next());
    tree[name] = {};
  }
  it.publish(tree);
  it.start();
  expect_settles(it.trial);
  const double with_new_pages = it.received();
  tree["/more"] = {.bytes = {1}};
  it.publish(tree);
  expect_settles(it.trial);
  EXPECT_LT(it.received() - with_new_pages, with_new_pages / 3);
}

TEST(Patches, CrossASitesLinkOnceAndAreCastOnItsChannel) {
  Scenario scenario = flat_fleet(1, 0, 50, kMb, 0);
  scenario.multicast = Multicast::site;
  scenario.sites = {{}, {.name = "camp", .link = {.up_mbit = 1, .down_mbit = 0.7, .delay_ms = 100, .medium_mbit = 2}}};
  scenario.add_hosts(6, {.group = "laptop", .site = 1, .link = {.up_mbit = 50, .down_mbit = 50, .delay_ms = 1}});
  Updated it(scenario);
  it.publish(sprinkled(it.newest(), it.random, 3000, 1200));
  it.start();
  expect_settles(it.trial);
  EXPECT_LT(static_cast<double>(it.fleet.network().site(1).down.traffic.bytes) / it.patch_bytes(), 1.5);
  const node::PacketCounts packets = it.fleet.host(4).status().bundles.at(0).packets;
  EXPECT_GT(packets.cast + packets.sent, packets.innovative / 2);
}

TEST(Patches, AreTakenUpAgainAfterAnOutageOfTheirOnlyHolder) {
  Scenario scenario = flat_fleet(1, 2, 1, kMb, 0);
  Updated it(scenario);
  it.publish(sprinkled(it.newest(), it.random, 150));
  const bundle::VersionId second = it.trial.content.newest(RealContent::kName).head.id();
  Host& other = it.fleet.host(2);
  other.start_at(it.fleet.now());
  ASSERT_TRUE(it.fleet.run_until(it.fleet.now() + 1min, [&] { return it.trial.checker(2).complete(second); }));
  other.kill(it.fleet.now());
  must(disk::remove_tree(it.trial.storage(2).disk.outside(), it.patches()));
  it.fleet.apply({.action = Action::set, .hosts = {2}, .to = {{&LinkSpec::up_mbit, 0.05}}});
  it.start();
  ASSERT_TRUE(it.fleet.run_until(it.fleet.now() + 1min, [&] { return it.received() > it.patch_bytes() / 2; }));
  it.fleet.apply({.action = Action::cut, .for_s = 40, .hosts = {0}});
  struct Course final : Tap {
    bool on_notice(Time /*now*/, Host& /*host*/, store::Notice& notice) override {
      const auto* deferred = std::get_if<store::Deferred>(&notice);
      if (deferred != nullptr && deferred->deferred != by_patch.back()) by_patch.push_back(deferred->deferred);
      return true;
    }
    void on_request(Time /*now*/, Host& /*host*/, store::Request& request) override {
      lists += std::holds_alternative<store::PutPage>(request) ? 1 : 0;
    }
    std::vector<bool> by_patch{true};
    int lists = 0;
  } course;
  it.fleet.host(kLaptop).taps.push_back(&course);
  it.fleet.run_for(39s);
  EXPECT_THAT(course.by_patch, testing::ElementsAre(true, false));
  EXPECT_GT(course.lists, 0) << "it starts on the segments meanwhile";
  expect_settles(it.trial);
  EXPECT_THAT(course.by_patch, testing::ElementsAre(true, false, true, false));
  EXPECT_LT(it.received(), kMb * 1e6 / 2);
}

TEST(Patches, ThatHaveBegunOutlastARepairOfTheInstalledVersion) {
  Updated it(flat_fleet(1, 2, 1, kMb, 0));
  const bundle::VersionId first = it.trial.content.newest(RealContent::kName).head.id();
  it.publish(sprinkled(it.newest(), it.random, 100));
  MemoryDisk& disk = it.trial.storage(kLaptop).disk;
  it.fleet.network().start_clock(it.fleet.now());
  it.fleet.host(kLaptop).start_at(it.fleet.now());
  ASSERT_TRUE(it.fleet.run_until(it.fleet.now() + 1min, [&] { return it.received() > it.patch_bytes() / 5; }));
  it.fleet.host(0).kill(it.fleet.now());
  it.fleet.host(2).start_at(it.fleet.now());
  it.fleet.run_for(30s);

  it.trial.checker(kLaptop).excuse_discards();
  disk.edit(disk.files(top_of(disk, "/out/bundle")).front(), 0, as_bytes("spoilt"));
  EXPECT_FALSE(it.fleet.run_until(it.fleet.now() + 2min, [&] { return disk.files(it.patches()).empty(); }));
  EXPECT_EQ(first_difference(it.trial.content.truth(first).tree, read_tree(disk, "/out/bundle")), "");
}

TEST(Patches, WhatTheDiskLosesOfTheirWorkIsFetched) {
  Updated it;
  it.publish(sprinkled(it.newest(), it.random, 50'000));
  struct Spoiler final : Tap {
    bool on_notice(Time /*now*/, Host& /*host*/, store::Notice& notice) override {
      const auto* deferred = std::get_if<store::Deferred>(&notice);
      if (deferred != nullptr) disk->options().lying_write = deferred->deferred ? 1 : 0;
      return true;
    }
    MemoryDisk* disk = nullptr;
  } spoiler;
  spoiler.disk = &it.trial.storage(kLaptop).disk;
  spoiler.disk->options().lies_beneath = "/out";
  it.fleet.host(kLaptop).taps.push_back(&spoiler);
  it.trial.checker(kLaptop).excuse_discards();
  it.start();
  expect_settles(it.trial);
  EXPECT_GT(it.received(), 5 * it.patch_bytes());
}

TEST(Patches, TheStatusCountsOnlyTheBytesThatWillTravel) {
  Updated it(flat_fleet(1, 1, 0.3, kMb, 0));
  it.publish(sprinkled(it.newest(), it.random, 150));
  it.start();
  ASSERT_TRUE(it.fleet.run_until(it.fleet.now() + 1min, [&] { return it.received() > it.patch_bytes() / 3; }));
  const node::BundleStatus status = it.fleet.host(kLaptop).status().bundles.at(0);
  const Time asked_at = it.fleet.now();
  expect_settles(it.trial);
  EXPECT_EQ(status.phase, census::Phase::receiving);
  const double left =
      static_cast<double>(status.head->total_bytes - status.saved_bytes) * census::cost_of(status.saving);
  EXPECT_NEAR(left / status.bytes_per_second / to_seconds(it.fleet.now() - asked_at), 1.25, 0.75);
}

}  // namespace
}  // namespace kestrel::sim
