#include "store/records/state_folder.hpp"
#include "store/sticks/parcel.hpp"
#include "tests/publish/office.hpp"

namespace kestrel::sticks {
namespace {

class Stick : public Office {
 protected:
  Stick() { must(publish::publish(disk, request())); }
  // Whether the laptop's copy is the same as a folder or file.
  bool laptop_has(const std::string& path, const std::string& name = "kit") {
    return verify::compare(disk, top_of(disk, "/out/" + name), must(bundle::build_version(disk, path)).index).empty();
  }
};

TEST_F(Stick, CarriesLinksModesAndOddNamesInFilesThatFatCanHold) {
  must(to_stick());
  EXPECT_THAT(disk.files("/stick"), ElementsAre("/stick/kit-v1.kestrel/data0000", "/stick/kit-v1.kestrel/head",
                                                "/stick/kit-v1.kestrel/index"));
  EXPECT_EQ(must(from_stick()).at(0).path, "/out/kit");
  EXPECT_TRUE(laptop_has("/in"));
  EXPECT_TRUE(verdict("/laptop").ok());
  EXPECT_TRUE(from_stick("/stick/kit-v1.kestrel/"));
}

TEST_F(Stick, NoPartReachesFourGiB) {
  std::uint64_t total = 0;
  for (const bundle::Slice& part : parts_of(0, bundle::kBundleBytesMax)) {
    EXPECT_LT(part.size, std::uint64_t{4} << 30);
    total += part.size;
  }
  EXPECT_EQ(total, bundle::kBundleBytesMax);
  EXPECT_THAT(parts_of(2 * kPartBytes - 3, 10),
              ElementsAre(bundle::Slice{1, kPartBytes - 3, 0, 3}, bundle::Slice{2, 0, 3, 7}));
}

TEST_F(Stick, CarriesSeveralBundlesAnEmptyOneAndASingleFile) {
  must(publish::publish(disk, request("/in/empty", "none")));
  must(publish::publish(disk, request("/in/bin/setup", "setup")));
  must(to_stick());
  EXPECT_EQ(must(from_stick()).size(), 3);
  EXPECT_TRUE(laptop_has("/in/empty", "none"));
  EXPECT_TRUE(laptop_has("/in/bin/setup", "setup"));
}

TEST_F(Stick, UpdatesToTheNewestVersionAndNeverBack) {
  must(to_stick());
  must(from_stick());
  disk.edit("/in/stock.csv", 100'000, noise(50, 3));
  must(publish::publish(disk, request()));
  must(to_stick());
  EXPECT_EQ(must(from_stick()).at(0).head->number, 2);
  EXPECT_THAT(from_stick("/stick/kit-v1.kestrel"), FailsWith("already knows version 2"));
  EXPECT_TRUE(laptop_has("/in"));
}

TEST_F(Stick, AnImportMendsADamagedCopy) {
  must(to_stick());
  must(from_stick());
  disk.edit("/out/kit/maps/north", 5, noise(9, 9));
  must(from_stick());
  EXPECT_TRUE(laptop_has("/in"));
}

TEST_F(Stick, ATooSmallStickIsRefusedBeforeCopying) {
  disk.options().capacity_bytes = 1'500'000;
  EXPECT_THAT(to_stick(), FailsWith("use a larger disk"));
  EXPECT_THAT(disk.files("/stick"), ElementsAre());
}

TEST_F(Stick, ATooSmallDiskFailsTheImport) {
  must(to_stick());
  disk.options().capacity_bytes -= must(disk.free_bytes("/")) - 300'000;
  const auto imported = from_stick();
  ASSERT_FALSE(imported);
  EXPECT_EQ(imported.error().kind, Error::Kind::no_space) << imported.error().message;
}

TEST_F(Stick, ADamagedSourceIsNotExported) {
  disk.flip("/in/maps/north", 300'000);
  EXPECT_THAT(to_stick(), FailsWith("maps/north"));
  EXPECT_THAT(from_stick(), FailsWith("holds no export"));
}

TEST_F(Stick, ADamagedCopyInstallsNothingButItsSoundPartsAreKept) {
  must(to_stick());
  disk.flip("/stick/kit-v1.kestrel/data0000", 10);
  EXPECT_THAT(from_stick(), FailsWith("data0000"));
  EXPECT_FALSE(disk.stat("/out/kit"));
  EXPECT_GT(must(records::read_bundles(disk, "/laptop")).at(0).newest.decoded_bytes, 600'000);
  EXPECT_FALSE(verdict("/laptop").ok());
  must(to_stick());
  must(from_stick());
  EXPECT_TRUE(laptop_has("/in"));
}

TEST_F(Stick, ACutShortCopyOfAnyFileIsNoSuccess) {
  must(to_stick());
  const sim::DiskImage whole = disk.snapshot();
  for (const std::string& path : disk.files("/stick")) {
    disk.restore(whole);
    const Bytes bytes = *disk.get(path);
    disk.put(path, ByteView(bytes).first(bytes.size() - 1));
    EXPECT_FALSE(from_stick()) << path;
    EXPECT_FALSE(disk.stat("/out/kit")) << path;
  }
}

TEST_F(Stick, AnotherPublishersExportIsRefused) {
  must(to_stick());
  EXPECT_THAT(all_of(import_bundles(disk, {"/stick", "/laptop", "/out", {crypto::public_key({8}), fleet().secret}})),
              FailsWith("not signed"));
}

TEST_F(Stick, PulledOutAtAnyPointItImportsRightOrNotAtAll) {
  const sim::DiskImage before = disk.snapshot();
  for (std::uint64_t changes = 0;; ++changes) {
    disk.restore(before);
    disk.cut_power_after(changes);
    const bool exported = to_stick().has_value();
    disk.cut_power();
    disk.restart();
    const bool imported = from_stick().has_value();
    EXPECT_TRUE(imported || !exported) << changes;
    EXPECT_EQ(laptop_has("/in"), imported) << changes;
    if (exported) break;
  }
}

TEST_F(Stick, APowerCutAtAnyPointOfAnUpdateLeavesOneWholeVersionAndTheNextTryFinishes) {
  must(to_stick());
  must(from_stick());
  const bundle::Index old_index = must(bundle::build_version(disk, "/in")).index;
  disk.edit("/in/stock.csv", 300'000, noise(50, 3));
  must(publish::publish(disk, request()));
  must(to_stick());
  const bundle::Index new_index = must(bundle::build_version(disk, "/in")).index;
  const sim::DiskImage before = disk.snapshot();
  for (std::uint64_t changes = 0;; ++changes) {
    disk.restore(before);
    disk.cut_power_after(changes);
    std::ignore = from_stick();
    const bool cut = !disk.running();
    disk.restart();
    EXPECT_TRUE(verify::compare(disk, top_of(disk, "/out/kit"), old_index).empty() ||
                verify::compare(disk, top_of(disk, "/out/kit"), new_index).empty())
        << changes;
    const auto again = from_stick();
    ASSERT_TRUE(again) << changes << ": " << again.error().message;
    EXPECT_THAT(lines(verify::compare(disk, top_of(disk, "/out/kit"), new_index)), ElementsAre()) << changes;
    if (!cut) break;
  }
}

}  // namespace
}  // namespace kestrel::sticks
