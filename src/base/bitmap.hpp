// A fixed-size set of small integers.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <vector>

#include "base/random.hpp"

namespace kestrel {

class Bitmap {
 public:
  Bitmap() = default;
  explicit Bitmap(std::uint32_t size) : size_(size), words_((std::size_t{size} + 63) / 64) {}

  [[nodiscard]] std::uint32_t size() const { return size_; }
  [[nodiscard]] std::uint32_t count() const { return count_; }
  [[nodiscard]] bool all() const { return count_ == size_; }
  // False beyond the size.
  [[nodiscard]] bool test(std::uint32_t i) const { return i < size_ && (words_[i / 64] >> (i % 64) & 1) != 0; }
  // Members 64 * i and up. Zero beyond the size.
  [[nodiscard]] std::uint64_t word(std::size_t i) const { return i < words_.size() ? words_[i] : 0; }

  // Returns whether that changed anything. Requires i < size().
  bool set(std::uint32_t i, bool value = true) {
    if (test(i) == value) return false;
    words_[i / 64] ^= std::uint64_t{1} << (i % 64);
    count_ = value ? count_ + 1 : count_ - 1;
    return true;
  }

  // Requires end <= size().
  void set_range(std::uint32_t first, std::uint32_t end, bool value) {
    for (std::uint32_t at = first; at < end; at = (at / 64 + 1) * 64) {
      const std::uint64_t mask = ~std::uint64_t{0} >> (64 - std::min(64U, end - at)) << (at % 64);
      std::uint64_t& bits = words_[at / 64];
      count_ -= std::popcount(bits);
      bits = value ? bits | mask : bits & ~mask;
      count_ += std::popcount(bits);
    }
  }

  // The first index at or after `from` whose membership is `value`, or size().
  [[nodiscard]] std::uint32_t find(bool value, std::uint32_t from = 0) const {
    for (std::uint32_t at = from; at < size_; at = (at / 64 + 1) * 64) {
      const std::uint64_t bits = (value ? words_[at / 64] : ~words_[at / 64]) >> (at % 64);
      if (bits != 0) return std::min(size_, at + static_cast<std::uint32_t>(std::countr_zero(bits)));
    }
    return size_;
  }

  // A random index whose membership is `value`, less than `span` past the first such. Requires that there is one.
  // Those after long gaps are the likelier.
  std::uint32_t draw(bool value, Random& random, std::uint32_t span = UINT32_MAX) const {
    const std::uint32_t first = find(value), end = first + std::min(span, size_ - first);
    const std::uint32_t found = find(value, first + static_cast<std::uint32_t>(random.below(end - first)));
    return found < end ? found : first;
  }

  bool operator==(const Bitmap&) const = default;

 private:
  std::uint32_t size_ = 0, count_ = 0;
  std::vector<std::uint64_t> words_;
};

}  // namespace kestrel
