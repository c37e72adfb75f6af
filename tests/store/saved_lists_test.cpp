// An update with no patch begins with lists of chunks, which can take longer to fetch than a laptop stays on.
#include "store/records/paths.hpp"
#include "tests/store/harness.hpp"

namespace kestrel::store {
namespace {

TEST(ListsOfChunks, AreFetchedOnceHoweverOftenThePeerIsStopped) {
  Peer peer;
  peer.offer(folder_v1());
  must(peer.start());
  ASSERT_TRUE(peer.complete(folder_v1()));
  peer.puts_left = peer.lists_wanted = 0;
  peer.offer(folder_v2());
  peer.run(5s);
  ASSERT_GT(std::exchange(peer.lists_wanted, 0), 0);
  for (int restart = 0; restart < 2; ++restart) {
    peer.stop();
    peer.disk.cut_power(0);
    must(peer.start());
    peer.run(5s);
  }
  peer.puts_left = SIZE_MAX;
  peer.stop();
  must(peer.start());
  ASSERT_TRUE(peer.complete(folder_v2()));
  EXPECT_EQ(peer.lists_wanted, 0);
  EXPECT_FALSE(peer.disk.stat(records::paths::version("/state", folder_v2().head.id()) + "/lists"));
}

}  // namespace
}  // namespace kestrel::store
