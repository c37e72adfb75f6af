// What the peer does with an installed tree when it knows little: without its records, without leases, or offline.
#include "core/disk/files.hpp"
#include "tests/store/harness.hpp"

namespace kestrel::store {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

Release with_big(std::uint64_t number) {
  Files files = folder_v1().files;
  files["a/big"][5] ^= number;
  return Release::make(files, number);
}

void install(Peer& peer, const Release& release) {
  peer.offer(release);
  if (peer.completions == 0) must(peer.start());
  ASSERT_TRUE(peer.complete(release));
}

std::vector<std::string> files_with(Peer& peer, std::string_view text) {
  std::vector<std::string> paths = peer.disk.files("/out");
  std::erase_if(paths, [&](const auto& path) { return as_text(*peer.disk.get(path)).find(text) == std::string::npos; });
  return paths;
}

Files back_up_records(Peer& peer) {
  Files backup;
  for (const std::string& path : peer.disk.files("/state")) backup[path] = *peer.disk.get(path);
  return backup;
}

// Nothing about the old tree gives it away: the edit has kept its file's size, mode and date.
TEST(ReplacedTrees, NeverPassForStagedOnesWhateverBecomesOfTheRecords) {
  const Release second = with_big(2), third = with_big(3);
  for (const std::string_view records : {"lost", "from before the update", "from during the update"}) {
    for (const Release* next : {&second, &third}) {
      std::uint64_t operation = 0;
      for (; !HasFailure(); ++operation) {
        SCOPED_TRACE(fmt::format("records {}, version {}, operation {}", records, next->head->number, operation));
        Peer peer(operation);
        install(peer, folder_v1());
        Files backup = records == "lost" ? Files{} : back_up_records(peer);
        peer.puts_left = 0;
        peer.offer(second);
        peer.run(2s);
        if (records == "from during the update") backup = back_up_records(peer);
        peer.disk.edit("/out/maps/a/big", 1000, as_bytes("my own"), true);
        peer.puts_left = SIZE_MAX;
        operation % 2 == 0 ? peer.disk.kill_after(operation / 2) : peer.disk.cut_power_after(operation / 2);
        if (peer.complete(second) && peer.disk.running()) break;

        must(disk::remove_tree(peer.disk.outside(), "/state"));
        for (const auto& [path, bytes] : backup) peer.disk.put(path, bytes);
        peer.forget_history();
        peer.offer(*next);
        must(peer.start());
        ASSERT_TRUE(peer.complete(*next));
        peer.leave_free(1 << 20);
        peer.run(6s);
        EXPECT_THAT(files_with(peer, "my own"), ElementsAre(InAHome("a/big")));
        EXPECT_THAT(peer.kept(), testing::IsSupersetOf(files_with(peer, "my own")));
        EXPECT_THAT(peer.scraps(), IsEmpty());
      }
      EXPECT_GT(operation, 20);
    }
  }
}

TEST(ReplacedTrees, WithoutLeasesKeepTheirOwnFilesUntilTheMachineHasBeenRestarted) {
  const Release second = with_big(2), third = with_big(3);
  Peer peer;
  peer.disk.options().leases = false;
  install(peer, folder_v1());
  auto writer = must(peer.disk.outside().open("/out/maps/a/big", disk::Access::write));
  install(peer, second);
  install(peer, third);
  peer.leave_free(1 << 20);
  peer.run(6s);
  must(writer->write(1000, as_bytes("my own")));
  must(writer->sync());
  EXPECT_THAT(files_with(peer, "my own"), SizeIs(1));
  EXPECT_THAT(peer.remarks, Contains(HasSubstr("cannot tell whether a program still has these files open")));

  must(peer.start());
  peer.run(6s);
  EXPECT_THAT(peer.replaced(), Contains(Contains(*second.listing.find("a/big"))))
      << "a restart of the peer alone proves nothing";

  peer.disk.cut_power(1);
  must(peer.start());
  peer.run(6s);
  EXPECT_THAT(peer.scraps(), IsEmpty());
  EXPECT_THAT(peer.kept(), ElementsAre(InAHome("a/big")));
}

TEST(ReplacedTrees, WithoutLeasesNeverLeaveAProgramsFileToAStagedTreeAlone) {
  const Release second = with_big(2), third = with_big(3), fourth = with_big(4);
  Peer peer;
  peer.disk.options().leases = false;
  install(peer, folder_v1());
  peer.puts_left = 0;
  peer.offer(third);
  peer.run(3s);
  auto writer = must(peer.disk.outside().open("/out/maps/ledger.csv", disk::Access::write));
  ASSERT_EQ(must(writer->stat()).names, 2);
  peer.send(second, FallBack{second.head});
  peer.run(3s);
  peer.puts_left = SIZE_MAX;
  must(writer->write(0, as_bytes("early")));
  ASSERT_TRUE(peer.complete(second));
  peer.run(15s);
  install(peer, fourth);
  peer.run(2min);
  must(writer->write(0, as_bytes("my own")));
  EXPECT_THAT(files_with(peer, "my own"), ElementsAre(InAHome("ledger.csv")));
}

TEST(ReplacedTrees, ADatabaseThatNobodyHadOpenIsNotKeptWithALaterLogAfterARestart) {
  const auto database = [](std::string_view text, std::uint64_t number) {
    const ByteView bytes = as_bytes(text);
    return Release::make({{"notes.db", Bytes(bytes.begin(), bytes.end())}}, number);
  };
  const Release first = database("SQLite format 3, first", 1), second = database("SQLite format 3, second", 2);
  Peer peer;
  install(peer, first);
  install(peer, second);
  peer.run(6s);
  peer.stop();
  peer.disk.put("/out/maps/notes.db-wal", Bytes{0x37, 0x7f, 0x06, 0x82});
  must(peer.start());
  peer.run(10s);
  EXPECT_THAT(peer.kept(), ElementsAre(InAHome("notes.db"), InAHome("notes.db-wal")));
}

TEST(ReplacedTrees, AFileThatARepairCutBackIsNotKeptForItsNeighboursChange) {
  const auto three_files = [](std::uint64_t number) {
    return Release::make({{"a", noise(900, number)}, {"b", noise(900, 10 + number)}, {"c", noise(900, 20 + number)}},
                         number);
  };
  const Release first = three_files(1), second = three_files(2);
  Peer peer;
  install(peer, first);
  peer.disk.advance_clock(1min);  // so the repair's stamp is not the date of its copy
  peer.stop();
  peer.disk.edit("/out/maps/a", 900, as_bytes("more"));
  must(peer.start());
  ASSERT_TRUE(peer.complete(first));
  peer.run(6s);
  auto writer = must(peer.disk.outside().open("/out/maps/b", disk::Access::write));
  must(writer->write(0, as_bytes("edit")));
  peer.run(6s);
  install(peer, second);
  writer.reset();
  peer.run(6s);
  EXPECT_THAT(peer.kept(), ElementsAre(InAHome("a"), InAHome("b")));
}

TEST(ReplacedTrees, AreWatchedForAsLongAsTheyHoldAUsersWork) {
  const Release second = with_big(2), third = with_big(3);
  Peer peer;
  install(peer, folder_v1());
  const std::string top = top_of(peer.disk, "/out/maps");
  peer.disk.put(top + "/early", as_bytes("mine"));
  peer.leave_free(4 << 20);
  for (const Release* release : {&second, &third}) {
    install(peer, *release);
    peer.run(30s);
  }
  peer.disk.put(top + "/late", as_bytes("mine"));
  peer.run(15s);
  ASSERT_THAT(peer.kept(), ElementsAre(top + "/early", top + "/late"));
  for (const std::string& path : peer.kept()) must(peer.disk.outside().remove(path));
  peer.run(15s);
  EXPECT_THAT(homes_in(peer.disk, "/out"), SizeIs(1));
}

// The repair has fetched one segment of the missing file, and then the peer is cut off.
void begin_repair(Peer& peer) {
  install(peer, folder_v1());
  peer.puts_left = 1;
  must(peer.disk.outside().rename("/out/maps/a/big", "/away"));
  peer.run(30s);
  ASSERT_EQ(peer.puts_left, 0);
  ASSERT_THAT(peer.disk.files("/out/.kestrel"), Contains(testing::EndsWith("/a/big")));
}

TEST(PutBack, AFileFinishesTheRepairThatHasBegunWithoutANeighbour) {
  for (const bool restart : {false, true}) {
    Peer peer;
    begin_repair(peer);
    if (restart) must(peer.start());
    peer.run(10s);
    must(peer.disk.outside().rename("/away", "/out/maps/a/big"));
    EXPECT_TRUE(peer.complete(folder_v1(), 5s));
    peer.leave_free(1 << 20);
    peer.run(6s);
    EXPECT_THAT(peer.kept(), IsEmpty());
  }
}

TEST(PutBack, AWrongFileFinishesNothingAndIsNotReadAtEveryLook) {
  Peer peer;
  begin_repair(peer);
  const Bytes right = *peer.disk.get("/away");
  peer.disk.put("/out/maps/a/big", noise(right.size(), 77));
  const std::uint64_t before = peer.disk.counts().bytes_read;
  EXPECT_FALSE(peer.complete(folder_v1(), 60s));
  EXPECT_LT(peer.disk.counts().bytes_read - before, 6 * right.size());
  peer.disk.edit("/out/maps/a/big", 0, right);
  EXPECT_TRUE(peer.complete(folder_v1(), 5s));
}

TEST(PutBack, AFileNeedsNoRoomForASecondCopy) {
  Peer peer;
  peer.disk.options().reflinks = false;
  begin_repair(peer);
  peer.leave_free(60'000);
  peer.run(10s);
  must(peer.disk.outside().rename("/away", "/out/maps/a/big"));
  EXPECT_TRUE(peer.complete(folder_v1(), 10s));
  EXPECT_THAT(peer.scraps(), IsEmpty());

  peer.leave_free(10 << 20);
  peer.puts_left = SIZE_MAX;
  must(peer.disk.outside().remove("/out/maps/a/big"));
  peer.run(10s);
  EXPECT_EQ(list_tree(peer.disk, "/out/maps"), folder_v1().listing) << "the next repair starts afresh";
}

}  // namespace
}  // namespace kestrel::store
