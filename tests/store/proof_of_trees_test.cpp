// A file is deleted, and a tree is called installed or written to, only on proof of what it holds.
#include "core/disk/files.hpp"
#include "store/records/ledger.hpp"
#include "store/records/paths.hpp"
#include "tests/store/harness.hpp"

namespace kestrel::store {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::EndsWith;
using testing::IsEmpty;

void install(Peer& peer, const Release& release) {
  peer.offer(release);
  if (peer.completions == 0) must(peer.start());
  ASSERT_TRUE(peer.complete(release));
}

void prune_all(Peer& peer) {
  peer.leave_free(1 << 20);
  peer.run(6s);
}

std::vector<std::string> files_with(Peer& peer, ByteView bytes) {
  std::vector<std::string> paths = peer.disk.files(peer.config.out);
  std::erase_if(
      paths, [&](const auto& path) { return as_text(*peer.disk.get(path)).find(as_text(bytes)) == std::string::npos; });
  return paths;
}

Release three_files(std::uint64_t number) {
  return Release::make({{"a", noise(90, number)}, {"b", noise(90, 10 + number)}, {"c", noise(90, 20 + number)}},
                       number);
}

Bytes with_same_short_check(const Bytes& bytes) {
  for (std::uint64_t seed = 100;; ++seed) {
    Bytes other = noise(bytes.size(), seed);
    if (bundle::short_check(other) == bundle::short_check(bytes)) return other;
  }
}

TEST(ProofOfFiles, AnEditThatTheShortCheckMissesIsKeptWithOrWithoutTheRecordOfSlices) {
  const Release first = three_files(1), second = three_files(2);
  const Bytes edit = with_same_short_check(first.files.at("a"));
  for (const bool has_record : {true, false}) {
    Peer peer;
    install(peer, first);
    const std::string old = top_of(peer.disk, "/out/maps");
    install(peer, second);
    peer.stop();
    peer.disk.edit(old + "/a", 0, edit, true);
    peer.disk.edit(old + "/b", 0, as_bytes("mine"), true);
    if (!has_record)
      must(disk::remove_tree(peer.disk.outside(), paths::version("/state", first.head.id()) + "/slices"));
    must(peer.start());
    prune_all(peer);
    EXPECT_THAT(files_with(peer, edit), ElementsAre(InAHome("a")));
    EXPECT_EQ(peer.kept().size(), has_record ? 2 : 3) << "only the record can clear the neighbour";
  }
}

TEST(ProofOfFiles, AnEditIsNotDeletedBecauseTheInstalledFileHasItToo) {
  const Release first = three_files(1), second = three_files(2);
  Peer peer;
  install(peer, first);
  const std::string old = top_of(peer.disk, "/out/maps");
  install(peer, second);
  peer.run(6s);
  const Bytes edit = noise(90, 77);
  const auto writer = must(peer.disk.outside().open("/out/maps/a", disk::Access::write));
  must(writer->write(0, edit));
  peer.disk.edit(old + "/a", 0, edit);
  prune_all(peer);
  must(writer->write(0, noise(90, 78)));
  EXPECT_THAT(files_with(peer, edit), ElementsAre(InAHome("a")));
}

TEST(ProofOfFiles, CopiesOfOneThatKeepsDecayingDoNotFillTheDisk) {
  Peer peer;
  install(peer, folder_v1());
  for (int time = 0; time < 13; ++time) {
    peer.run(10s);
    peer.disk.flip("/out/maps/a/big", 1000 + time);
    must(peer.start());
    EXPECT_EQ(peer.complete(folder_v1(), 20s), time < 10);
  }
  EXPECT_EQ(peer.kept().size(), 10);
  for (const std::string& path : peer.kept()) must(peer.disk.outside().remove(path));
  EXPECT_TRUE(peer.complete(folder_v1(), 20s));
}

// The next version has one file more, or another content in one, so that all the others are shared.
Release next_of_folder(bool adds) {
  Files files = folder_v1().files;
  files[adds ? "new" : "a/big"] = noise(200'000, 9);
  return Release::make(files, 2);
}

// Kills the peer at each call of an update that leaves the whole version on the disk. Then `meddle` runs, and the peer
// starts again in `judge`.
void for_each_kill(const Release& next, const std::function<void(Peer&)>& before,
                   const std::function<void(Peer&)>& meddle, const std::function<void(Peer&)>& judge) {
  int foretold = 0;
  for (std::uint64_t operation = 0; !testing::Test::HasFailure(); ++operation) {
    SCOPED_TRACE(fmt::format("operation {}", operation));
    Peer peer(operation);
    install(peer, folder_v1());
    peer.puts_left = 0;
    peer.offer(next);
    peer.run(2s);
    before(peer);
    peer.puts_left = SIZE_MAX;
    peer.disk.kill_after(operation);
    if (peer.complete(next) && peer.disk.running()) break;
    peer.stop();
    if (!is_amid_switch(peer, next)) continue;
    ++foretold;
    meddle(peer);
    judge(peer);
  }
  EXPECT_GT(foretold, 3);
}

TEST(ProofOfASwitch, AnEditOfASharedFileNeitherFakesItNorCostsTheDownload) {
  const Release next = next_of_folder(false);
  for_each_kill(
      next, [](Peer&) {},
      [&](Peer& peer) { peer.disk.edit("/out/maps/ledger.csv", next.files.at("ledger.csv").size(), as_bytes("mine")); },
      [&](Peer& peer) {
        const bool switched = peer.disk.get("/out/maps/a/big") == next.files.at("a/big");
        const Ledger ledger = must(records::read_ledger(peer.disk.outside(), "/state", to_hex(next.head.id())));
        EXPECT_EQ(ledger.in_out(), switched);
        peer.puts_left = 0;
        must(peer.start());
        EXPECT_TRUE(peer.complete(next));
        EXPECT_THAT(peer.discards, IsEmpty());
      });
}

TEST(ProofOfASwitch, WorkInTheOldTreeOutlastsTheRenamingOfTheNewOne) {
  const ByteView work = as_bytes("my own work");
  for (const bool adds : {false, true}) {
    const Release next = next_of_folder(adds), third = three_files(3);
    for_each_kill(
        next,
        [&](Peer& peer) {
          adds ? peer.disk.put("/out/maps/notes", to_bytes(work)) : peer.disk.edit("/out/maps/a/big", 9, work, true);
        },
        [](Peer& peer) { must(peer.disk.outside().rename("/out/maps", "/out/renamed")); },
        [&](Peer& peer) {
          if (adds) peer.offer(third);  // which drops a staged tree unread
          must(peer.start());
          ASSERT_TRUE(peer.complete(adds ? third : next));
          prune_all(peer);
          EXPECT_THAT(files_with(peer, work), Contains(EndsWith(adds ? "/notes" : "/big")));
        });
  }
}

TEST(ProofOfASwitch, WorkInTheOldTreeOutlastsTheMovingOfTheOutputFolder) {
  const ByteView work = as_bytes("my own work");
  const Release next = next_of_folder(false);
  // With something under the staged name at the old path, the folder does not count as moved.
  for (const bool seems_to_stay : {false, true}) {
    for_each_kill(
        next, [&](Peer& peer) { peer.disk.edit("/out/maps/a/big", 9, work, true); },
        [&](Peer& peer) {
          must(peer.disk.outside().rename("/out", "/new"));
          if (seems_to_stay) must(disk::make_folders(peer.disk.outside(), paths::staged("/out", next.head)));
          peer.config.out = "/new";
        },
        [&](Peer& peer) {
          must(peer.start());
          ASSERT_TRUE(peer.complete(next));
          prune_all(peer);
          EXPECT_THAT(files_with(peer, work),
                      ElementsAre(testing::AllOf(testing::StartsWith("/new/"), InAHome("a/big"))));
          if (seems_to_stay) return;
          EXPECT_THAT(peer.discards, IsEmpty());
          EXPECT_EQ(peer.kept().size(), 1);
        });
  }
}

TEST(ProofOfASwitch, AStagedTreeThatHasGoneOrLacksAFolderIsNoSignOfOne) {
  const Release next = next_of_folder(false);
  for (const std::string gone : {"", "/a/b"}) {
    bool switched = false;
    for_each_kill(
        next, [](Peer&) {},
        [&](Peer& peer) {
          switched = peer.disk.get("/out/maps/a/big") == next.files.at("a/big");
          if (!switched) must(disk::remove_tree(peer.disk.outside(), paths::staged("/out", next.head) + gone));
        },
        [&](Peer& peer) {
          const Ledger ledger = must(records::read_ledger(peer.disk.outside(), "/state", to_hex(next.head.id())));
          EXPECT_EQ(ledger.in_out(), switched);
          must(peer.start());
          ASSERT_TRUE(peer.complete(next));
          prune_all(peer);
          EXPECT_THAT(peer.kept(), IsEmpty());
        });
  }
}

// As after a crash of release 0.1.0 just after the exchange, and the loss of the state folder.
TEST(ProofOfATree, OneUnderAStagedNameWithNeitherMarkNorRecordIsExamined) {
  const Release first = three_files(1), second = three_files(2);
  for (const Release* next : {&first, &second}) {
    Peer peer;
    const std::string path = paths::staged("/out", first.head) + "/a";
    peer.disk.put(path, noise(90, 77));
    const auto file = must(peer.disk.outside().open(path, disk::Access::read));
    must(file->set_mode(0444));
    must(file->set_modified(4'000'000'000));
    install(peer, *next);
    prune_all(peer);
    EXPECT_THAT(files_with(peer, noise(90, 77)), ElementsAre(InAHome("a")));
  }
}

// The marks are empty, as an earlier release made them, so nothing tells the restored peer of that version.
TEST(ProofOfATree, ALaterVersionsDownloadOutlastsRecordsThatWereSetBack) {
  const Release next = Release::make({{"other", noise(400'000, 5)}}, 2), third = three_files(3);
  for (const Release* then : {&next, &third}) {
    Peer peer;
    install(peer, folder_v1());
    Files backup;
    for (const std::string& path : peer.disk.files("/state")) backup[path] = *peer.disk.get(path);
    peer.puts_left = next.index.segments.size() - 1;
    peer.offer(next);
    peer.run(5s);
    peer.stop();

    Peer restored;
    for (const std::string& path : peer.disk.files("/out/.kestrel"))
      restored.disk.put(path, disk::name_of(path).starts_with("_staging.") ? Bytes{} : *peer.disk.get(path));
    for (const auto& [path, bytes] : backup) restored.disk.put(path, bytes);
    folder_v1().put(restored.disk, "/out/maps");
    install(restored, folder_v1());
    restored.run(10s);
    restored.puts = 0;
    install(restored, *then);
    EXPECT_LE(restored.puts, 3);
    prune_all(restored);
    EXPECT_THAT(restored.scraps(), IsEmpty());
    EXPECT_THAT(restored.kept(), IsEmpty());
  }
}

TEST(ProofOfASwitch, AMoveThatMissedItsSyncIsNotRecordedAsMade) {
  Ledger ledger = Ledger::empty(publisher(), folder_v1().head);
  ledger.place = Place::installed;
  ledger.switching = true;
  const Ledger read = must(Ledger::parse(ledger.encode()));
  EXPECT_EQ(read.place, Place::staged);
  EXPECT_TRUE(read.switching && !read.complete);
}

}  // namespace
}  // namespace kestrel::store
