#include "core/code/packet.hpp"

#include <bit>
#include <cstring>

#include "core/base/random.hpp"

namespace kestrel::code {
namespace {

// Never zero, so that a mix always helps a peer that lacks just one of its members.
constexpr std::uint64_t zero_bytes_to_one(std::uint64_t word) {
  constexpr std::uint64_t kOnes = 0x0101010101010101, kLowBits = 0x7f * kOnes;
  return word | (~(((word & kLowBits) + kLowBits) | word) >> 7 & kOnes);
}

}  // namespace

void coefficients_from_seed(std::uint64_t seed, ByteSpan coefficients) {
  static_assert(std::endian::native == std::endian::little);
  // Mixing first keeps two seeds that differ by the generator's step from giving one row and its shift.
  Random random(Random::mix(seed));
  std::uint64_t word = 0;
  for (; coefficients.size() >= sizeof word; coefficients = coefficients.subspan(sizeof word)) {
    word = zero_bytes_to_one(random.next());
    std::memcpy(coefficients.data(), &word, sizeof word);
  }
  if (coefficients.empty()) return;
  word = zero_bytes_to_one(random.next());
  std::memcpy(coefficients.data(), &word, coefficients.size());
}

}  // namespace kestrel::code
