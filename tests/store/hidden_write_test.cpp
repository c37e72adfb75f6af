// A power cut can keep a program's write and lose the file's new times. Nothing then tells that write from decay.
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

TEST(HiddenWrite, IsKeptByARepairAndByAnUpdate) {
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
        const std::vector<std::string> kept = peer.kept();
        ASSERT_EQ(kept.size(), 1);
        EXPECT_TRUE(peer.disk.get(kept[0]) == written);
      }
    }
  }
}

TEST(HiddenWrite, DoesNotCountTowardsTheLimitOfRestores) {
  Peer peer;
  install(peer, folder_v1());
  for (int time = 0; time < 5; ++time) {
    peer.disk.flip("/out/maps/a/big", 1000 + time);
    install(peer, folder_v1());
    EXPECT_EQ(list_tree(peer.disk, "/out/maps"), folder_v1().listing);
  }
  EXPECT_EQ(peer.kept().size(), 5);
}

}  // namespace
}  // namespace kestrel::store
