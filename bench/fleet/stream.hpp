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

inline void generate(std::uint64_t place, std::span<char> out) {
  std::uint64_t n = place / kWordBytes, word = word_at(n++) >> place % kWordBytes * 8;
  std::size_t done = std::min<std::size_t>(out.size(), kWordBytes - place % kWordBytes);
  std::memcpy(out.data(), &word, done);
  for (; out.size() - done >= kWordBytes; done += kWordBytes) {
    word = word_at(n++);
    std::memcpy(&out[done], &word, kWordBytes);
  }
  word = word_at(n);
  std::memcpy(out.data() + done, &word, out.size() - done);
}

}  // namespace stream
