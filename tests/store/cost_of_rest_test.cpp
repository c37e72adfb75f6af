// A peer at rest costs little, however many bundles it has had.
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
