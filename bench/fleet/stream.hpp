// The endless stream from which test bundles are cut. It does not compress, and any 16 bytes of it say where they lie.
#pragma once

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <span>

namespace stream {

constexpr std::uint64_t kWordBytes = 8, kFirst = 0xbf58476d1ce4e5b9, kSecond = 0x94d049bb133111eb;

constexpr std::uint64_t inverse(std::uint64_t odd) {
  std::uint64_t result = odd;
  for (int step = 0; step < 5; ++step) result *= 2 - odd * result;
  return result;
}

constexpr std::uint64_t fold(std::uint64_t word) { return word ^ word >> 32; }
constexpr std::uint64_t word_at(std::uint64_t n) { return fold(fold(n * kFirst) * kSecond); }
constexpr std::uint64_t number_of(std::uint64_t word) { return fold(fold(word) * inverse(kSecond)) * inverse(kFirst); }
static_assert(number_of(word_at(0x123456789abc)) == 0x123456789abc);

#if defined(__x86_64__) && !defined(__clang__)
[[gnu::target_clones("arch=x86-64-v4", "avx2", "default")]]
#endif
inline void
write_words(std::uint64_t first, std::size_t count, char* out) {
  for (std::uint64_t i = 0, product = first * kFirst; i < count; ++i, product += kFirst) {
    const std::uint64_t word = fold(fold(product) * kSecond);  // word_at(first + i)
    std::memcpy(out + i * kWordBytes, &word, kWordBytes);
  }
}

inline void generate(std::uint64_t place, std::span<char> out) {
  std::uint64_t n = place / kWordBytes, word = word_at(n++) >> place % kWordBytes * 8;
  std::size_t done = std::min<std::size_t>(out.size(), kWordBytes - place % kWordBytes);
  std::memcpy(out.data(), &word, done);
  const std::size_t count = (out.size() - done) / kWordBytes;
  write_words(n, count, out.data() + done);
  done += count * kWordBytes;
  word = word_at(n + count);
  std::memcpy(out.data() + done, &word, out.size() - done);
}

}  // namespace stream
