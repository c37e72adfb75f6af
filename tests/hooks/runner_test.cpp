// The order and the timeouts of --on-complete, on one machine.
#include "tests/hooks/scripted_machine.hpp"

namespace kestrel::hooks {
namespace {

using census::Obstacle;
using testing::ElementsAre, testing::HasSubstr, testing::IsEmpty, testing::SizeIs;

bundle::SignedHead version(const std::string& name, std::uint64_t number, bool withdrawn = false) {
  return bundle::SignedHead::sign({.name = name, .number = number, .root = {.bytes = 1}, .withdrawn = withdrawn}, {})
      .value();
}

const bundle::SignedHead kMaps = version("maps", 1), kNextMaps = version("maps", 2), kForms = version("forms", 1);
const Status kBroken = failure(Error::Kind::io, "it is broken");

class RunnerTest : public testing::Test {
 protected:
  RunnerTest() {
    disk.put("/state/lock", {});
    start();
  }

  void start() {
    machine.make_hold();
    machine.start_peer();
  }
  void restart() {
    machine.kill_peer();
    start();
    complete(kMaps);
  }
  void reboot() {
    machine.lose_processes();
    disk.cut_power();
    disk.restart();
    restart();
  }
  void complete(const bundle::SignedHead& head, const std::string& folder = "/out/") {
    machine.runner->on_complete(machine.now, {head, folder + head->name});
  }
  // As the store does.
  bool switch_to(const bundle::SignedHead& head) {
    if (!machine.hold->try_lock(head->name)) return false;
    machine.hold->unlock(head, true);
    return true;
  }
  void exit_with(int code) {
    machine.exit_code = [code](const ScriptedMachine::Run& /*run*/) { return code; };
  }
  [[nodiscard]] Obstacle standing() const {
    return machine.standings.contains("maps") ? machine.standings.at("maps").second : Obstacle::hook_running;
  }
  bool has_stopped_after(Duration time) {
    machine.run_for(time);
    return machine.runner->has_stopped();
  }

