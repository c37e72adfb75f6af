#include "code/packet.hpp"

#include "base/random.hpp"

namespace kestrel::code {

void coefficients_from_seed(std::uint64_t seed, ByteSpan coefficients) {
  // Mixing first keeps two seeds that differ by the generator's step from giving one row and its shift.
  Random random(Random::mix(seed));
  std::uint64_t word = 0;
  for (std::size_t i = 0; i < coefficients.size(); ++i, word >>= 8) {
    if (i % 8 == 0) word = random.next();
    // Never zero, so that a mix always helps a peer that lacks just one of its members.
    coefficients[i] = std::max<std::uint8_t>(static_cast<std::uint8_t>(word), 1);
  }
}

}  // namespace kestrel::code
