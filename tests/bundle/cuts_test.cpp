#include "bundle/cuts.hpp"

#include <set>

#include "tests/bundle/samples.hpp"

namespace kestrel::bundle {
namespace {

constexpr std::size_t kTarget = 150'000;

TEST(Cuts, ChunksKeepToTheirSizes) {
  const Bytes bytes = noise(4 << 20, 1);
  const std::vector<ByteView> chunks = cut_all(bytes);
  for (const ByteView chunk : std::span(chunks).first(chunks.size() - 1)) {
    EXPECT_GT(chunk.size(), kChunkRule.min);
    EXPECT_LE(chunk.size(), kChunkRule.max);
  }
  EXPECT_NEAR(static_cast<double>(bytes.size()) / chunks.size(), kChunkRule.normal, kChunkRule.normal / 3.0);
  EXPECT_EQ(first_cut(Bytes(1 << 20)), kChunkRule.max);
}

// These lengths come from a separate reading of docs/internals/formats/index.md. Holders can serve lists of chunks and
// packed segments only while they cut as the publisher did.
TEST(Cuts, ChunksAreThoseOfTheFormat) {
  const Bytes bytes = noise(30'000, 1);
  std::vector<std::size_t> lengths;
  for (const ByteView chunk : cut_chunks(bytes, {})) lengths.push_back(chunk.size());
  EXPECT_THAT(lengths, testing::ElementsAre(4531, 3097, 3308, 4363, 1696, 3171, 3840, 2299, 3671, 24));
  EXPECT_EQ(cut_chunks(bytes, {10, 20}).at(1).size(), 10);
}

TEST(Cuts, SegmentsAreWholeChunksNearTheTarget) {
  for (const Bytes& bytes : {noise(4 << 20, 2), Bytes(4 << 20)}) {
    std::set<const std::uint8_t*> chunk_starts;
    for (const ByteView chunk : cut_all(bytes)) chunk_starts.insert(chunk.data());
    const std::vector<ByteView> segments = cut_segments(bytes, kTarget, true);
    for (const ByteView& segment : segments) {
      EXPECT_TRUE(chunk_starts.contains(segment.data()));
      EXPECT_LE(segment.size(), segment_bytes_max(kTarget));
      EXPECT_GE(segment.size(), &segment == &segments.back() ? 1 : segment_bytes_min(kTarget));
    }
  }
}

TEST(Cuts, SegmentsFallBackIntoStepAfterAnInsertion) {
  const Bytes before = noise(6 << 20, 3);
  std::set<BlobRef> known;
  for (const ByteView segment : cut_segments(before, kTarget, true)) known.insert(BlobRef::of(segment));
  constexpr std::size_t kTries = 20;
  std::size_t changed = 0;
  for (std::size_t i = 0; i < kTries; ++i) {
    const Bytes after = inserted(before, 50'000 * i, noise(1 + 9'000 * i, i));
    for (const ByteView segment : cut_segments(after, kTarget, true)) changed += !known.contains(BlobRef::of(segment));
  }
  EXPECT_LE(changed, 4 * kTries);
}

TEST(Cuts, ATargetSmallerThanAChunkStillHolds) {
  const Bytes bytes = noise(50'000, 4);
  for (const ByteView segment : cut_segments(bytes, 365, true)) EXPECT_LE(segment.size(), segment_bytes_max(365));
}

TEST(SegmentTarget, GrowsWithTheBundleAndIsKeptUnlessTheSizeChangesALot) {
  const auto target = [](std::uint64_t mib, std::uint32_t previous) { return segment_target(mib << 20, {}, previous); };
  EXPECT_LT(target(1, 0), target(50, 0));
  EXPECT_LT(target(50, 0), target(12'000, 0));
  EXPECT_LE(segment_bytes_max(target(1 << 20, 0)), code::Geometry{}.segment_bytes_max());
  EXPECT_EQ(target(60, target(50, 0)), target(50, 0));
  EXPECT_EQ(target(12'000, target(1, 0)), target(12'000, 0));
}

}  // namespace
}  // namespace kestrel::bundle
