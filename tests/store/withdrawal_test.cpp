// A withdrawal beside the other versions that a peer has.
#include <gtest/gtest-spi.h>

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

// The peer is stopped while it deletes many small files. Its state folder is lost before that, or just after.
bool ends_after_a_stop(bool loses_state_first) {
  constexpr std::size_t kFiles = 600;
  const auto make = [](std::uint64_t number) {
    Files files;
    for (std::size_t at = 0; at < kFiles; ++at) files[std::to_string(at)] = noise(20, number * kFiles + at);
    return Release::make(files, number);
  };
  const Release first = make(1), second = make(2), end = Release::withdrawal(3);
  Peer peer;
  const auto restart = [&](bool loses_state) {
    peer.stop();
    if (loses_state) must(disk::remove_tree(peer.disk.outside(), "/state"));
    if (loses_state) peer.forget_history();
    peer.forget_offers();
    peer.offer(end);
    must(peer.start());
  };
  peer.offer(first);
  must(peer.start());
  EXPECT_TRUE(peer.complete(first));
  const std::string top = top_of(peer.disk, "/out/maps");
  peer.offer(second);
  EXPECT_TRUE(peer.complete(second));

  restart(loses_state_first);
  peer.interrupts = [&] { return peer.disk.files(top).size() < kFiles; };
  peer.run(10s);
  EXPECT_THAT(peer.disk.files(top).size(), testing::AllOf(testing::Gt(0), testing::Lt(kFiles)));
  peer.interrupts = {};
  restart(!loses_state_first);
  return peer.complete(end) && peer.disk.files("/out/_versions").empty();
}

TEST(Withdrawing, EndsAfterAStopAmongFilesThatOnlyTheirDriveDescribes) { EXPECT_TRUE(ends_after_a_stop(true)); }

// A known issue. The hashes that would prove the rest went with the state folder.
TEST(Withdrawing, DoesNotYetEndIfTheStateIsLostInMidDeletion) {
  const bool ends = ends_after_a_stop(false);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(ends), "ends");
}

TEST(Withdrawing, ALedgerWithNoIndexDoesNotHideTheDrivesDescription) {
  const Release first = Release::make({{"a", noise(100, 1)}, {"b", noise(100, 2)}}, 1);
  const Release second = Release::make({{"a", noise(100, 1)}, {"b", noise(100, 3)}}, 2), end = Release::withdrawal(3);
  Peer peer;
  must(peer.start());
  for (const Release* release : {&first, &second}) {
    peer.offer(*release);
    ASSERT_TRUE(peer.complete(*release));
  }
  peer.stop();
  const std::string folder = paths::version("/state", first.head.id());
  for (const std::string& path : {paths::pages(folder), paths::slices(folder)}) must(peer.disk.outside().remove(path));
  peer.forget_offers();

  peer.offer(end);
  must(peer.start());
  EXPECT_TRUE(peer.complete(end));
  EXPECT_THAT(peer.disk.files("/out/_versions"), testing::IsEmpty());
}

}  // namespace
}  // namespace kestrel::store
