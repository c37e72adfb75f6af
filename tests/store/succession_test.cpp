// Several versions of one bundle on one disk.
#include "store/records/paths.hpp"
#include "store/records/report.hpp"
#include "tests/store/harness.hpp"

namespace kestrel::store {
namespace {

using testing::HasSubstr, testing::IsEmpty, testing::Pointee;

SharedBytes serve(Peer& peer, const Release& release, std::uint32_t segment) {
  return peer.ask(ReadSegment{release.head.id(), segment, release.index.segments[segment].blob});
}

void expect_serves_all(Peer& peer, const Release& release) {
  for (std::uint32_t segment = 0; segment < release.blobs.size(); ++segment) {
    EXPECT_THAT(serve(peer, release, segment), Pointee(*release.blobs[segment])) << segment;
  }
}

void install(Peer& peer, const Release& release) {
  peer.send(release, Adopt{release.head});
  peer.run(250ms);
  peer.puts_left = SIZE_MAX;
  ASSERT_TRUE(peer.complete(release));
  peer.run(3s);
}

// Leaves it with so many segments, and saved packets of another.
void begin(Peer& peer, const Release& release, std::size_t segments) {
  peer.send(release, Adopt{release.head});
  peer.run(250ms);
  peer.puts_left = segments;
  peer.run(10s);
}

Release unrelated(std::uint64_t number) { return Release::make({{"big", noise(500'000, 100 + number)}}, number); }

records::BundleStatus status_of(Peer& peer) { return must(records::read_bundles(peer.disk.outside(), "/state")).at(0); }

TEST(Succession, TheInstalledVersionIsServedWhileTheNextIsFetchedAndAfterARestart) {
  const Release next = unrelated(2);
  Peer peer;
  must(peer.start());
  install(peer, folder_v1());
  begin(peer, next, 2);
  expect_serves_all(peer, folder_v1());
  must(peer.start());
  peer.run(1s);
  EXPECT_TRUE(peer.holds(folder_v1(), 0));
  expect_serves_all(peer, folder_v1());
}

TEST(Succession, TheInstalledVersionIsServedHoweverSoonAfterAStartTheNextIsHeardOf) {
  const Release next = unrelated(2);
  for (int steps = 1; steps <= 12; ++steps) {
    Peer peer;
    must(peer.start());
    install(peer, folder_v1());
    must(peer.start());
    peer.puts_left = 0;
    peer.between_steps = [&, left = steps]() mutable {
      if (--left == 0) peer.send(next, Adopt{next.head});
    };
    peer.run(3s);
    ASSERT_TRUE(peer.holds(folder_v1(), 0)) << "after " << steps << " steps";
    expect_serves_all(peer, folder_v1());
  }
}

TEST(Succession, TheInstalledVersionIsServedOnceItsIndexCanBeReadAgain) {
  const Release next = unrelated(2);
  Peer peer;
  must(peer.start());
  install(peer, folder_v1());
  begin(peer, next, 2);
  peer.stop();
  const std::string index = paths::version(peer.config.state, folder_v1().head.id()) + "/pages";
  must(peer.disk.outside().rename(index, "/away"));
  must(peer.start());
  peer.run(1s);
  must(peer.disk.outside().rename("/away", index));
  peer.run(2min);
  EXPECT_TRUE(peer.holds(folder_v1(), 0));
  expect_serves_all(peer, folder_v1());
}

TEST(Succession, APinnedVersionIsServedThroughLaterInstallsUntilItIsReleased) {
  const std::array later{unrelated(2), unrelated(3), unrelated(4)};
  Peer peer;
  must(peer.start());
  install(peer, folder_v1());
  peer.store().submit(Pin{folder_v1().head.id(), true});
  for (const Release& release : later) install(peer, release);
  serve(peer, folder_v1(), 0);  // which finds that the files have moved
  expect_serves_all(peer, folder_v1());
  const std::uint64_t used = peer.disk.snapshot().used_bytes();
  peer.store().submit(Pin{folder_v1().head.id(), false});
  peer.run(3s);
  EXPECT_EQ(serve(peer, folder_v1(), 0), nullptr);
  EXPECT_LT(peer.disk.snapshot().used_bytes(), used - folder_v1().bytes());
}

TEST(Succession, ARememberedHeadOutlivesARestartAndKeepsTheOlderVersionFromPassingForCurrent) {
  Peer peer;
  must(peer.start());
  begin(peer, folder_v1(), 5);
  peer.send(folder_v2(), Remember{folder_v2().head});
  peer.run(1s);
  must(peer.start());
  peer.puts_left = SIZE_MAX;
  ASSERT_TRUE(peer.complete(folder_v1()));
  peer.run(3s);
  EXPECT_THAT(peer.discards, IsEmpty());
  EXPECT_EQ(status_of(peer).newest.head->number, 2);
  EXPECT_FALSE(status_of(peer).newest.complete);
  must(peer.start());
  EXPECT_TRUE(peer.complete(folder_v2()));
}

TEST(Succession, FallingBackKeepsAllThatTheNewerVersionHas) {
  const Release orphan = unrelated(2);
  Peer peer;
  must(peer.start());
  begin(peer, orphan, 3);
  const Progress before = peer.progress(orphan);
  ASSERT_GT(before.saved_bytes, before.decoded_bytes);
  peer.send(folder_v1(), FallBack{folder_v1().head});
  peer.run(250ms);
  peer.puts_left = SIZE_MAX;
  ASSERT_TRUE(peer.complete(folder_v1()));
  peer.run(3s);
  EXPECT_THAT(serve(peer, orphan, 0), Pointee(*orphan.blobs[0]));
  peer.puts = 0;
  install(peer, orphan);
  EXPECT_EQ(peer.puts, orphan.blobs.size() - 3);
  EXPECT_GT(peer.recalled_packets, 0);
  EXPECT_THAT(peer.discards, IsEmpty());
}

TEST(Succession, NothingFallsBackBehindAnInstalledVersion) {
  const Release orphan = unrelated(3);
  Peer peer;
  must(peer.start());
  install(peer, folder_v2());
  begin(peer, orphan, 1);
  peer.send(folder_v1(), FallBack{folder_v1().head});
  peer.puts_left = SIZE_MAX;
  EXPECT_TRUE(peer.complete(orphan));
  EXPECT_EQ(peer.completions, 2);
}

TEST(Succession, AReplacedVersionAnnouncesItsPacketsAndGivesItsSegmentsThoughAnotherIsFuller) {
  const Release wrong = unrelated(1), right = unrelated(2), other = unrelated(3), fixed = Release::make(right.files, 4);
  Peer peer;
  must(peer.start());
  begin(peer, wrong, 6);
  const Progress before = peer.progress(wrong);
  begin(peer, right, 4);
  begin(peer, other, 5);
  EXPECT_THAT(peer.discards, IsEmpty());
  peer.puts = 0;
  install(peer, fixed);
  EXPECT_EQ(peer.puts, fixed.blobs.size() - 4);
  ASSERT_EQ(peer.discards.size(), 3);
  EXPECT_EQ(peer.discards[2].version, wrong.head.id());
  EXPECT_GE(peer.discards[2].bytes, before.saved_bytes - before.decoded_bytes);
  EXPECT_EQ(peer.progress(wrong).saved_bytes, before.decoded_bytes);
  EXPECT_THAT(peer.discards[2].reason, HasSubstr("version 4"));
}

TEST(Succession, FallingBackFindsThePacketsThatWereSavedBeforeTheNewerVersionCame) {
  const Release orphan = unrelated(2);
  Peer peer;
  must(peer.start());
  begin(peer, folder_v1(), 3);
  begin(peer, orphan, 1);
  must(peer.start());
  peer.run(1s);
  peer.recalled_packets = 0;
  peer.send(folder_v1(), FallBack{folder_v1().head});
  peer.run(250ms);
  peer.puts_left = SIZE_MAX;
  ASSERT_TRUE(peer.complete(folder_v1()));
  EXPECT_GT(peer.recalled_packets, 0);
  EXPECT_THAT(peer.discards, IsEmpty());
}

TEST(Succession, AnUnfinishedVersionThatMustMakeRoomIsAnnounced) {
  const Release first = unrelated(1), second = unrelated(2);
  Peer peer;
  must(peer.start());
  begin(peer, first, 10);
  const std::uint64_t saved = peer.progress(first).saved_bytes;
  peer.disk.options().capacity_bytes = peer.disk.snapshot().used_bytes() + second.bytes() / 2;
  peer.send(second, Adopt{second.head});
  peer.run(5s);
  EXPECT_THAT(peer.discards, testing::Contains(testing::Field(&Discarded::bytes, saved)));
}

TEST(Succession, TheReasonForADropTellsTheLimitOnUnfinishedVersionsFromAFullDisk) {
  std::vector<Release> releases;
  for (std::uint64_t number = 1; number <= 6; ++number) releases.push_back(unrelated(number));
  Peer peer;
  must(peer.start());
  for (const Release& release : releases) begin(peer, release, 5);
  ASSERT_EQ(peer.discards.size(), 1);
  EXPECT_THAT(peer.discards[0].reason, HasSubstr("at most 4 other unfinished versions"));

  const Release last = unrelated(7);
  peer.disk.options().capacity_bytes = peer.disk.snapshot().used_bytes() + last.bytes() / 8;
  begin(peer, last, 5);
  EXPECT_EQ(peer.discards.back().reason, "its room is needed for another version");
}

// The update has begun, and a program has then written into the installed file.
struct Mending : testing::Test {
  const Release installed = unrelated(1), update = Release::make({{"big", noise(1'000'000, 2)}}, 2),
                last = unrelated(3);
  Peer peer;

  Mending() {
    peer.disk.options().reflinks = false;
    must(peer.start());
    install(peer, installed);
    begin(peer, update, 3);
    Bytes edited = installed.files.at("big");
    edited[0] ^= 1;
    peer.disk.put("/out/maps/big", edited);
  }
  [[nodiscard]] std::uint64_t rest() const { return update.bytes() - peer.progress(update).decoded_bytes; }
  void mend() {
    peer.send(installed, FallBack{installed.head});
    peer.run(250ms);
    peer.puts_left = SIZE_MAX;
    peer.run(20s);
  }
  void expect_update_carries_on() {
    peer.puts = 0;
    install(peer, update);
    EXPECT_EQ(peer.puts, update.blobs.size() - 3);
    EXPECT_THAT(peer.discards, testing::Each(testing::Field(&Discarded::version, installed.head.id())));
  }
};

TEST_F(Mending, WithoutRoomDropsNothingOfAnUpdate) {
  peer.send(last, Remember{last.head});
  peer.run(1s);
  peer.leave_free(100'000);
  mend();
  ASSERT_TRUE(peer.blocked);
  peer.leave_free(5'000'000);
  expect_update_carries_on();
}

TEST_F(Mending, LeavesTheUpdateItsRoom) {
  peer.leave_free(rest() + 350'000);
  mend();
  EXPECT_THAT(peer.blocked.value_or(Error{}).message, HasSubstr("too full to repair"));
  expect_update_carries_on();
}

TEST_F(Mending, LetsNoOtherBundleTakeTheUpdatesRoom) {
  const Release other = Release::make({{"", noise(500'000, 9)}}, 1, "other");
  peer.leave_free(rest() + 350'000);
  peer.offer(other);
  peer.run(2s);
  mend();
  EXPECT_EQ(peer.progress(other).saved_bytes, 0);
  peer.send(update, Adopt{update.head});
  EXPECT_TRUE(peer.complete(update));
}

TEST_F(Mending, GoesOnWhenANewerHeadIsRemembered) {
  peer.puts_left = 0;
  peer.send(installed, FallBack{installed.head});
  peer.run(3s);
  peer.send(last, Remember{last.head});
  peer.run(1s);
  peer.puts_left = SIZE_MAX;
  EXPECT_TRUE(peer.complete(installed));
  expect_update_carries_on();
}

TEST(Succession, ARepairLeavesAnotherBundleItsRoom) {
  const Release installed = Release::make({{"run", noise(1'000'000, 1)}});
  const Release other = Release::make({{"", noise(2'000'000, 9)}}, 1, "other");
  Peer peer;
  peer.disk.options().reflinks = false;
  must(peer.start());
  install(peer, installed);
  peer.leave_free(other.bytes() + 850'000);
  peer.puts_left = 0;
  peer.offer(other);
  peer.run(1s);
  must(must(peer.disk.outside().open("/out/maps/run", disk::Access::read))->set_mode(0444));
  peer.run(5s);
  EXPECT_THAT(peer.blocked.value_or(Error{}).message, HasSubstr("too full to repair"));
  peer.puts_left = SIZE_MAX;
  EXPECT_TRUE(peer.complete(other));
}

TEST(Succession, WhatIsPublishedHereIsServedAtOnceButCompleteOnlyInTheOutputFolder) {
  const Release next = unrelated(2);
  Peer peer;
  must(peer.start());
  install(peer, folder_v1());
  peer.publish(next, "/top");
  peer.disk.options().capacity_bytes = peer.disk.snapshot().used_bytes() + 100'000;
  for (int start = 0; start < 2; ++start) {
    EXPECT_FALSE(peer.complete(next, 5s));
    EXPECT_TRUE(peer.holds(next, 0));
    expect_serves_all(peer, next);
    must(peer.start());
  }
  peer.disk.options().capacity_bytes = UINT64_MAX;
  ASSERT_TRUE(peer.complete(next));
  EXPECT_EQ(list_tree(peer.disk, "/out/maps"), next.listing);
  EXPECT_EQ(list_tree(peer.disk, "/top"), next.listing);
  EXPECT_THAT(peer.discards, IsEmpty());
}

TEST(Succession, ASeedUpdatesTheOutputFolder) {
  Peer peer;
  must(peer.start());
  install(peer, folder_v1());
  folder_v2().put(peer.disk, "/seed");
  peer.config.seed_from = {"/seed"};
  must(peer.start());
  peer.puts = 0;
  install(peer, folder_v2());
  EXPECT_EQ(peer.puts, 0);
  EXPECT_EQ(list_tree(peer.disk, "/out/maps"), folder_v2().listing);
}

TEST(Succession, AVersionThatWasBeingFetchedCanBeServedFromAFolder) {
  Peer peer;
  must(peer.start());
  begin(peer, folder_v1(), 2);
  folder_v1().put(peer.disk, "/top");
  peer.send(folder_v1(), ServeFrom{folder_v1().head, "/top"});
  ASSERT_TRUE(peer.complete(folder_v1()));
  EXPECT_EQ(status_of(peer).newest.path, "/top");
}

// The bytes are the same, so no read ever fails.
TEST(Succession, TheInstalledVersionDoesNotCountWhileAFileThatWasWrittenIsReadAgain) {
  for (const bool while_stopped : {false, true}) {
    SCOPED_TRACE(while_stopped);
    Peer peer;
    must(peer.start());
    install(peer, file_v1());
    peer.puts_left = 0;
    peer.offer(file_v2());
    peer.run(30s);
    const auto counts = [&] {
      return must(records::read_bundles(peer.disk.outside(), "/state")).at(0).installed.value().complete;
    };
    ASSERT_TRUE(counts());

    if (while_stopped) peer.stop();
    peer.disk.edit("/out/maps", 0, file_v1().files.at(""));
    if (while_stopped) must(peer.start());
    bool doubted = false;
    peer.between_steps = [&] { doubted = doubted || !counts(); };
    peer.run(30s);
    EXPECT_TRUE(doubted);
    EXPECT_THAT(peer.remarks, testing::Contains(HasSubstr("maps\" may have been changed")));
    EXPECT_TRUE(counts());
    peer.between_steps = nullptr;
  }
}

TEST(Withdrawal, FreesAFullDiskKeepsAUsersFileAndLetsTheNameReturn) {
  const Release end = Release::withdrawal(3), again = unrelated(4);
  Peer peer;
  must(peer.start());
  install(peer, folder_v1());
  install(peer, folder_v2());
  peer.disk.put("/out/maps/notes", noise(100, 1));
  const std::uint64_t used = peer.disk.options().capacity_bytes = peer.disk.snapshot().used_bytes();
  peer.offer(end);
  peer.run(20s);
  EXPECT_LT(peer.disk.snapshot().used_bytes(), used - folder_v2().bytes());
  EXPECT_THAT(peer.scraps(), IsEmpty());
  EXPECT_FALSE(status_of(peer).newest.complete);
  EXPECT_THAT(must(records::read_report(peer.disk.outside(), "/state")).bundles.at(0).newest.problem,
              HasSubstr("/notes"));
  ASSERT_THAT(peer.kept(), testing::ElementsAre(InAHome("notes")));
  must(peer.disk.outside().remove(peer.kept()[0]));
  ASSERT_TRUE(peer.complete(end));
  EXPECT_TRUE(status_of(peer).newest.complete);

  peer.disk.options().capacity_bytes = UINT64_MAX;
  must(peer.start());
  peer.send(folder_v2(), FallBack{folder_v2().head});
  ASSERT_TRUE(peer.complete(end));
  EXPECT_FALSE(peer.complete(folder_v2(), 5s));
  install(peer, again);
  EXPECT_EQ(list_tree(peer.disk, "/out/maps"), again.listing);
}

// The later heads come from a rival of the withdrawal, and so have no floor.
TEST(Withdrawal, StaysOnRecordForAsLongAsTheVersionThatItRemoved) {
  const Release end = Release::withdrawal(2), own = unrelated(3), next = unrelated(4);
  Peer peer;
  must(peer.start());
  install(peer, folder_v1());
  install(peer, end);
  peer.publish(own, "/own");
  ASSERT_TRUE(peer.complete(own));
  peer.run(20s);
  must(peer.start());
  ASSERT_TRUE(peer.complete(own));
  begin(peer, next, 2);
  EXPECT_EQ(status_of(peer).newest.head->number, 4);
  EXPECT_FALSE(status_of(peer).installed.has_value());

  peer.puts_left = SIZE_MAX;
  ASSERT_TRUE(peer.complete(next));
  peer.run(20s);
  EXPECT_EQ(list_tree(peer.disk, "/out/maps"), next.listing);
  EXPECT_FALSE(peer.disk.outside().stat(paths::version(peer.config.state, end.head.id())));
}

TEST(Withdrawal, IsFinishedAfterAPowerCutAtAnyCall) {
  const Release end = Release::withdrawal(3);
  for (std::uint64_t calls = 0; !HasFailure(); ++calls) {
    SCOPED_TRACE(calls);
    Peer peer(calls);
    must(peer.start());
    install(peer, folder_v1());
    peer.disk.put("/out/maps/notes", noise(100, 1));
    peer.disk.cut_power_after(calls);
    peer.offer(end);
    peer.run(3s);
    if (peer.disk.running()) break;
    peer.forget_history();
    must(peer.start());
    ASSERT_FALSE(peer.complete(end, 5s));
    EXPECT_THAT(peer.scraps(), IsEmpty());
    ASSERT_THAT(peer.kept(), testing::ElementsAre(InAHome("notes")));
    must(peer.disk.outside().remove(peer.kept()[0]));
    ASSERT_TRUE(peer.complete(end));
  }
}

}  // namespace
}  // namespace kestrel::store
