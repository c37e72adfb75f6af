// A start costs no more than what has changed.
#include <gtest/gtest-spi.h>

#include "tests/store/harness.hpp"

namespace kestrel::store {
namespace {

std::uint64_t bytes_read_by_a_start(int withdrawn_bundles) {
  std::deque<Release> withdrawals;
  Peer peer;
  must(peer.start());
  for (int day = 0; day < withdrawn_bundles; ++day) {
    Release& release = withdrawals.emplace_back(Release::withdrawal(2));
    bundle::Head head = *release.head;
    head.name = fmt::format("day{}", day);
    release.head = must(bundle::SignedHead::sign(head, kKey));
    peer.offer(release);
    EXPECT_TRUE(peer.complete(release));
  }
  peer.shut_down();
  const std::uint64_t before = peer.disk.counts().bytes_read;
  must(peer.start());
  for (const Release& release : withdrawals) EXPECT_TRUE(peer.complete(release));
  return peer.disk.counts().bytes_read - before;
}

TEST(CostOfAStart, GrowsOnlyInProportionToTheWithdrawnBundles) {
  const double growth = static_cast<double>(bytes_read_by_a_start(60)) / static_cast<double>(bytes_read_by_a_start(5));
  EXPECT_LT(growth, 2 * 60 / 5);
}

struct Shares {
  double read = 0, written = 0;
};

// Of the packets that a clean stop has saved.
Shares shares_that_a_start_handles() {
  const Release release = Release::make({{"", noise(4'000'000, 1)}});
  Peer peer;
  peer.puts_left = 0;
  must(peer.start());
  peer.offer(release);
  peer.run(1s);
  for (int round = 0; round < 5; ++round) {
    for (std::uint32_t segment = 0; segment < release.blobs.size(); ++segment) peer.save_packets(release, segment);
  }
  peer.run(2s);
  peer.shut_down();
  const auto saved = static_cast<double>(peer.progress(release).saved_bytes);
  const sim::MemoryDisk::Counts before = peer.disk.counts();
  EXPECT_GT(saved, 500'000);
  must(peer.start());
  peer.run(2s);
  return {static_cast<double>(peer.disk.counts().bytes_read - before.bytes_read) / saved,
          static_cast<double>(peer.disk.counts().bytes_written - before.bytes_written) / saved};
}

TEST(CostOfAStart, SparesThePacketsThatACleanStopHasSaved) { EXPECT_LT(shares_that_a_start_handles().written, 0.1); }

// A known issue.
TEST(CostOfAStart, DoesNotYetSpareReadingThem) {
  const double read = shares_that_a_start_handles().read;
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(read, 0.5), "read");
}

}  // namespace
}  // namespace kestrel::store
