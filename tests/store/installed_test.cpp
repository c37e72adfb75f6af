// Programs that use the installed files, and what updates and repairs do to those files.
#include "core/disk/files.hpp"
#include "store/records/paths.hpp"
#include "tests/store/harness.hpp"

namespace kestrel::store {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

// The first version with one file changed, and no size.
Release changed(std::uint64_t number, bool is_private = false) {
  Files files = folder_v1().files;
  files["a/b/small"] = noise(300, 100 + number);
  return Release::make(files, number, "maps", is_private);
}

class Installed : public testing::TestWithParam<bool> {
 protected:
  Installed() { peer.disk.options().hard_links = peer.disk.options().reflinks = GetParam(); }

  void install(const Release& release) {
    peer.offer(release);
    if (peer.completions == 0) must(peer.start());
    ASSERT_TRUE(peer.complete(release));
    peer.run(3s);
  }
  disk::Stat stat(const std::string& path) { return must(outside.stat(path)); }
  std::unique_ptr<disk::File> open(const std::string& path) { return must(outside.open(path, disk::Access::write)); }
  records::VersionStatus status() { return must(records::read_bundles(outside, "/state"))[0].newest; }
  std::vector<std::string> files_with(std::string_view text) {
    std::vector<std::string> paths = peer.disk.files("/out");
    std::erase_if(paths,
                  [&](const auto& path) { return as_text(*peer.disk.get(path)).find(text) == std::string::npos; });
    return paths;
  }
  // Every replaced tree goes that can.
  void run_short_of_room() {
    peer.leave_free(1 << 20);
    peer.run(6s);
  }

