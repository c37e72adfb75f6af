// A stick can carry an update alone, and the publisher keeps what it needs for patches only while there is room.
#include "store/patch_paths.hpp"
#include "tests/release/office.hpp"

namespace kestrel::release {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

class UpdateOnStick : public Office {
 protected:
  UpdateOnStick() {
    must(publish(disk, request()));
    must(export_all("/first"));
  }
  Published edit_and_publish(std::uint64_t seed) {
    for (std::uint64_t at = seed; at < 490'000; at += 3000) disk.edit("/in/maps/north", at, noise(3, at));
    return must(publish(disk, request()));
  }
  Result<std::vector<Carried>> export_since(std::optional<std::uint64_t> since) {
    return all_of(
        export_bundles(disk, {.state = "/office", .fleet = fleet(), .to = "/stick", .update = true, .since = since}));
  }
  std::uint64_t bytes_in(const std::string& folder) {
    std::uint64_t bytes = 0;
    for (const std::string& path : disk.files(folder)) bytes += must(disk.stat(path)).size;
    return bytes;
  }
  bool laptop_is_current() { return compare(disk, "/out/kit", must(bundle::build_version(disk, "/in")).index).empty(); }
  void leave_free(std::uint64_t bytes) { disk.options().capacity_bytes -= must(disk.free_bytes("/")) - bytes; }
};

TEST_F(UpdateOnStick, ServesEveryVersionSinceTheOneNamed) {
  must(from_stick("/first"));
  const sim::DiskImage at_first = disk.snapshot();
  for (const bool has_second : {false, true}) {
    disk.restore(at_first);
    edit_and_publish(1);
    if (has_second) must(export_all("/second")), must(from_stick("/second"));
    edit_and_publish(50);
    EXPECT_EQ(must(export_since(1)).at(0).since, 1);
    EXPECT_LT(bytes_in("/stick"), 10'000);
    EXPECT_EQ(must(from_stick()).at(0).head->number, 3);
    EXPECT_TRUE(laptop_is_current());
    EXPECT_TRUE(from_stick());
    EXPECT_THAT(disk.files("/laptop/patches"), IsEmpty());
  }
}

TEST_F(UpdateOnStick, CarriesTheSegmentsThatNoPatchMakes) {
  must(from_stick("/first"));
  disk.put("/in/photo", noise(4'000'000, 9));
  edit_and_publish(1);
  must(export_since({}));
  EXPECT_NEAR(bytes_in("/stick"), 4'200'000, 200'000);  // of 4.9 MB
  must(from_stick());
  EXPECT_TRUE(laptop_is_current());
}

TEST_F(UpdateOnStick, IsRefusedWithoutPatchesOrWithoutItsBase) {
  EXPECT_THAT(export_since({}), FailsWith("export all of it"));
  must(from_stick("/first"));
  edit_and_publish(1);
  edit_and_publish(50);
  must(export_since({}));
  EXPECT_THAT(from_stick(), FailsWith("have version 2 of kit"));
  EXPECT_TRUE(verdict("/laptop").ok());
}

TEST_F(UpdateOnStick, AnyDamageToItOrToItsBaseInstallsNothing) {
  must(from_stick("/first"));
  const bundle::Index first = must(bundle::build_version(disk, "/in")).index;
  edit_and_publish(1);
  must(export_since({}));
  const sim::DiskImage sound = disk.snapshot();
  for (const std::string& path : disk.files("/stick")) {
    disk.restore(sound);
    disk.flip(path, 30);
    EXPECT_FALSE(from_stick()) << path;
    EXPECT_THAT(lines(compare(disk, "/out/kit", first)), IsEmpty()) << path;
  }
  disk.restore(sound);
  disk.flip("/out/kit/maps/north", 200'000);
  EXPECT_THAT(from_stick(), FailsWith("the copy in \"/out/kit\" is damaged"));
}

TEST_F(UpdateOnStick, ServesAnyMachineTogetherWithTheExportThatItStartsFrom) {
  must(to_stick());
  edit_and_publish(1);
  must(export_since({}));
  EXPECT_EQ(must(from_stick()).at(0).head->number, 2);
  EXPECT_TRUE(laptop_is_current());
}

using KeptFiles = UpdateOnStick;

TEST_F(KeptFiles, AreThoseOfTheLastTwoVersionsAndShareWhatHasNotChanged) {
  disk.options().reflinks = false;
  edit_and_publish(1);
  const std::string snapshot = store::paths::snapshot("/office", *edit_and_publish(50).signed_head);
  EXPECT_THAT(lines(compare(disk, snapshot, must(bundle::build_version(disk, "/in")).index)), IsEmpty());
  EXPECT_EQ(must(disk.list(disk::parent_of(snapshot))).size(), 2);
  EXPECT_EQ(must(disk.stat(snapshot + "/stock.csv")).names, 2);
  EXPECT_EQ(must(disk.stat(snapshot + "/maps/north")).names, 1);
}

TEST_F(KeptFiles, AreDoneWithoutOnAFullDiskAndPublishSaysSo) {
  disk.options().reflinks = false;
  leave_free(3'000'000);
  const Published second = edit_and_publish(1);
  EXPECT_FALSE(second.patch);
  EXPECT_THAT(second.warnings, ElementsAre(HasSubstr("no patch"), HasSubstr("no copy of these files")));
  EXPECT_THAT(disk.files(store::paths::snapshots("/office", "kit")), IsEmpty());
  EXPECT_THAT(edit_and_publish(50).warnings.at(0), HasSubstr("does not have the files of version 2"));
}

}  // namespace
}  // namespace kestrel::release
