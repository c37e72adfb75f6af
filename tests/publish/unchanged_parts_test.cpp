// Beyond one reading, `publish` works only on what has changed, and the result is the same.
#include "bundle/packing.hpp"
#include "store/publish/promote.hpp"
#include "store/publish/rollback.hpp"
#include "store/records/snapshot.hpp"
#include "store/records/state_folder.hpp"
#include "tests/publish/office.hpp"

namespace kestrel::publish {
namespace {

constexpr std::uint64_t kBytes = 8'000'000;

class UnchangedParts : public Office {
 protected:
  UnchangedParts() {
    next.snapshot = true;
    next.shared_snapshot_bytes_min = 0;
    disk.put("/in/large", noise(kBytes, 3));
    cost();
  }

  // The bytes that one more version takes to write.
  std::uint64_t cost() {
    const std::uint64_t before = disk.counts().bytes_written;
    head = must(publish(disk, next)).signed_head;
    return disk.counts().bytes_written - before;
  }
  [[nodiscard]] std::string snapshot() const { return records::snapshot_path("/office", head.value().id()); }
  bool has_sound_snapshot() {
    const bundle::Index index = must(records::read_index(disk, "/office", head.value()));
    Bytes all(index.tree.total_bytes());
    return records::read_snapshot(disk, snapshot(), 0, all) &&
           std::ranges::all_of(index.segments, [&](const bundle::Segment& segment) {
             return segment.plain.matches(ByteView(all).subspan(segment.offset, segment.plain.bytes));
           });
  }

  PublishRequest next = request();
  std::optional<bundle::SignedHead> head;
};

TEST_F(UnchangedParts, AreNotWrittenAgainUntilAQuarterHasChanged) {
  for (std::uint64_t edition = 1; edition <= 3; ++edition) {
    disk.put("/in/added", noise(1000 * edition, edition));
    disk.edit("/in/large", edition * kBytes / 4, noise(10, edition));
    EXPECT_LT(cost(), kBytes / 4);
    disk.cut_power(0);
    disk.restart();
    EXPECT_TRUE(has_sound_snapshot());
    EXPECT_EQ(head.value()->root, must(bundle::build_version(disk, "/in")).head.root);
  }
  disk.edit("/in/large", kBytes / 2, noise(kBytes / 3, 9));
  EXPECT_GT(cost(), kBytes);
  EXPECT_FALSE(disk.stat(records::base_of(snapshot())));
  EXPECT_TRUE(has_sound_snapshot());
}

TEST_F(UnchangedParts, OutliveAPromotionAndARollbackButNotAWithdrawal) {
  const bundle::BlobRef first = head.value()->root;
  disk.edit("/in/large", 5000, noise(10, 1));
  next.audience = {"canary"};
  cost();
  next.audience.clear();
  head = must(promote(disk, next)).signed_head;
  EXPECT_TRUE(has_sound_snapshot());
  EXPECT_EQ(must(roll_back(disk, next, 1)).published.head.root, first);
  must(withdraw(disk, next));
  for (const std::string& path : disk.files("/office")) EXPECT_LT(must(disk.stat(path)).size, kBytes) << path;
}

TEST_F(UnchangedParts, AreWrittenAgainOnceTheBaseIsFoundToHaveDecayed) {
  disk.flip(snapshot(), kBytes / 2);
  for (; next.salt < 16 && !has_sound_snapshot(); ++next.salt) cost();
  EXPECT_TRUE(has_sound_snapshot());
}

TEST_F(UnchangedParts, AreNotTakenFromADamagedMemoOrOneOfAnotherCompression) {
  for (const bool compress : {true, false, true}) {
    disk.flip("/office/publisher/kit.chunks", 500);
    disk.edit("/in/large", 0, noise(10, head.value()->number));
    next.build.compress = compress;
    cost();
    EXPECT_EQ(head.value()->root, must(bundle::build_version(disk, "/in", next.build)).head.root);
  }
}

TEST_F(UnchangedParts, AreSearchedAgainForAnotherSecret) {
  const crypto::Secret secret = crypto::sha256(as_bytes("fleet"));
  Bytes packed;
  bundle::append_frame(packed, as_bytes(std::string(200, 'a') + to_hex(noise(300, 1)) + to_hex(secret)));
  disk.put("/in/notes.zst", packed);
  cost();
  next.fleet_secret = secret;
  EXPECT_THAT(publish(disk, next), FailsWith("would give the secret"));
}

}  // namespace
}  // namespace kestrel::publish
