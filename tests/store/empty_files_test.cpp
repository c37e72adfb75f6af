// An empty file is never written, so nothing but its making brings a sync for it.
#include "tests/store/harness.hpp"

namespace kestrel::store {
namespace {

TEST(EmptyFiles, ThoseOfAKilledProcessHaveDurableModesOnceComplete) {
  const Release release = Release::make({{"run", {}}, {"data", noise(1000, 1)}});
  for (std::uint64_t calls = 0;; ++calls) {
    Peer peer;
    must(peer.start());
    peer.disk.kill_after(calls);
    peer.offer(release);
    if (peer.complete(release, 5s)) break;
    must(peer.start());
    ASSERT_TRUE(peer.complete(release));
    peer.disk.cut_power(0);
    EXPECT_EQ(must(peer.disk.outside().stat("/out/maps/run")).mode, 0555) << calls;
    EXPECT_EQ(must(peer.disk.outside().stat("/out/maps/empty")).mode, 0444) << calls;
  }
}

}  // namespace
}  // namespace kestrel::store
