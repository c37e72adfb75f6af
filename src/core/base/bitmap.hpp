// A fixed-size set of small integers. Long stretches that are all in it, or all out of it, take next to no memory.
#pragma once

#include <algorithm>
#include <bit>
#include <cassert>
#include <cstdint>
#include <vector>

#include "core/base/random.hpp"

namespace kestrel {

class Bitmap {
 public:
  Bitmap() = default;
  explicit Bitmap(std::uint32_t size) : size_(size), blocks_((std::size_t{size} + kBlockBits - 1) / kBlockBits) {}

  [[nodiscard]] std::uint32_t size() const { return size_; }
  [[nodiscard]] std::uint32_t count() const { return count_; }
  [[nodiscard]] bool all() const { return count_ == size_; }
  // False beyond the size.
  [[nodiscard]] bool test(std::uint32_t i) const { return (word(i / 64) >> (i % 64) & 1) != 0; }
  // Members 64 * i and up. Zero beyond the size.
  [[nodiscard]] std::uint64_t word(std::size_t i) const {
    if (i * 64 >= size_) return 0;
    const Block& block = blocks_[i / kBlockWords];
    if (!block.words.empty()) return block.words[i % kBlockWords];
    return block.count == 0 ? 0 : low_bits(size_ - i * 64);
  }
  [[nodiscard]] std::size_t memory_bytes() const;

  // Returns whether that changed anything. Requires i < size().
  bool set(std::uint32_t i, bool value = true) {
    if (test(i) == value) return false;
    set_range(i, i + 1, value);
    return true;
  }
  // Requires end <= size().
  void set_range(std::uint32_t first, std::uint32_t end, bool value);

  // The first index at or after `from` whose membership is `value`, or size().
  [[nodiscard]] std::uint32_t find(bool value, std::uint32_t from = 0) const;
  // The first index at or after `from` that is in only one of the two, or size(). Requires equal sizes.
  [[nodiscard]] std::uint32_t find_difference(const Bitmap& other, std::uint32_t from = 0) const;
  // A random index whose membership is `value`, less than `span` past the first such. Requires that there is one.
  // Those after long gaps are the likelier.
  std::uint32_t draw(bool value, Random& random, std::uint32_t span = UINT32_MAX) const;

  bool operator==(const Bitmap&) const = default;

 private:
  static constexpr std::uint32_t kBlockWords = 256, kBlockBits = 64 * kBlockWords;

  struct Block {
    std::uint32_t count = 0;
    std::vector<std::uint64_t> words;  // empty if, and only if, the block has no members or all of them

    bool operator==(const Block&) const = default;
  };

  // `count` must be positive, and may be over 64.
  static constexpr std::uint64_t low_bits(std::size_t count) {
    return ~std::uint64_t{0} >> (64 - std::min<std::size_t>(64, count));
  }
  // Changes the part of a range that lies in one block.
  void set_in_block(std::uint32_t first, std::uint32_t end, bool value);
  // The first bit of `word_at` that is set, at or after `from`, passing over the blocks that `skips` selects.
  template <class Skips, class WordAt>
  std::uint32_t scan(std::uint32_t from, Skips skips, WordAt word_at) const;

  std::uint32_t size_ = 0, count_ = 0;
  std::vector<Block> blocks_;
};

}  // namespace kestrel
