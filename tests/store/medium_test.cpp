// Nothing is complete that the medium has not given back, and a bad place on it costs only itself.
#include "store/records/report.hpp"
#include "tests/store/harness.hpp"

namespace kestrel::store {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

const Release& small_files() {
  static const Release release = [] {
    Files files;
    for (std::uint64_t i = 0; i < 200; ++i) files[fmt::format("tiles/{:03}", i)] = noise(900, i);
    return Release::make(files);
  }();
  return release;
}

class Medium : public testing::Test {
 protected:
  // Calls `harm` for each new staged file that ends so, once its sync has put this many bytes in it.
  void when_staged(const std::string& suffix, std::uint64_t bytes,
                   const std::function<void(const std::string&)>& harm) {
    peer.between_steps = [this, suffix, bytes, harm, seen = std::set<std::uint64_t>{}]() mutable {
      for (const std::string& path : peer.disk.files("/out/.kestrel")) {
        const disk::Stat stat = must(peer.disk.outside().stat(path));
        if (path.ends_with(suffix) && stat.size >= bytes && seen.insert(stat.inode).second) harm(path);
      }
    };
  }
  void install(const Release& release) {
    peer.offer(release);
    must(peer.start());
    ASSERT_TRUE(peer.complete(release));
  }
  void expect_right_after_power_cut(const Release& release) {
    peer.disk.cut_power();
    EXPECT_EQ(list_tree(peer.disk, "/out/maps"), release.listing);
  }

