// A version that is whole, and was overtaken just before programs were shown it, is still saved progress.
#include "store/records/paths.hpp"
#include "tests/store/harness.hpp"

namespace kestrel::store {
namespace {

using testing::IsEmpty;

class UnshownVersion : public testing::TestWithParam<bool> {
 protected:
  static Release maps(std::uint64_t number) { return Release::make_bare({{"big", noise(1'000'000, number)}}, number); }

  // Kills the peer once `first` lies in its version folder, and starts it again with word of `second`.
  void overtake(std::uint64_t free_bytes) {
    if (GetParam()) {
      peer.disk.options().lack_links();
      peer.disk.options().modes = false;
    }
    must(peer.start());
    peer.puts_left = first.blobs.size() - 1;
    peer.send(first, Adopt{first.head});
    peer.run(60s);
    const std::string staged = records::paths::staged("/out", first.head);
    peer.stop();
    const auto almost_whole = peer.disk.snapshot();
    for (std::uint64_t calls = 0; peer.disk.outside().stat(staged); ++calls) {
      peer.disk.restore(almost_whole);
      peer.forget_history();
      must(peer.start());
      peer.puts_left = SIZE_MAX;
      peer.disk.kill_after(calls);
      peer.run(5s);
      peer.stop();
    }
    ASSERT_FALSE(peer.disk.outside().stat("/out/maps"));
    peer.leave_free(free_bytes);
    peer.puts_left = 0;
    must(peer.start());
    peer.send(second, Adopt{second.head});
    peer.run(60s);
    ASSERT_FALSE(peer.disk.outside().stat("/out/maps"));
  }

  const Release first = maps(1), second = maps(2);
  Peer peer;
};

TEST_P(UnshownVersion, IsThereToFallBackOnWhileBothFit) {
  ASSERT_NO_FATAL_FAILURE(overtake(3 * second.bytes()));
  peer.send(first, FallBack{first.head});
  EXPECT_TRUE(peer.complete(first));
  EXPECT_THAT(peer.discards, IsEmpty());
}

TEST_P(UnshownVersion, GivesItsRoomToItsSuccessorAndSaysSo) {
  ASSERT_NO_FATAL_FAILURE(overtake(second.bytes() / 2));
  EXPECT_FALSE(peer.blocked);
  ASSERT_EQ(peer.discards.size(), 1);
  EXPECT_EQ(peer.discards.front().version, first.head.id());
  EXPECT_EQ(peer.discards.front().bytes, first.bytes());
  EXPECT_EQ(must(records::read_ledger(peer.disk.outside(), "/state", to_hex(first.head.id()))).saved_bytes, 0);
  peer.puts_left = SIZE_MAX;
  EXPECT_TRUE(peer.complete(second));
}

INSTANTIATE_TEST_SUITE_P(OnFatOrNot, UnshownVersion, testing::Bool());

}  // namespace
}  // namespace kestrel::store
