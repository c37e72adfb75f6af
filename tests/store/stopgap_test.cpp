// An older version stands in while the newest cannot be had, on a disk that has no room for both.
#include "tests/store/harness.hpp"

namespace kestrel::store {
namespace {

class Stopgaps : public testing::Test {
 protected:
  void fall_back_with_room_for(std::uint64_t bytes) {
    must(peer.start());
    peer.run(1s);
    peer.leave_free(bytes);
    peer.puts_left = 3;
    peer.offer(newest);
    peer.run(20s);
    peer.send(older, FallBack{older.head});
    peer.run(1s);
    peer.puts_left = SIZE_MAX;
  }

  const Release older = Release::make({{"", noise(2'000'000, 1)}}, 1);
  const Release newest = Release::make({{"", noise(2'000'000, 2)}}, 2);
  Peer peer;
};

TEST_F(Stopgaps, LeaveTheNewestItsRoomThroughAnOutage) {
  fall_back_with_room_for(3'200'000);
  EXPECT_FALSE(peer.complete(older, 1min));
  peer.send(newest, Adopt{newest.head});
  EXPECT_TRUE(peer.complete(newest));
}

TEST_F(Stopgaps, AndThroughARestart) {
  fall_back_with_room_for(3'200'000);
  peer.puts_left = 0;
  must(peer.start());
  peer.run(1s);
  peer.send(older, FallBack{older.head});
  peer.run(1s);
  peer.puts_left = SIZE_MAX;
  EXPECT_FALSE(peer.complete(older, 1min));
  peer.send(newest, Adopt{newest.head});
  EXPECT_TRUE(peer.complete(newest));
}

TEST_F(Stopgaps, ButAnUrgentBundleMayTakeThatRoom) {
  fall_back_with_room_for(3'200'000);
  Release alert = Release::make({{"", noise(1'500'000, 3)}}, 1, "alert");
  bundle::Head head = *alert.head;
  head.priority = 9;
  alert.head = must(bundle::SignedHead::sign(head, kKey));
  peer.offer(alert);
  EXPECT_TRUE(peer.complete(alert, 1min));
  peer.stop();
}

TEST_F(Stopgaps, TakeItInTheEnd) {
  fall_back_with_room_for(3'200'000);
  EXPECT_TRUE(peer.complete(older, 11min));
}

TEST_F(Stopgaps, DoNotWaitWhereBothFit) {
  fall_back_with_room_for(6'000'000);
  EXPECT_TRUE(peer.complete(older, 1min));
}

}  // namespace
}  // namespace kestrel::store
