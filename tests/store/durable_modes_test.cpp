// A mode may look right and yet not be durable.
#include "tests/store/harness.hpp"

namespace kestrel::store {
namespace {

TEST(DurableModes, OfEmptyFilesThatAKilledProcessHasMade) {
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

TEST(DurableModes, OfFilesThatAreMadeLongBeforeTheirFirstSyncWhichFails) {
  const Release release = Release::make({{"data", noise(200'000, 1)}, {"run", noise(40'000, 2)}});
  for (std::uint64_t seed = 0;; ++seed) {
    Peer peer(seed);
    peer.disk.options().whole_syncs = false;
    must(peer.start());
    peer.disk.fail_after(seed / 4);
    peer.offer(release);
    ASSERT_TRUE(peer.complete(release));
    if (peer.disk.counts().failed_changes == 0) break;
    peer.disk.cut_power(0);
    EXPECT_EQ(must(peer.disk.outside().stat("/out/maps/run")).mode, 0555) << seed;
    EXPECT_EQ(must(peer.disk.outside().stat("/out/maps/data")).mode, 0444) << seed;
  }
}

}  // namespace
}  // namespace kestrel::store
