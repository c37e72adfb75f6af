// What a version changes, the versions that are not signed, and the end of a bundle.
#include "store/records/publications.hpp"
#include "store/records/state_folder.hpp"
#include "tests/publish/office.hpp"

namespace kestrel::publish {
namespace {

using testing::IsEmpty;

class NextVersion : public Office {
 protected:
  NextVersion() {
    for (int i = 10; i < 60; ++i) disk.put(fmt::format("/in/small/{}", i), noise(3000, i));
    must(publish(disk, request()));
  }
  records::VersionStatus newest() { return must(records::read_bundles(disk, "/office")).at(0).newest; }
  // A publisher on a machine that has only installed the bundle.
  PublishRequest elsewhere(const std::string& path) {
    if (!disk.stat("/laptop")) {
      must(to_stick());
      must(from_stick());
    }
    PublishRequest made = request(path);
    made.state = "/laptop";
    return made;
  }
};

class HeardOf : public RunningPeer {
 public:
  explicit HeardOf(bundle::SignedHead head) : head_(std::move(head)) {}
  std::vector<bundle::SignedHead> heads(const std::string& /*name*/) override { return {head_}; }
  Status serve_from(const bundle::SignedHead& /*head*/, const std::string& /*top*/) override {
    return failure(Error::Kind::busy, "it does not answer");
  }

