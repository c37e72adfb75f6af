#include <gtest/gtest-spi.h>

#include "core/disk/files.hpp"
#include "store/records/packet_log.hpp"
#include "tests/store/harness.hpp"

namespace kestrel::store {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class Downloads : public testing::Test {
 protected:
  // Leaves it with four segments, and packets of another.
  void fetch_part_of(const Release& release) {
    peer.offer(release);
    must(peer.start());
    peer.puts_left = 4;
    peer.run(3s);
    peer.puts_left = SIZE_MAX;
  }
  void install(const Release& release) {
    peer.offer(release);
    must(peer.start());
    ASSERT_TRUE(peer.complete(release));
    peer.run(1s);
    peer.puts = 0;
  }

  Peer peer;
};

TEST_F(Downloads, InstallsAFolderAndServesAllOfIt) {
  const Release& release = folder_v1();
  install(release);
  EXPECT_EQ(list_tree(peer.disk, "/out/maps"), release.listing);
  for (std::uint32_t i = 0; i < release.blobs.size(); ++i) {
    const bundle::Segment& segment = release.index.segments[i];
    EXPECT_TRUE(peer.ask(ReadSegment{release.head.id(), i, segment.blob}));
    EXPECT_TRUE(peer.ask(ReadPage{release.head.id(), segment.chunk_list, i}));
  }
  EXPECT_TRUE(peer.ask(ReadPage{release.head.id(), release.head->root}));
  EXPECT_FALSE(peer.ask(ReadPage{release.head.id(), release.index.segments[0].chunk_list, 999}));
  EXPECT_FALSE(peer.ask(ReadSegment{release.head.id(), 999, release.index.segments[0].blob}));
  EXPECT_FALSE(peer.ask(ReadSegment{folder_v2().head.id(), 0, release.index.segments[0].blob}));
}

TEST_F(Downloads, ABundleWithoutDataCompletes) {
  const Release empty_file = Release::make({{"", {}}}), empty_folder = Release::make({}, 1, "none");
  install(empty_file);
  install(empty_folder);
  EXPECT_EQ(list_tree(peer.disk, "/out/maps"), empty_file.listing);
  EXPECT_EQ(list_tree(peer.disk, "/out/none"), empty_folder.listing);
}

TEST_F(Downloads, SeveralBundlesArriveAtOnce) {
  const Release tools = Release::make(file_v1().files, 5, "tools");
  peer.offer(tools);
  install(folder_v1());
  ASSERT_TRUE(peer.complete(tools));
  const auto bundles = must(records::read_bundles(peer.disk, "/state"));
  ASSERT_EQ(bundles.size(), 2);
  EXPECT_EQ(bundles[0].newest.path, "/out/maps");
  EXPECT_EQ(bundles[1].newest.head->number, 5);
  EXPECT_TRUE(bundles[0].newest.complete && bundles[1].newest.complete);
}

TEST_F(Downloads, ARestartKeepsSegmentsAndPacketsAndPlansBeforeReadingThem) {
  fetch_part_of(file_v1());
  peer.disk.cut_power(0);
  const Progress before = peer.progress(file_v1());
  EXPECT_GT(before.saved_bytes, before.decoded_bytes);
  EXPECT_EQ(must(records::read_bundles(peer.disk.outside(), "/state"))[0].newest.saved_bytes, before.saved_bytes);

  // Each start reads the identity, which is large beside this bundle.
  const std::uint64_t read = peer.disk.counts().bytes_read + must(peer.disk.outside().stat("/state/identity")).size;
  std::optional<std::uint64_t> read_when_planned;
  peer.between_steps = [&] {
    if (!read_when_planned && peer.holds(file_v1(), 0)) read_when_planned = peer.disk.counts().bytes_read - read;
  };
  must(peer.start());
  ASSERT_TRUE(peer.complete(file_v1()));
  EXPECT_LT(read_when_planned.value(), before.decoded_bytes);
  EXPECT_EQ(peer.puts, file_v1().blobs.size());
  EXPECT_GE(peer.recalled_packets * symbol_bytes(), before.saved_bytes - before.decoded_bytes);
}

TEST_F(Downloads, DiscardedPacketsAreAnnouncedAndStayGone) {
  fetch_part_of(file_v1());
  peer.puts_left = 0;
  const Progress before = peer.progress(file_v1());
  for (std::uint32_t i = 0; i < file_v1().blobs.size(); ++i)
    peer.store().submit(DiscardPackets{file_v1().head.id(), i});
  peer.store().flush({});
  ASSERT_EQ(peer.discards.size(), 1);
  EXPECT_GE(peer.discards[0].bytes, before.saved_bytes - before.decoded_bytes);
  EXPECT_EQ(peer.progress(file_v1()).saved_bytes, before.decoded_bytes);
  peer.disk.cut_power(0);
  must(peer.start());
  peer.puts_left = SIZE_MAX;
  ASSERT_TRUE(peer.complete(file_v1()));
  EXPECT_EQ(peer.recalled_packets, 0);
}

TEST_F(Downloads, CompletedFollowsARestartOnlyAfterEveryByteIsRead) {
  install(folder_v1());
  const std::uint64_t read = peer.disk.counts().bytes_read;
  must(peer.start());
  ASSERT_TRUE(peer.complete(folder_v1()));
  EXPECT_GE(peer.disk.counts().bytes_read - read, folder_v1().bytes());
  EXPECT_EQ(peer.puts, 0);
}

TEST_F(Downloads, TheLastSegmentCostsFewSyncsAndNoRereading) {
  peer.offer(file_v1());
  must(peer.start());
  peer.puts_left = file_v1().blobs.size() - 1;
  peer.run(10s);
  const sim::MemoryDisk::Counts before = peer.disk.counts();
  peer.puts_left = 1;
  ASSERT_TRUE(peer.complete(file_v1()));
  // The data, the ledger, the home, the tree's name and the link. The first version's door takes the others.
  EXPECT_EQ(peer.counts_at_completion.syncs - before.syncs, 7);
  EXPECT_EQ(peer.counts_at_completion.bytes_read - before.bytes_read, file_v1().index.segments.back().plain.bytes);
}

TEST_F(Downloads, ManySmallFilesNeedFewSyncs) {
  Files files;
  for (std::uint64_t i = 0; i < 3000; ++i) files[fmt::format("d{}/f{}", i % 50, i)] = noise(100, i);
  const Release release = Release::make(files);
  install(release);
  EXPECT_LT(peer.disk.counts().syncs, 60);
}

// The clock stands still while all the segments are written, so only their size can cause a commit.
class UnsyncedData : public Downloads {
 protected:
  static constexpr std::uint64_t kBytesMax = 65 << 20;  // 64 MiB, and the few segments of one turn

