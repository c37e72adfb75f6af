#include "core/base/bitmap.hpp"

namespace kestrel {

std::size_t Bitmap::memory_bytes() const {
  std::size_t bytes = blocks_.capacity() * sizeof(Block);
  for (const Block& block : blocks_) bytes += block.words.capacity() * sizeof(std::uint64_t);
  return bytes;
}

void Bitmap::set_range(std::uint32_t first, std::uint32_t end, bool value) {
  assert(first <= end && end <= size_);
  while (first < end) {
    const std::uint32_t length = std::min(end - first, kBlockBits - first % kBlockBits);
    set_in_block(first, first + length, value);
    first += length;
  }
}

void Bitmap::set_in_block(std::uint32_t first, std::uint32_t end, bool value) {
  Block& block = blocks_[first / kBlockBits];
  const std::uint32_t start = first - first % kBlockBits, bits = std::min(kBlockBits, size_ - start);
  const std::uint32_t uniform = value ? bits : 0;
  if (block.count == uniform) return;
  count_ -= block.count;
  if (end - first == bits) {
    block.count = uniform;
  } else {
    if (block.words.empty()) {
      block.words.assign((bits + 63) / 64, value ? 0 : ~std::uint64_t{0});
      block.words.back() &= low_bits((bits - 1) % 64 + 1);
    }
    for (std::uint32_t at = first - start; at < end - start; at = (at / 64 + 1) * 64) {
      const std::uint64_t mask = low_bits(end - start - at) << (at % 64);
      std::uint64_t& members = block.words[at / 64];
      block.count -= std::popcount(members);
      members = value ? members | mask : members & ~mask;
      block.count += std::popcount(members);
    }
  }
  count_ += block.count;
  if (block.count == uniform) block.words = std::vector<std::uint64_t>();
}

template <class Skips, class WordAt>
std::uint32_t Bitmap::scan(std::uint32_t from, Skips skips, WordAt word_at) const {
  for (std::uint64_t at = from; at < size_;) {
    if (skips(at / kBlockBits)) {
      at = (at / kBlockBits + 1) * kBlockBits;
    } else if (const std::uint64_t bits = word_at(at / 64) >> (at % 64)) {
      return static_cast<std::uint32_t>(std::min<std::uint64_t>(size_, at + std::countr_zero(bits)));
    } else {
      at = (at / 64 + 1) * 64;
    }
  }
  return size_;
}

std::uint32_t Bitmap::find(bool value, std::uint32_t from) const {
  return scan(
      from, [&](std::size_t block) { return blocks_[block].count == (value ? 0 : kBlockBits); },
      [&](std::size_t i) { return value ? word(i) : ~word(i); });
}

std::uint32_t Bitmap::find_difference(const Bitmap& other, std::uint32_t from) const {
  assert(size_ == other.size_);
  return scan(
      from, [&](std::size_t block) { return blocks_[block].words.empty() && blocks_[block] == other.blocks_[block]; },
      [&](std::size_t i) { return word(i) ^ other.word(i); });
}

std::uint32_t Bitmap::draw(bool value, Random& random, std::uint32_t span) const {
  const std::uint32_t first = find(value), end = first + std::min(span, size_ - first);
  const std::uint32_t found = find(value, first + static_cast<std::uint32_t>(random.below(end - first)));
  return found < end ? found : first;
}

}  // namespace kestrel