 private:
  bundle::SignedHead head_;
};

TEST_F(NextVersion, NamesExactlyTheFilesThatDifferHoweverItIsPackedAndWhereverItIsSigned) {
  const PublishRequest second_publisher = elsewhere("/in");
  disk.edit("/in/small/20", 7, Bytes{1, 2, 3});
  disk.edit("/in/small/30", 3000, Bytes{1});
  disk.edit("/in/maps/north", 250'000, Bytes{1, 2, 3});
  disk.put("/in/bin/setup", as_bytes("#!/bin/sh\n"), 0644);
  disk.put("/in/a/first", noise(70'001, 5));  // which moves all the others in the stream
  for (const char* path : {"/in/small/21", "/in/small/40", "/in/empty", "/in/latest"}) must(disk.remove(path));
  must(disk.make_link("/in/latest", "stock.csv"));
  disk.put("/in/small/40/inner", {});
  for (PublishRequest next : {request(), second_publisher}) {
    next.build.compress = false;
    next.build.segment_groups = 2;
    const Changes changes = must(publish(disk, next)).changes;
    EXPECT_THAT(changes.added, ElementsAre("a/first", "small/40/inner"));
    EXPECT_THAT(changes.changed, ElementsAre("bin/setup", "latest", "maps/north", "small/20", "small/30"));
    EXPECT_THAT(changes.removed, ElementsAre("empty", "small/21", "small/40"));
  }
}

TEST_F(NextVersion, TwoFilesThatSwapTheirContentHaveBothChanged) {
  disk.put("/in/small/20", noise(3000, 21));
  disk.put("/in/small/21", noise(3000, 20));
  EXPECT_THAT(must(publish(disk, request())).changes.changed, ElementsAre("small/20", "small/21"));
}

TEST_F(NextVersion, IsRefusedIfItDropsMostOfTheLastAlsoOnASecondPublisher) {
  must(disk::make_folders(disk, "/unmounted"));
  for (int i = 0; i < 60; ++i) disk.put(fmt::format("/photos/{}", i), noise(30'000, 100 + i));
  for (const char* path : {"/unmounted", "/photos", "/in/small", "/in/stock.csv"}) {
    EXPECT_THAT(publish(disk, request(path)), FailsWith("--allow-shrink")) << path;
    EXPECT_THAT(publish(disk, elsewhere(path)), FailsWith("--allow-shrink")) << path;
  }
  EXPECT_EQ(newest().head->number, 1);
  PublishRequest meant = request("/unmounted");
  meant.allow_shrink = true;
  EXPECT_EQ(must(publish(disk, meant)).changes.removed.size(), 56);
}

TEST_F(NextVersion, MostMeansMostOfTheFilesOrMostOfTheBytes) {
  const sim::DiskImage whole = disk.snapshot();
  must(disk::remove_tree(disk, "/in/small"));
  EXPECT_THAT(publish(disk, request()), FailsWith("removes 50 of the 56 files"));
  disk.restore(whole);
  disk.put("/in/maps/north", {});
  disk.put("/in/stock.csv", as_bytes("item,count\n"));
  EXPECT_THAT(publish(disk, request()), FailsWith("--allow-shrink"));
}

TEST_F(NextVersion, MovingOrRewritingEverythingOrShorteningANoteDropsNothing) {
  for (const char* name : {"maps", "small", "stock.csv"}) {
    must(disk.rename(disk::join("/in", name), fmt::format("/in/new-{}", name)));
  }
  EXPECT_TRUE(publish(disk, request()));
  disk.put("/in/new-maps/north", noise(490'000, 7));
  disk.put("/in/new-stock.csv", noise(400'000, 8));
  EXPECT_TRUE(publish(disk, request()));
  for (const char* text : {"Take the north road, and avoid the bridge.", "Stay."}) {
    disk.put("/note", as_bytes(text));
    EXPECT_TRUE(publish(disk, request("/note", "note")));
  }
}

TEST_F(NextVersion, PassesAHeadThatOnlyThePeersMemoryHoldsAndIsJudgedByItsSize) {
  bundle::Head head = *newest().head;
  head.number = 7;
  head.total_bytes *= 3;
  HeardOf peer(must(bundle::SignedHead::sign(head, key)));
  PublishRequest next = request();
  next.peer = &peer;
  EXPECT_THAT(publish(disk, next), FailsWith("version 7 has"));
  next.allow_shrink = true;
  EXPECT_EQ(must(publish(disk, next)).head.number, 8);
}

TEST_F(NextVersion, IsNotMadeOfTheSameFilesButTheirNewPlaceIsRecorded) {
  EXPECT_TRUE(must(publish(disk, elsewhere("/in"))).unchanged);
  EXPECT_TRUE(verdict("/laptop").ok());
  const bundle::VersionId first = newest().head.id();
  must(disk.rename("/in", "/moved"));
  PublishRequest again = request("/moved");
  again.build.compress = false;
  const Published same = must(publish(disk, again));
  EXPECT_TRUE(same.unchanged);
  EXPECT_EQ(same.signed_head->id(), first);
  EXPECT_EQ(newest().path, "/moved");
  EXPECT_TRUE(verdict("/office").ok());
}

TEST_F(NextVersion, TheSameFilesOnARestoredDiskCountAsIgnoredIfTheFleetHasPassedThem) {
  const auto last = [&] { return records::read_publication(disk, "/office", "kit").value(); };
  disk.put("/later/maps", noise(900'000, 3));
  PublishRequest later = elsewhere("/later");
  later.allow_shrink = true;
  const bundle::SignedHead fleets = must(publish(disk, later)).signed_head.value();
  EXPECT_FALSE(last().ignored_for(fleets));
  EXPECT_TRUE(must(publish(disk, request())).unchanged);
  EXPECT_TRUE(last().ignored_for(fleets));
}

TEST_F(NextVersion, IsMadeOfTheSameFilesIfThatIsTheOnlyWayToServeThem) {
  must(disk.rename("/in", "/moved"));
  HeardOf peer(newest().head);
  PublishRequest again = request("/moved");
  again.peer = &peer;
  EXPECT_EQ(must(publish(disk, again)).head.number, 2);
}

TEST_F(NextVersion, ADryRunSaysTheSameAndWritesNothing) {
  disk.edit("/in/maps/north", 1000, noise(20'000, 3));
  PublishRequest dry = request(), fresh = request();
  dry.dry_run = fresh.dry_run = true;
  fresh.state = "/new-state";
  const std::uint64_t changes = disk.counts().changes;
  const Published told = must(publish(disk, dry));
  EXPECT_EQ(must(publish(disk, fresh)).head.number, 1);
  EXPECT_EQ(must(withdraw(disk, dry)).changes.removed.size(), 56);
  EXPECT_EQ(disk.counts().changes, changes);
  EXPECT_FALSE(told.signed_head);
  const Published done = must(publish(disk, request()));
  EXPECT_EQ(told.head.root, done.head.root);
  EXPECT_EQ(told.new_bytes, done.new_bytes);
  EXPECT_THAT(told.changes.changed, ElementsAre("maps/north"));
}

TEST_F(NextVersion, AWithdrawalRaisesTheFloorWhichLaterVersionsKeep) {
  EXPECT_THAT(withdraw(disk, request("", "kid")), FailsWith("no bundle named kid"));
  must(withdraw(disk, request()));
  EXPECT_TRUE(must(withdraw(disk, request())).unchanged);
  const bundle::Head end = *newest().head;
  EXPECT_EQ(std::tuple(end.number, end.floor, end.withdrawn, end.total_bytes), std::tuple(2, 2, true, 0));
  const Published back = must(publish(disk, request("/in/empty")));
  EXPECT_EQ(std::tuple(back.head.number, back.head.floor, back.head.withdrawn), std::tuple(3, 2, false));
  EXPECT_THAT(back.changes.removed, IsEmpty());
}

TEST_F(NextVersion, AWithdrawalIsRecordedOnAFullDisk) {
  disk.options().capacity_bytes = disk.snapshot().used_bytes();
  must(withdraw(disk, request()));
  disk.cut_power(0);
  disk.restart();
  EXPECT_TRUE(newest().head->withdrawn);
}

}  // namespace
}  // namespace kestrel::publish
