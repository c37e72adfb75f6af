// The places other than OUT/NAME that a version is served or copied from.
#include "tests/store/harness.hpp"

namespace kestrel::store {
namespace {

TEST(Places, ASeedThatStaysAwayIsFetchedButOneThatComesBackIsNot) {
  Peer peer;
  folder_v1().put(peer.disk, "/seed");
  peer.config.seed_from = {"/seed"};
  must(peer.start());
  peer.offer(folder_v1());
  ASSERT_TRUE(peer.complete(folder_v1()));

  must(peer.disk.outside().rename("/seed", "/away"));
  peer.run(10s);
  must(peer.disk.outside().rename("/away", "/seed"));
  peer.run(2min);
  ASSERT_TRUE(peer.complete(folder_v1()));
  EXPECT_EQ(peer.puts, 0);

  must(peer.disk.outside().rename("/seed", "/away"));
  peer.run(10s);
  ASSERT_TRUE(peer.complete(folder_v1()));
  EXPECT_EQ(list_tree(peer.disk, "/out/maps"), folder_v1().listing);
}

}  // namespace
}  // namespace kestrel::store
