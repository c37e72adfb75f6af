// A version that replaces an unfinished one takes over what that has saved, however little room there is.
#include "core/disk/files.hpp"
#include "store/records/packet_log.hpp"
#include "store/records/paths.hpp"
#include "tests/store/harness.hpp"

namespace kestrel::store {
namespace {

using testing::IsEmpty;

Release maps(std::uint64_t number, std::uint64_t seed = 1) {
  return Release::make({{"big", noise(4'000'000, seed)}, {"notes", noise(100, number)}}, number);
}

class Corrections : public testing::Test {
 protected:
  Corrections() {
    peer.disk.options().reflinks = false;
    must(peer.start());
  }

  void begin(const Release& release, std::size_t puts) {
    peer.puts_left = 0;
    peer.send(release, Adopt{release.head});
    peer.run(1s);
    peer.puts_left = puts;
    peer.run(puts * 500ms + 3s);
  }
  // Gives every segment half of its packets, as a cast does to a laptop that hears badly.
  void save_halves(const Release& release, std::size_t count = SIZE_MAX) {
    for (std::uint32_t segment = 0; segment < std::min(count, release.blobs.size()); ++segment) {
      for (std::size_t bytes = 0; bytes < release.blobs[segment]->size() / 2; bytes += std::size_t{3} * symbol_bytes())
        peer.save_packets(release, segment);
    }
    peer.run(4s);
  }
  // Returns how many segments had to be fetched.
  std::size_t finish(const Release& release) {
    peer.puts = 0;
    peer.puts_left = SIZE_MAX;
    EXPECT_TRUE(peer.complete(release));
    return peer.puts;
  }
  [[nodiscard]] std::uint64_t saved(const Release& release) const { return peer.progress(release).saved_bytes; }