  sim::MemoryDisk disk;
  ScriptedMachine machine{disk};
};

TEST_F(RunnerTest, ASuccessCountsOnceItIsSyncedAndIsNeverRepeated) {
  machine.sync_time = 1min;
  complete(kMaps);
  machine.run_for(1min);
  EXPECT_EQ(standing(), Obstacle::hook_running);
  EXPECT_THAT(machine.log, HasSubstr("does not count yet"));
  machine.run_for(2s);
  EXPECT_EQ(standing(), Obstacle::none);
  complete(kMaps);
  machine.run_for(1h);
  reboot();
  machine.run_for(1h);
  EXPECT_EQ(standing(), Obstacle::none);
  EXPECT_THAT(machine.events, ElementsAre("maps 1: 0"));
  ASSERT_THAT(machine.runs, SizeIs(1));
  EXPECT_EQ(machine.runs[0].tree, "/trees/out/maps");
}

TEST_F(RunnerTest, ThePauseAfterAFailureDoublesUpToAQuarterOfAnHour) {
  exit_with(3);
  complete(kMaps);
  machine.run_for(1h);
  std::vector<std::int64_t> pauses;
  for (std::size_t i = 1; i < machine.runs.size(); ++i) {
    pauses.push_back((machine.runs[i].began - machine.runs[i - 1].ends) / 1s);
    EXPECT_EQ(machine.runs[i].attempt, i + 1);
  }
  EXPECT_THAT(pauses, ElementsAre(2, 4, 8, 16, 32, 64, 128, 256, 512, 900, 900));
  EXPECT_EQ(standing(), Obstacle::hook_failed);
}

TEST_F(RunnerTest, VersionsTakeTurnsInOrderAndOneThatIsReplacedMeanwhileIsSkipped) {
  for (const bundle::SignedHead& head : {kForms, kMaps, version("orders", 1), kNextMaps}) complete(head);
  machine.run_for(1min);
  EXPECT_THAT(machine.events, ElementsAre("forms 1: 0", "orders 1: 0", "maps 2: 0"));
  EXPECT_THAT(machine.runs, SizeIs(3));
}

TEST_F(RunnerTest, NothingRunsOnANameThatHasBeenSwitchedThoughThePeerHasNotSaidSoYet) {
  complete(kForms);
  complete(kMaps);
  ASSERT_TRUE(switch_to(kNextMaps));
  machine.run_for(1min);
  EXPECT_THAT(machine.runs, SizeIs(1));
  EXPECT_EQ(machine.log, "");
  complete(kNextMaps);
  machine.run_for(1min);
  EXPECT_THAT(machine.events, ElementsAre("forms 1: 0", "maps 2: 0"));
}

TEST_F(RunnerTest, NorDuringASwitchThatIsThenCalledOff) {
  ASSERT_TRUE(machine.hold->try_lock("maps"));
  complete(kMaps);
  machine.run_for(1min);
  EXPECT_THAT(machine.runs, IsEmpty());
  machine.hold->unlock(kNextMaps, false);
  machine.run_for(1min);
  EXPECT_THAT(machine.events, ElementsAre("maps 1: 0"));
}

TEST_F(RunnerTest, NorAfterAReadingDuringWhichItWasSwitched) {
  machine.read_time = 2 * Hold::kLongest;
  complete(kMaps);
  machine.run_for(Hold::kLongest);
  ASSERT_TRUE(switch_to(kNextMaps));
  machine.run_for(1h);
  EXPECT_THAT(machine.runs, IsEmpty());
}

TEST_F(RunnerTest, AWithdrawalCallsOffATurnAndARepeat) {
  exit_with(1);
  machine.read_time = 10s;
  complete(kForms);
  complete(kMaps);
  machine.run_for(15s);
  machine.runner->on_status({{.head = version("maps", 2, true)}, {.head = version("forms", 2, true)}});
  machine.run_for(1h);
  EXPECT_THAT(machine.events, ElementsAre("forms 1: 1"));
}

TEST_F(RunnerTest, ARunIsNotRepeatedIfAWithdrawalTurnsOutMeanwhileToBeAThiefs) {
  machine.run_time = 1min;
  complete(kMaps);
  machine.run_for(15s);
  machine.runner->on_status({{.head = version("maps", 2, true)}});
  complete(kMaps);
  machine.run_for(1h);
  EXPECT_THAT(machine.events, ElementsAre("maps 1: 0"));
}

TEST_F(RunnerTest, ARunHoldsUpOnlyItsOwnBundleAndOnlyForTenMinutes) {
  machine.run_time = 1h;
  complete(kMaps);
  machine.run_for(Hold::kLongest);
  EXPECT_FALSE(switch_to(kNextMaps));
  EXPECT_TRUE(switch_to(kForms));
  machine.run_for(1s);
  ASSERT_TRUE(switch_to(kNextMaps));
  complete(kNextMaps);
  machine.run_for(1h);
  EXPECT_THAT(machine.events, ElementsAre("maps 1: 0")) << "its own tree has not changed";
  EXPECT_EQ(standing(), Obstacle::hook_running);
  machine.run_for(1h);
  EXPECT_THAT(machine.events, ElementsAre("maps 1: 0", "maps 2: 0"));
}

TEST_F(RunnerTest, ASlowSyncNeitherHoldsUpOthersNorOverwritesTheRecordOfALaterVersion) {
  machine.sync_time = 1min;
  complete(kMaps);
  machine.run_for(2s);
  machine.sync_time = 0s;
  complete(kNextMaps);
  machine.run_for(2s);
  EXPECT_THAT(machine.events, ElementsAre("maps 2: 0"));
  machine.run_for(1h);
  EXPECT_TRUE(Records(disk, ScriptedMachine::kState).succeeded(kNextMaps));
}

TEST_F(RunnerTest, ACopyThatIsNotWholeRunsNothingUntilItIsRepaired) {
  const auto sound = std::exchange(machine.proof, [](auto&&...) { return failure(Error::Kind::damaged, "a flaw"); });
  complete(kMaps);
  machine.run_for(1h);
  EXPECT_EQ(standing(), Obstacle::hook_failed);
  machine.runner->on_status({{.head = kMaps, .phase = census::Phase::receiving}});
  EXPECT_EQ(standing(), Obstacle::hook_running);
  machine.proof = sound;
  machine.run_for(1h);
  EXPECT_THAT(machine.runs, IsEmpty());
  complete(kMaps, "/moved/");
  machine.run_for(2s);
  EXPECT_EQ(standing(), Obstacle::none);
  EXPECT_EQ(machine.runs.at(0).tree, "/trees/moved/maps");
}

TEST_F(RunnerTest, TheInstalledVersionGetsItsRepeatsWhileANewerOneIsOnItsWay) {
  exit_with(1);
  complete(kMaps);
  machine.run_for(2s);
  machine.runner->on_status({{.head = kNextMaps, .phase = census::Phase::no_holder}});
  exit_with(0);
  machine.run_for(1min);
  EXPECT_THAT(machine.events, ElementsAre("maps 1: 1", "maps 1: 0"));
}

TEST_F(RunnerTest, ARunDoesNotCountIfItsFilesWereWrittenOrItsWorkWasLost) {
  machine.check = [this] { return machine.runs.size() == 1 ? kBroken : Status{}; };
  machine.sync_result = kBroken;
  complete(kMaps);
  machine.run_for(5s);
  EXPECT_THAT(machine.runs, SizeIs(2));
  EXPECT_THAT(machine.events, IsEmpty());
  EXPECT_EQ(standing(), Obstacle::hook_failed);
  machine.sync_result = {};
  machine.run_for(1h);
  EXPECT_THAT(machine.runs, SizeIs(3));
  EXPECT_THAT(machine.events, ElementsAre("maps 1: 0"));
}

TEST_F(RunnerTest, NorIfThePeerFoundTheCopyDamagedMeanwhile) {
  complete(kMaps);
  machine.run_for(500ms);
  machine.runner->on_damage(kMaps);
  machine.run_for(3s);
  machine.runner->on_status({{.head = kMaps, .phase = census::Phase::checking}});  // which alone is no damage
  complete(kMaps);
  machine.run_for(1h);
  EXPECT_THAT(machine.runs, SizeIs(2));
  EXPECT_THAT(machine.events, ElementsAre("maps 1: 0"));
}

TEST_F(RunnerTest, NorIfItsDriveWasAwayMeanwhile) {
  complete(kMaps);
  machine.run_for(500ms);
  machine.runner->on_status({{.head = kMaps, .phase = census::Phase::disk_error}});
  complete(kMaps);
  machine.run_for(1h);
  EXPECT_THAT(machine.runs, SizeIs(2));
  EXPECT_THAT(machine.events, ElementsAre("maps 1: 0"));
}

TEST_F(RunnerTest, ARunInDoubtNeverCountsAndTheThirdInARowIsAFailure) {
  machine.check = [] { return Status(failure(Error::Kind::busy, "the mounts changed")); };
  complete(kMaps);
  while (standing() == Obstacle::hook_running && machine.runs.size() < 9) machine.run_for(100ms);
  EXPECT_THAT(machine.runs, SizeIs(3));
  machine.run_for(1h);
  EXPECT_EQ(standing(), Obstacle::hook_failed);
  EXPECT_THAT(machine.events, IsEmpty());
  machine.check = [] { return Status{}; };
  machine.run_for(1h);
  EXPECT_THAT(machine.events, ElementsAre("maps 1: 0"));
}

TEST_F(RunnerTest, ASuccessIsNotRepeatedBecauseItsRecordCannotBeRead) {
  complete(kMaps);
  machine.run_for(1min);
  disk.put("/state/hooks/maps.done", {});
  complete(kMaps);
  machine.run_for(1min);
  EXPECT_THAT(machine.runs, SizeIs(1));
  EXPECT_EQ(standing(), Obstacle::none);
}

TEST_F(RunnerTest, ARunThatCannotBeCountedDoesNotBeginAndASuccessThatCannotBeRecordedIsNotRepeated) {
  disk.options().write_failure = 1;
  complete(kMaps);
  machine.run_for(1s);
  EXPECT_THAT(machine.runs, IsEmpty());
  disk.options().write_failure = 0;
  machine.run_for(2s);
  ASSERT_TRUE(machine.is_busy());
  disk.options().write_failure = 1;
  machine.run_for(1h);
  EXPECT_EQ(standing(), Obstacle::hook_failed);
  disk.options().write_failure = 0;
  machine.run_for(2s);
  EXPECT_EQ(standing(), Obstacle::none);
  EXPECT_THAT(machine.runs, SizeIs(1));
}

TEST_F(RunnerTest, ACommandThatOutlivesItsPeerKeepsItsFilesAndIsWaitedFor) {
  machine.run_time = 1min;
  complete(kMaps);
  machine.run_for(1s);
  restart();
  machine.run_for(58s);
  EXPECT_FALSE(machine.hold->is_free("maps"));
  EXPECT_THAT(machine.runs, SizeIs(1));
  machine.run_for(1h);
  EXPECT_THAT(machine.runs, SizeIs(2));
  EXPECT_THAT(machine.events, ElementsAre("maps 1: 0"));
}

TEST_F(RunnerTest, AVersionWhoseCommandWaitsForAnotherBundlesIsNotReplacedMeanwhile) {
  machine.run_time = 1min;
  complete(kForms);
  machine.run_for(1s);
  complete(kMaps);
  machine.run_for(1s);
  EXPECT_FALSE(switch_to(kNextMaps));
  machine.run_for(3min);
  EXPECT_THAT(machine.events, ElementsAre("forms 1: 0", "maps 1: 0"));
  EXPECT_TRUE(switch_to(kNextMaps));
}

TEST_F(RunnerTest, ButItIsRepairedMeanwhile) {
  machine.run_time = 1min;
  complete(kForms);
  machine.run_for(1s);
  complete(kMaps);
  machine.runner->on_status({{.head = kMaps, .phase = census::Phase::receiving}});
  machine.run_for(1s);
  EXPECT_TRUE(switch_to(kMaps));
}

TEST_F(RunnerTest, ACommandThatHangsHoldsUpAnotherBundleOnlyForAWhile) {
  machine.run_time = 1h;
  complete(kForms);
  machine.run_for(1s);
  complete(kMaps);
  machine.run_for(Hold::kLongest + 1s);
  EXPECT_TRUE(switch_to(kNextMaps));
}

TEST_F(RunnerTest, NothingIsPrunedUnderALongCommandUntilItsVersionIsReplaced) {
  machine.run_time = 1h;
  complete(kMaps);
  machine.run_for(2 * Hold::kLongest);
  EXPECT_TRUE(machine.hold->is_read("maps"));
  EXPECT_TRUE(switch_to(kNextMaps));
  EXPECT_FALSE(machine.hold->is_read("maps"));
}

TEST_F(RunnerTest, RestartsDoNotLengthenItsHold) {
  machine.run_time = 1h;
  complete(kMaps);
  machine.run_for(Hold::kLongest - 1min);
  restart();
  EXPECT_FALSE(machine.hold->is_free("maps"));
  machine.run_for(2min);
  EXPECT_TRUE(machine.hold->is_free("maps"));
}

TEST_F(RunnerTest, ASyncOutlivesItsPeerButNotAPowerCut) {
  machine.sync_time = 1min;
  complete(kMaps);
  machine.run_for(2s);
  reboot();
  machine.run_for(2s);
  EXPECT_THAT(machine.runs, SizeIs(2));
  restart();
  machine.run_for(1h);
  EXPECT_THAT(machine.runs, SizeIs(2));
  EXPECT_THAT(machine.events, ElementsAre("maps 1: 0"));
}

TEST_F(RunnerTest, ACommandThatTakesTheMachineDownIsLeftFailedUntilItIsChanged) {
  for (int start = 0; start < 6; ++start) {
    reboot();
    machine.run_for(500ms);
  }
  machine.run_for(1h);
  EXPECT_THAT(machine.runs, SizeIs(Runner::kStopsMax));
  EXPECT_EQ(standing(), Obstacle::hook_failed);
  machine.command = "load gently";
  restart();
  machine.run_for(2s);
  EXPECT_EQ(standing(), Obstacle::none);
}

TEST_F(RunnerTest, NoNumberOfItsOwnFailuresOrOfLateRebootsMakesItGiveUp) {
  exit_with(255);
  for (int start = 0; start < 12; ++start) {
    const std::size_t before = machine.runs.size();
    start < 6 ? restart() : reboot();
    machine.run_for(start < 6 ? 2s : 2 * Runner::kOutlivedAfter);
    EXPECT_GT(machine.runs.size(), before);
  }
}

TEST_F(RunnerTest, NorDoFailuresWhileThePeerExitsOfItsOwnAccord) {
  exit_with(1);
  for (std::size_t start = 1; start <= 2 * std::size_t{Runner::kStopsMax}; ++start) {
    restart();
    machine.runner->finish();
    EXPECT_TRUE(has_stopped_after(1min));
    EXPECT_THAT(machine.runs, SizeIs(start));
  }
}

TEST_F(RunnerTest, AStopWaitsForTheCommandAndForFirstTurnsButNotForRepeats) {
  machine.exit_code = [](const ScriptedMachine::Run& run) { return run.head->name == "forms" ? 1 : 0; };
  machine.run_time = 1min;
  complete(kForms);
  complete(kMaps);
  machine.runner->stop();
  EXPECT_FALSE(has_stopped_after(2min));
  EXPECT_TRUE(has_stopped_after(1s));
  machine.run_for(1h);
  EXPECT_THAT(machine.events, ElementsAre("forms 1: 1", "maps 1: 0"));
  EXPECT_EQ(standing(), Obstacle::none);
}

TEST_F(RunnerTest, AStopWaitsOnlyAWhileForADiskAndNotAtAllForAnEarlierPeersCommand) {
  machine.sync_time = machine.run_time = 1h;
  complete(kMaps);
  machine.run_for(1s);
  restart();
  machine.runner->stop();
  EXPECT_TRUE(has_stopped_after(0s));

  reboot();
  machine.runner->stop();
  EXPECT_FALSE(has_stopped_after(1h + Runner::kSyncHoldsStop));
  EXPECT_TRUE(has_stopped_after(1s));
  EXPECT_THAT(machine.events, IsEmpty());
}

TEST(RunnerOnACutDisk, NoPowerCutLosesAnAnnouncedSuccessOrLeavesTheCommandOwed) {
  for (std::uint64_t changes = 0, cuts = 1; cuts > changes; ++changes) {
    SCOPED_TRACE(changes);
    sim::MemoryDisk disk(changes);
    disk.put("/state/lock", {});
    disk.cut_power_after(changes);
    ScriptedMachine machine(disk);
    const auto live = [&] {
      machine.make_hold();
      machine.start_peer();
      machine.runner->on_complete(machine.now, {kMaps, "/out/maps"});
      machine.run_for(1min);
    };
    live();
    cuts += disk.running() ? 0 : 1;
    const std::size_t runs = machine.runs.size(), announced = machine.events.size();
    machine.lose_processes();
    disk.cut_power();
    disk.restart();
    live();
    EXPECT_LE(machine.runs.size(), announced > 0 ? runs : runs + 1);
    EXPECT_THAT(machine.runs, testing::Not(IsEmpty()));
    EXPECT_EQ(machine.standings.at("maps").second, Obstacle::none);
  }
}

}  // namespace
}  // namespace kestrel::hooks
