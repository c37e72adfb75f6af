// With no room for a copy, a version takes its database out of the previous one, once that has to go.
#include "tests/store/harness.hpp"

namespace kestrel::store {
namespace {

class PreviousDatabases : public testing::Test {
 protected:
  static constexpr std::uint64_t kFreeBytes = 65 << 20;  // with much less, no previous version is kept

  void install_two(const Files& second = {{"small", noise(10, 1)}}) {
    peer.disk.options().reflinks = false;
    must(peer.start());
    for (const Files& files : {first, second}) ASSERT_TRUE(peer.complete(offer(files)));
    peer.run(5s);
    peer.put_bytes = 0;
  }
  const Release& offer(const Files& files) {
    const Release& release = releases.emplace_back(Release::make(files, releases.size() + 1));
    peer.offer(release);
    return release;
  }
  bool previous_has_it() { return peer.disk.get(homes_in(peer.disk, "/out").front() + "/maps/records") == records; }

  const Bytes records = database(1, 2 << 20);
  Files first{{"records", records}};
  std::deque<Release> releases;
  Peer peer;
};

TEST_F(PreviousDatabases, StayIfAChangedFileOfTheSameSizeKeepsTheUpdateOut) {
  const Bytes image(68 << 20, 1);
  first["image"] = image;
  install_two({{"image", image}});
  peer.leave_free(kFreeBytes);
  offer({{"records", records}, {"image", Bytes(image.size(), 2)}});
  peer.run(10s);
  ASSERT_TRUE(peer.blocked);
  EXPECT_TRUE(previous_has_it());
}

TEST_F(PreviousDatabases, GoToAnUpdateThatNeedsTheRoomOfTheOtherFilesToo) {
  first["image"] = noise(2'000'000, 2);
  install_two();
  peer.leave_free(1'000'000);
  ASSERT_TRUE(peer.complete(offer({{"records", records}, {"image", noise(1'500'000, 3)}})));
  EXPECT_LT(peer.put_bytes, 1'600'000);
}

TEST_F(PreviousDatabases, AreNotFetchedAfterAKillJustAfterTheMove) {
  install_two();
  peer.leave_free(1'000'000);
  const Release& rollback = offer(first);
  peer.interrupts = [&] { return !previous_has_it(); };
  peer.run(10s);
  peer.interrupts = {};
  ASSERT_FALSE(previous_has_it());
  ASSERT_EQ(peer.progress(rollback).decoded_bytes, 0);
  must(peer.start());
  ASSERT_TRUE(peer.complete(rollback));
  EXPECT_LT(peer.put_bytes, 100'000);
}

TEST_F(PreviousDatabases, WaitForARestartOfTheMachineWhereThereAreNoLeases) {
  peer.disk.options().leases = false;
  install_two();
  peer.leave_free(1'000'000);
  const Release& rollback = offer(first);
  peer.run(20s);
  ASSERT_TRUE(previous_has_it());
  peer.disk.cut_power(1);
  must(peer.start());
  ASSERT_TRUE(peer.complete(rollback));
  EXPECT_LT(peer.put_bytes, 100'000);
}

}  // namespace
}  // namespace kestrel::store
