// Safeguards that another one usually covers, each in a case where it stands alone. See scripts/teeth.
#include "core/disk/files.hpp"
#include "store/homes/homes.hpp"
#include "tests/store/harness.hpp"

namespace kestrel::store {
namespace {

class Guards : public testing::Test {
 protected:
  void install(Release release) {
    peer.offer(releases.emplace_back(std::move(release)));
    if (peer.completions == 0) must(peer.start());
    ASSERT_TRUE(peer.complete(releases.back()));
  }
  // The power goes after the step that takes the name away.
  void withdraw_and_cut_power() {
    peer.offer(releases.emplace_back(Release::withdrawal(2)));
    peer.interrupts = [&] { return !outside.stat("/out/maps"); };
    peer.run(10s);
    ASSERT_FALSE(outside.stat("/out/maps"));
    peer.disk.cut_power(0);
  }
  void prune() {
    peer.leave_free(1 << 20);
    peer.run(10s);
  }
  std::string shown(const std::string& name) { return records::shown_top(outside, "/out/maps") + name; }

  std::deque<Release> releases;
  Peer peer;
  disk::FileSystem& outside = peer.disk.outside();
};

TEST_F(Guards, AWithdrawalWithNoRoomForAFolderLastsAndSoDoesTheClosedDoor) {
  install(Release::make({{"a/list", noise(1000, 1)}}));
  must(outside.set_folder_mode(shown("/a"), 0750));
  peer.disk.options().inodes_max = 1;
  withdraw_and_cut_power();
  EXPECT_FALSE(outside.stat("/out/maps"));
  EXPECT_EQ(must(outside.stat("/out/_versions/maps")).mode, 0750);
}

TEST_F(Guards, ALoneDatabaseTakesItsVeryLogAlong) {
  install(Release::make_bare({{"", database(1)}}));
  make_real(peer, releases.back());
  must(peer.start());
  peer.disk.put("/out/maps-wal", Bytes{0x37, 0x7f, 0x06, 0x82});
  const std::uint64_t inode = must(outside.stat("/out/maps-wal")).inode;
  peer.disk.before_each_call([&](const std::string& path) {
    if (path == "/out/_versions/maps" && !outside.stat("/out/maps")) {
      EXPECT_FALSE(outside.stat("/out/maps-wal"));
    }
  });
  withdraw_and_cut_power();
  peer.disk.before_each_call({});
  EXPECT_FALSE(outside.stat("/out/maps-wal"));
  const auto is_it = [&](const std::string& path) { return must(outside.stat(path)).inode == inode; };
  EXPECT_TRUE(std::ranges::any_of(peer.disk.files("/out/_versions"), is_it));
}

// A log with content is also copied beforehand.
TEST_F(Guards, ALoneDatabaseTakesEvenAnEmptyLogAlong) {
  install(Release::make_bare({{"", database(1)}}));
  make_real(peer, releases.back());
  must(peer.start());
  peer.disk.put("/out/maps-wal", {});
  withdraw_and_cut_power();
  EXPECT_FALSE(outside.stat("/out/maps-wal"));
  EXPECT_THAT(peer.disk.files("/out/_versions"), testing::Contains(InAHome("-wal")));
}

TEST_F(Guards, AFileWithAWriterGetsNoSecondNameEvenWhileAnUpdateIsStaged) {
  install(Release::make({{"open", noise(100, 1)}, {"closed", noise(100, 2)}}));
  const auto writer = must(outside.open("/out/maps/open", disk::Access::write));
  Files files = releases.back().files;
  files["more"] = noise(500'000, 3);
  peer.puts_left = 0;
  peer.offer(releases.emplace_back(Release::make(files, 2)));
  peer.run(3s);
  ASSERT_EQ(must(outside.stat("/out/maps/closed")).names, 2);
  EXPECT_EQ(must(outside.stat("/out/maps/open")).names, 1);
}

TEST_F(Guards, AnEmptyLogWithAWriterOutlastsItsFile) {
  install(Release::make({{"list", noise(100, 1)}}));
  const std::string file = shown("/list");
  install(Release::make({{"list", noise(100, 2)}}, 2));
  const auto writer = must(outside.open(file + "-wal", disk::Access::create));
  prune();
  ASSERT_FALSE(outside.stat(file));
  EXPECT_TRUE(outside.stat(file + "-wal"));
}

TEST_F(Guards, ASignedLogStaysWhileItsFileHasAWriter) {
  install(Release::make({{"list", noise(100, 1)}, {"list-journal", {}}, {"other", noise(100, 2)}}));
  const std::string top = shown("");
  install(Release::make({{"new", noise(100, 3)}}, 2));
  const auto writer = must(outside.open(top + "/list", disk::Access::write));
  prune();
  ASSERT_FALSE(outside.stat(top + "/other"));
  EXPECT_TRUE(outside.stat(top + "/list-journal"));
}

}  // namespace
}  // namespace kestrel::store
