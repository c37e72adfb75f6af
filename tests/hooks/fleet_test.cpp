// The command and the exit code with real stores, while versions come and peers are killed.
#include "tests/hooks/programs.hpp"

namespace kestrel::hooks {
namespace {

using testing::ElementsAre, testing::IsEmpty, testing::SizeIs;

class Commands : public testing::Test {
 protected:
  Commands() {
    office.publish("maps", tree);
    office.start();
  }

  void start_laptop() { laptop.start({.has_hook = true, .contacts = {&office}}); }
  bool await_events(std::size_t count) {
    return fleet.run_until([&] { return laptop.machine.events.size() >= count; });
  }
  // The office goes off as soon as the laptop has heard of it.
  void publish_out_of_reach() {
    const bundle::SignedHead head = office.publish("maps", sim::make_tree({.bytes = 3'000'000}, fleet.random));
    ASSERT_TRUE(fleet.run_until([&] { return laptop.host.status().bundles.at(0).head.id() == head.id(); }));
    office.kill();
  }

  Programs fleet{2, 1};
  Program &office = fleet.all[0], &laptop = fleet.all[1];
  sim::FileTree tree = fleet.new_tree();
};

TEST_F(Commands, EachOfManySmallUpdatesGetsOneRunThoughItSharesFilesWithTreesThatArePruned) {
  start_laptop();
  for (std::size_t versions = 1; versions <= 13; ++versions) {
    ASSERT_TRUE(await_events(versions));
    tree[fmt::format("/line{}", versions)] = {.bytes = {1}};
    office.publish("maps", tree);
  }
  fleet.run_for(1min);
  EXPECT_THAT(laptop.machine.runs, SizeIs(14));
  EXPECT_EQ(laptop.machine.log, "");
}

bool counts(auto& laptop) {
  const std::vector<node::BundleStatus> bundles =
      laptop.host.running() ? laptop.host.status().bundles : std::vector<node::BundleStatus>{};
  return !bundles.empty() && bundles[0].phase == census::Phase::complete &&
         bundles[0].obstacle == census::Obstacle::none;
}

TEST_F(Commands, APeerThatIsRestartedCountsWithItsEarlierSuccessOnlyOnceItHasBeenReadAgain) {
  start_laptop();
  ASSERT_TRUE(await_events(1));
  laptop.shut_down(false);
  laptop.storage.read_back_s_per_byte = 1e-4;
  start_laptop();
  ASSERT_TRUE(fleet.run_until([&] { return counts(laptop); }));
  EXPECT_EQ(laptop.host.status().bundles.at(0).phase, census::Phase::complete);
  fleet.run_for(2min);
  EXPECT_THAT(laptop.completed, ElementsAre(1, 1));
  EXPECT_THAT(laptop.machine.runs, SizeIs(1));
}

TEST_F(Commands, ALaptopThatWasShutDownCountsWithItOnlyOnceItHasBeenReadAgain) {
  start_laptop();
  ASSERT_TRUE(await_events(1));
  laptop.shut_down();
  laptop.storage.read_back_s_per_byte = 1e-4;
  start_laptop();
  ASSERT_TRUE(fleet.run_until([&] { return counts(laptop); }));
  EXPECT_EQ(laptop.host.status().bundles.at(0).phase, census::Phase::complete);
  fleet.run_for(2min);
  EXPECT_THAT(laptop.completed, ElementsAre(1, 1));
  EXPECT_THAT(laptop.machine.runs, SizeIs(1));
}

TEST_F(Commands, AnInstalledVersionIsCompleteAndGetsItsRunThoughThePeerStartsWithANewerOneOnItsWay) {
  laptop.start({.contacts = {&office}});
  ASSERT_TRUE(fleet.run_until([&] { return !laptop.completed.empty(); }));
  publish_out_of_reach();
  fleet.run_for(5s);
  laptop.kill();
  start_laptop();
  fleet.run_for(5min);
  EXPECT_THAT(laptop.completed, ElementsAre(1, 1));
  EXPECT_THAT(laptop.machine.events, ElementsAre("maps 1: 0"));
  EXPECT_THAT(fleet.trial.history.violations(), IsEmpty());
}

TEST_F(Commands, ButNotIfItsBytesAreWrong) {
  laptop.start({.contacts = {&office}});
  ASSERT_TRUE(fleet.run_until([&] { return !laptop.completed.empty(); }));
  publish_out_of_reach();
  fleet.run_for(5s);
  laptop.kill();
  for (const std::string& file : laptop.storage.disk.files(laptop.storage.disk.resolve("/out/maps").value()))
    laptop.storage.disk.flip(file, 0);
  start_laptop();
  fleet.run_for(5min);
  EXPECT_THAT(laptop.completed, ElementsAre(1));
  EXPECT_THAT(laptop.machine.runs, IsEmpty());
}

TEST_F(Commands, NoneBeginsForASeedThatWasWithdrawnWhileItWaited) {
  sim::write_tree(laptop.storage.disk, "/seed", tree = fleet.new_tree());
  laptop.storage.config.seed_from = {"/seed"};
  laptop.machine.run_time = 1min;
  start_laptop();
  ASSERT_TRUE(fleet.run_until([&] { return laptop.machine.is_busy(); }));
  fleet.deliver(laptop, office.publish("forms", tree));
  office.kill();
  office.publish("forms", {});
  const bundle::SignedHead third = office.publish("forms", sim::make_tree({.bytes = 3'000'000}, fleet.random));
  office.start({.contacts = {&laptop}});
  ASSERT_TRUE(fleet.run_until([&] { return laptop.host.status().bundles.at(0).head.id() == third.id(); }));
  office.kill();
  ASSERT_TRUE(laptop.machine.is_busy());
  fleet.run_for(5min);
  EXPECT_THAT(laptop.machine.events, ElementsAre("maps 1: 0"));
}

// Three laptops, which come and go behind a relay while the office publishes, on links that lose 30%.
class Storm : public testing::TestWithParam<std::uint64_t> {
 protected:
  struct Laptop {
    Program* program;
    std::uint64_t owed = 0;  // the newest version when it started
  };

