#include "core/base/bitmap.hpp"

#include <gtest/gtest.h>

#include <set>

namespace kestrel {
namespace {

TEST(Bitmap, SetsARangeAsItWouldEachMember) {
  Bitmap fast(200), slow(200);
  Random random(1);
  for (int round = 0; round < 1000; ++round) {
    const std::uint32_t first = random.below(200), end = first + random.below(201 - first);
    fast.set_range(first, end, round % 2 == 0);
    for (std::uint32_t i = first; i < end; ++i) slow.set(i, round % 2 == 0);
    ASSERT_EQ(fast, slow);
  }
}

TEST(Bitmap, DrawsEveryMemberWithinTheSpanAndNoOther) {
  Bitmap set(200);
  for (const std::uint32_t member : {70, 71, 130, 199}) set.set(member);
  Random random(1);
  std::set<std::uint32_t> all, early;
  for (int round = 0; round < 2000; ++round) {
    all.insert(set.draw(true, random));
    early.insert(set.draw(true, random, 60));
  }
  EXPECT_EQ(all, (std::set<std::uint32_t>{70, 71, 130, 199}));
  EXPECT_EQ(early, (std::set<std::uint32_t>{70, 71}));
}

// Makes the same random change to both: often a long one, so that whole blocks fill and empty.
void change(Bitmap& set, std::vector<bool>& plain, Random& random) {
  const std::uint32_t size = set.size(), first = random.chance(0.2) ? 0 : random.below(size);
  const std::uint32_t end = std::min<std::uint64_t>(size, first + random.below(random.chance(0.5) ? 130 : 2 * size));
  const bool value = random.chance(0.5);
  set.set_range(first, end, value);
  std::fill(plain.begin() + first, plain.begin() + end, value);
}

TEST(Bitmap, AgreesWithAPlainListAcrossItsBlocks) {
  Random random(1);
  for (const std::uint32_t size : {1, 64, 16'384, 16'385, 50'001}) {
    Bitmap set(size), other(size);
    std::vector<bool> plain(size), other_plain(size);
    for (int round = 0; round < 200; ++round) {
      change(set, plain, random);
      change(other, other_plain, random);
      Bitmap one_by_one(size);
      for (std::uint32_t i = 0; i < size; ++i) one_by_one.set(i, plain[i]);
      ASSERT_EQ(set, one_by_one);
      ASSERT_EQ(set.count(), std::count(plain.begin(), plain.end(), true));
      const std::uint32_t from = random.below(size);
      ASSERT_EQ(set.test(from), plain[from]);
      ASSERT_FALSE(set.test(size));
      for (const bool value : {false, true})
        ASSERT_EQ(set.find(value, from), std::find(plain.begin() + from, plain.end(), value) - plain.begin());
      ASSERT_EQ(set.find_difference(other, from),
                std::mismatch(plain.begin() + from, plain.end(), other_plain.begin() + from).first - plain.begin());
    }
  }
}

// A peer keeps six or seven of these for each neighbour and version.
TEST(Bitmap, TakesLittleMemoryForTheLargestBundleAllTheWayThroughItsTransfer) {
  constexpr std::uint32_t kSize = 8'000'000, kWindow = 1000;
  Bitmap held(kSize);
  Random random(1);
  for (std::uint32_t front = 0; front < kSize; front += kWindow) {
    for (int i = 0; i < 10; ++i) held.set(front + random.below(kWindow));
    ASSERT_LE(held.memory_bytes(), 20'000);
    held.set_range(front, front + kWindow, true);
  }
  EXPECT_TRUE(held.all());
}

}  // namespace
}  // namespace kestrel
