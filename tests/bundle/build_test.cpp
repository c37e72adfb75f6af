#include "bundle/chunk_list.hpp"
#include "bundle/packing.hpp"
#include "bundle/pages.hpp"
#include "bundle/stream.hpp"
#include "core/base/schedule.hpp"
#include "core/disk/files.hpp"
#include "tests/bundle/samples.hpp"

namespace kestrel::bundle {
namespace {

using testing::ElementsAre;

class Build : public testing::Test {
 protected:
  // As a peer sees it.
  Index received(const std::string& path, const BuildOptions& options = {}) {
    const Built built = must(build_version(disk, path, options));
    return must(load_index(built.head, built.index.pages));
  }
  static std::vector<std::string> paths(const Index& index) {
    std::vector<std::string> all(index.tree.entries().size());
    for (std::uint32_t i = 0; i < all.size(); ++i) all[i] = index.tree.path(i);
    return all;
  }
  Result<Built> build_during(const std::function<void()>& change) {
    return build_version(disk, "/in", {.progress = [&](std::uint64_t, std::uint64_t) { change(); }});
  }

  sim::MemoryDisk disk;
};

TEST_F(Build, ASlowReadIsNotTakenForAHungOne) {
  constexpr double kBytesPerSecond = 50e3;
  disk.put("/in", Bytes(2 << 20, 1));
  const Index index = received("/in");
  Bytes read(2 << 20);
  Schedule lane(5s, [] {});
  // Time passes as the bytes come. The lane is looked at around each call.
  const auto look = [&] { lane.find_hung(Time{} + from_seconds(std::ranges::count(read, 1) / kBytesPerSecond)); };
  disk.before_each_call([&](const std::string&) { look(); });
  const auto step = [&](Time) {
    EXPECT_TRUE(read_stream(disk, "/in", index.tree, 0, read));
    look();
    return kNever;
  };
  int calls = 0;
  lane.wake(lane.add({step, [&](bool) { ++calls; }}));
  lane.step(Time{});
  EXPECT_EQ(read.back(), 1);
  EXPECT_EQ(calls, 0);
}

TEST_F(Build, ASampleDecidesWhetherALongSegmentIsPacked) {
  Bytes mixed;
  for (int i = 0; i < 40; ++i) {
    Writer(mixed).raw(noise(56 << 10, i));
    mixed.resize(mixed.size() + (8 << 10));
  }
  disk.put("/mixed", mixed);
  disk.put("/noise", noise(mixed.size(), 1));
  for (const std::string path : {"/mixed", "/noise"}) {
    const Segment first = received(path, {.segment_groups = code::kGroupsMax}).segments.front();
    EXPECT_GT(first.plain.bytes, 1 << 20);
    EXPECT_EQ(first.packed(), path == "/mixed");
  }
}

TEST_F(Build, FoldersThatAreReadSideBySideGiveTheSameTree) {
  for (int i = 0; i < 200; ++i) disk.put(fmt::format("/in/{}/{}", i % 70, i), noise(10, i));
  const auto backwards = [](std::size_t count, const std::function<void(std::size_t)>& task) {
    while (count > 0) task(--count);
  };
  EXPECT_EQ(paths(received("/in", {.parallel = backwards})), paths(received("/in")));
}

TEST_F(Build, SegmentsHoldTheFilesEndToEndAndEveryHolderCanMakeTheirBlobsAndLists) {
  Bytes stream;
  for (int i = 0; i < 6; ++i) {
    const Bytes content = i < 3 ? noise(200'000 + i, i) : records(200'000, i);
    disk.put(fmt::format("/in/{}", i), content);
    Writer(stream).raw(content);
  }
  const Index index = received("/in");
  Bytes joined;
  for (std::uint32_t i = 0; i < index.segments.size(); ++i) {
    const Segment& segment = index.segments[i];
    const SharedBytes blob = pack(segment, must(read_segment(disk, "/in", index, i)));
    ASSERT_TRUE(blob && segment.blob.matches(*blob));
    const SharedBytes plain = must(unpack(segment, blob));
    EXPECT_TRUE(segment.chunk_list.matches(make_chunk_list(segment, *plain, *blob)));
    Writer(joined).raw(*plain);
  }
  EXPECT_EQ(joined, stream);
  EXPECT_FALSE(index.segments.front().packed());
  EXPECT_LT(index.segments.back().blob.bytes, index.segments.back().plain.bytes / 2);
  EXPECT_TRUE(packs_alike(index));
}

TEST_F(Build, AHolderThatPacksDifferentlyServesNothingWrong) {
  disk.put("/in", records(100'000, 1));
  Index index = received("/in");
  Segment& segment = index.segments.at(0);
  const SharedBytes plain = must(read_segment(disk, "/in", index, 0));
  Bytes other;
  append_frame(other, *plain);
  segment.blob = BlobRef::of(other);
  ++index.packer;
  EXPECT_FALSE(packs_alike(index));
  EXPECT_EQ(pack(segment, plain), nullptr);
  EXPECT_EQ(*must(unpack(segment, std::make_shared<const Bytes>(other))), *plain);
  segment.plain.hash[0] ^= 1;
  EXPECT_FALSE(unpack(segment, std::make_shared<const Bytes>(other)));
}

TEST_F(Build, ThreadsAndBatchesDoNotChangeTheContentHash) {
  disk.put("/in/large", noise(35 << 20, 1));
  for (int i = 0; i < 600; ++i) disk.put(fmt::format("/in/small/{}", i), records(100, i));
  const Built alone = must(build_version(disk, "/in"));
  EXPECT_EQ(must(build_version(disk, "/in", {.parallel = on_three_threads})).head.root, alone.head.root);
  for (std::uint32_t i = 0; i < alone.index.segments.size(); ++i)
    EXPECT_TRUE(read_segment(disk, "/in", alone.index, i));
}

TEST_F(Build, CarriesOddNamesByteForByte) {
  const std::vector<std::string> names{"-rf",        "<script>",  "Readme", "a\nb",    "a\\b ",
                                       "cafe\u0301", "caf\u00e9", "readme", "\xff\xfe"};
  for (const std::string& name : names) disk.put("/in/" + name, as_bytes(name));
  EXPECT_THAT(paths(received("/in")), testing::ElementsAreArray([&] {
                std::vector<std::string> all = names;
                all.insert(all.begin(), "");
                return all;
              }()));
}

TEST_F(Build, CarriesEmptyThingsModesAndLinks) {
  must(disk::make_folders(disk, "/in"));
  EXPECT_THAT(paths(received("/in")), ElementsAre(""));
  must(disk::make_folders(disk, "/in/empty"));
  disk.put("/in/run", {}, 0755);
  must(disk.make_link("/in/loop", "loop"));
  must(disk.make_link("/in/top", "."));
  const Index index = received("/in");
  EXPECT_THAT(paths(index), ElementsAre("", "empty", "loop", "run", "top"));
  EXPECT_THAT(index.segments, ElementsAre());
  EXPECT_EQ(index.tree.target(2), "loop");
  EXPECT_TRUE(index.tree.entries()[3].executable);
  EXPECT_EQ(received("/in/run").tree.entries().at(0).kind, Entry::Kind::file);
}

TEST_F(Build, RefusesALinkThatLeadsOutByName) {
  disk.put("/secret", noise(10, 1));
  disk.put("/in/a/x", {});
  must(disk.make_link("/in/a/key", "../../secret"));
  EXPECT_THAT(build_version(disk, "/in"), FailsWith("\"a/key\" is a symbolic link"));
  EXPECT_EQ(disk.counts().bytes_read, 0);
}

TEST_F(Build, NeverReadsThroughAFolderThatBecameALink) {
  disk.put("/in/a/x", noise(10, 1));
  const Index index = received("/in");
  must(disk.rename("/in/a", "/elsewhere"));
  must(disk.make_link("/in/a", "/elsewhere"));
  EXPECT_FALSE(read_segment(disk, "/in", index, 0));
}

TEST_F(Build, FailsAndNamesTheFileIfItsInputChanges) {
  for (const char* name : {"/in/a", "/in/b", "/in/c"}) disk.put(name, noise(1000, 1));
  EXPECT_THAT(build_during([&] { disk.edit("/in/b", 5, Bytes{1, 2}, true); }), FailsWith("\"/in/b\" changed"));
  EXPECT_THAT(build_during([&] { disk.put("/in/bb", {}); }), FailsWith("\"/in/bb\" changed"));
  EXPECT_THAT(build_during([&] { must(disk.remove("/in/bb")); }), FailsWith("\"/in/bb\" changed"));
  EXPECT_THAT(build_during([&] { must(disk.remove("/in/c")); }), FailsWith("\"/in/c\" changed"));
  // Within one tick of the file system's clock, no time moves.
  EXPECT_THAT(build_during([&] { disk.flip("/in/a", 7); }), FailsWith("\"/in/a\" differs"));
}

TEST_F(Build, ADamagedSegmentNamesTheOneFileAtFault) {
  for (int i = 0; i < 50; ++i) disk.put(fmt::format("/in/{}", i), noise(100, i));
  const Index index = received("/in");
  disk.flip("/in/33", 50);
  EXPECT_THAT(read_segment(disk, "/in", index, 0), FailsWith("\"/in/33\" differs"));
}

TEST_F(Build, SmallGeometriesGetSegmentsThatFit) {
  disk.put("/in", noise(100'000, 1));
  const code::Geometry geometry{.symbol_bytes = 16, .own = 4, .borrowed = 1};
  for (const Segment& segment : received("/in", {.geometry = geometry, .segment_groups = 99}).segments) {
    EXPECT_LE(segment.blob.bytes, geometry.segment_bytes_max());
  }
}

}  // namespace
}  // namespace kestrel::bundle
