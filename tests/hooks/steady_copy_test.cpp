// Which changes beneath a command keep its run from counting.
#include "store/verify/steady_copy.hpp"

#include <gtest/gtest.h>

#include "sim/memory_disk.hpp"
#include "sim/must.hpp"
#include "store/inspect/proof.hpp"
#include "store/publish/publish.hpp"

namespace kestrel {
namespace {

using sim::must;

class SteadyCopyTest : public testing::Test {
 protected:
  SteadyCopyTest() {
    disk.put("/first/dosage", as_bytes("two a day"));
    disk.put("/second/dosage", as_bytes("one a day"));
    must(disk.make_link("/maps", "first"));
    copy.emplace("/state",
                 *must(publish::publish(disk, {.path = "/first", .name = "maps", .state = "/state"})).signed_head,
                 "/maps");
    EXPECT_EQ(copy->prove(disk), "/first");
  }

  sim::MemoryDisk disk;
  std::optional<verify::SteadyCopy> copy;
};

TEST_F(SteadyCopyTest, NewFilesAreNoChangeAndNorIsASwitchOfTheName) {
  disk.put("/first/cache", as_bytes("anything"));
  must(disk.remove("/maps"));
  must(disk.make_link("/maps", "second"));
  EXPECT_TRUE(copy->check_unchanged(disk));
  EXPECT_FALSE(copy->prove(disk));
}

TEST_F(SteadyCopyTest, AWriteIsOneThoughItIsUndone) {
  disk.edit("/first/dosage", 0, as_bytes("ten"));
  disk.edit("/first/dosage", 0, as_bytes("two"));
  EXPECT_FALSE(copy->check_unchanged(disk));
  EXPECT_TRUE(copy->prove(disk));
}

TEST_F(SteadyCopyTest, SoIsAWriteThatPutsTheDateBack) {
  disk.edit("/first/dosage", 0, as_bytes("ten"), true);
  EXPECT_FALSE(copy->check_unchanged(disk));
}

TEST_F(SteadyCopyTest, SoIsALinkUnlessTheStoreMadeItAndNothingElseHappened) {
  verify::Meanwhile meanwhile;
  const auto link = [&](const std::string& path) {
    const disk::Stat before = must(disk.stat("/first/dosage"));
    disk.advance_clock(1s);
    must(disk.make_hard_link(path, "/first/dosage"));
    meanwhile.own_links[{before.inode, before.changed_ns}] = must(disk.stat(path)).changed_ns;
  };
  link("/second/one");
  link("/second/two");
  EXPECT_FALSE(copy->check_unchanged(disk));
  EXPECT_TRUE(copy->check_unchanged(disk, meanwhile));
  disk.advance_clock(1s);
  disk.edit("/first/dosage", 0, as_bytes("two"), true);
  link("/second/three");
  EXPECT_FALSE(copy->check_unchanged(disk, meanwhile));
}

TEST_F(SteadyCopyTest, SoIsARemoval) {
  must(disk.remove("/first/dosage"));
  EXPECT_FALSE(copy->check_unchanged(disk));
}

TEST_F(SteadyCopyTest, AnUntouchedCopyIsNotReadASecondTime) {
  disk.flip("/first/dosage", 0);  // only a reading could find this
  EXPECT_TRUE(copy->check_unchanged(disk));
  EXPECT_FALSE(copy->prove(disk));
}

TEST_F(SteadyCopyTest, TheStoresReadingServesOnlyWhileTheFilesAreAsItSawThem) {
  const std::uint64_t marks = inspect::mark_of(1, must(disk.stat("/first/dosage")));
  const std::uint64_t read_before = disk.counts().bytes_read_back;
  EXPECT_TRUE(copy->prove(disk, marks));
  EXPECT_EQ(disk.counts().bytes_read_back, read_before);
  disk.edit("/first/dosage", 0, as_bytes("ten"), true);
  EXPECT_FALSE(copy->prove(disk, marks));
}

}  // namespace
}  // namespace kestrel
