// Where only the cache answers for a mapped file, that keeps up a proof but never begins one.
#include "store/records/report.hpp"
#include "tests/store/harness.hpp"

namespace kestrel::store {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

class Mapped : public testing::Test {
 protected:
  void install(const Release& release) {
    peer.offer(release);
    must(peer.start());
    ASSERT_TRUE(peer.complete(release));
    peer.run(1s);
  }
  records::VersionStatus shown() {
    return must(records::read_report(peer.disk.outside(), "/state")).bundles.at(0).newest;
  }
  std::uint64_t inode(const std::string& path) { return must(peer.disk.outside().stat(path)).inode; }

  Peer peer;
};

TEST_F(Mapped, AnInstalledFileIsCopiedAndReadBackBeforeItCounts) {
  for (const auto& [release, path] : {std::pair(&folder_v1(), "/out/maps/a/b/small"), {&file_v1(), "/out/maps"}}) {
    Peer own;
    own.offer(*release);
    must(own.start());
    ASSERT_TRUE(own.complete(*release));
    own.run(1s);
    own.stop();
    own.disk.set_mapped(path, true);
    own.disk.flip_medium(path, 5);
    const std::size_t puts = own.puts;
    must(own.start());
    ASSERT_TRUE(own.complete(*release));
    EXPECT_EQ(own.puts, puts);
    own.run(10s);
    EXPECT_THAT(own.discards, IsEmpty());
    EXPECT_THAT(own.kept(), IsEmpty());
    own.disk.cut_power();
    EXPECT_EQ(list_tree(own.disk, "/out/maps"), release->listing);
  }
}

TEST_F(Mapped, WithNoRoomForTheCopyItCountsOnceTheProgramHasEnded) {
  install(file_v1());
  peer.disk.set_mapped("/out/maps", true);
  peer.disk.options().reflinks = false;
  peer.leave_free(file_v1().bytes() / 2);
  must(peer.start());
  EXPECT_FALSE(peer.complete(file_v1(), 10s));
  EXPECT_FALSE(shown().complete);
  peer.disk.set_mapped("/out/maps", false);
  EXPECT_TRUE(peer.complete(file_v1()));
}

TEST_F(Mapped, AProvenCopyGoesOnCountingThroughThePatrol) {
  install(file_v1());
  const std::uint64_t before = inode("/out/maps");
  peer.disk.set_mapped("/out/maps", true);
  peer.run(60s);
  EXPECT_TRUE(peer.complete(file_v1(), 0s));
  EXPECT_EQ(peer.completions, 1);
  EXPECT_EQ(inode("/out/maps"), before);
}

TEST_F(Mapped, AProvenPublicationCountsAgainAfterAnotherFileWasAway) {
  peer.publish(folder_v1(), "/source");
  must(peer.start());
  ASSERT_TRUE(peer.complete(folder_v1()));
  peer.disk.set_mapped("/source/a/b/small", true);
  peer.run(60s);
  must(peer.disk.outside().rename("/source/empty", "/empty"));
  peer.run(5s);
  EXPECT_FALSE(peer.complete(folder_v1(), 0s));
  must(peer.disk.outside().rename("/empty", "/source/empty"));
  EXPECT_TRUE(peer.complete(folder_v1()));
}

TEST_F(Mapped, APublishedFileIsServedAndNamedAndCountsOnlyOnceItHasBeenRead) {
  peer.publish(file_v1(), "/source");
  peer.disk.set_mapped("/source", true);
  must(peer.start());
  EXPECT_FALSE(peer.complete(file_v1(), 10s));
  EXPECT_TRUE(peer.holds(file_v1(), 0));
  EXPECT_FALSE(shown().complete);
  EXPECT_THAT(shown().problem, HasSubstr("\"/source\" mapped"));
  peer.disk.set_mapped("/source", false);
  EXPECT_TRUE(peer.complete(file_v1()));
  EXPECT_THAT(peer.discards, IsEmpty());
}

TEST_F(Mapped, ASeedIsCopiedToTheOutputFolder) {
  file_v1().put(peer.disk, "/seed");
  peer.disk.set_mapped("/seed", true);
  peer.config.seed_from = {"/seed"};
  install(file_v1());
  EXPECT_EQ(shown().path, "/out/maps");
  EXPECT_EQ(peer.puts, 0);
}

TEST_F(Mapped, AStagedFileIsNotInstalledUnread) {
  std::string staged;
  peer.between_steps = [&] {
    for (const std::string& path : peer.disk.files("/out/.kestrel")) {
      if (staged.empty() && path.find('@') != std::string::npos) peer.disk.set_mapped(staged = path, true);
    }
  };
  peer.offer(file_v1());
  must(peer.start());
  EXPECT_FALSE(peer.complete(file_v1(), 10s));
  EXPECT_THAT(shown().problem, HasSubstr("mapped"));
  peer.disk.set_mapped(staged, false);
  EXPECT_TRUE(peer.complete(file_v1()));
}

}  // namespace
}  // namespace kestrel::store
