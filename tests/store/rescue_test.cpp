// A publisher whose files are edited gets its copy back, from the snapshot or from the fleet.
#include "disk/files.hpp"
#include "store/patch_paths.hpp"
#include "tests/store/harness.hpp"

namespace kestrel::store {
namespace {

class EditedPublication : public testing::Test {
 protected:
  EditedPublication() {
    peer.publish(release, "/source");
    must(peer.start());
  }
  void edit(const std::string& top = "/source") { peer.disk.edit(top + "/a/big", 1000, as_bytes("the next version")); }
  [[nodiscard]] bool serves_all() {
    for (std::uint32_t segment = 0; segment < release.blobs.size(); ++segment) {
      const ReadSegment read{release.head.id(), segment, release.index.segments[segment].blob};
      if (!peer.holds(release, segment) || !peer.ask(read)) return false;
    }
    return true;
  }
  std::string path() { return must(read_bundles(peer.disk, "/state", publisher())).at(0).newest.path; }

  const Release& release = folder_v1();
  const std::string snapshot = paths::snapshot("/state", release.head);
  Peer peer;
};

TEST_F(EditedPublication, IsServedFromItsSnapshotAlsoAfterAPowerCut) {
  release.put(peer.disk, snapshot);
  ASSERT_TRUE(peer.complete(release));
  edit();
  const Listing edited = list_tree(peer.disk, "/source");
  peer.run(60s);
  EXPECT_TRUE(peer.complete(release));
  EXPECT_TRUE(serves_all());
  peer.disk.cut_power();
  must(peer.start());
  EXPECT_TRUE(peer.complete(release));
  EXPECT_EQ(path(), snapshot);
  EXPECT_EQ(peer.puts, 0);
  EXPECT_EQ(list_tree(peer.disk, "/source"), edited);
  EXPECT_FALSE(peer.disk.stat("/out/maps"));
}

TEST_F(EditedPublication, OrFromOneThatIsFinishedLaterWhenTheFolderHasGone) {
  peer.puts_left = 0;
  ASSERT_TRUE(peer.complete(release));
  must(disk::remove_tree(peer.disk.outside(), "/source"));
  peer.run(60s);
  EXPECT_FALSE(serves_all());
  release.put(peer.disk, snapshot);
  EXPECT_TRUE(peer.complete(release));
  EXPECT_TRUE(serves_all());
}

TEST_F(EditedPublication, WithoutASoundSnapshotOnlyWhatIsLostComesFromTheFleet) {
  release.put(peer.disk, snapshot);
  edit(snapshot);
  ASSERT_TRUE(peer.complete(release));
  edit();
  const Listing edited = list_tree(peer.disk, "/source");
  peer.run(60s);
  EXPECT_TRUE(peer.complete(release));
  EXPECT_EQ(list_tree(peer.disk, "/out/maps"), release.listing);
  EXPECT_LT(peer.put_bytes, release.bytes() / 4);
  EXPECT_EQ(list_tree(peer.disk, "/source"), edited);
}

TEST_F(EditedPublication, StaysWhereItIsIfNobodyHasItAndTheEditIsUndone) {
  peer.puts_left = 0;
  ASSERT_TRUE(peer.complete(release));
  edit();
  peer.run(60s);
  peer.disk.edit("/source/a/big", 0, release.files.at("a/big"));
  EXPECT_TRUE(peer.complete(release));
  EXPECT_EQ(path(), "/source");
  EXPECT_FALSE(peer.disk.stat("/out/maps"));
}

TEST_F(EditedPublication, IsStillServedWholeToSlowPeersOnceTheNextVersionIsOut) {
  release.put(peer.disk, snapshot);
  ASSERT_TRUE(peer.complete(release));
  peer.send(release, Pin{release.head.id(), true});
  peer.publish(folder_v2(), "/next");
  ASSERT_TRUE(peer.complete(folder_v2()));
  edit();
  std::ignore = serves_all();  // the first read that fails shows the edit
  peer.run(1s);
  EXPECT_TRUE(serves_all());
}

TEST(CopyOfAPublication, TakesFromTheSnapshotWhatIsEditedMeanwhile) {
  const Release& release = folder_v1();
  Peer peer;
  peer.puts_left = 0;
  peer.disk.put("/out/maps/old", noise(100, 1));
  peer.publish(release, "/source");
  release.put(peer.disk, paths::snapshot("/state", release.head));
  peer.disk.edit("/source/a/big", 1000, as_bytes("the next version"));
  must(peer.start());
  EXPECT_TRUE(peer.complete(release));
  EXPECT_EQ(list_tree(peer.disk, "/out/maps"), release.listing);
}

}  // namespace
}  // namespace kestrel::store
