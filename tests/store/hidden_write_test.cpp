// A power cut can keep a program's write and lose the file's new times. Nothing then tells that write from decay.
#include <cstring>

#include "store/paths.hpp"
#include "tests/store/harness.hpp"

namespace kestrel::store {
namespace {

Release next_version(const Release& first, std::uint64_t number, bool same_bytes) {
  Files files = first.files;
  if (!same_bytes) {
    for (auto& [path, bytes] : files) {
      if (bytes.size() > 100'000) bytes = noise(bytes.size(), 50 + number);
    }
  }
  return Release::make(files, number);
}

void install(Peer& peer, const Release& release) {
  peer.offer(release);
  must(peer.start());
  ASSERT_TRUE(peer.complete(release));
  peer.run(10s);
}

TEST(HiddenWrite, IsSetAsideByARepairAndByAnUpdate) {
  for (const auto& [first, path] : {std::pair(&folder_v1(), "/out/maps/a/big"), {&file_v1(), "/out/maps"}}) {
    for (const std::string_view then : {"repair", "update of that file", "update that would link it"}) {
      for (const bool links : {true, false}) {
        SCOPED_TRACE(fmt::format("{}, {}, links: {}", path, then, links));
        Peer peer;
        peer.disk.options().hard_links = peer.disk.options().reflinks = links;
        install(peer, *first);
        peer.stop();
        peer.disk.flip(path, 1000);
        const auto written = peer.disk.get(path);
        const Release second = next_version(*first, 2, then != "update of that file");
        const Release& wanted = then == "repair" ? *first : second;
        install(peer, wanted);
        peer.leave_free(1 << 20);  // so that every replaced tree goes
        peer.run(6s);

        EXPECT_EQ(list_tree(peer.disk, "/out/maps"), wanted.listing);
        EXPECT_THAT(peer.replaced(), testing::IsEmpty());
        const std::vector<std::string> kept = peer.disk.files("/out/_aside");
        ASSERT_EQ(kept.size(), 1);
        EXPECT_TRUE(peer.disk.get(kept[0]) == written);
      }
    }
  }
}

// Its 16-bit check in the index passes, and its neighbour spoils the signed hash of their segment.
TEST(HiddenWrite, ThatKeepsItsShortCheckIsSetAsideAndItsSoundNeighbourIsNot) {
  const auto three_files = [](std::uint64_t number) {
    return Release::make({{"a", noise(900, number)}, {"b", noise(900, 10 + number)}, {"c", noise(900, 20 + number)}},
                         number);
  };
  const Release first = three_files(1), second = three_files(2);
  const Bytes& right = first.files.at("a");
  Bytes mine = right;
  for (std::uint32_t n = 0; mine == right || bundle::short_check(mine) != bundle::short_check(right); ++n) {
    std::memcpy(mine.data(), &n, sizeof n);
  }
  for (const bool has_slice_hashes : {true, false}) {
    Peer peer;
    install(peer, first);
    peer.stop();
    peer.disk.edit("/out/maps/a", 0, mine, true);
    peer.disk.edit("/out/maps/b", 0, as_bytes("edit"));
    if (!has_slice_hashes) must(peer.disk.outside().remove(paths::slices(paths::version("/state", first.head.id()))));
    install(peer, second);
    peer.leave_free(1 << 20);
    peer.run(6s);
    EXPECT_TRUE(peer.disk.get("/out/_aside/maps-1/a") == mine);
    EXPECT_EQ(peer.disk.files("/out/_aside").size(), has_slice_hashes ? 2 : 3) << "in doubt, c is kept too";
  }
}

TEST(Decay, ThatThePeerHasSeenComeIsNeverSetAside) {
  for (const auto& [release, path] : {std::pair(&folder_v1(), "/out/maps/a/big"), {&file_v1(), "/out/maps"}}) {
    const Release first = Release::make(release->files, 1), second = Release::make(release->files, 2);
    Peer peer;
    install(peer, first);
    install(peer, second);  // whose files the previous version shares
    for (std::size_t time = 1; time <= 5; ++time) {
      for (const std::uint64_t offset : {1000, 100'000}) peer.disk.flip(path, offset + time);
      for (std::uint32_t at = 0; at < release->blobs.size(); ++at) {
        peer.ask(ReadSegment{second.head.id(), at, release->index.segments[at].blob});
      }
      peer.run(10s);
      EXPECT_EQ(list_tree(peer.disk, "/out/maps"), release->listing);
    }
    peer.leave_free(1 << 20);
    peer.run(6s);
    EXPECT_THAT(peer.disk.files("/out/_aside"), testing::IsEmpty());
  }
}

TEST(Decay, ThatMayBeAHiddenWriteCountsTowardsTheLimitOfRestores) {
  Peer peer;
  install(peer, folder_v1());
  for (int time = 0; time < 5; ++time) {
    peer.disk.cut_power(1);
    peer.disk.flip("/out/maps/a/big", 1000 + time);
    must(peer.start());
    EXPECT_EQ(peer.complete(folder_v1(), 20s), time < 3);
    peer.run(6s);
  }
  EXPECT_EQ(peer.disk.files("/out/_aside").size(), 3);
  EXPECT_THAT(peer.remarks, testing::Contains(testing::HasSubstr("no longer restored")));
}

}  // namespace
}  // namespace kestrel::store
