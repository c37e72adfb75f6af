// A peer at rest costs little, however many bundles it has had.
#include <gtest/gtest-spi.h>

#include "tests/store/harness.hpp"

namespace kestrel::store {
namespace {

class WithdrawnBundles : public testing::Test {
 protected:
  WithdrawnBundles() { must(peer.start()); }

  void withdraw_until(std::size_t count) {
    while (withdrawals.size() < count) {
      Release& release = withdrawals.emplace_back(Release::withdrawal(2));
      bundle::Head head = *release.head;
      head.name = fmt::format("day{}", withdrawals.size());
      release.head = must(bundle::SignedHead::sign(head, kKey));
      peer.offer(release);
      ASSERT_TRUE(peer.complete(release));
    }
  }
  std::uint64_t looks_at_rest() {
    peer.run(20s);
    const std::uint64_t before = peer.disk.counts().looks;
    peer.run(1min);
    return peer.disk.counts().looks - before;
  }

  std::deque<Release> withdrawals;
  Peer peer;
};

TEST_F(WithdrawnBundles, CostNoMoreLooksAtTheDiskAsTheyGrowInNumber) {
  withdraw_until(20);
  const std::uint64_t few = looks_at_rest();
  withdraw_until(120);
  EXPECT_LT(looks_at_rest(), 3 * few / 2);
}

TEST_F(WithdrawnBundles, AreLookedForBeforeALiveQuestionIsAnswered) {
  withdraw_until(120);
  const VersionId id = withdrawals.back().head.id();
  peer.store().submit(LookAgain{id});
  peer.run(1s);
  peer.disk.put("/out/day120/plan", noise(100, 1));
  peer.store().submit(LookAgain{id});
  peer.run(1s);
  EXPECT_THAT(peer.blocked_at_looks, testing::ElementsAre(false, true));
}

// A known issue.
TEST_F(WithdrawnBundles, AreNotYetNoticedWithinSecondsIfTheyAreMany) {
  withdraw_until(200);
  bool noticed = true;
  for (int day = 1; day <= 4 && noticed; ++day) {
    peer.blocked.reset();
    peer.disk.put(fmt::format("/out/day{}/plan", day), noise(100, 1));
    peer.run(4s);
    noticed = peer.blocked.has_value();
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(noticed), "noticed");
  peer.run(30s);
  EXPECT_TRUE(peer.blocked);
}

// A known issue. The pause between looks grows with the files, so this would be minutes with a million.
TEST(AnEdit, IsNotYetNoticedAsSoonAmongManyFiles) {
  const auto longest_wait = [](int count) {
    Files files;
    for (int file = 0; file < count; ++file) files[fmt::format("{}/{}", file / 200, file)] = noise(1, file);
    const Release release = Release::make(files);
    Peer peer;
    must(peer.start());
    peer.offer(release);
    EXPECT_TRUE(peer.complete(release));
    Duration longest{}, quiet{};
    int looks = 0;
    peer.disk.before_each_call([&](const std::string& path) { looks += path.ends_with("/0/7") ? 1 : 0; });
    for (int second = 0; second < 20; ++second) {
      peer.run(1s);
      quiet = std::exchange(looks, 0) > 0 ? 0s : quiet + 1s;
      longest = std::max(longest, quiet);
    }
    peer.disk.before_each_call({});
    return longest;
  };
  const Duration few = longest_wait(200), many = longest_wait(20'000);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(many, few + 1s), "many");
}

TEST(APreviousVersion, IsWatchedWithoutListingTheFolderThatAllBundlesShare) {
  const Release first = Release::make({{"plan", noise(1000, 1)}}),
                second = Release::make({{"plan", noise(1000, 2)}}, 2);
  Peer peer;
  must(peer.start());
  for (const Release* release : {&first, &second}) {
    peer.offer(*release);
    ASSERT_TRUE(peer.complete(*release));
  }
  peer.run(20s);
  int calls = 0;
  peer.disk.before_each_call([&](const std::string& path) { calls += path == "/out/.kestrel" ? 1 : 0; });
  peer.run(1min);
  peer.disk.before_each_call({});
  EXPECT_EQ(calls, 0);
}

}  // namespace
}  // namespace kestrel::store
