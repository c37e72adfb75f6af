// No power cut or failed call leaves a door or a home more open, or more closed, than it should be.
#include "core/disk/files.hpp"
#include "store/homes/homes.hpp"
#include "tests/store/harness.hpp"

namespace kestrel::store {
namespace {

constexpr const char* kDoor = "/out/_versions/maps";

std::uint32_t mode_of(Peer& peer, const std::string& path) { return must(peer.disk.outside().stat(path)).mode; }

// Returns the top of the tree that it has closed a folder of.
std::string install_and_close(Peer& peer, const Release& release) {
  peer.offer(release);
  must(peer.start());
  EXPECT_TRUE(peer.complete(release));
  std::string top = records::shown_top(peer.disk.outside(), "/out/maps");
  must(peer.disk.outside().set_folder_mode(top + "/a", 0750));
  must(peer.disk.outside().sync_folder(top + "/a"));
  return top;
}

class Door : public testing::TestWithParam<bool> {
 protected:
  const Release first = Release::make({{"a/list", noise(1000, 1)}});
  const Release next = GetParam() ? Release::withdrawal(2) : Release::make({{"a/list", noise(1000, 2)}}, 2);
};
INSTANTIATE_TEST_SUITE_P(, Door, testing::Bool(), [](const auto& it) { return it.param ? "Withdrawal" : "Update"; });

TEST_P(Door, IsClosedBeforeAnotherTreeLiesBehindItOrTheClosedOneLosesItsName) {
  for (std::uint64_t calls = 0;; ++calls) {
    Peer peer(calls);
    const std::string top = install_and_close(peer, first);
    peer.disk.kill_after(calls);
    peer.offer(next);
    const bool uncut = peer.complete(next, 5s);
    peer.disk.cut_power(calls);
    const bool has_new_file =
        std::ranges::any_of(peer.disk.files(kDoor), [&](auto& it) { return !it.starts_with(top); });
    if (has_new_file || records::shown_top(peer.disk.outside(), "/out/maps") != top) {
      ASSERT_EQ(mode_of(peer, kDoor), 0750) << calls;
    }
    if (uncut) break;
    must(peer.start());
    ASSERT_TRUE(peer.complete(next)) << calls;
    peer.disk.cut_power(0);
    ASSERT_EQ(mode_of(peer, kDoor), 0750) << calls;
  }
}

TEST_P(Door, StaysClosedThoughACallHasFailed) {
  for (std::uint64_t calls = 0;; ++calls) {
    Peer peer(calls);
    install_and_close(peer, first);
    peer.disk.fail_after(calls);
    peer.offer(next);
    ASSERT_TRUE(peer.complete(next)) << calls;
    if (peer.disk.counts().failed_changes == 0) break;
    peer.disk.cut_power(0);
    ASSERT_EQ(mode_of(peer, kDoor), 0750) << calls;
  }
}

TEST(PrivateHome, IsNeverOpenToOthersAndEndsOpenToItsGroup) {
  const Release release = Release::make({{"list", noise(1000, 1)}}, 1, "maps", true);
  for (std::uint64_t calls = 0;; ++calls) {
    Peer peer(calls);
    must(peer.start());
    peer.disk.kill_after(calls);
    peer.offer(release);
    if (peer.complete(release, 5s)) break;
    peer.disk.cut_power(calls);
    for (const Home& home : must(records::list_homes(peer.disk.outside(), "/out", "maps"))) {
      ASSERT_EQ(mode_of(peer, home.folder) & 07, 0) << calls;
    }
    must(peer.start());
    ASSERT_TRUE(peer.complete(release)) << calls;
    peer.disk.cut_power(0);
    ASSERT_EQ(mode_of(peer, disk::parent_of(records::shown_top(peer.disk.outside(), "/out/maps"))), 0750) << calls;
    ASSERT_EQ(mode_of(peer, kDoor), 0755) << calls;
  }
}

}  // namespace
}  // namespace kestrel::store
