#include "store/publish/secrets.hpp"
#include "store/records/state_folder.hpp"
#include "tests/publish/office.hpp"

namespace kestrel::publish {
namespace {

using Publish = Office;

TEST_F(Publish, NumbersEachNameFromOne) {
  const Published first = must(publish(disk, request()));
  EXPECT_EQ(first.head.number, 1);
  EXPECT_EQ(first.files, 4);
  EXPECT_EQ(first.new_bytes, first.head.total_bytes);
  EXPECT_LT(first.wire_bytes, 700'000);
  EXPECT_EQ(must(publish(disk, request("/in/maps/north", "north"))).head.number, 1);
  PublishRequest again = request("/in/../in/");
  again.number = 2;
  const Published second = must(publish(disk, again));
  EXPECT_EQ(second.head.number, 2);
  EXPECT_EQ(second.head.root, first.head.root);
  EXPECT_EQ(second.new_bytes, 0);
}

TEST_F(Publish, ABundleFromBeforeBlake3KeepsItsHashAndSoItsSegments) {
  PublishRequest earlier = request();
  earlier.build.hashing = crypto::Hashing::sha256;
  const Published first = must(publish(disk, earlier));
  disk.put("/in/news", {});
  must(publish(disk, request()));
  must(disk.remove("/in/news"));
  EXPECT_EQ(must(publish(disk, request())).head.root, first.head.root);
  EXPECT_NE(must(publish(disk, request("/in", "new"))).head.root, first.head.root);
}

TEST_F(Publish, RefusesANameThatDiffersFromAnotherOnlyInLetterCase) {
  must(publish(disk, request("/in", "kit")));
  EXPECT_THAT(publish(disk, request("/in", "Kit")), FailsWith("use the name kit"));
  EXPECT_TRUE(publish(disk, request("/in", "Kit2")));
}

TEST_F(Publish, SaysHowMuchIsNewAfterAnEditInPlace) {
  must(publish(disk, request()));
  disk.edit("/in/maps/north", 200'000, noise(10'000, 9));
  const Published second = must(publish(disk, request()));
  EXPECT_EQ(second.previous_number, 1);
  EXPECT_GE(second.new_bytes, 10'000);
  EXPECT_LT(second.new_bytes, 30'000);

  must(disk::remove_tree(disk, "/office/publisher"));
  disk.edit("/in/maps/north", 200'000, noise(10'000, 10));
  EXPECT_THAT(must(publish(disk, request())).new_bytes, testing::AllOf(testing::Gt(30'000), testing::Lt(500'000)));
}

TEST_F(Publish, APublisherWhoseStateWasLostCanPassTheFleetsNumberButNotGoBack) {
  PublishRequest later = request();
  later.number = 8;
  EXPECT_EQ(must(publish(disk, later)).head.number, 8);
  EXPECT_TRUE(must(publish(disk, later)).unchanged);
  disk.put("/in/news", {});
  EXPECT_THAT(publish(disk, later), FailsWith("the number 9"));
  EXPECT_EQ(must(publish(disk, request())).head.number, 9);
}

TEST_F(Publish, NumbersThatArePassedOverMayHideAWithdrawal) {
  PublishRequest next = request();
  for (const auto& [number, unseen] : {std::pair{1, 0}, {2, 0}, {9, 8}, {10, 8}}) {
    next.number = number;
    EXPECT_EQ(must(publish(disk, next)).head.unseen_up_to, unseen) << number;
  }
}

TEST_F(Publish, RecordsNothingIfItsInputChanges) {
  PublishRequest disturbed = request();
  disturbed.build.progress = [&](std::uint64_t, std::uint64_t) { disk.edit("/in/stock.csv", 0, Bytes{0}); };
  EXPECT_THAT(publish(disk, disturbed), FailsWith("stock.csv"));
  EXPECT_THAT(must(records::read_bundles(disk, "/office")), testing::IsEmpty());
}

TEST_F(Publish, RefusesToGiveAwayTheKeyOrTheStateFolder) {
  disk.put("/in/publisher.key", key);
  PublishRequest leaky = request();
  leaky.secrets = {"/in/../in/publisher.key"};
  EXPECT_THAT(publish(disk, leaky), FailsWith("publisher.key"));
  leaky = request();
  leaky.state = "/in/state";
  EXPECT_THAT(publish(disk, leaky), FailsWith("\"/in/state\" to the whole fleet"));
  leaky.state = "/in-state";
  EXPECT_TRUE(publish(disk, leaky));
}

TEST_F(Publish, FindsTheKeyInAnArchiveEvenWhereTwoReadsMeet) {
  constexpr std::size_t kMiB = 1 << 20;
  const Bytes archive = noise(34 * kMiB, 3);
  const std::string hex = to_hex(key);
  // The first batch is 32 MiB and a longest segment.
  const std::size_t batch_end = 32 * kMiB + bundle::segment_bytes_max(bundle::segment_target(archive.size(), {}, 0));
  for (const std::size_t at : {kMiB - 1, batch_end - 1, batch_end + 1, archive.size() - hex.size()}) {
    Bytes leaky = archive;
    std::ranges::copy(hex, &leaky[at]);
    disk.put("/backup.tar", leaky);
    EXPECT_THAT(publish(disk, request("/backup.tar")), FailsWith("backup.tar\" to the whole fleet")) << at;
  }
}

TEST_F(Publish, FindsTheKeyAtEveryOffsetAndInEitherCase) {
  PublishRequest lettered = request("/notes");
  std::ranges::copy(noise(lettered.key.size(), 4), lettered.key.begin());
  std::string hex = to_hex(lettered.key);
  for (std::size_t at = 0; at < 2 * hex.size(); ++at) {
    char& digit = hex[at % hex.size()];
    if (digit > '9') digit ^= 0x20;
    disk.put("/notes", as_bytes(std::string(at, 'f') + hex));
    EXPECT_THAT(publish(disk, lettered), FailsWith("to the whole fleet")) << at;
  }
}

TEST_F(Publish, LetsNoFileCarryTheFleetsSecret) {
  PublishRequest with_secret = request();
  with_secret.fleet_secret = crypto::Secret{9};
  std::string image = to_hex(*with_secret.fleet_secret);
  image.resize(32 << 10);
  disk.put("/in/image", as_bytes(image));
  EXPECT_THAT(publish(disk, with_secret), FailsWith("image"));
  disk.put("/in/image", as_bytes(image + image));
  EXPECT_THAT(publish(disk, with_secret), FailsWith("image"));
}

TEST_F(Publish, OnlyOneCommandAtATimeTakesANamesNextNumber) {
  PublishRequest outer = request();
  outer.build.progress = [&](std::uint64_t, std::uint64_t) {
    EXPECT_THAT(publish(disk, request()), FailsWith("another command"));
  };
  EXPECT_EQ(must(publish(disk, outer)).head.number, 1);
}

TEST_F(Publish, APowerCutAtAnyPointLeavesTheOldVersionOrTheNew) {
  must(publish(disk, request("/in/maps")));
  const sim::DiskImage before = disk.snapshot();
  for (std::uint64_t changes = 0;; ++changes) {
    disk.restore(before);
    disk.cut_power_after(changes);
    const bool published = publish(disk, request()).has_value();
    const bool cut = !disk.running();
    disk.restart();
    const verify::Verdict found = verdict("/office");
    EXPECT_TRUE(found.ok()) << changes;
    EXPECT_GE(found.head->number, published ? 2 : 1) << changes;
    if (!cut) break;
  }
}

}  // namespace
}  // namespace kestrel::publish
