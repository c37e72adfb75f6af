#include "bundle/reuse.hpp"

#include "bundle/packing.hpp"
#include "bundle/stream.hpp"
#include "core/disk/files.hpp"
#include "tests/bundle/samples.hpp"

namespace kestrel::bundle {
namespace {

// The parameter makes the content, which is packed or not.
class Reusing : public testing::TestWithParam<Bytes (*)(std::size_t, std::uint64_t)> {
 protected:
  static constexpr std::size_t kFileBytes = 1'500'000, kEditBytes = 20'000;

  // The new version has an insertion in one file, and the other file is renamed to come first.
  Reusing() {
    const Bytes a = GetParam()(kFileBytes, 1), b = GetParam()(kFileBytes, 2);
    disk.put("/old/a", a);
    disk.put("/old/b", b);
    disk.put("/new/moved/b", b);
    disk.put("/new/z", inserted(a, 700'000, GetParam()(kEditBytes, 3)));
    old_index = std::make_shared<const Index>(must(build_version(disk, "/old")).index);
    index = std::make_shared<const Index>(must(build_version(disk, "/new")).index);
  }

  Reuse surveyed(std::vector<LocalCopy> copies) {
    Bitmap missing(index->segments.size());
    for (std::uint32_t i = 0; i < missing.size(); ++i) missing.set(i);
    Reuse reuse(disk, index, missing, std::move(copies));
    while (!reuse.planned()) reuse.step();
    while (reuse.decide()) continue;
    while (!reuse.surveyed()) reuse.step();
    return reuse;
  }

  // The share of the blobs that must be fetched. Checks that every byte that is reused is right.
  double fetched_share(Reuse& reuse) {
    double all = 0, found = 0;
    for (std::uint32_t i = 0; i < index->segments.size(); ++i) {
      const Segment& segment = index->segments[i];
      const SharedBytes plain = must(read_segment(disk, "/new", *index, i)), blob = pack(segment, plain);
      all += segment.blob.bytes;
      if (const auto whole = reuse.read_whole(i)) {
        EXPECT_EQ(*whole, *plain);
        found += segment.blob.bytes;
      }
      if (!reuse.reusable().test(i)) continue;
      for (const Reuse::Range& range : reuse.read_parts(i, make_chunk_list(segment, *plain, *blob))) {
        EXPECT_EQ(range.bytes, to_bytes(ByteView(*blob).subspan(range.offset, range.bytes.size())));
        found += static_cast<double>(range.bytes.size());
      }
    }
    return 1 - found / all;
  }

  sim::MemoryDisk disk;
  std::shared_ptr<const Index> old_index, index;
};

TEST_P(Reusing, AnEarlierVersionGivesAllButTheEditAndItsEdges) {
  Reuse reuse = surveyed({{"/old", old_index}});
  EXPECT_GT(reuse.local().count(), index->segments.size() / 2);
  EXPECT_LT(fetched_share(reuse), 0.03);
}

TEST_P(Reusing, AnyFolderGivesTheSameWithoutItsIndex) {
  must(disk.make_link("/old/out", "/new"));
  Reuse known = surveyed({{"/old", old_index}}), unknown = surveyed({{"/absent"}, {"/old"}});
  EXPECT_EQ(unknown.local(), known.local());
  EXPECT_EQ(fetched_share(unknown), fetched_share(known));
}

TEST_P(Reusing, APartOfAVersionGivesThatPart) {
  Bitmap held(old_index->segments.size());
  for (std::uint32_t i = 0; i < old_index->segment_at(kFileBytes); ++i) held.set(i);
  Reuse reuse = surveyed({{"/old", old_index, held}});
  EXPECT_NEAR(fetched_share(reuse), 0.55, 0.06);
}

TEST_P(Reusing, FilesThatChangeOrVanishAfterTheSurveyGiveNoWrongByte) {
  Reuse reuse = surveyed({{"/old", old_index}});
  for (std::size_t at = 0; at < kFileBytes; at += 1000) disk.flip("/old/a", at);
  must(disk.remove("/old/b"));
  EXPECT_GT(fetched_share(reuse), 0.99);
}

TEST_P(Reusing, SmallFilesAreFoundInAnyOrder) {
  must(disk::remove_tree(disk, "/new"));
  for (std::uint64_t i = 0; i < 200; ++i) {
    disk.put(fmt::format("/shuffled/{}", Random::mix(i)), GetParam()(3000, i));
    disk.put(fmt::format("/new/{}", i), GetParam()(3000, i));
  }
  index = std::make_shared<const Index>(must(build_version(disk, "/new")).index);
  Reuse reuse = surveyed({{"/shuffled"}});
  EXPECT_LT(fetched_share(reuse), 0.08);
}

TEST_P(Reusing, NoListsAreWantedWithNothingToReuseOrNothingMissing) {
  EXPECT_EQ(surveyed({}).reusable().count(), 0);
  EXPECT_EQ(surveyed({{"/absent"}}).reusable().count(), 0);
  const Reuse same = surveyed({{"/new"}});
  EXPECT_TRUE(same.local().all());
  EXPECT_EQ(same.reusable().count(), 0);
}

TEST_P(Reusing, AMalformedListOfChunksIsRefused) {
  const Segment& segment = index->segments[0];
  const SharedBytes plain = must(read_segment(disk, "/new", *index, 0));
  const Bytes list = make_chunk_list(segment, *plain, *pack(segment, plain));
  ASSERT_TRUE(parse_chunk_list(segment, list));
  for (std::size_t n = 0; n < list.size(); ++n) EXPECT_FALSE(parse_chunk_list(segment, ByteView(list).first(n)));
  EXPECT_FALSE(parse_chunk_list(index->segments[1], list));
}

INSTANTIATE_TEST_SUITE_P(Content, Reusing, testing::Values(noise, records),
                         [](const auto& test) { return test.index == 0 ? "Plain" : "Packed"; });

}  // namespace
}  // namespace kestrel::bundle
