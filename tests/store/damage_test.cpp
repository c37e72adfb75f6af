// Decay, other programs and lost disks.
#include "core/disk/files.hpp"
#include "tests/store/harness.hpp"

namespace kestrel::store {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

std::string staged_top(Peer& peer) {
  for (const disk::Entry& entry : must(peer.disk.outside().list("/out/.kestrel"))) {
    if (entry.name.starts_with("maps@")) return "/out/.kestrel/" + entry.name;
  }
  return "/nowhere";
}

void rot(Peer& peer, const std::string& folder, Random& random) {
  for (const std::string& path : peer.disk.files(folder)) {
    const std::uint64_t size = must(peer.disk.outside().stat(path)).size;
    for (int i = 0; i < 8 && size > 0; ++i) peer.disk.flip(path, random.below(size));
  }
}

void begin(Peer& peer, const Release& release, std::size_t puts) {
  peer.offer(release);
  must(peer.start());
  peer.puts_left = puts;
  peer.run(6s);
  peer.puts_left = SIZE_MAX;
}

TEST(Damage, EightFlipsInEveryRecordFileCostNoSegment) {
  for (std::uint64_t seed = 0; seed < 40; ++seed) {
    SCOPED_TRACE(seed);
    Peer peer(seed);
    Random random(seed);
    begin(peer, folder_v1(), seed % 2 == 0 ? 5 : SIZE_MAX);
    const crypto::Secret identity = peer.store().identity();
    peer.config.fresh_identity = {9};
    for (int round = 0; round < 3; ++round) {
      rot(peer, "/state", random);
      must(peer.start());
      peer.run(1s);
    }
    EXPECT_TRUE(peer.complete(folder_v1()));
    EXPECT_LE(peer.puts, folder_v1().blobs.size() + 3 * 3);  // each kill may cost those of the last commit's length
    EXPECT_EQ(peer.lost, 0);
    EXPECT_EQ(peer.store().identity(), identity);
  }
}

TEST(Damage, FlipsInEveryFileAreRepairedKeepingWhatIsSound) {
  const Release release = Release::make({{"big", noise(2'000'000, 1)}, {"small", noise(50, 2)}});
  for (std::uint64_t seed = 0; seed < 6; ++seed) {
    SCOPED_TRACE(seed);
    Peer peer(seed);
    Random random(seed);
    begin(peer, release, 20);
    if (seed % 2 == 0) peer.complete(release);
    rot(peer, "/", random);
    const std::string top = top_of(peer.disk, "/out/maps");
    const Listing rotten = list_tree(peer.disk, "/out/maps");
    must(peer.start());
    EXPECT_TRUE(peer.complete(release));
    EXPECT_THAT(peer.lost, testing::AllOf(testing::Gt(0), testing::Le(9)));
    EXPECT_FALSE(peer.discards.empty());
    peer.run(3s);
    EXPECT_EQ(peer.kept().size(), seed % 2 == 0 ? 2 : 0);
    expect_kept_as(peer, top, rotten);
  }
}

TEST(Damage, AByteThatGoesWrongBetweenItsWriteAndItsSyncIsFoundBeforeCompleted) {
  const Release& release = file_v1();
  for (const bundle::Segment& segment : release.index.segments) {
    SCOPED_TRACE(segment.offset);
    Peer peer;
    bool flipped = false;
    peer.between_steps = [&] {
      const auto staged = peer.disk.outside().stat(staged_top(peer));
      if (flipped || !staged || staged->size < segment.end()) return;
      peer.disk.flip(staged_top(peer), segment.offset);
      flipped = true;
    };
    peer.offer(release);
    must(peer.start());
    EXPECT_TRUE(peer.complete(release));
    EXPECT_EQ(peer.lost, 1);
    EXPECT_EQ(list_tree(peer.disk, "/out/maps"), release.listing);
  }
}

void edit_between_any_two_steps(Duration clock_tick, bool forge_time) {
  for (const Release* release : {&file_v1(), &folder_v1()}) {
    for (int step = 0, edits = 1; step < 30 || edits > 0; ++step) {
      SCOPED_TRACE(step);
      Peer peer;
      peer.disk.options().clock_tick = clock_tick;
      int steps = edits = 0;
      peer.between_steps = [&] {
        const std::string path = disk::join(staged_top(peer), release == &file_v1() ? "" : "a/big");
        if (steps++ != step || !peer.disk.get(path)) return;
        peer.disk.edit(path, 1000, as_bytes("meddling"), forge_time);
        ++edits;
      };
      peer.offer(*release);
      must(peer.start());
      ASSERT_TRUE(peer.complete(*release));
    }
  }
}

// Most of these edits fall in the tick of the store's own write, so the time of change shows nothing.
TEST(Damage, AnEditBetweenAnyTwoStepsNeverEndsInAWrongCompleted) { edit_between_any_two_steps(9999us, false); }
TEST(Damage, NorDoesOneThatForgesTheTimeOnACoarseClock) { edit_between_any_two_steps(2s, true); }

TEST(Damage, AnEditWithAForgedTimeIsFoundToo) {
  Peer peer;
  begin(peer, file_v1(), 5);
  peer.disk.edit(staged_top(peer), 1000, as_bytes("meddling"), true);
  EXPECT_TRUE(peer.complete(file_v1()));
  EXPECT_EQ(peer.lost, 1);
}

TEST(Damage, AFileThatAnotherProgramHasOpenIsReadAgainAtTheEnd) {
  Peer peer;
  begin(peer, file_v1(), 5);
  const auto held_open = must(peer.disk.outside().open(staged_top(peer), disk::Access::write));
  peer.disk.flip(staged_top(peer), 1000);  // no time shows it, as if it came in the midst of a write of the store's
  EXPECT_TRUE(peer.complete(file_v1()));
  EXPECT_EQ(peer.lost, 1);
}

TEST(Damage, ALossIsAnnouncedBeforeTheCompletedThatMakesItGood) {
  Peer peer;
  begin(peer, file_v1(), file_v1().blobs.size() - 1);
  peer.disk.edit(staged_top(peer), 1000, as_bytes("meddling"));
  EXPECT_TRUE(peer.complete(file_v1()));
  peer.run(2s);
  EXPECT_EQ(peer.lost, 1);
  EXPECT_EQ(peer.discards.size(), 1);
  EXPECT_EQ(peer.discards_at_completion, 1);
}

TEST(Damage, DecayIsFoundByAReadAndNeverServed) {
  Peer peer;
  begin(peer, file_v1(), SIZE_MAX);
  peer.disk.flip("/out/maps", 10);
  const ReadSegment read{file_v1().head.id(), 0, file_v1().index.segments[0].blob};
  EXPECT_FALSE(peer.ask(read));
  EXPECT_FALSE(peer.holds(file_v1(), 0));
  EXPECT_TRUE(peer.complete(file_v1()));
  EXPECT_TRUE(peer.ask(read));
  EXPECT_EQ(peer.completions, 2);
}

TEST(Damage, AnInstalledFileThatAUserEditsIsKeptAndRestored) {
  Peer peer;
  begin(peer, folder_v1(), SIZE_MAX);
  peer.disk.edit("/out/maps/a/big", 100'000, as_bytes("mine"));
  peer.disk.edit("/out/maps/a/b/tiny", 20, as_bytes("appended"));
  must(peer.disk.outside().remove("/out/maps/run"));
  const std::string top = top_of(peer.disk, "/out/maps");
  const Listing edited = list_tree(peer.disk, "/out/maps");
  peer.run(10s);
  EXPECT_EQ(list_tree(peer.disk, "/out/maps"), folder_v1().listing);
  EXPECT_THAT(peer.kept(), ElementsAre(InAHome("a/b/tiny"), InAHome("a/big")));
  expect_kept_as(peer, top, edited);
  EXPECT_THAT(peer.discards.at(0).reason, HasSubstr(top + "/"));
  EXPECT_EQ(peer.completions, 2);
}

TEST(Damage, AnEditIsKeptEvenIfItsDateIsPutBack) {
  for (const Release* release : {&file_v1(), &folder_v1()}) {
    for (const char* when : {"running", "stopped", "restarted before the repair"}) {
      SCOPED_TRACE(when);
      Peer peer;
      begin(peer, *release, SIZE_MAX);
      const std::string path = release == &file_v1() ? "/out/maps" : "/out/maps/a/big";
      peer.disk.advance_clock(1s);
      peer.disk.edit(path, 100'000, as_bytes("mine"), true);
      const auto edited = peer.disk.get(path);
      if (when != std::string_view("running")) must(peer.start());
      if (when == std::string_view("restarted before the repair")) {
        peer.puts_left = 0;
        peer.run(5s);
        peer.disk.cut_power(0);
        peer.puts_left = SIZE_MAX;
        must(peer.start());
      }
      peer.run(10s);
      EXPECT_EQ(list_tree(peer.disk, "/out/maps"), release->listing);
      const auto kept = peer.kept();
      ASSERT_EQ(kept.size(), 1);
      EXPECT_TRUE(peer.disk.get(kept[0]) == edited);
    }
  }
}

TEST(Damage, AFlipInARecordsFormatIsNotTakenForALaterRelease) {
  Peer peer;
  begin(peer, file_v1(), SIZE_MAX);
  for (const std::string& path : peer.disk.files("/state")) {
    if (!peer.disk.get(path)->empty()) peer.disk.edit(path, 3, Bytes{3});
  }
  ASSERT_TRUE(peer.start());
  EXPECT_TRUE(peer.complete(file_v1()));
  EXPECT_EQ(peer.lost, 0);
}

TEST(Damage, ARemovedInstallIsStagedAgainAndNeverSeenInPart) {
  for (const Release* release : {&file_v1(), &folder_v1()}) {
    for (const bool running : {true, false}) {
      Peer peer;
      begin(peer, *release, SIZE_MAX);
      must(disk::remove_tree(peer.disk.outside(), top_of(peer.disk, "/out/maps")));
      must(peer.disk.outside().remove("/out/maps"));
      peer.between_steps = [&] {
        ASSERT_THAT(list_tree(peer.disk, "/out/maps"), testing::AnyOf(IsEmpty(), release->listing));
      };
      if (!running) must(peer.start());
      peer.run(10s);
      EXPECT_EQ(peer.completions, 2);
    }
  }
}

TEST(Damage, NothingIsWrittenThroughALinkThatTakesAnEntrysPlace) {
  for (const char* entry : {"a", "run", ""}) {
    Peer peer;
    begin(peer, folder_v1(), 1);
    peer.disk.put("/home/big", as_bytes("private"));
    const Listing home = list_tree(peer.disk, "/home");
    const std::string path = disk::join(staged_top(peer), entry);
    must(disk::remove_tree(peer.disk.outside(), path));
    must(peer.disk.outside().make_link(path, path.ends_with("run") ? "/home/big" : "/home"));
    EXPECT_TRUE(peer.complete(folder_v1()));
    EXPECT_EQ(list_tree(peer.disk, "/home"), home);
  }
}

TEST(Damage, ALedgerThatCannotBeReadForAWhileIsWaitedFor) {
  Peer peer;
  begin(peer, folder_v2(), 5);
  peer.offer(folder_v1());
  must(peer.start());
  peer.disk.options().read_failure = 1;
  peer.run(20s);
  peer.disk.options().read_failure = 0;
  EXPECT_TRUE(peer.complete(folder_v2()));
  EXPECT_THAT(peer.discards, IsEmpty());
}

TEST(Damage, ALostStateFolderCostsNoDownload) {
  for (const std::size_t puts : {std::size_t{6}, SIZE_MAX}) {
    Peer peer;
    begin(peer, file_v1(), puts);
    peer.stop();
    must(disk::remove_tree(peer.disk, "/state"));
    peer.forget_history();
    must(peer.start());
    EXPECT_TRUE(peer.complete(file_v1()));
    peer.run(1s);
    EXPECT_LE(peer.puts, file_v1().blobs.size() + 1);
    const Home home = must(records::linked_home(peer.disk.outside(), "/out/maps", "maps")).value();
    EXPECT_THAT(peer.disk.files("/out"),
                ElementsAre(home.memo(".head"), home.memo(".index"), "/out/.kestrel/lock", home.top));
  }
}

TEST(Damage, ALostOutputFolderIsAnnouncedAndFetchedAgain) {
  Peer peer;
  begin(peer, folder_v1(), 5);
  peer.stop();
  must(disk::remove_tree(peer.disk, "/out"));
  must(peer.start());
  EXPECT_TRUE(peer.complete(folder_v1()));
  EXPECT_EQ(peer.lost, 5);
}

TEST(Damage, FoldersThatAreRemovedUnderARunningPeerAreMadeAgain) {
  for (const char* folder : {"/out", "/state"}) {
    for (const std::size_t puts : {std::size_t{3}, SIZE_MAX}) {
      SCOPED_TRACE(fmt::format("{} after {}", folder, puts));
      Peer peer;
      begin(peer, folder_v1(), puts);
      must(disk::remove_tree(peer.disk.outside(), folder));
      peer.run(5s);
      EXPECT_TRUE(peer.complete(folder_v1()));
      EXPECT_EQ(list_tree(peer.disk, "/out/maps"), folder_v1().listing);
      peer.offer(folder_v2());
      EXPECT_TRUE(peer.complete(folder_v2()));
    }
  }
}

TEST(Damage, ACopyThatALastingFailureKeepsFromBeingWatchedIsNotComplete) {
  Peer peer;
  begin(peer, file_v1(), SIZE_MAX);
  ASSERT_TRUE(peer.complete(file_v1()));
  peer.disk.options().sync_failure = 1;
  must(must(peer.disk.outside().open("/out/maps", disk::Access::write))->set_mode(0644));  // its repair needs a commit
  peer.run(10s);
  peer.disk.edit("/out/maps", 0, as_bytes("edited"));
  peer.run(30s);
  EXPECT_FALSE(peer.complete(file_v1(), 0s));
  peer.disk.options().sync_failure = 0;
  EXPECT_TRUE(peer.complete(file_v1()));
}

TEST(Damage, AnotherOutputFolderIsFilledFromTheFirst) {
  Peer peer;
  begin(peer, folder_v1(), SIZE_MAX);
  peer.config.out = "/new/";
  must(peer.start());
  EXPECT_TRUE(peer.complete(folder_v1()));
  EXPECT_EQ(list_tree(peer.disk, "/new/maps"), folder_v1().listing);
  EXPECT_EQ(list_tree(peer.disk, "/out/maps"), folder_v1().listing);
  EXPECT_EQ(peer.puts, folder_v1().blobs.size());
}

TEST(Damage, AFlakyDiskWithPowerCutsCostsOnlyTime) {
  for (std::uint64_t seed = 0; seed < 100 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Peer peer(seed);
    Random random(seed);
    sim::MemoryDisk::Options& options = peer.disk.options();
    options.read_failure = options.write_failure = 0.01;
    options.sync_failure = 0.05;
    peer.offer(folder_v1());
    for (int round = 0; round < 8; ++round) {
      if (round == 4) peer.offer(folder_v2());
      if (peer.start()) peer.run(250ms * random.below(12));
      random.chance(0.5) ? peer.disk.cut_power() : peer.disk.kill();
    }
    options = {};
    must(peer.start());
    EXPECT_TRUE(peer.complete(folder_v2()));
    for (const Discarded& discarded : peer.discards) {
      EXPECT_EQ(discarded.version, folder_v1().head.id());
      EXPECT_THAT(discarded.reason, HasSubstr("version 2, which replaces this one"));
    }
  }
}

// A power cut can keep the removal of its records, and lose that of its tree.
TEST(Damage, AReplacedDownloadThatComesBackIsNotReportedAgain) {
  Peer peer;
  must(peer.start());
  peer.puts_left = 3;
  peer.offer(folder_v1());
  peer.run(5s);
  const std::string mark = "/out/.kestrel/_staging.maps." + records::paths::short_id(folder_v1().head) + ".1";
  const Bytes description = peer.disk.get(mark).value();
  peer.puts_left = SIZE_MAX;
  peer.offer(folder_v2());
  ASSERT_TRUE(peer.complete(folder_v2()));
  peer.run(5s);
  const std::uint64_t reported = peer.progress(folder_v1()).saved_bytes;
  peer.stop();
  peer.disk.put(mark, description);
  peer.disk.put(records::paths::staged("/out", folder_v1().head) + "/run", {});
  must(peer.start());
  ASSERT_TRUE(peer.complete(folder_v2()));
  peer.run(5s);
  EXPECT_EQ(peer.progress(folder_v1()).saved_bytes, reported);
  EXPECT_THAT(peer.scraps(), testing::IsEmpty());
}

// After a failed sync the store gives each new name again, and a file has none for that moment.
TEST(Damage, AFailedSyncAfterARestartLeavesRecordedLinksAlone) {
  for (std::uint64_t changes = 0; changes < 40 && !HasFailure(); ++changes) {
    SCOPED_TRACE(changes);
    Peer peer;
    must(peer.start());
    peer.offer(folder_v1());
    ASSERT_TRUE(peer.complete(folder_v1()));
    peer.puts_left = 0;
    peer.offer(folder_v2());
    peer.run(5s);
    const std::string staged = records::paths::staged("/out", folder_v2().head);
    must(peer.start());
    peer.disk.before_each_call(
        [&](const std::string& path) { peer.disk.options().sync_failure = path == staged && !peer.blocked ? 1 : 0; });
    peer.interrupts = [&] { return peer.blocked.has_value(); };
    peer.run(5s);
    ASSERT_TRUE(peer.blocked);
    peer.interrupts = {};
    peer.disk.fail_after(changes);
    peer.puts_left = SIZE_MAX;
    EXPECT_TRUE(peer.complete(folder_v2()));
    EXPECT_THAT(peer.discards, testing::IsEmpty());
  }
}

// Their many files are synced all at once, and only one such sync hears of a failure.
TEST(Damage, AFailedSyncOfTheFileSystemIsHeededByEveryBundle) {
  std::vector<Release> releases;
  for (const char* name : {"maps", "tools"}) {
    Files files;
    for (std::uint64_t i = 0; i < 150; ++i) files[std::to_string(i)] = noise(1000, 1000 * releases.size() + i);
    releases.push_back(Release::make(files, 1, name));
  }
  for (std::uint64_t seed = 0; seed < 60 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Peer peer(seed);
    for (const Release& release : releases) peer.offer(release);
    must(peer.start());
    peer.disk.options().sync_failure = 0.3;
    peer.run(2s);
    peer.disk.options().sync_failure = 0;
    for (const Release& release : releases) ASSERT_TRUE(peer.complete(release));
    peer.disk.cut_power(0);
    peer.stop();
    for (const Release& release : releases) {
      EXPECT_TRUE(list_tree(peer.disk, "/out/" + release.head->name) == release.listing);
    }
  }
}

TEST(Damage, AndByTheirPacketLogs) {
  Files files;
  for (std::uint64_t i = 0; i < 150; ++i) files[std::to_string(i)] = noise(1000, i);
  const Release tools = Release::make(files, 1, "tools"), maps = Release::make({{"", noise(2'000'000, 1)}});
  for (std::uint64_t seed = 0; seed < 40 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Peer peer(seed);
    peer.offer(maps);
    must(peer.start());
    peer.run(1s);
    peer.offer(tools);
    for (std::uint32_t tick = 0; tick < 24; ++tick) {
      peer.disk.options().sync_failure = tick < 8 ? 0.3 : 0;
      peer.save_packets(maps, maps.blobs.size() - 1 - tick);
      peer.run(250ms);
    }
    peer.puts_left = 0;
    peer.disk.cut_power(0);
    peer.discards.clear();
    must(peer.start());
    peer.run(1s);
    EXPECT_THAT(peer.discards, testing::IsEmpty());
  }
}

// ---- Files that are served in place ----

TEST(Sources, APublicationIsNoticedAndServedInPlace) {
  Peer peer;
  peer.publish(folder_v1(), "/work/1");
  must(peer.start());
  EXPECT_TRUE(peer.complete(folder_v1(), 500ms));
  peer.publish(folder_v2(), "/work/2");
  EXPECT_TRUE(peer.complete(folder_v2(), 500ms));
  EXPECT_TRUE(peer.ask(ReadSegment{folder_v2().head.id(), 1, folder_v2().index.segments[1].blob}));
  EXPECT_THAT(peer.disk.files("/out"), ElementsAre("/out/.kestrel/lock"));
  EXPECT_EQ(list_tree(peer.disk, "/work/1"), folder_v1().listing);
}

TEST(Sources, APublisherNeedsNoOtherPeerToOutliveDecayOfItsRecords) {
  Peer peer;
  Random random(1);
  peer.publish(folder_v1(), "/work");
  for (int round = 0; round < 30; ++round) {
    rot(peer, "/state", random);
    must(peer.start());
    ASSERT_TRUE(peer.complete(folder_v1(), 1s));
  }
}

TEST(Sources, ADamagedFileIsNamedNotOfferedAndLeftAlone) {
  for (const bool running : {true, false}) {
    Peer peer;
    peer.publish(folder_v1(), "/work");
    must(peer.start());
    ASSERT_TRUE(peer.complete(folder_v1()));
    peer.disk.edit("/work/a/b/small", 0, as_bytes("oops"));
    const Listing damaged = list_tree(peer.disk, "/work");
    if (!running) must(peer.start());
    peer.run(5s);
    EXPECT_THAT(peer.remarks, Contains(HasSubstr("/work/a/b/small")));
    EXPECT_EQ(peer.given_up, 1);
    EXPECT_EQ(peer.completions, 1);
    EXPECT_FALSE(must(records::read_bundles(peer.disk, "/state"))[0].newest.complete);
    EXPECT_EQ(list_tree(peer.disk, "/work"), damaged);

    peer.disk.put("/work/a/b/small", folder_v1().files.at("a/b/small"));
    EXPECT_TRUE(peer.complete(folder_v1()));
  }
}

TEST(Sources, AnEditInTheTickOfTheLastChangeNeverEndsInAWrongCompleted) {
  for (int step = 0; step < 20; ++step) {
    Peer peer;
    peer.disk.options().clock_tick = 2s;
    peer.publish(file_v1(), "/work");
    int steps = 0;
    peer.between_steps = [&] {
      if (steps++ == step) peer.disk.edit("/work", 0, as_bytes("oops"));
    };
    must(peer.start());
    peer.run(10s);
    EXPECT_FALSE(peer.holds(file_v1(), 0)) << "at step " << step;
  }
}

TEST(Sources, SegmentsThatCouldNotBeReadForAWhileAreOfferedAgain) {
  Peer peer;
  peer.publish(file_v1(), "/work");
  must(peer.start());
  ASSERT_TRUE(peer.complete(file_v1()));
  peer.disk.options().read_failure = 1;
  EXPECT_FALSE(peer.ask(ReadSegment{file_v1().head.id(), 0, file_v1().index.segments[0].blob}));
  peer.run(1s);
  EXPECT_FALSE(peer.holds(file_v1(), 0));
  peer.disk.options().read_failure = 0;
  EXPECT_TRUE(peer.complete(file_v1()));
}

TEST(Sources, APublisherThatIsBehindTheFleetIsTold) {
  Peer peer;
  peer.publish(folder_v1(), "/work");
  must(peer.start());
  peer.offer(folder_v2());
  EXPECT_TRUE(peer.complete(folder_v2()));
  EXPECT_THAT(peer.remarks, Contains(HasSubstr("the fleet already has a version 2")));
  EXPECT_EQ(list_tree(peer.disk, "/work"), folder_v1().listing);
}

TEST(Sources, ASeedIsServedInPlaceAndGivesItsBytesToTheNextVersion) {
  Peer peer;
  folder_v1().put(peer.disk, "/stick");
  peer.config.seed_from = {"/stick/"};
  begin(peer, folder_v1(), 0);
  EXPECT_EQ(peer.completions, 1);
  must(peer.start());
  EXPECT_TRUE(peer.complete(folder_v1()));
  EXPECT_EQ(must(records::read_bundles(peer.disk, "/state"))[0].newest.path, "/stick");
  peer.offer(folder_v2());
  EXPECT_TRUE(peer.complete(folder_v2()));
  EXPECT_LT(peer.puts, folder_v2().blobs.size() / 2 + 1);
  EXPECT_EQ(list_tree(peer.disk, "/stick"), folder_v1().listing);
}

TEST(Sources, ASeedThatDiffersIsNamedAndUsedForItsParts) {
  Peer peer;
  folder_v1().put(peer.disk, "/stick");
  peer.disk.edit("/stick/run", 69'000, as_bytes("oops"));
  const Listing seed = list_tree(peer.disk, "/stick");
  peer.config.seed_from = {"/stick"};
  begin(peer, folder_v1(), SIZE_MAX);
  EXPECT_EQ(list_tree(peer.disk, "/out/maps"), folder_v1().listing);
  EXPECT_EQ(peer.puts, 1);
  EXPECT_THAT(peer.remarks, Contains(HasSubstr("/stick/run")));
  EXPECT_EQ(list_tree(peer.disk, "/stick"), seed);
}

TEST(Sources, ASeedIsNeverReplacedByAnInstall) {
  Peer peer;
  folder_v1().put(peer.disk, "/out/maps");
  peer.config.seed_from = {"/out/maps"};
  begin(peer, folder_v2(), SIZE_MAX);
  EXPECT_THAT(peer.blocked.value().message, HasSubstr("use another output folder"));
  EXPECT_EQ(list_tree(peer.disk, "/out/maps"), folder_v1().listing);
  peer.config.seed_from = {"/"};
  EXPECT_THAT(peer.start(), FailsWith("must lie outside the seed"));
}

}  // namespace
}  // namespace kestrel::store
