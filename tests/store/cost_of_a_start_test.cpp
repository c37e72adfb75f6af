// A start costs no more than what has changed.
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

TEST(CostOfAStart, SparesThePacketsThatACleanStopHasSaved) {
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
  const std::uint64_t saved = peer.progress(release).saved_bytes, before = peer.disk.counts().bytes_written;
  ASSERT_GT(saved, 500'000);
  must(peer.start());
  peer.run(2s);
  const std::uint64_t written = peer.disk.counts().bytes_written - before;
  EXPECT_LT(written, saved / 10);
}

}  // namespace
}  // namespace kestrel::store