  const Release first = maps(1), second = maps(2);
  const std::size_t segments = first.blobs.size();
  Peer peer;
};

TEST_F(Corrections, KeepTheSegmentsWhereOnlyOneCopyFits) {
  peer.leave_free(first.bytes() * 14 / 10);
  begin(first, segments * 3 / 4);
  begin(second, 0);
  EXPECT_FALSE(peer.blocked);
  EXPECT_EQ(finish(second), segments - segments * 3 / 4);
}

class ScatteredCorrections : public Corrections, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(WithAndWithoutHoles, ScatteredCorrections, testing::Bool());

TEST_P(ScatteredCorrections, KeepTheSegmentsThoughTheyHaveMovedBothWaysInTheFile) {
  peer.disk.options().modes = GetParam();
  Bytes bytes = bundle::inserted(first.files.at("big"), 10, noise(7, 2));
  bytes.erase(bytes.begin() + 1'500'000, bytes.begin() + 1'500'100);
  const Release moved = Release::make({{"big", bytes}}, 2);
  peer.leave_free(first.bytes() * 14 / 10);
  begin(first, segments * 3 / 4);
  begin(moved, 0);
  EXPECT_LE(finish(moved), segments / 4 + 6);
}

TEST_P(ScatteredCorrections, KeepTheChunksThoughEverySegmentHasChanged) {
  peer.disk.options().modes = GetParam();
  Files files = first.files;
  for (std::size_t at = 0; at < files["big"].size(); at += 30'000) files["big"][at] ^= 1;
  const Release scattered = Release::make(files, 2);
  peer.leave_free(first.bytes() * 13 / 10);
  begin(first, segments * 3 / 4);
  const std::uint64_t fetched = peer.progress(first).decoded_bytes;
  peer.between_steps = [&] { ASSERT_FALSE(peer.blocked); };
  begin(scattered, 0);
  must(peer.start());
  peer.recalled_bytes = 0;
  finish(scattered);
  EXPECT_GT(peer.recalled_bytes, fetched * 6 / 10);
}

// The blocks that such a file has are found by samples, and these are nearly all zeros.
TEST_F(Corrections, GiveUpAFileThatTheyTookOverIfItsBlocksKeepThemOut) {
  peer.disk.options().modes = false;
  Bytes bytes = first.files.at("big");
  for (std::size_t at = 0; at < bytes.size(); ++at) bytes[at] *= at % 4096 < 64 ? 1 : 0;
  const Release thin = Release::make({{"big", bytes}}, 1), other = maps(2, 2);
  peer.leave_free(first.bytes() * 14 / 10);
  begin(thin, thin.blobs.size() * 3 / 4);
  begin(other, 0);
  finish(other);
}

TEST_F(Corrections, KeepThemThroughPowerCutsWhileTheyAreMoved) {
  peer.leave_free(first.bytes() * 14 / 10);
  begin(first, segments * 3 / 4);
  peer.offer(second);
  for (int patience = 5; patience < 60; patience += 3) {
    peer.interrupts = [steps = 0, patience]() mutable { return ++steps > patience; };
    peer.run(250ms);
    peer.disk.cut_power(0.5);
    must(peer.start());
  }
  peer.interrupts = {};
  EXPECT_EQ(finish(second), segments - segments * 3 / 4);
}

TEST_F(Corrections, KeepTheRoomThatTheyHaveTakenThroughAPowerCut) {
  peer.leave_free(first.bytes() * 14 / 10);
  begin(first, segments * 3 / 4);
  peer.interrupts = [&] { return peer.progress(second).decoded_bytes > 0; };
  begin(second, 0);
  const std::uint64_t free = must(peer.disk.outside().free_bytes("/out"));
  peer.disk.cut_power(0);
  EXPECT_GE(must(peer.disk.outside().free_bytes("/out")), free);
}

TEST_F(Corrections, ThatComeLateAreTakenAtOnceIfTheyFitOnlyInPlaceOfTheMistake) {
  peer.leave_free(first.bytes() * 14 / 10);
  begin(first, segments * 3 / 4);
  peer.send(second, Remember{second.head});
  EXPECT_EQ(finish(second), segments - segments * 3 / 4);
  EXPECT_EQ(peer.completions, 1);
}

TEST_F(Corrections, ThatComeLateAndAreLargerCountOnTheRoomOfTheMistakesPackets) {
  const Release larger = Release::make({{"big", noise(4'000'000, 2)}, {"notes", noise(115, 2)}}, 2);
  peer.leave_free(first.bytes() * 14 / 10);
  begin(first, 0);
  save_halves(first);
  peer.send(larger, Remember{larger.head});
  finish(larger);
  EXPECT_EQ(peer.completions, 1);
}

TEST_F(Corrections, ThatComeLateWaitWhereBothFit) {
  peer.leave_free(first.bytes() * 3);
  begin(first, segments * 3 / 4);
  peer.send(second, Remember{second.head});
  finish(first);
}

TEST_F(Corrections, ThatComeLateWaitIfTheyCannotFitAnyway) {
  const Release huge = Release::make({{"other", noise(8'000'000, 5)}}, 2);
  peer.leave_free(first.bytes() * 14 / 10);
  begin(first, segments * 3 / 4);
  peer.send(huge, Remember{huge.head});
  finish(first);
}

TEST_F(Corrections, ThatFollowAnotherAtOnceAreTakenToo) {
  const Release other = maps(2, 2), third = maps(3, 3);
  peer.leave_free(first.bytes() * 14 / 10);
  begin(first, segments * 3 / 4);
  peer.send(other, Remember{other.head});
  peer.run(10s);
  peer.puts_left = segments / 2;
  peer.run(1min);
  peer.send(third, Remember{third.head});
  finish(third);
}

TEST_F(Corrections, ThatKeepComingLateCannotStarveATightDisk) {
  peer.leave_free(first.bytes() * 14 / 10);
  begin(first, segments * 3 / 4);
  std::deque<Release> later;
  for (std::uint64_t number = 2; number < 14 && peer.completions == 0; ++number) {
    const Release& release = later.emplace_back(maps(number, number));
    peer.send(release, Remember{release.head});
    peer.run(10s);
    peer.puts_left = segments * 6 / 10;
    peer.run(1min);
  }
  EXPECT_EQ(peer.completions, 1);
}

TEST_F(Corrections, KeepTheRoomFromABundleThatWaits) {
  const Release waiting = Release::make({{"", noise(3'000'000, 9)}}, 1, "books");
  peer.leave_free(first.bytes() * 15 / 10);
  begin(first, 3);
  peer.offer(waiting);
  peer.run(5s);
  ASSERT_TRUE(peer.blocked);
  peer.withheld_indexes.insert(second.head.id());
  begin(second, 0);
  peer.withheld_indexes.clear();
  peer.run(1s);
  finish(second);
}

TEST_F(Corrections, GiveAnotherBundleTheRoomOfTheSecondCopyAndLoseNothing) {
  const Release other = Release::make({{"", noise(2'000'000, 9)}}, 1, "books");
  Files files = first.files;
  for (std::size_t at = 0; at < files["big"].size(); at += 30'000) files["big"][at] ^= 1;
  const Release scattered = Release::make(files, 2);
  peer.leave_free(first.bytes() * 22 / 10);
  begin(first, segments * 3 / 4);
  peer.unheld.insert(scattered.head.id());
  begin(scattered, 0);
  peer.offer(other);
  finish(other);
  peer.unheld.clear();
  finish(scattered);
  EXPECT_GT(peer.recalled_bytes, first.bytes() * 55 / 100);
}

TEST_F(Corrections, NeverThinOutAFileThatIsAlsoInstalled) {
  const Release installed = Release::make({{"base", noise(500'000, 7)}}, 1);
  Files files = first.files;
  files["base"] = installed.files.at("base");
  const Release update = Release::make(files, 2);
  files["base"][0] ^= 1;
  const Release fixed = Release::make(files, 3);
  begin(installed, 0);
  finish(installed);
  peer.leave_free(fixed.bytes() * 14 / 10);
  begin(update, segments * 3 / 4);
  begin(fixed, 0);
  EXPECT_EQ(list_tree(peer.disk, "/out/maps"), installed.listing);
  EXPECT_LE(finish(fixed), segments / 4 + 4);
}

TEST_F(Corrections, ThatCannotFitAnywayDeleteNothing) {
  const Release huge = Release::make({{"other", noise(8'000'000, 5)}}, 2), third = maps(3);
  peer.leave_free(first.bytes() * 14 / 10);
  begin(first, segments / 2);
  begin(huge, 0);
  peer.run(30s);
  ASSERT_TRUE(peer.blocked);
  EXPECT_THAT(peer.discards, IsEmpty());
  begin(third, 0);
  EXPECT_EQ(finish(third), segments - segments / 2);
}

TEST_F(Corrections, TakeFromEveryUnfinishedVersionBeforeTheSurplusGoes) {
  std::vector<Release> releases;
  for (std::uint64_t number = 1; number <= 5; ++number) releases.push_back(maps(number, number));
  for (const Release& release : releases) begin(release, release.head->number == 5 ? 3 : 6);
  const Release last = maps(6, 5);
  begin(last, 0);
  EXPECT_EQ(finish(last), last.blobs.size() - 3);
}

TEST_F(Corrections, KeepTheLoggedPacketsOnceEachHoweverManyFollow) {
  begin(first, 0);
  save_halves(first);
  std::deque<Release> later;
  for (std::uint64_t number = 2; number <= 8; ++number) {
    begin(later.emplace_back(maps(number)), 0);
    must(peer.start());
    peer.run(2s);
    EXPECT_NEAR(saved(later.back()), saved(first), 0.05 * first.bytes());
  }
  finish(later.back());
  EXPECT_GT(peer.recalled_packets * symbol_bytes(), first.bytes() * 4 / 10);
}

TEST_F(Corrections, KeepThemWhereOnlyOneLogFits) {
  peer.leave_free(first.bytes() * 18 / 10);
  begin(first, 0);
  save_halves(first);
  begin(second, 0);
  finish(second);
  EXPECT_GT(peer.recalled_packets * symbol_bytes(), first.bytes() * 4 / 10);
}

TEST_F(Corrections, LeaveThePacketsThatTheyCannotUseWhereBothLogsFit) {
  const auto with_own = [](std::uint64_t number) {
    return Release::make({{"a", noise(2'000'000, 1)}, {"b", noise(2'000'000, 1 + number)}}, number);
  };
  const Release one = with_own(1), two = with_own(2);
  peer.leave_free(3 * one.bytes());
  begin(one, 0);
  save_halves(one);
  begin(two, 0);
  EXPECT_GT(saved(two), two.bytes() / 5);
  EXPECT_THAT(peer.discards, IsEmpty());
  peer.send(one, FallBack{one.head});
  finish(one);
  EXPECT_GT(peer.recalled_packets * symbol_bytes(), one.bytes() * 4 / 10);
}

TEST_F(Corrections, LeaveThePacketsUntilTheirOwnNeedTheRoom) {
  const auto with_own = [](std::uint64_t number) {
    return Release::make({{"a", noise(500'000, 1)}, {"b", noise(3'500'000, 1 + number)}}, number);
  };
  const Release one = with_own(1), two = with_own(2);
  peer.leave_free(2 * one.bytes());
  begin(one, 0);
  save_halves(one);
  begin(two, 0);
  EXPECT_GT(saved(two), 0);
  EXPECT_THAT(peer.discards, IsEmpty());
  save_halves(two);
  EXPECT_THAT(peer.discards, testing::SizeIs(1));
  EXPECT_GT(saved(two), two.bytes() * 45 / 100);
  finish(two);
}

TEST_F(Corrections, LeaveAFileOnFatWhereBothCopiesFit) {
  peer.disk.options().modes = false;
  begin(first, segments / 2);
  peer.leave_free(second.bytes() * 15 / 10);
  begin(second, 0);
  EXPECT_GT(saved(second), second.bytes() * 4 / 10);
  EXPECT_THAT(peer.discards, IsEmpty());
  peer.send(first, FallBack{first.head});
  EXPECT_EQ(finish(first), segments - segments / 2);
}

TEST_F(Corrections, UncountAFileThatTheyHaveTakenOverOnFat) {
  peer.disk.options().modes = false;
  peer.leave_free(first.bytes() * 14 / 10);
  begin(first, segments * 3 / 4);
  begin(second, 0);
  ASSERT_GT(saved(second), second.bytes() / 2);
  peer.stop();
  const auto ledger = must(records::read_ledger(peer.disk, "/state", to_hex(first.head.id())));
  EXPECT_EQ(ledger.decoded_bytes, 0);
  EXPECT_EQ(ledger.held.count(), 0);
}

class KilledCorrections : public Corrections, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(AfterSomeCalls, KilledCorrections, testing::Range(0, 150, 15));

TEST_P(KilledCorrections, GoOnShiftingAFileOnFat) {
  peer.disk.options().modes = false;
  const Release moved = Release::make({{"big", bundle::inserted(first.files.at("big"), 10, noise(7, 2))}}, 2);
  peer.leave_free(first.bytes() * 14 / 10);
  begin(first, segments * 3 / 4);
  const std::string old = records::paths::staged("/out", first.head) + "/big";
  bool is_armed = false;
  peer.disk.before_each_call([&](const std::string& /*path*/) {
    if (!peer.disk.outside().stat(old) && !std::exchange(is_armed, true)) peer.disk.kill_after(GetParam());
  });
  begin(moved, 0);
  peer.disk.before_each_call({});
  ASSERT_TRUE(is_armed);
  must(peer.start());
  peer.send(moved, Adopt{moved.head});
  EXPECT_LE(finish(moved), segments / 4 + 6);
}

TEST_F(Corrections, GetTheRoomOfTheIndexesOfTreesThatHaveGone) {
  const auto with_long_index = [](std::uint64_t number) {
    Files files;
    for (std::uint64_t at = 0; at < 400; ++at) files[to_hex(noise(60, 1000 * number + at))] = {};
    files["big"] = noise(100'000, number);
    return Release::make(files, number);
  };
  std::deque<Release> earlier;
  for (std::uint64_t number = 1; number <= 15; ++number) begin(earlier.emplace_back(with_long_index(number)), 0);
  const auto marks = [&] {
    return std::ranges::count_if(peer.disk.files("/out"),
                                 [](const std::string& path) { return disk::name_of(path).starts_with("_staging."); });
  };
  const Release last = maps(16);
  peer.leave_free(0);
  begin(last, 0);
  peer.leave_free(last.bytes() / 2);
  peer.run(10s);
  ASSERT_TRUE(peer.blocked);
  EXPECT_LE(marks(), 5);  // those of the four unfinished versions that are kept, and its own
}

TEST_F(Corrections, GetTheRoomOfALogThatAPowerCutHasBroughtBack) {
  begin(first, 0);
  finish(first);
  peer.stop();
  peer.disk.put(records::paths::version("/state", first.head.id()) + "/packets", noise(3'000'000, 9));
  const Release other = maps(2, 2);
  peer.leave_free(other.bytes() * 8 / 10);
  must(peer.start());
  peer.send(other, Adopt{other.head});
  finish(other);
}

TEST_F(Corrections, OutlastAnEarlierWithdrawalThatIsHeardOfLate) {
  const Release withdrawal = Release::withdrawal(1), begun = second.with_floor(1), last = maps(3, 2).with_floor(1);
  begin(begun, segments / 2);
  begin(last, 0);
  peer.send(withdrawal, FallBack{withdrawal.head});
  peer.run(5s);
  peer.send(begun, FallBack{begun.head});
  EXPECT_EQ(finish(begun), segments - segments / 2);
}

TEST_F(Corrections, GoOnAfterARestartWithoutSearchingTheInstalledFilesFirst) {
  const Release other = maps(2, 2);
  begin(first, 0);
  finish(first);
  begin(other, segments / 2);
  must(peer.start());
  const std::uint64_t before = peer.disk.counts().bytes_read;
  peer.interrupts = [&] { return peer.holds(other, 0); };
  peer.run(10s);
  ASSERT_TRUE(peer.holds(other, 0));
  EXPECT_LT(peer.disk.counts().bytes_read - before, first.bytes() / 2);
}

TEST_F(Corrections, LeaveTheVersionThatThePeerFallsBackOn) {
  std::deque<Release> later;
  for (std::uint64_t number = 2; number < 7; ++number)
    begin(later.emplace_back(Release::make({{"big", noise(300'000, number)}}, number)), 1);
  const Release last = maps(7, 7);
  peer.send(last, Adopt{last.head});
  peer.run(300ms);  // so its first commit is still due
  peer.send(first, FallBack{first.head});
  finish(first);
}

TEST_F(Corrections, GetTheRoomOfPacketsThatNoLedgerCounts) {
  begin(first, 0);
  peer.stop();
  const std::string folder = records::paths::version("/state", first.head.id());
  must(records::SavedVersion(peer.disk.outside(), "/state", records::Ledger::empty(publisher(), first.head)).save());
  must(disk::remove_tree(peer.disk.outside(), records::paths::staged("/out", first.head)));
  peer.disk.put(folder + "/packets", noise(3'000'000, 9));
  peer.forget_history();
  peer.leave_free(3'000'000);
  must(peer.start());
  peer.send(second, Adopt{second.head});
  finish(second);
}

TEST_F(Corrections, KeepTheSegmentsOfAnotherOutputFolder) {
  begin(first, segments * 3 / 4);
  peer.stop();
  peer.config.out = "/other";
  must(records::SavedVersion(peer.disk.outside(), "/state", records::Ledger::empty(publisher(), second.head)).save());
  peer.offer(second);
  must(peer.start());
  EXPECT_EQ(finish(second), segments - segments * 3 / 4);
}

using StagedSegments = Corrections;

TEST_F(StagedSegments, OutlastTheStateFolderWhereOnlyOneCopyFits) {
  peer.leave_free(first.bytes() * 14 / 10);
  begin(first, segments * 3 / 4);
  peer.stop();
  must(disk::remove_tree(peer.disk.outside(), "/state"));
  peer.forget_history();
  must(peer.start());
  begin(first, 0);
  EXPECT_EQ(finish(first), segments - segments * 3 / 4);
}

TEST_F(StagedSegments, OutlastALedgerThatIsSetBack) {
  const std::string ledger = records::paths::ledger(records::paths::version("/state", first.head.id()));
  begin(first, 5);
  const Bytes backup = peer.disk.get(ledger).value();
  begin(first, segments / 2);
  peer.stop();
  peer.disk.put(ledger, backup);
  peer.forget_history();
  must(peer.start());
  EXPECT_EQ(finish(first), segments - segments / 2 - 5);
}

TEST_F(StagedSegments, OfALaterVersionAreNotDeletedForTheOneThatIsHeardOfFirst) {
  const Release later = maps(2, 2);
  peer.leave_free(first.bytes() * 14 / 10);
  begin(later, later.blobs.size() * 3 / 4);
  peer.stop();
  must(disk::remove_tree(peer.disk.outside(), "/state"));
  peer.forget_history();
  must(peer.start());
  begin(first, 0);
  begin(later, 0);
  EXPECT_EQ(finish(later), later.blobs.size() - later.blobs.size() * 3 / 4);
}

TEST_F(StagedSegments, GoToACorrectionThoughTheStateFolderIsLost) {
  peer.leave_free(first.bytes() * 14 / 10);
  begin(first, segments * 3 / 4);
  peer.stop();
  must(disk::remove_tree(peer.disk.outside(), "/state"));
  peer.forget_history();
  peer.offer(second);
  must(peer.start());
  EXPECT_EQ(finish(second), segments - segments * 3 / 4);
}

TEST_F(StagedSegments, GoToACorrectionThoughTheirLedgerIsSetBack) {
  const std::string ledger = records::paths::ledger(records::paths::version("/state", first.head.id()));
  peer.leave_free(first.bytes() * 14 / 10);
  begin(first, 5);
  const Bytes backup = peer.disk.get(ledger).value();
  begin(first, segments / 2);
  peer.stop();
  peer.disk.put(ledger, backup);
  peer.forget_history();
  must(records::SavedVersion(peer.disk.outside(), "/state", records::Ledger::empty(publisher(), second.head)).save());
  peer.offer(second);
  must(peer.start());
  EXPECT_EQ(finish(second), segments - segments / 2 - 5);
}

// To write over a clone takes room, and on XFS more than its size.
TEST_F(StagedSegments, ThatACorrectionHadClonedAndNotRecordedAreClonedAgain) {
  peer.disk.options().reflinks = peer.disk.options().allocates_ahead = true;
  begin(first, segments / 2);
  const std::uint64_t fetched = saved(first);
  peer.interrupts = [&] { return peer.disk.counts().bytes_cloned > fetched / 3; };
  peer.offer(second);
  peer.run(5s);
  peer.interrupts = {};
  peer.stop();
  ASSERT_EQ(saved(second), 0);
  const std::uint64_t written = peer.disk.counts().bytes_written;
  must(peer.start());
  peer.run(5s);
  EXPECT_GE(saved(second), fetched);
  EXPECT_LT(peer.disk.counts().bytes_written - written, fetched / 4);
}

class CorrectionsInARepair : public Corrections {
 protected:
  // Returns how many segments had to be fetched for the correction.
  std::size_t correct_with_free(std::uint64_t bytes) {
    begin(first, 0);
    finish(first);
    peer.puts_left = segments * 3 / 4;
    must(peer.disk.outside().remove("/out/maps/big"));
    peer.leave_free(bytes);
    peer.run(2min);
    EXPECT_GT(peer.progress(first).decoded_bytes, first.bytes() / 2);
    begin(second, 0);
    return finish(second);
  }
};

TEST_F(CorrectionsInARepair, KeepWhatThatHasFetched) {
  EXPECT_LE(correct_with_free(10 * first.bytes()), segments / 4 + 2);
  peer.run(1min);
  EXPECT_THAT(peer.disk.files(records::paths::staged("/out", first.head)), IsEmpty());
}

TEST_F(CorrectionsInARepair, AlsoWhereOnlyOneCopyFits) {
  EXPECT_LE(correct_with_free(first.bytes() * 14 / 10), segments / 4 + 2);
}

TEST_F(CorrectionsInARepair, AlsoOnADiskWithNoHoles) {
  peer.disk.options().modes = peer.disk.options().hard_links = false;
  EXPECT_LE(correct_with_free(first.bytes() * 14 / 10), segments / 4 + 2);
}

class PacketLogs : public Corrections {
 protected:
  PacketLogs() { peer.disk.options().gives_blocks = true; }
};

TEST_F(PacketLogs, NeverTakeTheRoomOfTheFiles) {
  peer.leave_free(first.bytes() * 14 / 10);
  peer.between_steps = [&] { ASSERT_FALSE(peer.blocked); };
  begin(first, 0);
  save_halves(first);
  EXPECT_GT(saved(first), 0);
  finish(first);
  EXPECT_THAT(peer.discards, IsEmpty());
}

TEST_F(PacketLogs, GiveUpOnlyWhatTheFilesLackOnceAnotherProgramHasTakenRoom) {
  begin(first, 0);
  save_halves(first);
  peer.leave_free(first.bytes() * 95 / 100);
  must(peer.start());
  finish(first);
  EXPECT_GT(peer.recalled_packets * symbol_bytes(), first.bytes() / 10);
}

TEST_F(PacketLogs, GiveTheirRoomToTheFilesAsTheyAreDecoded) {
  begin(first, 0);
  save_halves(first);
  peer.leave_free(first.bytes() * 7 / 10);
  for (int restarts = 0; restarts < 3; ++restarts) {
    must(peer.start());
    begin(first, segments / 4);
  }
  finish(first);
  EXPECT_THAT(peer.discards, IsEmpty());
}

TEST_F(PacketLogs, OfTheUsualSizeStayThoughAnotherProgramFillsTheDisk) {
  begin(first, segments - 6);
  for (int times = 0; times < 2; ++times) save_halves(first);
  peer.leave_free(20'000);
  peer.puts_left = 2;
  peer.run(1min);
  EXPECT_THAT(peer.discards, IsEmpty());
  peer.leave_free(first.bytes());
  finish(first);
}

TEST_F(PacketLogs, ThatFillTheDiskAreDecodedAllTheSame) {
  begin(first, 0);
  for (int times = 0; times < 3; ++times) save_halves(first);
  peer.leave_free(0);
  must(peer.start());
  finish(first);
  EXPECT_GT(peer.recalled_packets * symbol_bytes(), first.bytes() * 9 / 10);
}

TEST_F(PacketLogs, ThatFillTheDiskLoseNothing) {
  begin(first, 0);
  save_halves(first);
  save_halves(first);
  peer.leave_free(0);
  must(peer.start());
  finish(first);
  EXPECT_THAT(peer.discards, IsEmpty());
}

TEST_F(PacketLogs, LeaveNoCopyInTheWayIfThePeerIsKilledWhileItMakesOne) {
  peer.leave_free(first.bytes() * 14 / 10);
  begin(first, 0);
  save_halves(first);
  peer.stop();
  const std::string log = records::paths::version("/state", first.head.id()) + "/packets";
  peer.disk.put(disk::draft_of(log), noise(first.bytes(), 9));
  must(peer.start());
  finish(first);
}

TEST_F(PacketLogs, NorIfItFillsWhileThePeerRuns) {
  begin(first, 0);
  for (int times = 0; times < 2; ++times) save_halves(first);
  peer.leave_free(0);
  finish(first);
  EXPECT_THAT(peer.discards, IsEmpty());
}

TEST_F(PacketLogs, StayWholeWhileAnotherProgramTakesEveryFreedBlock) {
  begin(first, 0);
  for (int times = 0; times < 2; ++times) save_halves(first);
  peer.puts_left = SIZE_MAX;
  peer.between_steps = [&] { peer.leave_free(0); };
  peer.run(1min);
  EXPECT_TRUE(peer.blocked);
  peer.between_steps = {};
  peer.leave_free(first.bytes() / 2);
  finish(first);
  EXPECT_THAT(peer.discards, IsEmpty());
}

TEST_F(PacketLogs, GiveUpTheirDeadRecordsOnADiskWithNoHoles) {
  peer.disk.options().modes = false;
  begin(first, 0);
  save_halves(first);
  begin(first, segments * 4 / 10);
  peer.leave_free(first.bytes() / 2);
  must(peer.start());
  finish(first);
  EXPECT_THAT(peer.discards, IsEmpty());
}

TEST_F(PacketLogs, AreNotCopiedAgainWhileTheyWaitForRoom) {
  peer.disk.options().modes = false;
  begin(first, 0);
  save_halves(first);
  peer.leave_free(first.bytes() / 4);
  must(peer.start());
  peer.run(10s);
  ASSERT_TRUE(peer.blocked);
  int calls = 0;
  peer.disk.before_each_call([&](const std::string& path) { calls += path.ends_with("/packets.new") ? 1 : 0; });
  peer.run(1min);
  peer.disk.before_each_call({});
  EXPECT_EQ(calls, 0);
}

TEST_F(PacketLogs, OfAFewSegmentsGiveTheirRoomToTheRestOnADiskWithNoHoles) {
  peer.disk.options().modes = false;
  begin(first, 0);
  save_halves(first, segments / 3);
  peer.leave_free(first.bytes() * 95 / 100);
  must(peer.start());
  finish(first);
  EXPECT_THAT(peer.discards, IsEmpty());
}

TEST_F(PacketLogs, OfMostSegmentsGiveTheirRoomOnADiskWithNoHoles) {
  peer.disk.options().modes = false;
  begin(first, 0);
  save_halves(first);
  peer.leave_free(first.bytes() * 95 / 100);
  must(peer.start());
  finish(first);
  EXPECT_THAT(peer.discards, IsEmpty());
}

TEST_F(PacketLogs, LoseAndGainNothingIfThePowerFailsWhileTheirRecordsMove) {
  peer.disk.options().modes = false;
  begin(first, 0);
  save_halves(first);
  begin(first, segments / 4);
  peer.stop();
  const std::uint64_t before = saved(first);
  const auto image = peer.disk.snapshot();
  const std::string folder = records::paths::version("/state", first.head.id());
  const std::uint64_t log_bytes = records::PacketLog::size_in(peer.disk.outside(), folder);
  const auto load = [&] {
    records::PacketLog log(peer.disk, folder, first.head.id(), first.index);
    Bitmap finished(segments);
    finished.set_range(0, segments / 4, true);
    must(log.load(finished));
    return log;
  };
  const std::uint64_t packet_bytes = load().saved_bytes(Bitmap(segments));
  ASSERT_GT(packet_bytes, before / 2);
  Status moved = failure(Error::Kind::io, "not tried");
  for (int calls = 0; !moved; calls += 1 + calls / 4) {
    peer.disk.restore(image);
    peer.leave_free(0);
    records::PacketLog log = load();
    peer.disk.cut_power_after(calls);
    moved = log.close_gaps();
    peer.disk.cut_power(0.5);
    peer.disk.restart();
    EXPECT_EQ(load().saved_bytes(Bitmap(segments)), packet_bytes) << calls;
  }
  EXPECT_LT(records::PacketLog::size_in(peer.disk.outside(), folder), log_bytes * 8 / 10);
}

TEST_F(PacketLogs, WaitForRoomOnADiskWithNoHoles) {
  peer.disk.options().modes = false;
  begin(first, 0);
  for (int times = 0; times < 2; ++times) save_halves(first);
  peer.leave_free(0);
  must(peer.start());
  peer.run(1min);
  ASSERT_TRUE(peer.blocked);
  peer.leave_free(first.bytes() * 11 / 10);
  finish(first);
  EXPECT_THAT(peer.discards, IsEmpty());
}

}  // namespace
}  // namespace kestrel::store
