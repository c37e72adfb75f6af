// A new version comes with its patch, which never costs it its publication.
#include <set>

#include "net/trust/records.hpp"
#include "store/records/patch_folder.hpp"
#include "store/records/snapshot.hpp"
#include "store/records/state_folder.hpp"
#include "store/records/trust_files.hpp"
#include "tests/publish/office.hpp"

namespace kestrel::publish {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

class Patching : public Office {
 protected:
  Patching() {
    next.snapshot = true;
    first = must(publish(disk, next)).signed_head;
    for (std::uint64_t at = 0; at < 500'000; at += 5000) disk.edit("/in/maps/north", at, noise(2, at));
  }

  std::vector<records::PatchIndex> patches() { return records::read_patch_indexes(disk, "/office", "kit", publisher); }
  std::uint64_t newest() { return must(records::read_bundles(disk, "/office")).at(0).newest.head->number; }
  void lose_snapshot() { must(disk.remove(records::snapshot_path("/office", first.value().id()))); }

  PublishRequest next = request();
  std::optional<bundle::SignedHead> first;
};

TEST_F(Patching, ThePatchNamesBothVersionsAndADryRunForetellsItsSize) {
  next.dry_run = true;
  const Published foretold = must(publish(disk, next));
  EXPECT_THAT(patches(), IsEmpty());
  next.dry_run = false;
  const Published second = must(publish(disk, next));
  EXPECT_EQ(second.update_bytes(), foretold.update_bytes());
  EXPECT_LT(second.update_bytes().value(), 2000);
  EXPECT_GT(second.patch.spared_bytes, 300'000);
  const bundle::PatchHead head = patches().at(0).head->patch.value();
  EXPECT_EQ(head.base, first.value().id());
  EXPECT_EQ(head.target, second.signed_head.value().id());
}

TEST_F(Patching, TheVersionAndItsPatchNameARevocationThatCameMeanwhile) {
  next.trust = trust::Records::none(publisher);
  const auto later =
      must(next.trust->after({.join = crypto::public_key({8}), .revoked = {crypto::public_key({9})}}, key));
  next.patch_progress = [&](std::uint64_t, std::uint64_t) {
    must(records::save_trust(disk, "/office", *later, records::TrustFile::signed_here));
  };
  const bundle::SignedHead second = must(publish(disk, next)).signed_head.value();
  EXPECT_EQ(second->basis, later->basis());
  EXPECT_EQ(patches().at(0).head->basis, later->basis());
  EXPECT_EQ(patches().at(0).head->patch.value().target, second.id());
}

TEST_F(Patching, AVersionWaitsForItsPatchButNotForMinutes) {
  std::set<std::uint64_t> on_record;
  Time now{};
  Duration step = 100ms;
  next.clock = [&] { return now += step; };
  next.patch_progress = [&](std::uint64_t, std::uint64_t) { on_record.insert(newest()); };
  disk.put("/in/large", noise(34 << 20, 3));
  must(publish(disk, next));
  EXPECT_THAT(std::exchange(on_record, {}), ElementsAre(1));
  step = 40s;
  disk.edit("/in/large", 5000, noise(2, 1));
  must(publish(disk, next));
  EXPECT_THAT(on_record, ElementsAre(2, 3));
}

TEST_F(Patching, CopiesOfOldOrNewFilesAreNotPaidForAgain) {
  Bytes text = noise(6'000'000, 5), more = noise(3'000'000, 6);
  for (Bytes* bytes : {&text, &more}) std::ranges::for_each(*bytes, [](std::uint8_t& byte) { byte %= 16; });
  disk.put("/in/text", text);
  must(publish(disk, next));
  disk.put("/in/a", bundle::inserted(text, 0, more));
  for (std::size_t at = 0; at < 9'000'000; at += 200'000) disk.edit("/in/a", at, Bytes{99});
  disk.put("/in/b", more);
  const Published third = must(publish(disk, next));
  EXPECT_LT(third.patch.bytes + third.patch.left_bytes, 2'000'000);
  EXPECT_GT(third.update_bytes(), 1'500'000);
}

TEST_F(Patching, WithoutTheLastFilesThereIsAVersionAndAReason) {
  lose_snapshot();
  const Published second = must(publish(disk, next));
  EXPECT_THAT(second.patch.problem, HasSubstr("files of v1"));
  EXPECT_GT(second.update_bytes(), 300'000);
  EXPECT_EQ(newest(), 2);
  EXPECT_THAT(patches(), IsEmpty());
  EXPECT_FALSE(disk.stat("/office/publisher/kit.patch"));
}

TEST_F(Patching, TheLastVersionsOwnFolderStandsInForItsSnapshot) {
  first = must(publish(disk, next)).signed_head;
  lose_snapshot();
  Bytes north = must(disk::read_file(disk, "/in/maps/north", 1 << 20));
  for (std::size_t at = 0; at < north.size(); at += 3000) ++north[at];
  disk.put(next.path = "/other", north);
  next.allow_shrink = true;
  EXPECT_LT(must(publish(disk, next)).update_bytes().value(), 2000);
}

TEST_F(Patching, AWithdrawalTakesThePatchesAndAnUnfinishedOne) {
  must(publish(disk, next));
  disk.put("/office/publisher/kit.patch/data", noise(10, 1));
  must(withdraw(disk, next));
  EXPECT_THAT(patches(), IsEmpty());
  EXPECT_FALSE(disk.stat("/office/publisher/kit.patch"));
}

}  // namespace
}  // namespace kestrel::publish