  UnsyncedData() {
    peer.between_steps = [this] {
      most = std::max(most, peer.disk.counts().bytes_written - peer.progress(release).decoded_bytes);
    };
    peer.offer(release);
    peer.puts_left = 0;
  }
  void expect_bounded() {
    EXPECT_LE(most, kBytesMax);
    EXPECT_GT(most, kBytesMax / 2) << "the writes came too slowly to test the bound";
  }

  const Release release = Release::make({{"", noise(140 << 20, 1)}});
  std::uint64_t most = 0;
};

TEST_F(UnsyncedData, IsBoundedWhenTheNetworkOutrunsTheCommits) {
  must(peer.start());
  peer.run(1s);
  for (std::uint32_t i = 0; i < release.blobs.size(); ++i) {
    peer.store().submit(PutSegment{release.head.id(), i, release.blobs[i]});
  }
  ASSERT_TRUE(peer.complete(release));
  expect_bounded();
}

// A sync that outlasts the store's patience would have a sound disk reported as stuck.
class UnsyncedDataOfASlowDisk : public UnsyncedData, public testing::WithParamInterface<std::pair<double, Duration>> {
 protected:
  Duration longest_sync(double bytes_per_second) {
    Duration longest{};
    peer.between_steps = [&, synced = std::uint64_t{0}]() mutable {
      const std::uint64_t bytes = peer.progress(release).decoded_bytes;
      const Duration took = from_seconds(static_cast<double>(bytes - std::exchange(synced, bytes)) / bytes_per_second);
      peer.spend(took);
      longest = std::max(longest, took);
    };
    must(peer.start());
    peer.run(1s);
    for (std::uint32_t i = 0; i < release.blobs.size(); ++i)
      peer.store().submit(PutSegment{release.head.id(), i, release.blobs[i]});
    EXPECT_TRUE(peer.complete(release));
    peer.between_steps = {};
    return longest;
  }
};
INSTANTIATE_TEST_SUITE_P(RateAndLimit, UnsyncedDataOfASlowDisk,
                         testing::Values(std::pair(3e6, kDiskPatience / 2), std::pair(0.3e6, kDiskPatience)));
TEST_P(UnsyncedDataOfASlowDisk, FitsWhatItCanSyncInTime) {
  const Duration longest = longest_sync(GetParam().first);
  EXPECT_GT(longest, 1s);
  EXPECT_LT(longest, GetParam().second);
}

// A known issue: a segment is the least that is synced.
class UnsyncedDataOfAVerySlowDisk : public UnsyncedDataOfASlowDisk {};
TEST_F(UnsyncedDataOfAVerySlowDisk, DoesNotYetFitThat) {
  const Duration longest = longest_sync(0.05e6);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(longest, kDiskPatience), "longest");
}

