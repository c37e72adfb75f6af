// An output folder whose drive is away is waited for.
#include "core/disk/files.hpp"
#include "store/records/report.hpp"
#include "tests/store/harness.hpp"

namespace kestrel::store {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

class Drives : public testing::Test {
 protected:
  Drives() {
    must(disk::make_folders(other, "/media"));
    peer.disk.mount("/media");
    peer.config.out = "/media/bundles";
    peer.offer(folder_v1());
  }
  void unmount() {
    must(other.rename("/media", "/drawer"));
    must(other.make_folder("/media"));
  }
  void mount() { must(other.rename("/drawer", "/media")); }
  void expect_waiting() {
    peer.run(20s);
    ASSERT_TRUE(peer.blocked);
    EXPECT_THAT(must(other.list("/media")), IsEmpty());
    const records::VersionStatus shown = must(records::read_report(other, "/state")).bundles.at(0).newest;
    EXPECT_FALSE(shown.complete);
    EXPECT_THAT(shown.problem, HasSubstr("is not mounted at \"/media\""));
  }
  void expect_back_with_nothing_lost() {
    mount();
    EXPECT_TRUE(peer.complete(folder_v1()));
    peer.run(1s);
    EXPECT_EQ(peer.puts, folder_v1().blobs.size());
    EXPECT_THAT(peer.discards, IsEmpty());
    EXPECT_EQ(must(records::read_report(other, "/state")).bundles.at(0).newest.problem, "");
    EXPECT_FALSE(must(other.open("/media/bundles/.kestrel/lock", disk::Access::write))->lock());
  }

  Peer peer;
  disk::FileSystem& other = peer.disk.outside();
};

TEST_F(Drives, AtAStart) {
  must(peer.start());
  ASSERT_TRUE(peer.complete(folder_v1()));
  peer.stop();
  unmount();
  must(peer.start());
  expect_waiting();
  expect_back_with_nothing_lost();
}

TEST_F(Drives, BehindALinkThatNowLeadsNowhere) {
  must(other.make_folder("/media/bundles"));
  must(other.make_link("/out", "/media/bundles"));
  peer.config.out = "/out";
  must(peer.start());
  ASSERT_TRUE(peer.complete(folder_v1()));
  unmount();
  must(peer.start());
  expect_waiting();
  expect_back_with_nothing_lost();
}

TEST_F(Drives, BeneathACompleteCopy) {
  must(peer.start());
  ASSERT_TRUE(peer.complete(folder_v1()));
  unmount();
  expect_waiting();
  expect_back_with_nothing_lost();
}

TEST_F(Drives, BeneathADownload) {
  must(peer.start());
  peer.puts_left = 4;
  peer.run(3s);
  unmount();
  expect_waiting();
  peer.puts_left = SIZE_MAX;
  expect_back_with_nothing_lost();
}

TEST(Drive, ThatIsMinutesLateAfterAKillAtTheSwitchCostsNothing) {
  int foretold = 0;
  for (std::uint64_t calls = 0; !HasFailure(); ++calls) {
    SCOPED_TRACE(calls);
    Peer peer;
    disk::FileSystem& other = peer.disk.outside();
    must(disk::make_folders(other, "/out"));
    peer.disk.mount("/out");
    peer.offer(file_v1());
    must(peer.start());
    ASSERT_TRUE(peer.complete(file_v1()));
    peer.offer(file_v2());
    peer.disk.kill_after(calls);
    if (peer.complete(file_v2()) && peer.disk.running()) break;
    peer.stop();
    if (!is_amid_switch(peer, file_v2())) continue;
    ++foretold;

    must(other.rename("/out", "/drawer"));
    must(other.make_folder("/out"));
    peer.puts_left = 0;
    must(peer.start());
    peer.run(3min);
    const records::VersionStatus shown = must(records::read_report(other, "/state")).bundles.at(0).newest;
    EXPECT_EQ(shown.decoded_bytes, file_v2().bytes());
    EXPECT_THAT(shown.problem, HasSubstr("is not mounted"));
    must(other.rename("/drawer", "/out"));
    ASSERT_TRUE(peer.complete(file_v2()));
    peer.run(3s);
    EXPECT_EQ(must(records::read_report(other, "/state")).bundles.at(0).newest.problem, "");
    EXPECT_THAT(peer.discards, IsEmpty());
    EXPECT_THAT(peer.kept(), IsEmpty());
  }
  EXPECT_GT(foretold, 3);
}

TEST_F(Drives, AnOldWithdrawalIsNotCarriedOutAgainOnAUsersFolder) {
  const Release withdrawal = Release::withdrawal(2);
  must(peer.start());
  ASSERT_TRUE(peer.complete(folder_v1()));
  peer.offer(withdrawal);
  ASSERT_TRUE(peer.complete(withdrawal));
  peer.run(5s);
  peer.stop();
  peer.disk.put("/media/bundles/maps/mine", noise(100, 1));
  unmount();
  must(peer.start());
  peer.run(5s);
  ASSERT_TRUE(peer.blocked);
  peer.stop();
  mount();
  must(peer.start());
  EXPECT_FALSE(peer.complete(withdrawal, 20s));
  EXPECT_TRUE(other.stat("/media/bundles/maps/mine"));
  must(other.rename("/media/bundles/maps", "/media/bundles/my maps"));
  EXPECT_TRUE(peer.complete(withdrawal));
}

TEST_F(Drives, AFolderThatWasRemovedFromItsDriveIsFetchedAgain) {
  must(peer.start());
  ASSERT_TRUE(peer.complete(folder_v1()));
  peer.stop();
  must(disk::remove_tree(other, "/media/bundles"));
  must(peer.start());
  EXPECT_TRUE(peer.complete(folder_v1()));
}

TEST_F(Drives, AnotherOutputFolderOrARemovedRecordEndsTheWait) {
  for (const bool other_folder : {true, false}) {
    Peer fresh;
    must(disk::make_folders(fresh.disk, "/out"));
    fresh.disk.mount("/out");
    fresh.offer(folder_v1());
    must(fresh.start());
    ASSERT_TRUE(fresh.complete(folder_v1()));
    must(fresh.disk.outside().rename("/out", "/drawer"));
    if (other_folder) fresh.config.out = "/elsewhere";
    if (!other_folder) must(fresh.disk.remove("/state/drive"));
    must(fresh.start());
    EXPECT_TRUE(fresh.complete(folder_v1()));
  }
}

}  // namespace
}  // namespace kestrel::store
