// A peer that is given another output folder, after the first has died.
#include "tests/store/harness.hpp"

namespace kestrel::store {
namespace {

TEST(NewFolder, GetsNoVersionOlderThanTheOneThatWasInstalled) {
  Peer peer;
  must(peer.start());
  peer.offer(folder_v2());
  ASSERT_TRUE(peer.complete(folder_v2()));
  peer.run(3s);
  peer.stop();
  must(disk::remove_tree(peer.disk.outside(), "/out"));
  peer.config.out = "/new";
  peer.puts_left = 0;
  for (int start = 0; start < 2; ++start) {
    must(peer.start());
    peer.run(3s);
  }
  peer.send(folder_v1(), FallBack{folder_v1().head});
  peer.run(250ms);
  peer.puts_left = SIZE_MAX;
  EXPECT_FALSE(peer.complete(folder_v1(), 10s));
  EXPECT_TRUE(peer.complete(folder_v2()));
}

}  // namespace
}  // namespace kestrel::store
