// What an install and an update cost the disk.
#include "tests/store/harness.hpp"

namespace kestrel::store {
namespace {

void install(Peer& peer, const Release& release) {
  peer.offer(release);
  if (peer.completions == 0) must(peer.start());
  ASSERT_TRUE(peer.complete(release));
}

TEST(Cost, ASparseFileFitsADiskThatIsSmallerThanItsLength) {
  Bytes image(8'000'000);
  std::ranges::copy(noise(100'000, 1), image.begin() + 3'000'001);
  const Release release = Release::make({{"image", image}});
  Peer peer;
  peer.disk.options().capacity_bytes = 2'000'000;
  install(peer, release);
  EXPECT_EQ(list_tree(peer.disk, "/out/maps"), release.listing);
}

TEST(Cost, AHoleReplacesWrongBytes) {
  const Release release = Release::make({{"", Bytes(300'000)}});
  Peer peer;
  install(peer, release);
  peer.disk.edit("/out/maps", 150'000, as_bytes("not zeros"));
  peer.run(10s);
  EXPECT_EQ(list_tree(peer.disk, "/out/maps"), release.listing);
}

// The third version's install prunes the first, which moves the time of change of every file that they share.
TEST(Cost, EachUpdateReadsTheBundleOnce) {
  Files files;
  for (std::uint64_t i = 0; i < 300; ++i) files[fmt::format("{}/{}", i / 20, i)] = noise(20'000 + 10 * i, i);
  std::deque<Release> releases;
  Peer peer;
  for (std::uint64_t number = 1; number <= 4; ++number) {
    files["7/150"].push_back(0);
    const Release& release = releases.emplace_back(Release::make(files, number));
    const std::uint64_t before = peer.disk.counts().bytes_read;
    install(peer, release);
    peer.run(8s);
    EXPECT_LT(peer.disk.counts().bytes_read - before, release.bytes() * 11 / 10) << number;
  }
}

}  // namespace
}  // namespace kestrel::store
