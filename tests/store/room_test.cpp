// Room is reserved across bundles, in blocks and inodes.
#include <regex>

#include "bundle/priority.hpp"
#include "net/trust/records.hpp"
#include "store/records/packet_log.hpp"
#include "store/records/paths.hpp"
#include "store/records/report.hpp"
#include "store/shared/room.hpp"
#include "store/staging/thinning.hpp"
#include "tests/store/harness.hpp"

namespace kestrel::store {
namespace {

using testing::HasSubstr;

const Release& tiny_files() {
  static const Release release = [] {
    Files files;
    for (std::uint64_t i = 0; i < 300; ++i) files[fmt::format("{}/{}", i / 100, i)] = noise(100, i);
    return Release::make(files);
  }();
  return release;
}

class Rooms : public testing::Test {
 protected:
  Rooms() { must(peer.start()); }
  disk::Space space() { return must(peer.disk.outside().space("/")); }
  void leave_free(std::uint64_t bytes) { peer.disk.options().capacity_bytes += bytes - space().bytes; }
  std::uint64_t asked_for() const {
    std::smatch number;
    const std::string message = peer.blocked.value_or(Error{}).message;
    return std::regex_search(message, number, std::regex("at least (\\d+)")) ? std::stoull(number[1]) : 0;
  }

