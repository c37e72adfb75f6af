#include "app/host/posix_file_system.hpp"

#include <gmock/gmock.h>
#include <sys/stat.h>

#include "app/host/system.hpp"
#include "core/disk/files.hpp"
#include "core/disk/pass.hpp"

namespace kestrel::host {
namespace {

using disk::Access;
using Kind = Error::Kind;

class Posix : public testing::Test {
 protected:
  void TearDown() override { EXPECT_TRUE(disk::remove_tree(disk, top)); }
  [[nodiscard]] std::string path(std::string_view name) const { return disk::join(top, name); }
  void put(std::string_view name, std::string_view text) {
    ASSERT_TRUE(disk::replace_file(disk, path(name), as_bytes(text)));
  }
  std::string get(std::string_view name) {
    return std::string(as_text(disk::read_file(disk, path(name), 100).value()));
  }

  PosixFileSystem disk;
  std::string top = make_unique_folder(testing::TempDir() + "kestrel-").value();
};

TEST_F(Posix, APassKeepsItsFolderOnlyUntilItEndsOrChangesAName) {
  const auto find_often = [&](std::string_view name) {
    for (int look = 0; look < 100; ++look) ASSERT_TRUE(disk.stat(path(name)));
  };
  ASSERT_TRUE(disk.make_folder(path("a")));
  put("a/file", "text");
  {
    const disk::Pass pass;
    find_often("a/file");
    ASSERT_TRUE(disk.rename(path("a"), path("b")));
    EXPECT_FALSE(disk.stat(path("a/file")));
    find_often("b/file");
    ASSERT_EQ(std::rename(path("b").c_str(), path("c").c_str()), 0);  // as another program would
    EXPECT_EQ(get("b/file"), "text");
    EXPECT_FALSE(disk.stat(path("b/.")));
  }
  EXPECT_FALSE(disk.stat(path("b/file")));
}

TEST_F(Posix, APassFollowsNoLinkBeneathAFolder) {
  ASSERT_TRUE(disk.make_folder(path("a")) && disk.make_link(path("link"), "a") &&
              disk.make_link(path("a/link"), "file"));
  put("a/file", "text");
  const disk::Pass pass;
  for (int look = 0; look < 100; ++look) {
    EXPECT_TRUE(disk.open_beneath(top, "a/file", Access::read));
    EXPECT_FALSE(disk.open_beneath(top, "a/link", Access::read));
    EXPECT_FALSE(disk.open_beneath(top, "link/file", Access::read));
  }
}

TEST_F(Posix, HolesReadAsZerosAndAReadStopsAtTheEnd) {
  const auto file = disk.open(path("a"), Access::create_new).value();
  ASSERT_TRUE(file->write(2, as_bytes("xy")));
  Bytes read(6, 1);
  EXPECT_EQ(file->read(0, read), 4U);
  EXPECT_EQ(read, (Bytes{0, 0, 'x', 'y', 1, 1}));
}

TEST_F(Posix, AReadOfTheMediumGivesWhatAnyReadWould) {
  Bytes content(20'001);
  for (std::size_t i = 0; i < content.size(); ++i) content[i] = static_cast<std::uint8_t>(i % 251);
  ASSERT_TRUE(disk::replace_file(disk, path("a"), content));
  const auto file = disk.open(path("a"), Access::read).value();
  for (const std::uint64_t offset : {0, 1, 4095, 4096, 20'000, 20'001, 30'000}) {
    for (const std::size_t size : {1, 4096, 4097, 20'001}) {
      Bytes found(size), wanted(size);
      EXPECT_EQ(disk::read_back(disk, *file, offset, found).value().count, file->read(offset, wanted).value());
      EXPECT_EQ(found, wanted);
    }
  }
}

TEST_F(Posix, ErrorsHaveTheirKindsAndNameThePath) {
  put("file", "x");
  ASSERT_EQ(::mkfifo(path("pipe").c_str(), 0600), 0);
  EXPECT_THAT(disk.open(path("none"), Access::write).error().message, testing::HasSubstr(path("none")));
  EXPECT_EQ(disk.open(path("none"), Access::read).error().kind, Kind::not_found);
  EXPECT_EQ(disk.open(path("file"), Access::create_new).error().kind, Kind::exists);
  EXPECT_EQ(disk.open(path("pipe"), Access::read).error().kind, Kind::bad_input);
  EXPECT_EQ(disk.open(top, Access::read).error().kind, Kind::bad_input);
  EXPECT_EQ(disk.make_folder(path(std::string(300, 'n'))).error().kind, Kind::bad_input);
}

TEST_F(Posix, OpenBeneathFollowsNoLink) {
  ASSERT_TRUE(disk.make_folder(path("real")));
  put("real/file", "x");
  ASSERT_TRUE(disk.make_link(path("folder-link"), "real"));
  ASSERT_TRUE(disk.make_link(path("file-link"), "real/file"));
  EXPECT_TRUE(disk.open_beneath(top, "real/file", Access::read));
  EXPECT_EQ(disk.open_beneath(top, "folder-link/file", Access::read).error().kind, Kind::bad_input);
  EXPECT_EQ(disk.open_beneath(top, "file-link", Access::create).error().kind, Kind::bad_input);
  EXPECT_EQ(disk.stat(path("file-link"))->kind, disk::Kind::link);
  EXPECT_EQ(disk.read_link(path("file-link")), "real/file");
}

TEST_F(Posix, ALockLastsAsLongAsItsHandle) {
  auto first = disk.open(path("lock"), Access::create).value();
  const auto second = disk.open(path("lock"), Access::read).value();
  ASSERT_TRUE(first->lock());
  EXPECT_EQ(second->lock().error().kind, Kind::busy);
  first.reset();
  EXPECT_TRUE(second->lock());
}

// Otherwise two programs that ask whether a peer is running could each take the other for it.
TEST_F(Posix, ReadersShareALockAndKeepOutAWriter) {
  const auto writer = disk.open(path("lock"), Access::create).value();
  const auto first = disk.open(path("lock"), Access::read).value();
  ASSERT_TRUE(first->lock());
  EXPECT_TRUE(disk.open(path("lock"), Access::read).value()->lock());
  EXPECT_EQ(writer->lock().error().kind, Kind::busy);
}

TEST_F(Posix, ThereIsNoLeaseWhileAnotherHandleIsOpen) {
  const auto first = disk.open(path("a"), Access::create).value(), second = disk.open(path("a"), Access::write).value();
  EXPECT_FALSE(first->begin_lease());
}

TEST_F(Posix, ALeaseThatAnotherOpenHasChallengedProvesNothing) {
  const auto file = disk.open(path("a"), Access::create).value();
  if (!file->begin_lease()) GTEST_SKIP() << "this file system has no leases";
  EXPECT_TRUE(file->end_lease());
  ASSERT_TRUE(file->begin_lease());
  EXPECT_EQ(disk.open(path("a"), Access::write).error().kind, Kind::busy);
  EXPECT_FALSE(file->end_lease());
  EXPECT_TRUE(disk.open(path("a"), Access::write));
}

TEST_F(Posix, ExchangesAFileAndAFolder) {
  put("a", "text");
  ASSERT_TRUE(disk.make_folder(path("b")));
  const Status swapped = disk.exchange(path("a"), path("b"));
  if (!swapped && swapped.error().kind == Kind::bad_input) GTEST_SKIP() << swapped.error().message;
  EXPECT_EQ(get("b"), "text");
  EXPECT_EQ(disk.stat(path("a"))->kind, disk::Kind::folder);
  EXPECT_TRUE(disk.sync_all(top));
}

TEST_F(Posix, SetsTimesAndPrivateModes) {
  const auto file = disk.open(path("a"), Access::create_private).value();
  ASSERT_TRUE(file->set_modified(4'000'000'000));
  EXPECT_EQ(file->stat()->modified_ns, 4'000'000'000);
  EXPECT_EQ(file->stat()->mode, 0600);
}

}  // namespace
}  // namespace kestrel::host