  Peer peer;
};

TEST_F(Medium, ASmallFileThatIsWrongBeneathTheCacheIsFetchedAgain) {
  when_staged("tiles/077", 900, [&](const std::string& path) { peer.disk.flip_medium(path, 5); });
  install(small_files());
  EXPECT_EQ(peer.lost, 1);
  expect_right_after_power_cut(small_files());
}

TEST_F(Medium, WhatDecaysWhileADownloadWaitsIsFoundBeforeItIsInstalled) {
  const Release& release = file_v1();
  peer.puts_left = release.index.segments.size() - 1;
  peer.offer(release);
  must(peer.start());
  ASSERT_FALSE(peer.complete(release, 10min));
  const std::uint32_t segment = peer.holds(release, 0) ? 0 : 1;
  for (const std::string& path : peer.disk.files("/out/.kestrel")) {
    if (path.ends_with(to_hex(ByteView(release.head.id()).first(8))))
      peer.disk.flip_medium(path, release.index.segments[segment].offset);
  }
  peer.puts_left = SIZE_MAX;
  ASSERT_TRUE(peer.complete(release));
  EXPECT_EQ(peer.lost, 1);
  expect_right_after_power_cut(release);
}

TEST_F(Medium, BytesThatAreCopiedFromLocalFilesAreReadBackToo) {
  install(file_v1());
  peer.run(1s);
  when_staged(to_hex(ByteView(file_v2().head.id()).first(8)), 1000,
              [&](const std::string& path) { peer.disk.flip_medium(path, 5); });
  peer.offer(file_v2());
  ASSERT_TRUE(peer.complete(file_v2()));
  EXPECT_EQ(peer.lost, 1);
  expect_right_after_power_cut(file_v2());
}

TEST_F(Medium, ARestartReadsTheMediumThoughTheCacheIsRight) {
  install(small_files());
  peer.stop();
  peer.disk.flip_medium("/out/maps/tiles/150", 5);
  must(peer.start());
  ASSERT_TRUE(peer.complete(small_files()));
  expect_right_after_power_cut(small_files());
}

TEST_F(Medium, APublishedFileThatIsWrongBeneathTheCacheIsNotComplete) {
  peer.publish(folder_v1(), "/source");
  peer.disk.flip_medium("/source/a/b/small", 5);
  must(peer.start());
  EXPECT_FALSE(peer.complete(folder_v1(), 3s));
  EXPECT_THAT(peer.remarks, testing::Contains(HasSubstr("a/b/small\" differs")));
}

TEST_F(Medium, ASeedThatIsWrongBeneathTheCacheIsNotComplete) {
  folder_v1().put(peer.disk, "/seed");
  peer.disk.flip_medium("/seed/a/big", 5);
  peer.config.seed_from = {"/seed"};
  install(folder_v1());
  expect_right_after_power_cut(folder_v1());
}

TEST_F(Medium, EachByteIsReadBackOnce) {
  for (const Release* release : {&small_files(), &file_v1()}) {
    Peer fresh;
    fresh.offer(*release);
    must(fresh.start());
    ASSERT_TRUE(fresh.complete(*release));
    EXPECT_EQ(fresh.counts_at_completion.bytes_read_back, release->bytes());
  }
}

TEST_F(Medium, AFileMovesOffASectorThatCannotBeRead) {
  int files = 0;
  when_staged("a/big", 100'000, [&](const std::string& path) {
    if (files++ == 0) peer.disk.spoil(path, 99'000);
  });
  install(folder_v1());
  EXPECT_EQ(peer.puts, folder_v1().blobs.size() + 2);
  EXPECT_THAT(peer.remarks, testing::Contains(HasSubstr("a/big\" has a part that the disk cannot read")));
  EXPECT_FALSE(peer.blocked);
  EXPECT_EQ(peer.disk.files("/out/.kestrel/bad").size(), 1);
  expect_right_after_power_cut(folder_v1());

  const Release withdrawal = Release::withdrawal(2);
  peer.offer(withdrawal);
  must(peer.start());
  ASSERT_TRUE(peer.complete(withdrawal));
  EXPECT_THAT(peer.disk.files("/out/.kestrel/bad"), testing::IsEmpty()) << "withdrawn bytes are left";
}

TEST_F(Medium, ASectorThatGoesBadInAnInstalledFileCostsOneSegment) {
  install(folder_v1());
  peer.puts = 0;
  peer.disk.spoil("/out/maps/a/big", 99'000);
  peer.run(30s);
  ASSERT_TRUE(peer.complete(folder_v1()));
  EXPECT_EQ(peer.completions, 2);
  EXPECT_LE(peer.puts, 1);
  EXPECT_THAT(peer.discards.at(0).reason, HasSubstr("a/big\" has a part that the disk cannot read"));
  EXPECT_THAT(peer.kept(), IsEmpty());
  must(peer.start());
  ASSERT_TRUE(peer.complete(folder_v1()));
  EXPECT_EQ(peer.discards.size(), peer.discards_at_completion);
}

TEST_F(Medium, APowerCutAroundAMoveLosesNothingElse) {
  for (std::uint64_t changes = 0; changes < 120 && !HasFailure(); ++changes) {
    Peer cut(changes);
    bool spoilt = false, armed = false;
    cut.between_steps = [&] {
      for (const std::string& path : cut.disk.files("/out/.kestrel")) {
        if (path.ends_with("a/big") && !std::exchange(spoilt, true)) cut.disk.spoil(path, 99'000);
      }
      if (cut.lost == 1 && !std::exchange(armed, true)) cut.disk.cut_power_after(changes);
    };
    cut.offer(folder_v1());
    must(cut.start());
    std::ignore = cut.complete(folder_v1());
    must(cut.start());
    EXPECT_TRUE(cut.complete(folder_v1())) << changes;
    for (const Discarded& discard : cut.discards) EXPECT_THAT(discard.reason, HasSubstr("cannot read")) << changes;
  }
}

TEST_F(Medium, ADiskThatNeverKeepsASegmentIsNamedAndTriedEverMoreRarely) {
  when_staged("a/big", 1000, [&](const std::string& path) { peer.disk.spoil(path, 500); });
  peer.offer(folder_v1());
  must(peer.start());
  peer.run(40s);
  ASSERT_TRUE(peer.blocked);
  EXPECT_EQ(peer.puts, folder_v1().blobs.size() + 3);
  EXPECT_THAT(must(records::read_report(peer.disk, "/state")).bundles.at(0).newest.problem,
              HasSubstr("a/big\" has a part that the disk cannot read"));
  peer.between_steps = {};
  peer.run(5min);  // which has room for rests of one and of two minutes, and not for the next
  EXPECT_EQ(peer.puts, folder_v1().blobs.size() + 5);
  EXPECT_EQ(peer.completions, 0);
}

}  // namespace
}  // namespace kestrel::store
