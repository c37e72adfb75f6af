// A broadcast's packets never fill the disk with segments that cannot all be finished.
#include "tests/store/harness.hpp"

namespace kestrel::store {
namespace {

constexpr std::uint64_t kLeftFreeBytes = 128 << 20;

class SpoolRooms : public testing::Test {
 protected:
  SpoolRooms() {
    must(peer.start());
    peer.puts_left = 0;
    peer.offer(release);
    peer.run(5s);  // in which one segment gets all the packets that can count
  }

  // Offers every segment a packet, and returns how many of those are saved.
  std::uint64_t send_round() {
    const std::uint64_t before = peer.progress(release).saved_bytes;
    const std::uint32_t symbol_bytes = release.head->geometry.symbol_bytes;
    ++round;  // the same packet counts only once
    for (std::uint32_t segment = 0; segment < release.head->segment_count; ++segment) {
      peer.store().submit(SavePackets{.version = release.head.id(),
                                      .segment = segment,
                                      .packets = {{0, Bytes(40, round), Bytes(symbol_bytes, 1)}},
                                      .spooled = true});
    }
    peer.run(5s);
    return (peer.progress(release).saved_bytes - before) / symbol_bytes;
  }

  const Release release = Release::make({{"", noise(4'000'000, 1)}});
  Peer peer;
  std::uint8_t round = 0;
};

TEST_F(SpoolRooms, WithRoomEverySegmentIsBegun) {
  peer.leave_free(kLeftFreeBytes + 3 * release.bytes());
  EXPECT_EQ(send_round(), release.head->segment_count - 1);
  EXPECT_THAT(peer.remarks, testing::IsEmpty());
}

TEST_F(SpoolRooms, WithLittleRoomSomeAreBegunAndThoseGoOn) {
  peer.leave_free(kLeftFreeBytes + release.bytes() * 3 / 2);
  const std::uint64_t begun = send_round();
  EXPECT_GT(begun, release.head->segment_count / 4);
  EXPECT_LE(begun, release.head->segment_count / 2);
  EXPECT_EQ(send_round(), begun);
  EXPECT_THAT(peer.remarks, testing::ElementsAre(testing::HasSubstr("a part at a time")));
  EXPECT_FALSE(peer.blocked);
}

}  // namespace
}  // namespace kestrel::store
