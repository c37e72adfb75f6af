#include <blake3.h>

#include <cstdlib>

#include "core/crypto/hash.hpp"

// The library's choice of instructions. From the lowest, its bits are SSE2, SSSE3, SSE4.1, AVX, AVX2 and AVX-512's.
extern "C" unsigned g_cpu_features, get_cpu_features();  // NOLINT(*-avoid-non-const-global-variables)

namespace kestrel::crypto {

Hash blake3(ByteView bytes) {
  // Left to itself, it might choose on several threads at once.
  [[maybe_unused]] static const unsigned features = [] {
    const char* mask = std::getenv("KESTREL_HASH_FEATURES");  // NOLINT(concurrency-mt-unsafe): nothing sets it
    return g_cpu_features = get_cpu_features() & (mask != nullptr ? std::strtoul(mask, nullptr, 0) : ~0U);
  }();
  blake3_hasher hasher;
  blake3_hasher_init(&hasher);
  blake3_hasher_update(&hasher, bytes.data(), bytes.size());
  Hash hash{};
  blake3_hasher_finalize(&hasher, hash.data(), hash.size());
  return hash;
}

}  // namespace kestrel::crypto