TEST_F(UnsyncedData, IsBoundedWhenSegmentsAreCopiedFromLocalFiles) {
  peer.disk.options().reflinks = false;
  release.put(peer.disk, "/out/maps");
  must(peer.start());
  ASSERT_TRUE(peer.complete(release));
  expect_bounded();
}

TEST_F(Downloads, ACopyOfThePacketLogIsSyncedInParts) {
  const Release release = Release::make({{"", noise(1000, 1)}});
  must(disk::make_folders(peer.disk, "/log"));
  records::PacketLog log(peer.disk, "/log", release.head.id(), release.index);
  for (std::uint64_t seed = 0; seed < 2000; ++seed)
    must(log.append(0, std::vector<code::Packet>(16, {0, noise(8, seed), Bytes(1000)}), {}));
  std::uint64_t most = 0;
  sim::MemoryDisk::Counts synced = peer.disk.counts();
  peer.disk.before_each_call([&](const std::string& /*path*/) {
    if (peer.disk.counts().syncs > synced.syncs) synced = peer.disk.counts();
    most = std::max(most, peer.disk.counts().bytes_written - synced.bytes_written);
  });
  must(log.sync());  // the first is by way of a copy
  peer.disk.before_each_call({});
  EXPECT_THAT(most, testing::AllOf(testing::Gt(1e6), testing::Lt(10e6)));
}

TEST_F(Downloads, AnOldHeadIsNeverAdopted) {
  install(folder_v2());
  install(folder_v2());
  peer.offer(folder_v1());
  peer.run(5s);
  EXPECT_EQ(list_tree(peer.disk, "/out/maps"), folder_v2().listing);
  EXPECT_EQ(must(records::read_bundles(peer.disk, "/state"))[0].newest.head->number, 2);
}

