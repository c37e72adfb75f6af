// Bytes that repeat within a bundle, or that another installed bundle holds, are fetched once.
#include "bundle/pages.hpp"
#include "tests/store/harness.hpp"

namespace kestrel::store {
namespace {

// What the swarm had to give, of the segments that were put.
std::uint64_t fetched_bytes(const Peer& peer) { return peer.put_bytes - peer.recalled_bytes; }

Files small_files(const std::string& folder, std::uint64_t first_seed, std::size_t count) {
  Files files;
  for (std::size_t i = 0; i < count; ++i) {
    const std::uint64_t seed = first_seed + i;
    files[fmt::format("{}/{}", folder, Random::mix(seed + folder.size()))] = noise(3000 + seed * 37 % 5000, seed);
  }
  return files;
}

std::uint64_t bytes_of(const Files& files) {
  std::uint64_t bytes = 0;
  for (const auto& [path, content] : files) bytes += content.size();
  return bytes;
}

void install(Peer& peer, const Release& release) {
  peer.offer(release);
  ASSERT_TRUE(peer.complete(release));
  EXPECT_EQ(list_tree(peer.disk, "/out/" + release.head->name), release.listing);
}

TEST(Duplicates, OneFileUnderManyNamesIsFetchedOnce) {
  Files files;
  for (int i = 0; i < 8; ++i) files[fmt::format("alias{}", i)] = noise(300'000, 1);
  const Release release = Release::make(files);
  Peer peer;
  must(peer.start());
  install(peer, release);
  EXPECT_LT(fetched_bytes(peer), 320'000);
}

TEST(Duplicates, SoAreSmallFilesInAnotherOrderAndUnderOtherNames) {
  Files files = small_files("a", 1, 100);
  const std::uint64_t distinct = bytes_of(files);
  files.merge(small_files("bb", 1, 100));
  files.merge(small_files("ccc", 1, 100));
  const Release release = Release::make(files);
  Peer peer;
  must(peer.start());
  install(peer, release);
  EXPECT_LT(fetched_bytes(peer), distinct * 5 / 4);  // a file across the end of a segment has other chunks
}

TEST(Duplicates, FilesThatOnlyLookAlikeAreFetchedWithoutListsOfChunks) {
  Files files;
  for (int i = 0; i < 12; ++i) files[fmt::format("{}/tile", i)] = noise(i % 2 == 0 ? 70'000 : 9000, i);
  const Release release = Release::make(files);
  Peer peer;
  must(peer.start());
  install(peer, release);
  EXPECT_EQ(peer.put_bytes, release.bytes());
  EXPECT_EQ(peer.lists_wanted, 0);
}

TEST(Duplicates, AnEditedCopyInsideAnotherFileCostsOnlyItsEdits) {
  const Bytes original = noise(400'000, 1);
  Bytes edited = bundle::inserted(original, 0, noise(777, 2));
  for (std::size_t at = 20'000; at < edited.size(); at += 40'000) edited[at] ^= 1;  // so hardly a segment is the same
  const Release release = Release::make({{"a", original}, {"b", edited}});
  Peer peer;
  must(peer.start());
  install(peer, release);
  EXPECT_LT(fetched_bytes(peer), 480'000);
}

TEST(Duplicates, FalseHintsCostNoWrongByte) {
  Release release = Release::make({{"a", noise(200'000, 1)}, {"b", noise(200'000, 2)}});
  release.index.duplicates = {{50'000, 100'000, 49'999}, {200'000, 200'000, 0}};
  bundle::Head head = *release.head;
  head.duplicates = bundle::make_duplicates_page(release.index);
  release.head = must(bundle::SignedHead::sign(head, kKey));
  release.pages.insert(release.index.pages.begin(), release.index.pages.end());
  Peer peer;
  must(peer.start());
  install(peer, release);
  EXPECT_GT(peer.lists_wanted, 0);
}

TEST(Duplicates, ARestartInTheMiddleFetchesNothingTwice) {
  Files files{{"a", noise(400'000, 1)}, {"b", noise(400'000, 1)}};
  const Release release = Release::make(files);
  Peer peer;
  must(peer.start());
  peer.puts_left = 4;
  peer.offer(release);
  peer.run(5s);
  peer.puts_left = SIZE_MAX;
  must(peer.start());
  install(peer, release);
  EXPECT_LT(fetched_bytes(peer), 420'000);
}

class AnotherBundle : public testing::Test {
 protected:
  AnotherBundle() {
    must(peer.start());
    install(peer, first);
    peer.put_bytes = peer.recalled_bytes = 0;
  }
  static Files with(Files files, const std::string& name, Bytes content) {
    files[name] = std::move(content);
    return files;
  }

  const Release first = Release::make(with(small_files("a", 1, 60), "large", noise(400'000, 500)));
  const Release second = Release::make(
      with(with(small_files("bb", 1, 60), "c", noise(400'000, 500)), "bb/5", noise(20'000, 501)), 1, "forms");
  Peer peer;
};

TEST_F(AnotherBundle, GivesItsWholeFilesAndSegments) {
  install(peer, second);
  EXPECT_LT(fetched_bytes(peer), 50'000);
}

TEST_F(AnotherBundle, GivesThemAfterARestartToo) {
  must(peer.start());
  install(peer, second);
  EXPECT_LT(fetched_bytes(peer), 50'000);
}

TEST_F(AnotherBundle, GivesNoWrongByteIfItHasDecayed) {
  for (const std::string& path : peer.disk.files("/out/maps")) peer.disk.flip(path, 2000);
  install(peer, second);
}

TEST(MovedFiles, NeedNeitherDataNorListsOfChunks) {
  const Release before = Release::make(small_files("a", 1, 100)), after = Release::make(small_files("bb", 1, 100), 2);
  Peer peer;
  must(peer.start());
  install(peer, before);
  peer.put_bytes = peer.recalled_bytes = 0;
  install(peer, after);
  EXPECT_EQ(peer.put_bytes, 0);
  EXPECT_EQ(peer.lists_wanted, 0);
}

}  // namespace
}  // namespace kestrel::store