  Storm() {
    office.start();
    relay.start({.contacts = {&office}});
    publish();
    for (std::uint32_t index = 2; index < fleet.all.size(); ++index) {
      Program& program = *laptops.emplace_back(Laptop{&fleet.all[index]}).program;
      program.machine.sync_time = 1s;
      program.machine.exit_code = [this, &program](const ScriptedMachine::Run& run) { return end_run(program, run); };
    }
  }

  void publish() {
    sim::change_tree(tree, 10'000, fleet.random);
    const bundle::SignedHead head = office.publish("maps", tree);
    if (office.host.running()) fleet.deliver(office, head);  // `kestrel publish` waits for its peer too
    newest = head->number;
  }
  [[nodiscard]] const sim::FileTree& truth(const bundle::SignedHead& head) const {
    return fleet.trial.content.truths().at(head.id()).tree;
  }
  static std::ptrdiff_t successes(const Program& program, const bundle::SignedHead& head) {
    return std::ranges::count(program.machine.events, fmt::format("maps {}: 0", head->number));
  }

  int end_run(Program& program, const ScriptedMachine::Run& run) {
    EXPECT_TRUE(sim::read_tree(program.storage.disk, run.tree) == truth(run.head)) << "it ran on other files";
    EXPECT_EQ(successes(program, run.head), 0) << "it ran again after its success";
    return calm || fleet.random.chance(0.7) ? 0 : 1;
  }

  void check_exit(const Laptop& laptop) {
    Program& program = *laptop.program;
    if (program.exit_code != 0) return;
    const bundle::SignedHead& last = program.machine.runs.back().head;
    EXPECT_GE(last->number, laptop.owed) << "it gave 0 on an old version";
    EXPECT_EQ(successes(program, last), 1);
    sim::MemoryDisk& disk = program.storage.disk;
    EXPECT_TRUE(sim::read_tree(disk, disk.resolve("/out/maps").value()) == truth(last));
  }

  void start(Laptop& laptop) {
    laptop.owed = newest;
    laptop.program->start({.exits = true, .has_hook = true, .contacts = {&relay}});
  }

  void strike() {
    if (fleet.random.chance(0.04)) publish();
    if (fleet.random.chance(0.03)) office.host.running() ? office.kill() : office.start();
    for (Laptop& laptop : laptops) {
      if (!laptop.program->host.running()) {
        check_exit(laptop);
        start(laptop);
      } else if (fleet.random.chance(0.05)) {
        laptop.program->kill(fleet.random.chance(0.5));
      }
    }
  }

  Programs fleet{5, GetParam(), 30};
  Program &office = fleet.all[0], &relay = fleet.all[1];
  std::vector<Laptop> laptops;
  sim::FileTree tree = fleet.new_tree();
  std::uint64_t newest = 0;
  bool calm = false;
};
INSTANTIATE_TEST_SUITE_P(Seeds, Storm, testing::Range<std::uint64_t>(1, 9));

TEST_P(Storm, No0ComesWithoutTheNewestVersionAndEachCommandSucceedsOnce) {
  for (int turn = 0; turn < 300; ++turn) {
    fleet.run_for(700ms);
    strike();
  }
  calm = true;
  if (!office.host.running()) office.start();
  publish();
  fleet.deliver(relay, fleet.trial.content.newest("maps").head);
  for (Laptop& laptop : laptops) {
    laptop.program->kill();
    start(laptop);
  }
  for (const Laptop& laptop : laptops) {
    EXPECT_EQ(fleet.exit_of(*laptop.program), 0) << laptop.program->log;
    check_exit(laptop);
  }
  EXPECT_THAT(fleet.trial.history.violations(), IsEmpty());
}

}  // namespace
}  // namespace kestrel::hooks
