#include "tests/publish/office.hpp"

namespace kestrel::verify {
namespace {

using Verify = Office;

TEST_F(Verify, PassesUntouchedFilesAndReadsEveryByte) {
  const publish::Published published = must(publish::publish(disk, request()));
  const std::uint64_t before = disk.counts().bytes_read;
  EXPECT_TRUE(verdict("/office").ok());
  EXPECT_GE(disk.counts().bytes_read - before, published.head.total_bytes);
}

TEST_F(Verify, NamesExactlyTheFilesThatDifferAreMissingOrAreExtra) {
  for (int i = 10; i < 60; ++i) disk.put(fmt::format("/in/small/{}", i), noise(50, i));
  disk.put("/in/zeros", Bytes(100));
  must(publish::publish(disk, request()));
  const bundle::Index index = must(bundle::build_version(disk, "/in")).index;
  disk.flip("/in/small/20", 3);
  disk.flip("/in/maps/north", 499'999);
  disk.edit("/in/small/30", 50, Bytes{1});
  disk.put("/in/small/new/file", {});
  disk.put("/in/bin/setup", as_bytes("#!/bin/sh\n"), 0644);
  for (const char* path : {"/in/small/21", "/in/empty", "/in/latest", "/in/zeros"}) must(disk.remove(path));
  must(disk.make_link("/in/latest", "stock.csv"));
  std::vector<std::string> all = lines(compare(disk, "/in", index));
  EXPECT_THAT(all, ElementsAre("differs /in/bin/setup", "missing /in/empty", "differs /in/latest",
                               "differs /in/maps/north", "differs /in/small/20", "missing /in/small/21",
                               "differs /in/small/30", "extra /in/small/new", "missing /in/zeros"));
  std::erase(all, "extra /in/small/new");  // a published folder may hold what was left out
  EXPECT_EQ(lines(verdict("/office").differences), all);
}

TEST_F(Verify, AcceptsAnExecutableBitOnlyWhereTheFileSystemGivesEveryFileOne) {
  disk.put("/ntfs/maps/notes", noise(50, 1));
  const bundle::Built built = must(bundle::build_version(disk, "/ntfs/maps"));
  disk.put("/ntfs/maps/notes", noise(50, 1), 0777);
  disk.put("/ntfs/.kestrel/lock", {}, 0777);  // as after chmod -R
  EXPECT_THAT(lines(compare(disk, "/ntfs/maps", built.index)), ElementsAre("differs /ntfs/maps/notes"));
  disk.options().modes = false;
  disk.put("/ntfs/.kestrel/lock", {});
  EXPECT_THAT(lines(compare(disk, "/ntfs/maps", built.index)), ElementsAre("differs /ntfs/maps/notes"));
  disk.put("/ntfs/.kestrel/lock", {}, 0777);
  EXPECT_THAT(compare(disk, "/ntfs/maps", built.index), testing::IsEmpty());
  disk.flip("/ntfs/maps/notes", 3);
  EXPECT_THAT(lines(compare(disk, "/ntfs/maps", built.index)), ElementsAre("differs /ntfs/maps/notes"));
}

TEST_F(Verify, DoesNotAcceptALinkInPlaceOfAFolder) {
  must(publish::publish(disk, request()));
  must(disk.rename("/in/maps", "/elsewhere"));
  must(disk.make_link("/in/maps", "/elsewhere"));
  EXPECT_THAT(lines(verdict("/office").differences), ElementsAre("differs /in/maps"));
}

TEST_F(Verify, FailsForFilesThatCannotBeReadEvenIfTheyShouldBeZeros) {
  disk.put("/zeros", Bytes(1000));
  const bundle::Built built = must(bundle::build_version(disk, "/zeros"));
  disk.options().read_failure = 1;
  EXPECT_THAT(lines(compare(disk, "/zeros", built.index)), ElementsAre("differs /zeros"));
}

TEST_F(Verify, NeverPassesWithNothingToCheck) {
  must(publish::publish(disk, request()));
  EXPECT_FALSE(verify(disk, {.state = "/nowhere", .publisher = publisher}));
  EXPECT_THAT(verify(disk, {.state = "/office", .publisher = crypto::public_key({8})}), FailsWith("no bundle"));
  EXPECT_THAT(verify(disk, {.state = "/office", .publisher = publisher, .name = "kid"}), FailsWith("\"kid\""));
}

}  // namespace
}  // namespace kestrel::verify