  Peer peer;
  disk::FileSystem& outside = peer.disk.outside();
  const Release second = changed(2), third = changed(3);
};

TEST_P(Installed, ARepairChangesNoByteOfAnyInstalledFile) {
  install(folder_v1());
  peer.disk.edit("/out/maps/a/big", 1000, as_bytes("mine"));
  const auto reader = must(outside.open("/out/maps/a/big", disk::Access::read));
  const disk::Stat edited = stat("/out/maps/a/big"), sound = stat("/out/maps/ledger.csv");
  peer.puts = 0;
  peer.run(10s);
  EXPECT_EQ(list_tree(peer.disk, "/out/maps"), folder_v1().listing);
  EXPECT_EQ(peer.puts, 1);
  EXPECT_EQ(must(reader->stat()).modified_ns, edited.modified_ns);
  EXPECT_THAT(peer.kept(), ElementsAre(InAHome("a/big")));
  EXPECT_EQ(stat(peer.kept()[0]).inode, edited.inode);
  EXPECT_EQ(stat("/out/maps/ledger.csv").modified_ns, sound.modified_ns);
  EXPECT_EQ(stat("/out/maps/ledger.csv").inode == sound.inode, GetParam());
}

TEST_P(Installed, AFileWithAWriterIsLeftAloneUntilItIsClosed) {
  install(folder_v1());
  auto writer = open("/out/maps/a/big");
  must(writer->write(1000, as_bytes("first")));
  peer.run(20s);
  must(writer->write(150'000, as_bytes("second")));
  peer.run(20s);
  EXPECT_EQ(peer.modifications, 1);
  EXPECT_THAT(status().modified, HasSubstr("/out/maps/a/big"));
  EXPECT_FALSE(status().complete);
  EXPECT_THAT(files_with("second"), ElementsAre(must(outside.resolve("/out/maps/a/big"))));
  writer.reset();
  ASSERT_TRUE(peer.complete(folder_v1()));
  peer.run(3s);
  EXPECT_EQ(status().modified, "");
  for (const char* text : {"first", "second"}) EXPECT_THAT(files_with(text), ElementsAre(InAHome("a/big")));
}

TEST_P(Installed, AFileThatKeepsBeingChangedIsRestoredThreeTimesAndThenOnlyOnceItIsMovedAway) {
  install(folder_v1());
  for (int edit = 0; edit < 8; ++edit) {
    peer.disk.edit("/out/maps/a/big", 1000 + 10 * edit, as_bytes(fmt::format("mark {}", edit)));
    if (edit % 2 == 0) must(peer.start());
    peer.run(10s);
  }
  EXPECT_THAT(peer.kept(), SizeIs(3));
  EXPECT_THAT(peer.replaced(), SizeIs(1));
  for (int edit = 0; edit < 8; ++edit) EXPECT_THAT(files_with(fmt::format("mark {}", edit)), SizeIs(1));
  EXPECT_THAT(status().modified, HasSubstr("keeps being changed"));
  EXPECT_FALSE(peer.complete(folder_v1(), 0s));
  must(outside.rename("/out/maps/a/big", "/mine"));
  EXPECT_TRUE(peer.complete(folder_v1()));
}

TEST_P(Installed, NothingPilesUpWhenAProgramEditsOneFileAndRemovesAnother) {
  install(folder_v1());
  for (int run = 0; run < 8; ++run) {
    peer.disk.edit("/out/maps/a/big", 1000 + run, as_bytes("x"));
    std::ignore = outside.remove("/out/maps/run");
    peer.run(10s);
  }
  EXPECT_THAT(peer.kept(), SizeIs(3));
}

TEST_P(Installed, AnOldFileInAFolderThatIsMovedInIsNotTakenForDecay) {
  peer.disk.put("/home/b/small", noise(300, 99));
  must(open("/home/b/small")->set_modified(-4'000'000'000));  // as from an archive
  install(folder_v1());
  must(disk::remove_tree(outside, "/out/maps/a/b"));
  must(outside.rename("/home/b", "/out/maps/a/b"));
  peer.run(10s);
  run_short_of_room();
  EXPECT_EQ(list_tree(peer.disk, "/out/maps"), folder_v1().listing);
  EXPECT_THAT(peer.kept(), ElementsAre(InAHome("a/b/small")));
}

TEST_P(Installed, DecayOfAFileThatAnEarlierVersionWroteKeepsOnlyThatFile) {
  install(folder_v1());
  install(second);
  install(third);
  peer.run(10s);
  peer.disk.flip("/out/maps/a/big", 1000);
  must(peer.start());
  ASSERT_TRUE(peer.complete(third));
  run_short_of_room();
  EXPECT_THAT(peer.kept(), ElementsAre(InAHome("a/big")));
}

TEST_P(Installed, ALinkInTheBundlesPlaceIsKeptAndWhatItLeadsToStays) {
  install(folder_v1());
  must(outside.rename(top_of(peer.disk, "/out/maps"), "/elsewhere"));
  must(outside.remove("/out/maps"));
  must(outside.make_link("/out/maps", "/elsewhere"));
  peer.run(15s);
  EXPECT_EQ(peer.completions, 2);
  ASSERT_THAT(peer.kept(), ElementsAre(InAHome("")));
  EXPECT_EQ(must(outside.read_link(peer.kept()[0])), "/elsewhere");
  EXPECT_EQ(list_tree(peer.disk, "/elsewhere"), folder_v1().listing);
}

// As an earlier release leaves it, which exchanged the two trees.
TEST_P(Installed, AReplacedTreeThatStillHasTheStagedNameIsExaminedWhenTheRecordsAreLost) {
  install(folder_v1());
  peer.stop();
  peer.disk.put("/out/maps/notes", as_bytes("mine"));
  must(outside.rename(top_of(peer.disk, "/out/maps"), paths::staged("/out", second.head)));
  must(outside.remove("/out/maps"));
  must(disk::remove_tree(outside, "/out/_versions"));
  second.put(peer.disk, "/out/maps");
  must(disk::remove_tree(outside, "/state"));
  peer.forget_history();
  peer.offer(third);
  must(peer.start());
  ASSERT_TRUE(peer.complete(third));
  run_short_of_room();
  EXPECT_THAT(peer.kept(), Contains(testing::EndsWith("/notes")));
}

TEST_P(Installed, ALogWithContentIsAModificationAndIsKeptWithItsDatabase) {
  for (const Release* release : {&folder_v1(), &file_v1()}) {
    Peer own;
    own.disk.options() = peer.disk.options();
    own.offer(*release);
    must(own.start());
    ASSERT_TRUE(own.complete(*release));
    const std::string name = release == &file_v1() ? "/out/maps" : "/out/maps/a/big";
    const std::string path = must(own.disk.outside().resolve(name));
    own.disk.put(path + "-wal", {}, 0444);  // SQLite gives it the mode of its database
    own.disk.put(path + "-shm", noise(100, 1));
    own.run(10s);
    EXPECT_TRUE(own.complete(*release, 0s)) << "a reader makes these too";

    auto writer = must(own.disk.outside().open(path + "-wal", disk::Access::write));
    must(writer->write(0, Bytes{0x37, 0x7f, 0x06, 0x82}));
    own.run(10s);
    EXPECT_FALSE(own.complete(*release, 0s));
    EXPECT_EQ(own.modifications, 1);
    writer.reset();
    ASSERT_TRUE(own.complete(*release));
    own.run(3s);
    EXPECT_THAT(own.kept(), ElementsAre(path, path + "-shm", path + "-wal"));
    EXPECT_NE(must(own.disk.outside().stat(path)).inode,
              must(must(own.disk.outside().open(name, disk::Access::read))->stat()).inode);
    EXPECT_THAT(own.discards, IsEmpty());
  }
}

TEST_P(Installed, AFileThatIsOpenDuringAnUpdateIsNeitherSharedNorDeleted) {
  install(folder_v1());
  peer.puts_left = 0;
  peer.offer(second);
  peer.run(3s);  // so it is opened after it was linked
  auto writer = open("/out/maps/ledger.csv");
  const disk::Stat before = stat("/out/maps/ledger.csv");
  peer.puts_left = SIZE_MAX;
  ASSERT_TRUE(peer.complete(second));
  EXPECT_EQ(stat("/out/maps/ledger.csv").modified_ns, before.modified_ns);
  install(third);
  run_short_of_room();
  must(writer->write(0, as_bytes("admitted")));
  writer.reset();
  peer.run(6s);
  EXPECT_THAT(files_with("admitted"), ElementsAre(InAHome("ledger.csv")));
  EXPECT_THAT(peer.scraps(), IsEmpty());
  EXPECT_EQ(peer.completions, 3);
}

TEST_P(Installed, AnEditBetweenAnyTwoStepsOfAnUpdateSurvives) {
  for (int step = 0, steps = 1; step < steps; ++step) {
    SCOPED_TRACE(step);
    Peer own;
    own.disk.options() = peer.disk.options();
    own.offer(folder_v1());
    must(own.start());
    ASSERT_TRUE(own.complete(folder_v1()));
    steps = 0;
    own.between_steps = [&] {
      if (steps++ == step) own.disk.edit("/out/maps/a/big", 1000, as_bytes("mine"), step % 2 == 1);
    };
    own.offer(second);
    ASSERT_TRUE(own.complete(second));
    own.between_steps = {};
    if (steps <= step) break;
    steps = step + 2;
    own.leave_free(2 << 20);
    own.run(10s);
    EXPECT_EQ(list_tree(own.disk, "/out/maps"), second.listing);
    const std::vector<std::string> kept = own.kept();
    ASSERT_THAT(kept, SizeIs(1));
    EXPECT_EQ(as_text(*own.disk.get(kept[0])).substr(1000, 4), "mine");
  }
}

TEST_P(Installed, WhatWasAwayOrUnreadableForAMomentIsCompleteAgainOffline) {
  install(folder_v1());
  peer.puts_left = 0;
  const std::string top = top_of(peer.disk, "/out/maps");
  for (const std::string& path : {top + "/a/big", top + "/a", top}) {
    for (const bool restart : {false, true}) {
      SCOPED_TRACE(path);
      must(outside.rename(path, "/away"));
      peer.run(5s);
      if (restart) must(peer.start());
      ASSERT_FALSE(peer.complete(folder_v1(), 3s));
      must(outside.rename("/away", path));
      EXPECT_TRUE(peer.complete(folder_v1(), 5s));
    }
  }
  peer.disk.options().read_failure = 1;
  EXPECT_FALSE(peer.ask(ReadSegment{folder_v1().head.id(), 0, folder_v1().index.segments[0].blob}));
  peer.run(1s);
  peer.disk.options().read_failure = 0;
  EXPECT_TRUE(peer.complete(folder_v1()));
  EXPECT_THAT(peer.replaced(), IsEmpty());
  EXPECT_THAT(peer.kept(), IsEmpty());
}

TEST_P(Installed, OnlyFilesWhoseContentChangesGetANewDate) {
  peer.offer(folder_v1());
  must(peer.start());
  ASSERT_TRUE(peer.complete(folder_v1()));
  for (const Release* release : {&second, &third}) {  // at once, within one tick of the coarsest clock
    std::map<std::string, std::int64_t> dates;
    for (const std::string& path : peer.disk.files("/out/maps")) dates[path] = stat(path).modified_ns;
    peer.offer(*release);
    ASSERT_TRUE(peer.complete(*release));
    for (const auto& [path, date] : dates) {
      EXPECT_EQ(stat(path).modified_ns > date, path == "/out/maps/a/b/small") << path;
      EXPECT_GE(stat(path).modified_ns, date);
    }
  }
}

TEST_P(Installed, ThePreviousVersionStaysWholeUntilTheNextUpdateAndGivesItsBytesBack) {
  install(folder_v1());
  install(second);
  must(peer.start());
  peer.run(10s);
  EXPECT_THAT(peer.replaced(), ElementsAre(folder_v1().listing));
  const Release back = Release::make(folder_v1().files, 3);
  peer.puts = 0;
  install(back);
  EXPECT_EQ(peer.puts, 0);
  EXPECT_THAT(peer.replaced(), ElementsAre(second.listing));
  EXPECT_THAT(must(outside.list("/state/versions")), SizeIs(2));
  EXPECT_THAT(peer.kept(), IsEmpty());
}

TEST_P(Installed, ThePreviousVersionGivesWayToAnotherBundle) {
  install(folder_v1());
  install(second);
  ASSERT_THAT(peer.replaced(), SizeIs(1));
  peer.leave_free(65 << 20);
  const Release large = Release::make({{"", Bytes(60 << 20, 1)}}, 1, "large");
  peer.offer(large);
  peer.run(5s);
  EXPECT_THAT(peer.replaced(), IsEmpty());
}

TEST_P(Installed, APeerThatLostItsRecordsKeepsWhatItCannotProveUntouched) {
  install(folder_v1());
  peer.stop();
  peer.disk.edit("/out/maps/a/big", 1000, as_bytes("mine"), true);
  must(disk::remove_tree(outside, "/state"));
  peer.forget_history();
  peer.offer(second);
  must(peer.start());
  ASSERT_TRUE(peer.complete(second));
  run_short_of_room();
  EXPECT_THAT(peer.kept(), ElementsAre(InAHome("a/b/small"), InAHome("a/big")));
}

TEST_P(Installed, FilesAreReadOnlyAndStayAsClosedAsTheirOwnerMadeThem) {
  install(folder_v1());
  EXPECT_EQ(stat("/out/maps/a/big").mode, 0444);
  EXPECT_EQ(stat("/out/maps/run").mode, 0555);
  peer.puts_left = 0;
  peer.offer(second);
  peer.run(3s);
  must(open("/out/maps/a/b/small")->set_mode(0600));  // while the update is under way
  peer.puts_left = SIZE_MAX;
  ASSERT_TRUE(peer.complete(second));
  peer.disk.edit("/out/maps/a/b/small", 0, as_bytes("mine"));
  peer.run(10s);
  peer.disk.cut_power(0);
  EXPECT_EQ(list_tree(peer.disk, "/out/maps"), second.listing);
  EXPECT_EQ(stat("/out/_versions/maps").mode, 0700);
}

TEST_P(Installed, APrivateVersionIsClosedToOthersAtEveryStepAndAPublicOneOpensAgain) {
  install(folder_v1());
  const Release closed = changed(2, true);
  const std::string staged = paths::staged("/out", closed.head);
  peer.between_steps = [&] {
    std::vector tops{staged};
    for (const std::string& home : homes_in(peer.disk, "/out")) {
      if (disk::name_of(home).starts_with("2-")) tops.push_back(home + "/maps");
    }
    for (const std::string& top : tops) {
      EXPECT_EQ(outside.stat(top).value_or(disk::Stat{}).mode & 07, 0);
      for (const std::string& path : peer.disk.files(top)) EXPECT_EQ(stat(path).mode & 07, 0) << path;
    }
  };
  install(closed);
  peer.between_steps = {};
  EXPECT_EQ(stat(homes_in(peer.disk, "/out").at(0)).mode, 0700) << "the public version is still there";
  EXPECT_EQ(stat("/out/maps/").mode, 0750);
  EXPECT_EQ(stat("/out/maps/a/big").mode, 0440);
  install(third);
  EXPECT_EQ(stat("/out/maps/").mode, 0755);
  EXPECT_EQ(stat("/out/maps/a/big").mode, 0444);
}

TEST_P(Installed, WhatAUserAddsStaysUntilTheTreeIsReplaced) {
  install(folder_v1());
  peer.disk.put("/out/maps/a/cache", as_bytes("mine"));
  peer.tolerated = {"a/cache"};
  must(peer.start());
  ASSERT_TRUE(peer.complete(folder_v1()));
  peer.run(5s);
  EXPECT_THAT(peer.kept(), IsEmpty());
  install(second);
  EXPECT_THAT(peer.kept(), ElementsAre(InAHome("a/cache")));
  EXPECT_THAT(peer.remarks, Contains(HasSubstr("maps/a/cache")));
}

INSTANTIATE_TEST_SUITE_P(Store, Installed, testing::Bool(),
                         [](const auto& test) { return test.param ? "WithHardLinks" : "WithoutHardLinks"; });

TEST(Linking, ASmallUpdateNeedsRoomAndWritesForTheChangedFileAndReadsTheRestOnce) {
  Files files;
  for (std::uint64_t i = 0; i < 40; ++i) files[fmt::format("tiles/{}", i)] = noise(100'000, i);
  const Release first = Release::make(files);
  files["tiles/20"][5] ^= 1;
  const Release second = Release::make(files, 2);
  Peer peer;
  peer.disk.options().reflinks = false;
  peer.offer(first);
  must(peer.start());
  ASSERT_TRUE(peer.complete(first));
  peer.leave_free(500'000);
  const sim::MemoryDisk::Counts before = peer.disk.counts();
  peer.offer(second);
  ASSERT_TRUE(peer.complete(second));
  EXPECT_FALSE(peer.blocked);
  EXPECT_LT(peer.counts_at_completion.bytes_written - before.bytes_written, 200'000);
  EXPECT_GE(peer.counts_at_completion.bytes_read_back - before.bytes_read_back, second.bytes());
  EXPECT_LT(peer.counts_at_completion.bytes_read - before.bytes_read, second.bytes() * 6 / 5);
}

TEST(Linking, AFileThatIsWrongOnlyOnTheMediumIsNotPassedOnToTheNextVersion) {
  Peer peer;
  peer.offer(folder_v1());
  must(peer.start());
  ASSERT_TRUE(peer.complete(folder_v1()));
  peer.disk.flip_medium("/out/maps/a/big", 100'000);
  const Release second = changed(2);
  peer.offer(second);
  ASSERT_TRUE(peer.complete(second));
  peer.disk.cut_power(1);
  EXPECT_EQ(list_tree(peer.disk, "/out/maps"), second.listing);
}

TEST(Repairs, OfMoreThanCanWaitInMemoryStopTheFetchAndResumeIt) {
  const Release release = Release::make({{"large", noise(70 << 20, 1)}});
  Peer peer;
  release.put(peer.disk, "/out/maps");
  peer.offer(release);
  must(peer.start());
  ASSERT_TRUE(peer.complete(release));
  peer.puts_left = 0;
  must(peer.disk.outside().remove("/out/maps/large"));
  peer.run(5s);
  const auto put = [&](std::uint32_t i) { peer.store().submit(PutSegment{release.head.id(), i, release.blobs[i]}); };
  peer.disk.options().sync_failure = 1;  // so the repair cannot begin
  for (std::uint32_t i = 0; i < release.blobs.size(); ++i) put(i);
  peer.run(1s);
  EXPECT_GE(peer.given_up, release.blobs.size());
  peer.disk.options().sync_failure = 0;
  const std::size_t lost = peer.lost;
  peer.run(20s);
  EXPECT_THAT(peer.progress(release).decoded_bytes, testing::AllOf(testing::Ge(64 << 20), testing::Lt(65 << 20)));
  std::size_t asked_again = 0;
  for (auto i = release.index.segment_at(peer.progress(release).decoded_bytes); i < release.blobs.size(); ++i) {
    put(i);
    ++asked_again;
  }
  EXPECT_EQ(peer.lost - lost, asked_again);
  EXPECT_TRUE(peer.complete(release));
}

// The power goes at each disk call of a repair, or the call fails and the power goes a little later.
TEST(Repairs, SurviveAFaultAtEveryOperation) {
  for (const auto& [release, plain_disk] :
       {std::pair{&folder_v1(), false}, std::pair{&folder_v1(), true}, std::pair{&file_v1(), false}}) {
    for (const std::string_view fault : {"power cut", "kill", "failure", "two failures"}) {
      const std::string name = release == &file_v1() ? "maps" : "a/big";
      const std::string path = release == &file_v1() ? "/out/maps" : "/out/maps/a/big";
      std::uint64_t operation = 0;
      for (; !HasFailure(); ++operation) {
        SCOPED_TRACE(fmt::format("{} at operation {} on {}, plain disk {}", fault, operation, path, plain_disk));
        Peer peer(operation);
        sim::MemoryDisk::Options& options = peer.disk.options();
        options.reflinks = options.exchanges = options.hard_links = options.whole_syncs = !plain_disk;
        peer.offer(*release);
        must(peer.start());
        ASSERT_TRUE(peer.complete(*release));
        peer.disk.edit(path, 1000, as_bytes("mine"));
        peer.disk.put(must(peer.disk.outside().resolve(path)) + "-wal", Bytes{0x37, 0x7f, 0x06, 0x82});
        const std::optional<Bytes> edited = peer.disk.get(path);

        const std::uint64_t at = peer.disk.counts().changes + operation;
        if (fault == "power cut") peer.disk.cut_power_after(operation);
        if (fault == "kill") peer.disk.kill_after(operation);
        if (fault.find("failure") != std::string::npos) peer.disk.fail_after(operation, fault == "failure" ? 1 : 2);
        for (int tick = 0; tick < 24 && peer.disk.counts().changes <= at; ++tick) peer.run(250ms);
        if (peer.disk.counts().changes <= at) break;
        if (fault == "kill") must(peer.start());
        peer.run(250ms * (operation % 4));
        peer.disk.cut_power();

        must(peer.start());
        ASSERT_TRUE(peer.complete(*release));
        peer.leave_free(1 << 20);
        peer.run(4s);
        EXPECT_EQ(list_tree(peer.disk, "/out/maps"), release->listing);
        const std::vector<std::string> kept = peer.kept();
        ASSERT_THAT(kept, ElementsAre(testing::EndsWith(name), testing::EndsWith(name + "-wal")));
        EXPECT_EQ(kept[0] + "-wal", kept[1]);
        EXPECT_TRUE(peer.disk.get(kept[0]) == edited);
        EXPECT_THAT(peer.scraps(), IsEmpty());
        // Only the damaged segment is ever given up, and again for each time that its sync fails.
        std::uint64_t discarded = 0;
        for (const Discarded& discard : peer.discards) discarded += discard.bytes;
        EXPECT_LE(discarded, (fault == "two failures" ? 3 : 2) * release->index.segments[0].plain.bytes);
      }
      EXPECT_GT(operation, 25);
    }
  }
}

}  // namespace
}  // namespace kestrel::store
