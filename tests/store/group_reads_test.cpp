// Reads of single groups of a blob, which a holder makes for a crowd.
#include "bundle/build.hpp"
#include "core/code/encoder.hpp"
#include "tests/store/harness.hpp"

namespace kestrel::store {
namespace {

// Of the first segment, cut so finely that it has many groups.
ReadGroups groups_of_first(const Release& release, std::vector<testing::Matcher<SharedBytes>>& truth) {
  const BlobRef& blob = release.index.segments[0].blob;
  ReadGroups request{release.head.id(), 0, blob, code::Layout::of({.symbol_bytes = 17}, blob.bytes)};
  for (const std::uint32_t number : {0U, request.layout->groups() - 1}) {
    const Bytes group = code::gather(*request.layout, *release.blobs[0], number);
    request.groups.push_back({number, crypto::fingerprint(group)});
    truth.emplace_back(testing::Pointee(group));
  }
  return request;
}

TEST(GroupReads, TakeOnlyTheirOwnBytesAndNeverGiveWrongOnes) {
  const Release& release = file_v1();
  std::vector<testing::Matcher<SharedBytes>> truth;
  const ReadGroups request = groups_of_first(release, truth);
  ASSERT_EQ(request.blob, release.index.segments[0].plain);
  Peer peer;
  peer.publish(release, "/top");
  must(peer.start());
  ASSERT_TRUE(peer.complete(release));
  const std::uint64_t before = peer.disk.counts().bytes_read;
  peer.ask(request);
  EXPECT_THAT(peer.groups_read, testing::ElementsAreArray(truth));
  EXPECT_LE(peer.disk.counts().bytes_read - before, 2 * 40 * 17);
  peer.disk.flip("/top", 5);
  peer.ask(request);
  EXPECT_THAT(peer.groups_read, testing::IsEmpty());
}

TEST(GroupReads, OfAPackedBlobPackItAgainIfItIsNotKeptOrIsDamaged) {
  const Release release = Release::make({{"", bundle::records(40'000, 1)}});
  std::vector<testing::Matcher<SharedBytes>> truth;
  const ReadGroups request = groups_of_first(release, truth);
  Peer peer;
  peer.publish(release, "/top");
  must(peer.start());
  ASSERT_TRUE(peer.complete(release));
  for (int round = 0; round < 3; ++round) {
    if (round == 2) peer.disk.flip("/state/versions/" + to_hex(release.head.id()) + "/packed/0", 5);
    const std::uint64_t before = peer.disk.counts().bytes_read;
    peer.ask(request);
    EXPECT_THAT(peer.groups_read, testing::ElementsAreArray(truth));
    EXPECT_EQ(peer.disk.counts().bytes_read - before <= 2 * 40 * 17, round == 1);
  }
}

}  // namespace
}  // namespace kestrel::store
