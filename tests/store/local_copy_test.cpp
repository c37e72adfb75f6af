// A publisher that has an earlier version in its output folder copies the new one there.
#include "tests/store/harness.hpp"

namespace kestrel::store {
namespace {

TEST(LocalCopy, WhatAFailedSyncHasLostIsCopiedAgain) {
  const Release next = Release::make({{"big", noise(500'000, 7)}}, 2);
  for (std::uint64_t calls = 0; calls < 80 && !HasFailure(); ++calls) {
    SCOPED_TRACE(calls);
    Peer peer(calls);
    peer.offer(folder_v1());
    must(peer.start());
    ASSERT_TRUE(peer.complete(folder_v1()));
    peer.run(3s);
    peer.puts_left = 0;  // no other machine has it
    peer.publish(next, "/top");
    peer.disk.fail_after(calls);
    EXPECT_TRUE(peer.complete(next));
    EXPECT_THAT(peer.discards, testing::IsEmpty());
  }
}

}  // namespace
}  // namespace kestrel::store
