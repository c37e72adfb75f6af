// The places other than OUT/NAME that a version is served or copied from.
#include "core/disk/files.hpp"
#include "tests/store/harness.hpp"

namespace kestrel::store {
namespace {

TEST(Places, ASeedThatStaysAwayIsFetchedButOneThatComesBackIsNot) {
  Peer peer;
  folder_v1().put(peer.disk, "/seed");
  peer.config.seed_from = {"/seed"};
  must(peer.start());
  peer.offer(folder_v1());
  ASSERT_TRUE(peer.complete(folder_v1()));

  must(peer.disk.outside().rename("/seed", "/away"));
  peer.run(10s);
  must(peer.disk.outside().rename("/away", "/seed"));
  peer.run(2min);
  ASSERT_TRUE(peer.complete(folder_v1()));
  EXPECT_EQ(peer.puts, 0);

  must(peer.disk.outside().rename("/seed", "/away"));
  peer.run(10s);
  ASSERT_TRUE(peer.complete(folder_v1()));
  EXPECT_EQ(list_tree(peer.disk, "/out/maps"), folder_v1().listing);
}

TEST(Places, AFileThatACompleteSeedLosesIsFetched) {
  Peer peer;
  folder_v1().put(peer.disk, "/seed");
  peer.config.seed_from = {"/seed"};
  must(peer.start());
  peer.offer(folder_v1());
  ASSERT_TRUE(peer.complete(folder_v1()));
  must(peer.disk.outside().remove("/seed/a/b/small"));
  peer.run(10s);
  ASSERT_TRUE(peer.complete(folder_v1(), 20s));
  EXPECT_EQ(list_tree(peer.disk, "/out/maps"), folder_v1().listing);
}

TEST(Places, ASeedThatAProgramChangesIsNotMadeUpForByACopyElsewhere) {
  Peer peer;
  folder_v1().put(peer.disk, "/seed");
  peer.config.seed_from = {"/seed"};
  must(peer.start());
  peer.offer(folder_v1());
  ASSERT_TRUE(peer.complete(folder_v1()));
  peer.disk.put("/seed/a/b/small", noise(300, 99));
  peer.run(10s);
  EXPECT_FALSE(peer.complete(folder_v1()));
}

TEST(Places, PublishedFilesThatStayAwayAreFetched) {
  Peer peer;
  must(peer.start());
  peer.publish(folder_v1(), "/top");
  ASSERT_TRUE(peer.complete(folder_v1()));
  peer.offer(folder_v1());
  must(peer.disk.outside().rename("/top", "/away"));
  peer.run(10s);
  ASSERT_TRUE(peer.complete(folder_v1()));
  EXPECT_EQ(list_tree(peer.disk, "/out/maps"), folder_v1().listing);
}

TEST(Places, PublishedFilesThatComeBackAreServedInPlaceThoughNoCopyWouldFit) {
  Peer peer;
  must(peer.start());
  peer.publish(folder_v1(), "/top");
  ASSERT_TRUE(peer.complete(folder_v1()));
  peer.leave_free(100'000);
  must(peer.disk.outside().rename("/top", "/away"));
  peer.run(2min);
  must(peer.disk.outside().rename("/away", "/top"));
  ASSERT_TRUE(peer.complete(folder_v1()));
  EXPECT_EQ(must(records::read_bundles(peer.disk.outside(), "/state")).at(0).newest.path, "/top");
}

TEST(Places, AMissedWithdrawalIsOnRecordBeforeItsFilesGoWheneverThePowerIsCut) {
  const Release next = Release::make({{"other", noise(50'000, 9)}}, 3).with_floor(2);
  for (std::uint64_t calls = 0; !HasFailure(); ++calls) {
    SCOPED_TRACE(calls);
    Peer peer(calls);
    peer.offer(folder_v1());
    must(peer.start());
    ASSERT_TRUE(peer.complete(folder_v1()));
    peer.run(3s);
    peer.disk.put("/out/maps/notes", noise(100, 1));
    peer.puts_left = 0;
    peer.disk.cut_power_after(calls);
    peer.offer(next);
    peer.run(1s);
    if (peer.disk.running()) break;
    const bool known = must(records::read_bundles(peer.disk.outside(), "/state")).at(0).newest.head->number == 3;
    EXPECT_TRUE(known || peer.disk.outside().stat("/out/maps"));

    must(peer.start());
    peer.run(10s);
    EXPECT_THAT(list_tree(peer.disk, "/out/maps"), testing::IsEmpty());
    EXPECT_THAT(peer.kept(), testing::ElementsAre(testing::EndsWith("/notes")));
  }
}

TEST(Places, AnotherOutputFolderCostsNoProgressWheneverThePowerIsCut) {
  for (const std::size_t segments : {std::size_t{4}, folder_v1().blobs.size()}) {
    for (std::uint64_t calls = 0, cut = 1; cut != 0 && !HasFailure(); ++calls) {
      SCOPED_TRACE(calls);
      Peer peer(calls);
      peer.offer(folder_v1());
      peer.puts_left = segments;
      must(peer.start());
      peer.run(10s);
      const Progress before = peer.progress(folder_v1());
      ASSERT_GT(before.decoded_bytes, 0);

      peer.config.out = "/new";
      must(peer.start());
      peer.disk.cut_power_after(calls);
      peer.run(3s);
      cut = peer.disk.running() ? 0 : 1;
      EXPECT_TRUE(cut != 0 || calls > 0);
      must(peer.start());
      peer.run(10s);
      EXPECT_EQ(peer.progress(folder_v1()).decoded_bytes, before.decoded_bytes);
      peer.puts_left = SIZE_MAX;
      ASSERT_TRUE(peer.complete(folder_v1()));
      EXPECT_EQ(peer.puts, folder_v1().blobs.size());
      EXPECT_THAT(peer.discards, testing::IsEmpty());
    }
  }
}

TEST(Places, AMovedOutputFolderCostsNoProgress) {
  for (const bool leaves_link : {false, true}) {
    Peer peer;
    peer.offer(folder_v1());
    peer.puts_left = 4;
    must(peer.start());
    peer.run(10s);
    peer.stop();
    const Progress before = peer.progress(folder_v1());
    ASSERT_GT(before.decoded_bytes, 0);

    must(peer.disk.outside().rename("/out", "/new"));
    if (leaves_link) must(peer.disk.outside().make_link("/out", "/new"));
    peer.config.out = "/new";
    must(peer.start());
    peer.run(10s);
    EXPECT_EQ(peer.progress(folder_v1()).decoded_bytes, before.decoded_bytes);
    peer.puts_left = SIZE_MAX;
    ASSERT_TRUE(peer.complete(folder_v1()));
    EXPECT_EQ(peer.puts, folder_v1().blobs.size());
    EXPECT_THAT(peer.discards, testing::IsEmpty());
    EXPECT_THAT(peer.remarks, testing::IsEmpty());
  }
}

TEST(Places, AnUpdateOfAMovedOrCopiedOutputFolderKeepsNothing) {
  for (const bool copied : {false, true}) {
    SCOPED_TRACE(copied);
    Peer peer;
    disk::FileSystem& user = peer.disk.outside();
    peer.offer(folder_v1());
    must(peer.start());
    ASSERT_TRUE(peer.complete(folder_v1()));
    peer.run(3s);
    peer.stop();
    must(user.rename("/out", "/new"));
    if (copied) {
      must(disk::make_folders(user, "/out/maps/a"));
      must(user.make_hard_link("/out/maps/a/big", "/new/maps/a/big"));
    }
    peer.config.out = "/new";
    peer.offer(folder_v2());
    must(peer.start());
    ASSERT_TRUE(peer.complete(folder_v2()));
    peer.leave_free(1 << 20);
    peer.run(10s);
    EXPECT_THAT(peer.kept(), testing::IsEmpty());
  }
}

TEST(Places, TheRecordsOfPastVersionsDoNotPileUp) {
  std::deque<Release> releases;
  Peer peer;
  must(peer.start());
  for (std::uint64_t number = 1; number <= 70; ++number) {
    peer.offer(releases.emplace_back(Release::make({{"a", noise(100, number)}}, number)));
    ASSERT_TRUE(peer.complete(releases.back()));
    peer.run(3s);
  }
  EXPECT_THAT(must(peer.disk.outside().list("/state/versions")), testing::SizeIs(2));
  EXPECT_THAT(homes_in(peer.disk, "/out"), testing::SizeIs(2));
  EXPECT_LT(peer.disk.files().size(), 25);
}

}  // namespace
}  // namespace kestrel::store
