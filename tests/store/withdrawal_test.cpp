// A withdrawal beside the other versions that a peer has.
#include "store/records/paths.hpp"
#include "store/records/report.hpp"
#include "tests/store/harness.hpp"

namespace kestrel::store {
namespace {

TEST(Withdrawing, NoVersionIsForgottenBeforeAFailingDiskHasRecordedIt) {
  const Release next = Release::make({{"big", noise(500'000, 7)}}, 2), end = Release::withdrawal(3);
  for (std::uint64_t seed = 0; seed < 15 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Peer peer(seed);
    peer.offer(folder_v1());
    must(peer.start());
    ASSERT_TRUE(peer.complete(folder_v1()));
    peer.puts_left = 2;
    peer.offer(next);
    peer.run(10s);
    peer.between_steps = [&] {
      EXPECT_GE(
          must(records::read_report(peer.disk.outside(), "/state", publisher())).bundles.at(0).newest.head->number, 2);
    };
    must(peer.disk.outside().remove(paths::stuck("/state")));  // a failed write to it would mostly leave a whole copy
    peer.disk.fail_after(seed % 3, 1 + seed % 5);
    peer.offer(end);
    EXPECT_TRUE(peer.complete(end));
  }
}

TEST(Withdrawing, AFileThatCannotBeReadIsNotCalledChanged) {
  const Release end = Release::withdrawal(2);
  Peer peer;
  peer.offer(file_v1());
  must(peer.start());
  ASSERT_TRUE(peer.complete(file_v1()));
  peer.disk.before_each_call(
      [&](const std::string& path) { peer.disk.options().read_failure = testing::Value(path, InAHome("")) ? 1 : 0; });
  peer.offer(end);
  peer.run(10s);
  EXPECT_THAT(peer.remarks, testing::Contains(testing::HasSubstr("cannot be read, so it stays")));
  EXPECT_THAT(peer.remarks, testing::Not(testing::Contains(testing::HasSubstr("added or changed"))));
}

TEST(Withdrawing, ADownloadThatAPowerCutBringsBackIsNotTakenForAUsersWork) {
  const Release end = Release::withdrawal(2);
  for (std::uint64_t seed = 0; seed < 60 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Peer peer(seed);
    peer.puts_left = 2;
    peer.offer(folder_v1());
    must(peer.start());
    peer.run(3s);
    peer.offer(end);
    ASSERT_TRUE(peer.complete(end));
    peer.run(3s);
    peer.disk.cut_power(0.5);
    must(peer.start());
    EXPECT_TRUE(peer.complete(end, 10s));
    peer.run(3s);
    EXPECT_THAT(peer.disk.files("/out"), testing::ElementsAre("/out/.kestrel/lock"));
  }
}

TEST(Withdrawing, WaitsForNoWriterAndSparesItsFileAndTheVersionThatIsBeingFetched) {
  const Release first = Release::make({{"a.db", database(1)}});
  const Release next = Release::make({{"a.db", database(2)}, {"big", noise(500'000, 7)}}, 3).with_floor(2);
  Peer peer;
  peer.disk.options().leases = false;
  peer.offer(first);
  must(peer.start());
  ASSERT_TRUE(peer.complete(first));
  peer.disk.put("/out/maps/a.db", database(1));
  auto writer = must(peer.disk.outside().open("/out/maps/a.db", disk::Access::write));
  peer.puts_left = 2;
  peer.offer(next);
  peer.run(10s);
  ASSERT_FALSE(peer.disk.outside().stat("/out/maps"));

  must(writer->write(8192, as_bytes("mine")));
  writer.reset();
  peer.run(2min);
  peer.puts_left = SIZE_MAX;
  ASSERT_TRUE(peer.complete(next));
  EXPECT_EQ(list_tree(peer.disk, "/out/maps"), next.listing);
  peer.run(3s);
  ASSERT_THAT(peer.kept(), testing::ElementsAre(InAHome("a.db")));
  EXPECT_TRUE(as_text(*peer.disk.get(peer.kept()[0])).ends_with("mine"));
}

}  // namespace
}  // namespace kestrel::store