  Peer peer;
};

TEST_F(Rooms, OfTwoBundlesThatDoNotBothFitOneInstallsAndTheOtherFollowsOnceThereIsRoom) {
  const Release first = Release::make({{"", noise(600'000, 1)}}, 1, "first");
  const Release second = Release::make({{"", noise(600'000, 2)}}, 1, "second");
  leave_free(1'100'000);
  peer.offer(first);
  peer.offer(second);
  peer.run(20s);
  EXPECT_EQ(peer.completions, 1);
  EXPECT_EQ(std::min(peer.progress(first).saved_bytes, peer.progress(second).saved_bytes), 0);
  ASSERT_TRUE(peer.blocked);
  leave_free(1'000'000);
  EXPECT_TRUE(peer.complete(first));
  EXPECT_TRUE(peer.complete(second));
}

// As after a command has run for longer than it may hold its bundle.
class HungCommand : public SwitchLock {
 public:
  bool try_lock(const std::string& /*name*/) override { return true; }
  void unlock(const bundle::SignedHead& /*head*/, bool /*installed*/) override {}
  [[nodiscard]] bool is_free(const std::string& /*name*/) const override { return true; }
  [[nodiscard]] bool is_read(const std::string& /*name*/) const override { return true; }
  void note_link(const std::string& /*name*/, const disk::Stat& /*before*/, const disk::Stat& /*after*/) override {}
};

TEST(RoomUnderACommand, OneThatHangsDoesNotKeepAPreviousVersionsRoomFromAnotherBundle) {
  const Release first = Release::make({{"", noise(2'000'000, 1)}}, 1),
                second = Release::make({{"", noise(2'000'000, 2)}}, 2);
  const Release other = Release::make({{"", noise(2'000'000, 3)}}, 1, "other");
  Peer peer;
  peer.config.switch_lock = std::make_shared<HungCommand>();
  must(peer.start());
  for (const Release* release : {&first, &second}) {
    peer.offer(*release);
    ASSERT_TRUE(peer.complete(*release));
  }
  peer.leave_free(1'000'000);
  peer.offer(other);
  EXPECT_TRUE(peer.complete(other));
}

TEST_F(Rooms, AVersionKeepsItsRoomThoughAWriteHasTakenTheGapBeforeItButNotForEver) {
  const Release first = Release::make({{"", noise(10, 1)}}, 1, "first");
  const Release second = Release::make({{"", noise(10, 2)}}, 1, "second");
  Room room(peer.disk.outside(), peer.config);
  Room::Reservation writer(room), rival(room);
  const auto write_past_a_gap = [&](std::uint64_t bytes_left) {
    must(writer.use(100'000));
    leave_free(bytes_left);
  };
  leave_free(1'000'000);
  must(writer.renew(first.head, {.disk_bytes = 900'000}, true));
  write_past_a_gap(700'000);
  EXPECT_FALSE(rival.renew(second.head, {.disk_bytes = 500'000}, true));
  EXPECT_TRUE(writer.renew(first.head, {.disk_bytes = 600'000}, true));

  write_past_a_gap(400'000);
  int refusals = 0;
  while (refusals < 100 && !rival.renew(second.head, {.disk_bytes = 300'000}, true)) ++refusals;
  EXPECT_LT(refusals, 20);
  EXPECT_TRUE(writer.is_refused());
}

Release urgent_release() {
  Release urgent = Release::make({{"", noise(1'000'000, 3)}}, 1, "urgent");
  bundle::Head head = *urgent.head;
  head.priority = 9;
  urgent.head = must(bundle::SignedHead::sign(head, kKey));
  return urgent;
}

TEST_F(Rooms, ABundleThatGainsNothingGivesItsRoomOnlyToAMoreUrgentOne) {
  const Release begun = Release::make({{"", noise(2'000'000, 1)}}, 1, "begun");
  const Release ordinary = Release::make({{"", noise(1'000'000, 2)}}, 1, "ordinary");
  const Release urgent = urgent_release();
  leave_free(2'700'000);
  peer.unheld.insert(begun.head.id());
  peer.offer(begun);
  peer.run(2s);
  peer.store().submit(PutSegment{begun.head.id(), 0, begun.blobs[0]});
  peer.offer(ordinary);
  EXPECT_FALSE(peer.complete(ordinary));
  peer.offer(urgent);
  EXPECT_TRUE(peer.complete(urgent));
  leave_free(4'000'000);
  peer.unheld.clear();
  EXPECT_TRUE(peer.complete(begun));
  EXPECT_THAT(peer.discards, testing::IsEmpty());
}

TEST_F(Rooms, AnUrgentBundleTakesTheRoomThatAnotherHasYetToFill) {
  const Release begun = Release::make({{"", noise(2'000'000, 1)}}, 1, "begun"), urgent = urgent_release();
  leave_free(2'900'000);
  peer.offer(begun);
  peer.run(1s);
  peer.offer(urgent);
  EXPECT_TRUE(peer.complete(urgent));
  leave_free(4'000'000);
  EXPECT_TRUE(peer.complete(begun));
  EXPECT_THAT(peer.discards, testing::IsEmpty());
}

TEST_F(Rooms, APriorityThatWasSetTakesTheRoomToo) {
  const Release begun = urgent_release(), hurried = Release::make({{"", noise(1'000'000, 2)}}, 1, "hurried");
  leave_free(1'700'000);
  peer.unheld.insert(begun.head.id());
  peer.offer(begun);
  peer.run(2s);
  peer.offer(hurried);
  EXPECT_FALSE(peer.complete(hurried));
  const trust::Decision hurry{.settings = {{bundle::priority_subject(*hurried.head), trust::Value{10}}}};
  peer.store().submit(Trust{must(trust::Records::none(publisher())->after(hurry, kKey))});
  EXPECT_TRUE(peer.complete(hurried));
}

class UrgentRooms : public Rooms {
 protected:
  UrgentRooms() {
    leave_free(2'700'000);
    peer.unheld = {displaced.head.id(), urgent.head.id()};
    peer.offer(displaced);
    peer.run(2s);
    peer.store().submit(PutSegment{displaced.head.id(), 0, displaced.blobs[0]});
    peer.offer(urgent);
    peer.run(30s);
  }
  void begin_urgent() {
    peer.store().submit(PutSegment{urgent.head.id(), 0, urgent.blobs[0]});
    peer.run(2s);
  }
  void expect_urgent_to_keep_its_room() {
    peer.unheld.erase(displaced.head.id());
    EXPECT_FALSE(peer.complete(displaced, 11min));
    peer.unheld.clear();
    EXPECT_TRUE(peer.complete(urgent));
  }

  const Release displaced = Release::make({{"", noise(2'000'000, 1)}}, 1, "begun"), urgent = urgent_release();
};

TEST_F(UrgentRooms, AreKeptThoughNothingHasComeYet) { expect_urgent_to_keep_its_room(); }

TEST_F(UrgentRooms, AreKeptThroughALongOutage) {
  begin_urgent();
  expect_urgent_to_keep_its_room();
}

TEST_F(UrgentRooms, AreKeptOverARestart) {
  begin_urgent();
  must(peer.start());
  expect_urgent_to_keep_its_room();
}

TEST_F(UrgentRooms, GoBackOnceTheirBundleIsWithdrawn) {
  Release withdrawal = Release::withdrawal(2);
  bundle::Head head = *withdrawal.head;
  head.name = urgent.head->name;
  withdrawal.head = must(bundle::SignedHead::sign(head, kKey));
  peer.offer(withdrawal);
  peer.unheld.clear();
  EXPECT_TRUE(peer.complete(displaced));
}

TEST_F(Rooms, PackedSegmentsThatAreKeptForServingGoForABundleThatThenFits) {
  const Release served = Release::make({{"", noise(1000, 1)}}, 1, "served");
  const Release next = Release::make({{"", noise(1'000'000, 2)}}, 1, "next");
  peer.offer(served);
  ASSERT_TRUE(peer.complete(served));
  const std::string packed = records::paths::version("/state", served.head.id()) + "/packed/0";
  peer.disk.put(packed, noise(800'000, 3));
  leave_free(200'000);
  peer.offer(next);
  EXPECT_FALSE(peer.complete(next, 30s));
  EXPECT_TRUE(peer.disk.get(packed));
  leave_free(800'000);
  EXPECT_TRUE(peer.complete(next));
}

// XFS takes blocks beyond the end of a file that grows.
TEST_F(Rooms, ALargeFileHasItsWholeLengthFromTheStart) {
  peer.disk.options().allocates_ahead = true;
  const Release release = Release::make({{"", noise(2'000'000, 1)}});
  peer.puts_left = 1;
  peer.offer(release);
  peer.run(5s);
  EXPECT_EQ(must(peer.disk.outside().stat(records::paths::staged("/out", release.head))).size, release.bytes());
}

TEST_F(Rooms, WhenAnotherProgramTakesTheRoomForOneTheOtherStillInstalls) {
  const Release first = Release::make({{"", noise(2'000'000, 1)}}, 1, "first");
  const Release second = Release::make({{"", noise(2'000'000, 2)}}, 1, "second");
  peer.offer(first);
  peer.offer(second);
  peer.run(2s);
  leave_free(2'800'000);
  peer.run(40s);
  EXPECT_EQ(peer.completions, 1);
}

TEST_F(Rooms, AVersionThatCannotFinishLeavesWhatIsFreeToOneThatComesLater) {
  const Release large = Release::make({{"", noise(6'000'000, 1)}}, 1, "large");
  const Release small = Release::make({{"", noise(300'000, 2)}}, 1, "small");
  peer.offer(large);
  peer.run(2s);
  leave_free(450'000);
  peer.run(5s);
  peer.offer(small);
  EXPECT_TRUE(peer.complete(small));
  leave_free(7'000'000);
  EXPECT_TRUE(peer.complete(large));
}

TEST_F(Rooms, ARestartLeavesTheRoomToTheVersionThatHasBegun) {
  const Release first = Release::make({{"", noise(2'000'000, 1)}}, 1, "triage");
  const Release second = Release::make({{"", noise(2'000'000, 2)}}, 1, "maps");
  leave_free(3'600'000);
  peer.puts_left = first.blobs.size() / 3;
  peer.offer(first);
  peer.run(10s);
  peer.offer(second);
  peer.run(3s);
  ASSERT_TRUE(peer.blocked);
  peer.puts_left = SIZE_MAX;
  must(peer.start());
  EXPECT_TRUE(peer.complete(first));
  EXPECT_EQ(peer.progress(second).saved_bytes, 0);
}

TEST_F(Rooms, AnInstalledVersionKeepsNoneOfItsShare) {
  Files files;
  for (std::uint64_t i = 0; i < 200; ++i) files[fmt::format("{}/a", i)] = noise(10, i);
  const Release first = Release::make(files, 1, "maps"), second = Release::make(files, 1, "triage");
  peer.disk.options().inodes_max = 1000;
  peer.offer(first);
  ASSERT_TRUE(peer.complete(first));
  peer.offer(second);
  EXPECT_TRUE(peer.complete(second));
}

TEST(Room, AVersionThatIsRefusedWritesNothingThoughNoOtherHasAskedYet) {
  Peer peer;
  must(peer.start());
  Room room(peer.disk, peer.config);
  Room::Reservation alone(room);
  peer.leave_free(2'100'000);
  EXPECT_FALSE(alone.renew(folder_v1().head, {.disk_bytes = 5'000'000}, true));
  EXPECT_FALSE(alone.use(200'000));
}

TEST(Room, WhatIsLeftGoesToTheVersionThatFitsWhicheverAsksFirst) {
  for (const bool small_first : {false, true}) {
    Peer peer;
    must(peer.start());
    Room room(peer.disk, peer.config);
    const bundle::SignedHead &big = folder_v1().head, &small = file_v1().head;
    Room::Reservation of_big(room), of_small(room);
    must(of_big.renew(big, {.disk_bytes = 5'000'000}, true));
    must(of_small.renew(small, {.disk_bytes = 2'000'000}, true));
    peer.leave_free(2'100'000);
    if (!small_first) {
      EXPECT_FALSE(of_big.renew(big, {.disk_bytes = 5'000'000}, true));
    }
    EXPECT_TRUE(of_small.renew(small, {.disk_bytes = 2'000'000}, true));
    EXPECT_FALSE(of_big.use(200'000));
    EXPECT_TRUE(of_small.use(200'000));
  }
}

TEST_F(Rooms, SmallFilesCountInWholeBlocksAndWhatIsAskedForIsEnough) {
  leave_free(500'000);
  peer.offer(tiny_files());
  peer.run(3s);
  EXPECT_EQ(peer.puts, 0);
  EXPECT_GT(space().bytes, 400'000);
  EXPECT_GT(asked_for() + space().bytes, 300 * 4096);
  EXPECT_LT(asked_for() + space().bytes, 300 * 4096 * 3 / 2);
  leave_free(space().bytes + asked_for());
  EXPECT_TRUE(peer.complete(tiny_files()));
}

TEST_F(Rooms, ABlockThatASavedSegmentHasBegunIsNotAskedForAgain) {
  const Release release = Release::make({{"", noise(3'000'000, 1)}});
  const std::size_t segments = release.index.segments.size();
  peer.order = [&](std::uint32_t segment) { return segment % 2 * segments + segment; };
  peer.puts_left = segments / 2;
  peer.offer(release);
  peer.run(1min);
  peer.stop();
  must(records::PacketLog::remove(peer.disk.outside(), records::paths::version("/state", release.head.id())));
  peer.forget_history();
  peer.unheld.insert(release.head.id());
  must(peer.start());  // which shortens the ledger
  peer.run(10s);
  const Need taken = room_taken_by(peer.disk.outside(), records::paths::staged("/out", release.head));
  leave_free(release.bytes() - taken.disk_bytes + segments / 4 * space().block_bytes);
  must(peer.start());
  peer.run(10s);
  EXPECT_FALSE(peer.blocked) << peer.blocked->message;
}

class RecordsOfAVersionThatNeverBegan : public Rooms {
 protected:
  static Release with_a_long_index() {
    Files files;
    for (std::uint64_t i = 0; i < 2000; ++i) files[to_hex(noise(50, i))] = noise(10, i);
    return Release::make(files);
  }

  RecordsOfAVersionThatNeverBegan() {
    leave_free(500'000);
    peer.offer(first);
    EXPECT_FALSE(peer.complete(first, 20s));
    bytes = room_taken_by(peer.disk.outside(), records::paths::version("/state", first.head.id())).disk_bytes;
  }

  const Release first = with_a_long_index();  // the peer points to it
  std::uint64_t bytes = 0;
};

TEST_F(RecordsOfAVersionThatNeverBegan, GoForItsSuccessor) {
  constexpr std::uint64_t kSlackBytes = 64 << 10;  // in what a refusal asks for
  const Release second = Release::make({{"", noise(1'000'000, 2)}}, 2);
  peer.offer(second);
  ASSERT_FALSE(peer.complete(second, 20s));
  ASSERT_GT(asked_for(), kSlackBytes + bytes);
  peer.disk.options().capacity_bytes += asked_for() - kSlackBytes - bytes / 2;
  EXPECT_TRUE(peer.complete(second));
}

TEST_F(RecordsOfAVersionThatNeverBegan, GoEvenIfThatHasNoRoomForItsOwn) {
  const Release second = Release::make({{"", noise(100, 2)}}, 2);
  leave_free(0);
  peer.offer(second);
  EXPECT_TRUE(peer.complete(second));
}

TEST_F(Rooms, TooFewInodesAreNamedBeforeAnyIsTaken) {
  peer.disk.options().inodes_max = 200;
  peer.offer(tiny_files());
  peer.run(3s);
  ASSERT_TRUE(peer.blocked);
  EXPECT_THAT(peer.blocked->message, HasSubstr("too few inodes"));
  EXPECT_GT(space().inodes, 180);
  peer.disk.options().inodes_max += asked_for();
  EXPECT_TRUE(peer.complete(tiny_files()));
}

TEST_F(Rooms, NamesThatAreThereAlreadyNeedNoInodesAfterARestart) {
  peer.offer(tiny_files());
  peer.puts_left = 0;
  peer.run(3s);
  peer.disk.options().inodes_max = peer.disk.snapshot().used_inodes() + 20;
  peer.puts_left = SIZE_MAX;
  must(peer.start());
  EXPECT_TRUE(peer.complete(tiny_files()));
}

TEST_F(Rooms, ABundleMayNotTakeTheLastBlocksFromTheRecords) {
  peer.puts_left = 0;
  leave_free(file_v1().bytes() + 50'000);
  peer.offer(file_v1());
  peer.run(3s);
  ASSERT_TRUE(peer.blocked);
  EXPECT_THAT(peer.blocked->message, HasSubstr("kept for other bundles and for the peer's records"));
}

TEST_F(Rooms, NoOldVersionPassesForCompleteHoweverManyUpdatesAFullDiskCannotRecord) {
  std::deque<Release> releases;
  const auto offer_all = [&](std::uint64_t number) {
    for (int i = 0; i < 200; ++i)
      peer.offer(releases.emplace_back(Release::make({{"", noise(10, number)}}, number, fmt::format("{:064}", i))));
    peer.run(10s);
  };
  offer_all(1);
  ASSERT_EQ(peer.completions, 200);
  leave_free(0);
  offer_all(2);
  peer.stop();
  const records::Report report = must(records::read_report(peer.disk.outside(), "/state"));
  EXPECT_EQ(report.bundles.size(), 200);
  EXPECT_EQ(std::ranges::count_if(report.bundles, [](const auto& it) { return it.newest.complete; }), 0);

  // Nor may bundles that are no longer wanted keep the list full.
  Peer next;
  next.disk.restore(peer.disk.snapshot());
  next.config.only = {releases.front().head->name};
  must(next.start());
  EXPECT_FALSE(records::StuckList::read(next.disk, "/state").is_full());
}

TEST_F(Rooms, WhatAFailedSyncHasLostTakesNoRoomFromItsVersion) {
  const Release release = Release::make({{"a", noise(1'000'000, 1)}, {"b", noise(1'000'000, 2)}});
  leave_free(2'700'000);
  peer.puts_left = 0;
  peer.offer(release);
  peer.run(5s);
  peer.disk.options().sync_failure = 1;
  for (std::uint32_t at = 0; at < release.blobs.size(); at += 2)
    peer.store().submit(PutSegment{release.head.id(), at, release.blobs[at]});
  peer.run(5s);
  peer.disk.options().sync_failure = 0;
  peer.run(1min);
  EXPECT_FALSE(peer.blocked) << peer.blocked->message;
}

// The peer was killed before it had recorded most of what it wrote, on a disk with room for one copy.
class UnrecordedWrites : public Rooms {
 protected:
  UnrecordedWrites() {
    leave_free(2'900'000);
    peer.puts_left = 1;
    peer.offer(first);
    peer.run(5s);
    const std::string ledger = fmt::format("/state/versions/{}/ledger", to_hex(first.head.id()));
    const Bytes last_commit = peer.disk.get(ledger).value();
    peer.puts_left = first.index.segments.size() * 2 / 3;
    must(peer.start());
    peer.run(5s);
    peer.stop();
    missing_bytes = first.bytes() - peer.progress(first).decoded_bytes;
    peer.disk.put(ledger, last_commit);
    // Segments come in any order, which leaves holes.
    peer.disk.edit(records::paths::staged("/out", first.head), first.bytes() - 1, as_bytes("x"));
    peer.forget_history();
    peer.puts_left = SIZE_MAX;
    must(peer.start());
  }

  const Release first = Release::make({{"", noise(2'000'000, 1)}}, 1);
  std::uint64_t missing_bytes = 0;
};

TEST_F(UnrecordedWrites, DoNotKeepTheirOwnVersionOut) {
  ASSERT_LT(missing_bytes, first.bytes() - 500'000);
  leave_free(missing_bytes + 200'000);
  EXPECT_TRUE(peer.complete(first));
}

// A power cut may leave blocks that are taken, and hold no whole segment.
TEST_F(Rooms, WhatAPowerCutHasSpoiltGivesItsRoomThoughTheVersionHasFittedSince) {
  const Release release = Release::make({{"", noise(2'000'000, 1)}}, 1);
  peer.puts_left = 1;
  peer.offer(release);
  peer.run(5s);
  peer.stop();
  peer.disk.edit(records::paths::staged("/out", release.head), 700'000, noise(1'000'000, 2));
  peer.disk.edit(records::paths::staged("/out", release.head), release.bytes() - 1, as_bytes("x"));
  must(peer.start());
  peer.run(10s);
  leave_free(1'400'000);
  peer.puts_left = SIZE_MAX;
  EXPECT_TRUE(peer.complete(release));
}

TEST_F(UnrecordedWrites, NorItsCorrection) {
  const Release second = Release::make({{"", noise(2'000'000, 2)}}, 2);
  peer.puts_left = 0;
  peer.offer(second);
  peer.run(1s);
  peer.puts_left = SIZE_MAX;
  must(peer.start());
  EXPECT_TRUE(peer.complete(second));
}

TEST_F(UnrecordedWrites, NorOneThatIsFetchedWithNoRestart) {
  const Release second = Release::make({{"", noise(2'000'000, 2)}}, 2);
  peer.offer(second);
  EXPECT_TRUE(peer.complete(second));
}

class PreviousVersions : public Rooms {
 protected:
  PreviousVersions() {
    peer.disk.options().reflinks = false;
    for (const Release& release : releases) {
      peer.offer(release);
      EXPECT_TRUE(peer.complete(release));
    }
    peer.run(3s);
    peer.puts_left = 0;
  }

  const std::array<Release, 2> releases{Release::make({{"a", noise(1'000'000, 1)}}, 1),
                                        Release::make({{"a", noise(1000, 2)}}, 2)};
};

TEST_F(PreviousVersions, GoForAnotherBundleOnlyOnceThatMakesItFit) {
  const Release large = Release::make({{"", Bytes(70 << 20, 1)}}, 1, "large");
  leave_free(65 << 20);
  peer.offer(large);
  peer.run(20s);
  ASSERT_TRUE(peer.blocked);
  EXPECT_EQ(peer.replaced().size(), 1);
  leave_free(space().bytes + asked_for());
  peer.run(10s);
  EXPECT_FALSE(peer.blocked);
  EXPECT_EQ(peer.replaced().size(), 0);
}

TEST_F(PreviousVersions, GoThoughTheirBundleIsNoLongerWanted) {
  const Release large = Release::make({{"", Bytes(70 << 20, 1)}}, 1, "large");
  peer.config.only = {"large"};
  peer.forget_offers();
  must(peer.start());
  leave_free(65 << 20);
  peer.offer(large);
  peer.run(20s);
  ASSERT_TRUE(peer.blocked);
  EXPECT_EQ(peer.replaced().size(), 1);
  leave_free(space().bytes + asked_for());
  peer.run(10s);
  EXPECT_FALSE(peer.blocked);
  EXPECT_EQ(peer.replaced().size(), 0);
  EXPECT_EQ(list_tree(peer.disk, "/out/maps"), releases[1].listing);
}

TEST_F(Rooms, AnUnfinishedBundleThatIsNoLongerWantedGoesForOneThatThenFits) {
  const Release dropped = Release::make({{"", noise(2'000'000, 1)}}, 1, "south");
  const Release wanted = Release::make({{"", noise(2'000'000, 2)}}, 1, "north");
  leave_free(3'000'000);
  peer.puts_left = dropped.blobs.size() * 3 / 4;
  peer.offer(dropped);
  peer.run(20s);
  peer.config.only = {"north"};
  peer.forget_offers();
  peer.puts_left = SIZE_MAX;
  must(peer.start());
  peer.run(10s);
  EXPECT_THAT(peer.discards, testing::IsEmpty());
  peer.offer(wanted);
  EXPECT_TRUE(peer.complete(wanted));
  EXPECT_EQ(peer.discards.size(), 1);
}

TEST_F(Rooms, AnUnchangedImageNeedsNoneThoughItIsCompressed) {
  Bytes image = noise(2 << 20, 1);
  std::ranges::copy(as_bytes(std::string_view("hsqs\2\0\0\0\0\0\0\0", 12)), image.begin());
  const Release first = Release::make({{"image", image}, {"notes", noise(10, 1)}}, 1);
  const Release second = Release::make({{"image", image}, {"notes", noise(10, 2)}}, 2);
  peer.disk.options().reflinks = false;
  peer.offer(first);
  ASSERT_TRUE(peer.complete(first));
  leave_free(1'000'000);
  peer.offer(second);
  EXPECT_TRUE(peer.complete(second));
}

TEST_F(PreviousVersions, CountForNoRoomThatAUsersFilesKeep) {
  const Release large = Release::make({{"", Bytes(70 << 20, 1)}}, 1, "large");
  peer.disk.put(homes_in(peer.disk, "/out").front() + "/maps/film", noise(3'000'000, 3));
  must(peer.start());
  leave_free(65 << 20);
  peer.run(3s);
  peer.offer(large);
  peer.run(5s);
  leave_free(space().bytes + asked_for());
  peer.run(10s);
  EXPECT_FALSE(peer.blocked);
}

TEST_F(Rooms, APreviousVersionKeepsItsDatabaseFromAVersionThatWouldStillNotFit) {
  const Bytes records = database(1, 1 << 20);
  const std::array releases{Release::make({{"records", records}}, 1), Release::make({{"small", noise(10, 1)}}, 2),
                            Release::make({{"records", records}, {"film", Bytes(70 << 20, 2)}}, 3)};
  peer.disk.options().reflinks = false;
  for (const Release& release : std::span(releases).first(2)) {
    peer.offer(release);
    ASSERT_TRUE(peer.complete(release));
    peer.run(5s);
  }
  leave_free(66 << 20);
  peer.offer(releases[2]);
  peer.run(10s);
  ASSERT_TRUE(peer.blocked);
  EXPECT_TRUE(peer.disk.get(homes_in(peer.disk, "/out").front() + "/maps/records") == records);
}

// The installed version is replaced, and the next one comes before the two unfinished ones have been swept away.
TEST_F(Rooms, AFileThatTwoUnfinishedVersionsShareGoesWithBoth) {
  const Bytes big = noise(1'000'000, 1);
  const std::array releases{
      Release::make({{"big", big}}, 1), Release::make({{"big", big}, {"a", noise(300'000, 2)}}, 2),
      Release::make({{"big", big}, {"b", noise(300'000, 3)}}, 3), Release::make({{"small", noise(10, 4)}}, 4),
      Release::make({{"other", noise(1'000'000, 5)}}, 5)};
  peer.disk.options().reflinks = false;
  peer.offer(releases[0]);
  ASSERT_TRUE(peer.complete(releases[0]));
  peer.puts_left = 0;
  for (const Release& release : std::span(releases).subspan(1, 2)) {
    peer.offer(release);
    peer.run(5s);
  }
  peer.puts_left = SIZE_MAX;
  peer.interrupts = [&] { return peer.completions > 1; };
  peer.offer(releases[3]);
  ASSERT_TRUE(peer.complete(releases[3]));
  peer.interrupts = {};
  leave_free(300'000);
  peer.offer(releases[4]);
  EXPECT_TRUE(peer.complete(releases[4]));
}

TEST_F(Rooms, AFileThatAPreviousAndAnUnfinishedVersionShareGoesWithBoth) {
  const Bytes big(6 << 20, 1);
  const std::array releases{Release::make({{"big", big}}, 1), Release::make({{"small", noise(10, 1)}}, 2),
                            Release::make({{"big", big}, {"more", Bytes(60 << 20, 2)}}, 3),
                            Release::make({{"other", Bytes(65 << 20, 3)}}, 4)};
  peer.disk.options().reflinks = false;
  for (const Release& release : std::span(releases).first(2)) {
    peer.offer(release);
    ASSERT_TRUE(peer.complete(release));
  }
  peer.puts_left = 0;
  leave_free(66 << 20);
  for (const Release& release : std::span(releases).last(2)) {
    peer.offer(release);
    peer.run(10s);
  }
  EXPECT_EQ(peer.blocked.value_or(Error{}).message, "");
}

}  // namespace
}  // namespace kestrel::store