TEST_F(Downloads, PacketsSavedForAnotherVersionAreNeverRecalled) {
  fetch_part_of(file_v1());
  const Release rival = Release::make({{"", noise(400'000, 99)}}, 2);
  const auto log_of = [](const Release& release) {
    return "/state/versions/" + to_hex(release.head.id()) + "/packets";
  };
  const Bytes foreign = peer.disk.get(log_of(file_v1())).value();
  const std::uint64_t own_bytes_max = 4 * 3 * symbol_bytes();  // what arrives in a second
  ASSERT_GT(foreign.size(), own_bytes_max);
  peer.disk.put(log_of(rival), foreign);
  peer.puts_left = 0;
  peer.offer(rival);
  peer.run(1s);
  EXPECT_LE(peer.progress(rival).saved_bytes, own_bytes_max);
  peer.puts_left = SIZE_MAX;
  EXPECT_TRUE(peer.complete(rival));  // the Peer checks each packet that is recalled
}

TEST_F(Downloads, ThePacketLogIsCompactedAndFinallyRemoved) {
  const Release release = Release::make({{"", noise(4'000'000, 1)}});
  const std::string log = "/state/versions/" + to_hex(release.head.id()) + "/packets";
  std::uint64_t largest = 0;
  peer.between_steps = [&] { largest = std::max(largest, peer.disk.outside().stat(log).value_or(disk::Stat{}).size); };
  install(release);
  EXPECT_GT(largest, 0);
  EXPECT_LT(largest, release.bytes() / 25);
  EXPECT_FALSE(peer.disk.get(log));
}

TEST_F(Downloads, ASecondPeerOnTheFolderStopsAndChangesNothing) {
  fetch_part_of(folder_v1());
  const std::uint64_t changes = peer.disk.counts().changes;
  Peer second;
  second.through = &peer.disk;
  second.config.out = "/elsewhere";
  EXPECT_THAT(second.start(), FailsWith("another peer is running with the same state folder"));
  EXPECT_EQ(peer.disk.counts().changes, changes);
  second.config = {.state = "/other", .out = "/out"};
  EXPECT_THAT(second.start(), FailsWith("the same output folder"));

  EXPECT_TRUE(records::peer_is_running(peer.disk, "/state"));
  peer.disk.kill();
  EXPECT_FALSE(records::peer_is_running(peer.disk.outside(), "/state"));
  EXPECT_TRUE(peer.start());
}

TEST_F(Downloads, TheIdentityLastsAndIsPrivate) {
  must(peer.start());
  const crypto::Secret first = peer.store().identity();
  peer.disk.cut_power(0);
  peer.config.fresh_identity = {8};
  must(peer.start());
  EXPECT_EQ(peer.store().identity(), first);
  EXPECT_EQ(must(peer.disk.stat("/state/identity")).mode, 0600);
}

TEST_F(Downloads, ADiskThatIsTooSmallSaysWhatIsNeededAndResumes) {
  peer.disk.options().capacity_bytes = 300'000;
  peer.offer(file_v1());
  must(peer.start());
  peer.run(3s);
  ASSERT_TRUE(peer.blocked);
  EXPECT_THAT(peer.blocked->message, HasSubstr("needs 400000 more bytes"));
  EXPECT_THAT(must(records::read_bundles(peer.disk, "/state"))[0].newest.problem, HasSubstr("needs 400000 more bytes"));
  peer.disk.options().capacity_bytes = 700'000;
  EXPECT_TRUE(peer.complete(file_v1()));
  EXPECT_FALSE(peer.blocked);
}

TEST_F(Downloads, ADiskThatFillsUpAllowsForWhatIsStored) {
  fetch_part_of(file_v1());
  peer.disk.options().capacity_bytes = 0;
  peer.run(5s);
  ASSERT_TRUE(peer.blocked);
  const std::uint64_t needed = file_v1().bytes() - peer.progress(file_v1()).decoded_bytes;
  EXPECT_THAT(peer.blocked->message, HasSubstr(fmt::format("needs {} more bytes", needed)));
  must(peer.start());
  peer.run(2s);
  EXPECT_TRUE(peer.blocked);
  EXPECT_TRUE(peer.ask(ReadSegment{file_v1().head.id(), 0, file_v1().index.segments[0].blob}));
  peer.disk.options().capacity_bytes = 1 << 20;
  EXPECT_TRUE(peer.complete(file_v1()));
  EXPECT_THAT(peer.discards, IsEmpty());
}

// ---- Updates ----

TEST_F(Downloads, AnUpdateFetchesOnlyWhatChangedAndKeepsTheOldVersionWhileThereIsRoom) {
  install(folder_v1());
  peer.offer(folder_v2());
  peer.between_steps = [&] {
    ASSERT_THAT(list_tree(peer.disk, "/out/maps"), testing::AnyOf(folder_v1().listing, folder_v2().listing));
  };
  ASSERT_TRUE(peer.complete(folder_v2()));
  peer.run(1s);
  EXPECT_LT(peer.puts, folder_v2().blobs.size() / 2 + 1);
  EXPECT_GT(peer.recalled_bytes, 0);
  EXPECT_GT(peer.disk.counts().bytes_cloned, 0);
  EXPECT_THAT(peer.replaced(), ElementsAre(folder_v1().listing));
  peer.leave_free(1 << 20);
  peer.run(3s);
  EXPECT_EQ(must(peer.disk.list("/state/versions")).size(), 1);
  EXPECT_THAT(peer.scraps(), IsEmpty());
  EXPECT_THAT(peer.remarks, IsEmpty());
}

TEST_F(Downloads, ANewVersionInMidTransferKeepsWhatWasDecoded) {
  fetch_part_of(file_v1());
  peer.puts = peer.puts_left = 0;
  peer.offer(file_v2());
  peer.run(250ms);
  peer.puts_left = SIZE_MAX;
  ASSERT_TRUE(peer.complete(file_v2()));
  EXPECT_EQ(peer.puts, file_v2().blobs.size() - 4);
}

TEST_F(Downloads, AnUpdateThatFitsOnlyWithReflinksGoesAhead) {
  install(file_v1());
  const std::uint64_t used = peer.disk.options().capacity_bytes - must(peer.disk.free_bytes("/"));
  peer.disk.options().capacity_bytes = used + 350'000;
  peer.disk.options().reflinks = false;
  peer.offer(file_v2());
  peer.run(2s);
  EXPECT_TRUE(peer.blocked);
  EXPECT_EQ(peer.disk.counts().bytes_cloned, 0);
  EXPECT_EQ(list_tree(peer.disk, "/out/maps"), file_v1().listing);

  peer.disk.options().reflinks = true;
  must(peer.start());
  peer.run(1s);
  EXPECT_GT(peer.disk.counts().bytes_cloned, 0);
}

TEST_F(Downloads, AVersionThatIsStillToBePrunedMakesRoomForTheNext) {
  install(file_v1());
  peer.offer(file_v2());
  peer.between_steps = [&] {
    if (peer.completions == 2) peer.disk.kill();
  };
  ASSERT_TRUE(peer.complete(file_v2()));
  peer.between_steps = {};
  const Release third = Release::make({{"", noise(300'000, 3)}}, 3);
  peer.disk.options().capacity_bytes += 200'000 - must(peer.disk.outside().free_bytes("/"));
  install(third);
  const Home home = must(records::linked_home(peer.disk.outside(), "/out/maps", "maps")).value();
  const std::string note = home.memo(".head");
  EXPECT_THAT(peer.disk.files("/out"), ElementsAre(note, home.memo(".index"), "/out/.kestrel/lock", home.top));
  EXPECT_EQ(peer.disk.get(note), to_bytes(third.head.bytes()));
}

TEST_F(Downloads, WhatAUserAddedOrChangedStaysWhereItIsAndIsNamed) {
  install(folder_v1());
  peer.stop();
  peer.disk.put("/out/maps/notes/today", as_bytes("mine"));
  peer.disk.edit("/out/maps/a/b/small", 0, as_bytes("edited"));
  peer.disk.edit("/out/maps/run", 5, as_bytes("sly"), true);
  const Listing changed = list_tree(peer.disk, "/out/maps");
  const std::string top = top_of(peer.disk, "/out/maps");
  install(folder_v2());
  EXPECT_THAT(peer.kept(), ElementsAre(top + "/a/b/small", top + "/notes/today", top + "/run"));
  expect_kept_as(peer, top, changed);
  for (const char* name : {"maps/notes", "maps/a/b/small", "maps/run"})
    EXPECT_THAT(peer.remarks, Contains(HasSubstr(name)));
}

TEST_F(Downloads, SomethingElseInTheBundlesPlaceIsKept) {
  peer.disk.put("/home/mine", as_bytes("mine"));
  must(disk::make_folders(peer.disk, "/out"));
  must(peer.disk.make_link("/out/maps", "/home"));
  install(folder_v1());
  ASSERT_THAT(peer.kept(), ElementsAre(InAHome("")));
  EXPECT_EQ(must(peer.disk.read_link(peer.kept()[0])), "/home");
  EXPECT_THAT(peer.disk.files("/home"), ElementsAre("/home/mine"));
}

}  // namespace
}  // namespace kestrel::store
