// A program that keeps opening a database by its real path holds an update up, but does not cost others the name.
#include "tests/store/harness.hpp"

namespace kestrel::store {
namespace {

TEST(ABusyDatabase, SeldomHasItsBundlesNameTakenAway) {
  const Release first = Release::make({{"tiles.db", database(1)}, {"notes", noise(10, 1)}}, 1);
  const Release second = Release::make({{"tiles.db", database(1)}, {"notes", noise(10, 2)}}, 2);
  Peer peer;
  must(peer.start());
  peer.offer(first);
  ASSERT_TRUE(peer.complete(first));
  disk::FileSystem& outside = peer.disk.outside();
  const std::string real = must(outside.resolve("/out/maps/tiles.db"));
  std::unique_ptr<disk::File> program;
  int looks = 0, gaps = 0;
  bool had_name = true;
  // The peer's third look at its leases is the first that follows a pause.
  peer.disk.before_each_call([&](const std::string& path) {
    const bool has_name = outside.stat("/out/maps").has_value();
    if (std::exchange(had_name, has_name) && !has_name) ++gaps;
    if (path == "a barrier" && ++looks == 3) program = must(outside.open(real, disk::Access::write));
  });
  peer.between_steps = [&] { program.reset(), looks = 0; };
  peer.offer(second);
  EXPECT_FALSE(peer.complete(second, 30s));
  EXPECT_THAT(gaps, testing::AllOf(testing::Gt(0), testing::Lt(3)));
  peer.disk.before_each_call([](const std::string& /*path*/) {});
  EXPECT_TRUE(peer.complete(second, 5s));
}

}  // namespace
}  // namespace kestrel::store
