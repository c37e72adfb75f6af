#include "core/field/field.hpp"

#include <algorithm>
#include <cctype>
#include <cstdlib>

#include "core/field/tables.hpp"

namespace kestrel::field {
namespace {

constexpr unsigned kPolynomial = 0x11D;

constexpr unsigned doubled(unsigned a) { return (a << 1) ^ ((a & 0x80) != 0 ? kPolynomial : 0); }

constexpr void fill_products(Tables& tables, unsigned factor) {
  unsigned product = factor;  // factor * 2^bit
  for (unsigned bit = 0; bit < 8; ++bit, product = doubled(product)) {
    auto& half = tables.nibbles[factor][bit / 4];
    const unsigned step = 1U << (bit % 4);
    for (unsigned below = 0; below < step; ++below) half[step + below] = half[below] ^ product;
    for (unsigned out = 0; out < 8; ++out) {
      tables.affine[factor] |= std::uint64_t{(product >> out) & 1} << (8 * (7 - out) + bit);
    }
  }
}

constexpr Tables make_tables() {
  Tables tables{};
  for (unsigned factor = 0; factor < 256; ++factor) fill_products(tables, factor);
  // 2 generates the field, so doubling one element while halving its inverse visits every pair.
  for (unsigned i = 0, up = 1, down = 1; i < 255; ++i) {
    tables.inverse[up] = down;
    up = doubled(up);
    down = ((down & 1) != 0 ? down ^ kPolynomial : down) >> 1;
  }
  return tables;
}

}  // namespace

constexpr Tables kTables = make_tables();

std::uint8_t times(std::uint8_t a, std::uint8_t b) {
  return kTables.nibbles[a][0][b & 15] ^ kTables.nibbles[a][1][b >> 4];
}

std::uint8_t inverse(std::uint8_t a) { return kTables.inverse[a]; }

std::vector<const Kernel*> kernels() {
  std::vector<const Kernel*> usable{&kScalar};
#if defined(__x86_64__)
  __builtin_cpu_init();
  const bool ssse3 = __builtin_cpu_supports("ssse3");
  const bool avx2 = __builtin_cpu_supports("avx2");
  const bool avx512 = __builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("avx512vl");
  const bool gfni = __builtin_cpu_supports("gfni");
  if (ssse3) usable.push_back(&kSsse3);
  if (avx2) usable.push_back(&kAvx2);
  if (gfni && ssse3) usable.push_back(&kGfni128);
  if (gfni && avx2) usable.push_back(&kGfni256);
  if (gfni && avx512) usable.push_back(&kGfni512);
#elif defined(__aarch64__)
  usable.push_back(&kNeon);
#endif
  return usable;
}

const Kernel& choose_kernel(std::string_view name) {
  const std::vector<const Kernel*> usable = kernels();
  const auto lower = [](unsigned char letter) { return std::tolower(letter); };
  for (const Kernel* candidate : usable) {
    if (std::ranges::equal(name, std::string_view(candidate->name), {}, lower, lower)) return *candidate;
  }
  return *usable.back();
}

const Kernel& kernel() {
  static const Kernel* const chosen = [] {
    const char* name = std::getenv("KESTREL_KERNEL");  // NOLINT(concurrency-mt-unsafe): nothing sets it
    return &choose_kernel(name != nullptr ? name : "");
  }();
  return *chosen;
}

}  // namespace kestrel::field
