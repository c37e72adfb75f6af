#include "bundle/build.hpp"
#include "bundle/packing.hpp"
#include "bundle/pages.hpp"
#include "core/disk/files.hpp"
#include "tests/store/harness.hpp"

namespace kestrel::store {
namespace {

// A version of one segment, as a publisher with another zstd might have packed it.
Release packed_elsewhere() {
  Release release = Release::make({{"", bundle::records(40'000, 1)}});
  Bytes blob;
  bundle::append_frame(blob, release.files.at(""));
  release.blobs = {std::make_shared<const Bytes>(blob)};
  release.index.segments.at(0).blob = BlobRef::of(blob, release.index.hashing());
  ++release.index.packer;
  bundle::Head head = *release.head;
  head.root = must(bundle::make_pages(release.index));
  release.head = must(bundle::SignedHead::sign(head, {42}));
  release.pages = release.index.pages;
  return release;
}

SharedBytes serve(Peer& peer, const Release& release) {
  return peer.ask(ReadSegment{release.head.id(), 0, release.index.segments[0].blob});
}

TEST(AnotherZstd, APeerServesTheBlobThatItFetchedUntilThatIsDamaged) {
  const Release release = packed_elsewhere();
  Peer peer;
  peer.offer(release);
  must(peer.start());
  ASSERT_TRUE(peer.complete(release));
  must(peer.start());
  ASSERT_TRUE(peer.complete(release));
  EXPECT_THAT(serve(peer, release), testing::Pointee(*release.blobs[0]));
  peer.disk.flip("/state/versions/" + to_hex(release.head.id()) + "/packed/0", 100);
  EXPECT_EQ(serve(peer, release), nullptr);
}

TEST(AnotherZstd, AHolderOfPlainFilesIsCompleteAndServesThePlainBytes) {
  const Release release = packed_elsewhere();
  Peer peer;
  peer.publish(release, "/top");
  must(peer.start());
  ASSERT_TRUE(peer.complete(release));
  EXPECT_EQ(serve(peer, release), nullptr);
  EXPECT_EQ(serve(peer, release), nullptr);
  EXPECT_THAT(peer.ask(ReadSegment{release.head.id(), 0, release.index.segments[0].plain}),
              testing::Pointee(release.files.at("")));
  EXPECT_THAT(peer.remarks, testing::ElementsAre(testing::HasSubstr("zstd")));
}

TEST(ReadOften, APackedSegmentIsKeptAndIsMadeAgainIfThatIsDamaged) {
  const Release release = Release::make({{"", bundle::records(40'000, 1)}});
  Peer peer;
  peer.publish(release, "/top");
  must(peer.start());
  ASSERT_TRUE(peer.complete(release));
  const std::string kept = "/state/versions/" + to_hex(release.head.id()) + "/packed/0";
  ASSERT_NE(serve(peer, release), nullptr);
  EXPECT_FALSE(peer.disk.outside().stat(kept));
  const ReadSegment request{release.head.id(), 0, release.index.segments[0].blob, true};
  EXPECT_THAT(peer.ask(request), testing::Pointee(*release.blobs[0]));
  ASSERT_TRUE(peer.disk.outside().stat(kept));
  peer.disk.flip(kept, 100);
  EXPECT_THAT(peer.ask(request), testing::Pointee(*release.blobs[0]));
}

TEST(AListOfChunks, ComesFromBehindThePublishersBlobUnlessThatIsDamaged) {
  const Release release = Release::make({{"", bundle::records(40'000, 1)}});
  const bundle::Segment& segment = release.index.segments[0];
  Peer peer;
  peer.publish(release, "/top");
  must(peer.start());
  ASSERT_TRUE(peer.complete(release));
  const std::string kept = "/state/versions/" + to_hex(release.head.id()) + "/packed/0";
  sim::MemoryDisk office;
  release.put(office, "/top");
  must(bundle::build_version(office, "/top", {.copy_packed = [&](auto, ByteView both) { peer.disk.put(kept, both); }}));
  const auto list = [&] { return peer.ask(ReadPage{release.head.id(), segment.chunk_list, 0}); };
  peer.disk.flip(kept, segment.blob.bytes + 5);
  const SharedBytes made = list();
  ASSERT_TRUE(made && segment.chunk_list.matches(*made));
  peer.disk.flip(kept, segment.blob.bytes + 5);
  peer.disk.flip("/top", 5);
  EXPECT_THAT(list(), testing::Pointee(*made));
}

class PackedTwice : public testing::Test {
 protected:
  PackedTwice() {
    peer.offer(release);
    must(peer.start());
    EXPECT_TRUE(peer.complete(release));
    for (const bool again : {false, true}) {
      EXPECT_THAT(serve(peer, release), testing::Pointee(*release.blobs[0]));
      EXPECT_EQ(is_kept(), again);
    }
  }
  bool is_kept() { return peer.disk.outside().stat(kept).has_value(); }

  Release release = Release::make({{"", bundle::records(40'000, 1)}});
  std::string kept = "/state/versions/" + to_hex(release.head.id()) + "/packed/0";
  Peer peer;
};

TEST_F(PackedTwice, ABlobThatIsDamagedAfterItHasBeenServedIsReplaced) {
  EXPECT_THAT(serve(peer, release), testing::Pointee(*release.blobs[0]));
  peer.disk.flip(kept, 100);
  EXPECT_THAT(serve(peer, release), testing::Pointee(*release.blobs[0]));
  EXPECT_EQ(must(disk::read_file(peer.disk.outside(), kept, 1 << 20)), *release.blobs[0]);
}

TEST_F(PackedTwice, ItGoesAfterAnHourWithoutUse) {
  peer.run(50min);
  ASSERT_NE(serve(peer, release), nullptr);
  peer.run(50min);
  EXPECT_TRUE(is_kept());
  peer.run(30min);
  EXPECT_FALSE(is_kept());
}

TEST_F(PackedTwice, ItGoesWithTheNextVersionAndIsNotKeptAgain) {
  const Release next = Release::make({{"", bundle::records(40'000, 2)}}, 2);
  peer.store().submit(Pin{release.head.id(), true});
  peer.offer(next);
  ASSERT_TRUE(peer.complete(next));
  EXPECT_FALSE(is_kept());
  for (int i = 0; i < 2; ++i) EXPECT_THAT(serve(peer, release), testing::Pointee(*release.blobs[0]));
  EXPECT_FALSE(is_kept());
}

}  // namespace
}  // namespace kestrel::store
