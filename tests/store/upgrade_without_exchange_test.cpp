// Known issues of a real tree that an earlier release installed, on a drive that cannot exchange two names.
#include <gtest/gtest-spi.h>

#include "tests/store/harness.hpp"

namespace kestrel::store {
namespace {

void install_as_before(Peer& peer, const Release& release) {
  peer.offer(release);
  must(peer.start());
  ASSERT_TRUE(peer.complete(release));
  make_real(peer, release);
}

TEST(UpgradeWithoutExchange, DoesNotYetKeepTheNameThroughout) {
  Peer peer;
  peer.disk.options().exchanges = false;
  install_as_before(peer, folder_v1());
  bool missed = false;
  peer.disk.before_each_call([&](const std::string& /*path*/) { missed |= !peer.disk.outside().stat("/out/maps"); });
  must(peer.start());
  ASSERT_TRUE(peer.complete(folder_v1()));
  peer.disk.before_each_call({});
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(missed), "missed");
}

TEST(UpgradeWithoutExchange, DoesNotYetGoAheadWithNoRoomForACopyOfALog) {
  const Release release = Release::make_bare({{"", database(1)}});
  Peer peer;
  peer.disk.options().lack_links();
  install_as_before(peer, release);
  Bytes log{0x37, 0x7f, 0x06, 0x82};
  log.resize(2'000'000, 1);
  peer.disk.put("/out/maps-wal", log);
  peer.leave_free(1'000'000);
  must(peer.start());
  const bool completed = peer.complete(release);
  peer.leave_free(4'000'000);
  ASSERT_TRUE(peer.complete(release, 10min));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(completed), "completed");
}

}  // namespace
}  // namespace kestrel::store
