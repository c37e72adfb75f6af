#include "sim/memory_disk.hpp"

#include <gmock/gmock.h>

#include <set>

#include "core/disk/files.hpp"

namespace kestrel::sim {
namespace {

using disk::Access;
using testing::ElementsAre;

std::string text_of(MemoryDisk& disk, const std::string& path) {
  const auto bytes = disk.get(path);
  return bytes ? std::string(as_text(*bytes)) : "missing";
}

// What `path` can hold when the power fails after `program`.
template <class Program>
std::set<std::string> outcomes(const std::string& path, Program program) {
  std::set<std::string> seen;
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    MemoryDisk disk(seed);
    disk.put("/a/old", as_bytes("old"));
    program(disk);
    disk.cut_power();
    seen.insert(text_of(disk, path));
  }
  return seen;
}

TEST(MemoryDisk, AFilesSyncKeepsItsBytesButNotItsName) {
  const auto program = [](MemoryDisk& disk) {
    const auto file = disk.open("/a/new", Access::create).value();
    ASSERT_TRUE(file->write(0, as_bytes("new")) && file->sync());
  };
  EXPECT_THAT(outcomes("/a/new", program), ElementsAre("missing", "new"));
}

TEST(MemoryDisk, ARenameWithoutASyncCanLeaveAnEmptyFile) {
  const auto program = [](MemoryDisk& disk) {
    ASSERT_TRUE(disk.open("/a/new", Access::create).value()->write(0, as_bytes("new")));
    ASSERT_TRUE(disk.rename("/a/new", "/a/old"));
  };
  EXPECT_THAT(outcomes("/a/old", program), ElementsAre("", std::string(3, '\0'), "new", "old"));
}

TEST(MemoryDisk, WritesTearAtSectorsInAnyOrder) {
  const auto program = [](MemoryDisk& disk) {
    disk.put("/f", Bytes(1024, 'a'));
    ASSERT_TRUE(disk.open("/f", Access::write).value()->write(0, Bytes(1024, 'b')));
  };
  const std::string a(512, 'a');
  const std::string b(512, 'b');
  EXPECT_THAT(outcomes("/f", program), ElementsAre(a + a, a + b, b + a, b + b));
}

TEST(MemoryDisk, ACarefulReplacementSurvivesACutAtAnyCall) {
  for (std::uint64_t calls = 0; calls < 7; ++calls) {
    bool replaced = false;
    const auto seen = outcomes("/a/old", [&](MemoryDisk& disk) {
      disk.cut_power_after(calls);
      replaced = disk::replace_file(disk, "/a/old", as_bytes("new")).has_value();
      EXPECT_EQ(replaced, disk.running());
    });
    EXPECT_THAT(seen, testing::IsSubsetOf({"new", replaced ? "new" : "old"}));
    EXPECT_EQ(replaced, calls >= 5);
  }
}

TEST(MemoryDisk, AFailedSyncLosesBytesThatReadsStillShow) {
  const auto program = [](MemoryDisk& disk) {
    const auto file = disk.open("/a/old", Access::write).value();
    disk.fail_after(1);
    ASSERT_TRUE(file->write(0, as_bytes("new")) && !file->sync() && file->sync());
    EXPECT_EQ(text_of(disk, "/a/old"), "new");
    EXPECT_FALSE(disk.sync_all("/"));
  };
  EXPECT_THAT(outcomes("/a/old", program), ElementsAre("new", "old"));
}

TEST(MemoryDisk, AFailedSyncOfAFolderCanLoseANameThatALaterOneDoesNotBringBack) {
  const auto program = [](MemoryDisk& disk) {
    disk.options().loses_names = true;
    disk.fail_after(1);
    ASSERT_TRUE(disk.rename("/a/old", "/a/new") && !disk.sync_folder("/a") && disk.sync_folder("/a"));
  };
  EXPECT_THAT(outcomes("/a/new", program), ElementsAre("missing", "old"));
}

TEST(MemoryDisk, AKillKeepsUnsyncedBytesAndFreesLocks) {
  MemoryDisk disk;
  const auto file = disk.open("/f", Access::create).value();
  ASSERT_TRUE(file->write(0, as_bytes("kept")) && file->lock());
  EXPECT_EQ(disk.open("/f", Access::read).value()->lock().error().kind, Error::Kind::busy);
  disk.kill();
  EXPECT_FALSE(disk.stat("/f"));
  disk.restart();
  EXPECT_FALSE(file->sync());
  EXPECT_TRUE(disk.open("/f", Access::read).value()->lock());
  EXPECT_EQ(text_of(disk, "/f"), "kept");
}

TEST(MemoryDisk, HolesAreFreeAndRemovalGivesSpaceBack) {
  MemoryDisk disk;
  disk.options().capacity_bytes = 8192;
  const auto file = disk.open("/f", Access::create).value();
  EXPECT_TRUE(file->write(std::uint64_t{1} << 40, Bytes(4096)));
  EXPECT_EQ(file->write(0, Bytes(8192)).error().kind, Error::Kind::no_space);
  ASSERT_TRUE(disk.remove("/f"));
  EXPECT_EQ(disk.free_bytes("/").value(), 8192);
}

TEST(MemoryDisk, DecayKeepsTimesButAnEditCannotAndASnapshotUndoesBoth) {
  MemoryDisk disk;
  disk.put("/f", Bytes{0, 0});
  const disk::Stat before = disk.stat("/f").value();
  const DiskImage image = disk.snapshot();
  disk.flip("/f", 0);
  EXPECT_EQ(disk.stat("/f").value(), before);
  disk.edit("/f", 1, Bytes{7}, true);
  EXPECT_EQ(disk.stat("/f")->modified_ns, before.modified_ns);
  EXPECT_GT(disk.stat("/f")->changed_ns, before.changed_ns);
  EXPECT_EQ(disk.get("/f"), (Bytes{255, 7}));
  disk.restore(image);
  EXPECT_EQ(disk.get("/f"), (Bytes{0, 0}));
}

TEST(MemoryDisk, FollowsLinksExceptBeneathAFolder) {
  MemoryDisk disk;
  disk.put("/a/b/f", as_bytes("x"));
  ASSERT_TRUE(disk.make_link("/a/l", "../a/b") && disk.make_link("/loop", "loop"));
  EXPECT_EQ(disk.resolve("a/l/./f").value(), "/a/b/f");
  EXPECT_EQ(disk.stat("/a/l")->kind, disk::Kind::link);
  EXPECT_EQ(disk.open_beneath("/a", "l/f", Access::read).error().kind, Error::Kind::bad_input);
  EXPECT_EQ(disk.open("/loop", Access::read).error().kind, Error::Kind::bad_input);
  EXPECT_THAT(disk.files(), ElementsAre("/a/b/f"));
}

TEST(MemoryDisk, CallsThatTakeNoLinkLeaveItsTargetAlone) {
  MemoryDisk disk;
  disk.put("/a/b/f", as_bytes("x"));
  ASSERT_TRUE(disk.make_link("/a/folder", "b") && disk.make_link("/a/file", "folder/f"));
  EXPECT_EQ(disk.set_folder_mode("/a/folder", 0700).error().kind, Error::Kind::bad_input);
  EXPECT_EQ(disk.make_link("/a/file", "b").error().kind, Error::Kind::exists);
  EXPECT_EQ(disk.rename_to_free("/a/folder", "/a/file").error().kind, Error::Kind::exists);
  EXPECT_EQ(disk.rename("/a/file", "/a/b").error().kind, Error::Kind::bad_input);
  EXPECT_EQ(disk.stat("/a/folder/")->kind, disk::Kind::folder);
  EXPECT_EQ(disk.stat("/a/file/").error().kind, Error::Kind::bad_input);
  EXPECT_TRUE(disk.open_beneath("/a/file", "", Access::read) && disk.open_beneath("/a/folder", "f", Access::read));
  ASSERT_TRUE(disk.remove("/a/folder"));
  EXPECT_EQ(disk.resolve("/a/file").error().kind, Error::Kind::not_found);
  EXPECT_EQ(text_of(disk, "/a/b/f"), "x");
}

TEST(MemoryDisk, ALinkIsReplacedWholeAndASyncOfEitherFolderKeepsThat) {
  for (const auto replace : {&MemoryDisk::rename, &MemoryDisk::exchange}) {
    for (const std::string synced : {"/", "/a", "/b"}) {
      const auto program = [&](MemoryDisk& disk) {
        disk.put("/a/new", as_bytes("new"));
        ASSERT_TRUE(disk.make_link("/a/name", "old") && disk.sync_folder("/a"));
        ASSERT_TRUE(disk.make_folder("/b") && disk.make_link("/b/link", "new"));
        ASSERT_TRUE((disk.*replace)("/b/link", "/a/name") && disk.sync_folder(synced));
      };
      EXPECT_EQ(outcomes("/a/name", program), (std::set<std::string>{"new", synced == "/" ? "old" : "new"}));
    }
  }
}

TEST(MemoryDisk, AFolderThatIsExchangedWithALinkToItsNewPlaceKeepsItsPathsOnlyIfThatPlaceIsDurable) {
  for (const bool durable : {false, true}) {
    const auto program = [&](MemoryDisk& disk) {
      ASSERT_TRUE(disk.make_folder("/v") && disk.sync_folder("/") && disk.make_folder("/v/home"));
      ASSERT_TRUE(disk.make_link("/v/home/a", "v/home/a") && disk.sync_folder(durable ? "/v" : "/"));
      ASSERT_TRUE(disk.exchange("/v/home/a", "/a"));
      EXPECT_EQ(disk.resolve("/a/old").value(), "/v/home/a/old");
    };
    EXPECT_EQ(outcomes("/a/old", program), (std::set<std::string>{"old", durable ? "old" : "missing"}));
  }
}

TEST(MemoryDisk, WithoutLinksItOnlyRenames) {
  MemoryDisk disk;
  disk.options().lack_links();
  disk.put("/f", as_bytes("f"));
  disk.put("/g", as_bytes("g"));
  EXPECT_EQ(disk.make_link("/l", "f").error().kind, Error::Kind::bad_input);
  EXPECT_EQ(disk.make_link("/g", "f").error().kind, Error::Kind::exists);
  EXPECT_EQ(disk.make_hard_link("/l", "/f").error().kind, Error::Kind::bad_input);
  EXPECT_EQ(disk.exchange("/f", "/g").error().kind, Error::Kind::bad_input);
  EXPECT_EQ(disk.rename_to_free("/f", "/g").error().kind, Error::Kind::exists);
  EXPECT_TRUE(disk.rename_to_free("/f", "/l"));
  EXPECT_THAT(disk.files(), ElementsAre("/g", "/l"));
}

TEST(MemoryDisk, NothingCrossesAMountPointAndItDoesNotMove) {
  MemoryDisk disk;
  disk.put("/drive/f", as_bytes("f"));
  disk.put("/g", as_bytes("g"));
  disk.mount("/drive");
  EXPECT_EQ(disk.rename("/drive/f", "/f").error().kind, Error::Kind::bad_input);
  EXPECT_EQ(disk.make_hard_link("/f", "/drive/f").error().kind, Error::Kind::bad_input);
  EXPECT_EQ(disk.exchange("/g", "/drive").error().kind, Error::Kind::io);
  EXPECT_TRUE(disk.rename("/drive/f", "/drive/g"));
}

TEST(MemoryDisk, AnotherProgramCanActBetweenAnyTwoCalls) {
  MemoryDisk disk;
  std::vector<std::string> paths;
  disk.before_each_call([&](const std::string& path) {
    paths.push_back(path);
    disk.put("/f", as_bytes(std::string(paths.size(), 'x')));
  });
  EXPECT_EQ(disk.open("/f", Access::read).value()->stat()->size, 2);
  EXPECT_TRUE(disk.sync_all("/"));
  EXPECT_THAT(paths, ElementsAre("/f", "/f", "/"));
}

TEST(MemoryDisk, AWriterWaitsAtABarrierWithTheFileThatItChoseAndOutlivesAKill) {
  MemoryDisk disk;
  disk.put("/f", as_bytes("old"));
  const auto file = disk.open("/f", Access::read).value();
  const auto barrier = file->bar(std::array{file.get()}, disk::Bars::writers);
  EXPECT_TRUE(disk::read_file(disk.outside(), "/f", 3));
  EXPECT_TRUE(barrier->found(0) == disk::Writers::none && !barrier->challenged(0));
  const auto writer = disk.outside().open("/f", Access::write).value();
  EXPECT_TRUE(barrier->challenged(0));
  EXPECT_EQ(writer->write(0, as_bytes("new")).error().kind, Error::Kind::busy);
  ASSERT_TRUE(disk.rename("/f", "/g"));
  disk.kill();
  EXPECT_TRUE(writer->write(0, as_bytes("new")));
  EXPECT_EQ(text_of(disk, "/g"), "new");
  disk.cut_power();
  EXPECT_FALSE(writer->sync());
}

TEST(MemoryDisk, ReadersCountOnlyAtABarrierForEveryoneWhichThenStandsNowhere) {
  using enum disk::Writers;
  MemoryDisk disk;
  for (const char* path : {"/f", "/g"}) disk.put(path, as_bytes("x"));
  const auto f = disk.open("/f", Access::read).value(), g = disk.open("/g", Access::read).value();
  const auto found = [&](disk::Bars bars) {
    const auto barrier = f->bar(std::array{f.get(), g.get()}, bars);
    const bool read = disk::read_file(disk.outside(), "/f", 1).has_value();
    return std::tuple(barrier->found(0), barrier->found(1), read, barrier->challenged(0));
  };
  EXPECT_EQ(found(disk::Bars::everyone), std::tuple(none, none, false, true));
  const auto reader = disk.outside().open("/g", Access::read).value();
  EXPECT_EQ(found(disk::Bars::writers), std::tuple(none, none, true, false));
  EXPECT_EQ(found(disk::Bars::everyone), std::tuple(unknown, some, true, false));
  disk.options().leases = false;
  EXPECT_EQ(found(disk::Bars::everyone), std::tuple(unknown, unknown, true, false));
}

}  // namespace
}  // namespace kestrel::sim
