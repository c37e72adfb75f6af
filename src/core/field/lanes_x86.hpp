// The lanes of x86-64. A kernel's file sees those that its compiler flags allow.
#pragma once

#include <immintrin.h>

#include "core/field/kernel_template.hpp"

// NOLINTBEGIN(cert-dcl59-cpp, google-build-namespaces, portability-simd-intrinsics)
namespace kestrel::field {
namespace {

// With GFNI a product is one bit-matrix instruction. Without, it is a table lookup for each nibble.
struct Lane128 {
  using Vector = __m128i;
  static constexpr std::size_t kRows = 4, kVectors = 2;
  static Vector load(const std::uint8_t* from) { return _mm_loadu_si128(reinterpret_cast<const Vector*>(from)); }
  static void store(std::uint8_t* to, Vector value) { _mm_storeu_si128(reinterpret_cast<Vector*>(to), value); }
  static Vector times(std::uint8_t factor, Vector value) {
#ifdef __GFNI__
    return _mm_gf2p8affine_epi64_epi8(value, _mm_set1_epi64x(static_cast<std::int64_t>(kTables.affine[factor])), 0);
#else
    const Vector mask = _mm_set1_epi8(15);
    return _mm_shuffle_epi8(load(kTables.nibbles[factor][0]), value & mask) ^
           _mm_shuffle_epi8(load(kTables.nibbles[factor][1]), _mm_srli_epi64(value, 4) & mask);
#endif
  }
};

#ifdef __AVX2__
struct Lane256 {
  using Vector = __m256i;
  static constexpr std::size_t kRows = 4, kVectors = 2;
  static Vector load(const std::uint8_t* from) { return _mm256_loadu_si256(reinterpret_cast<const Vector*>(from)); }
  static void store(std::uint8_t* to, Vector value) { _mm256_storeu_si256(reinterpret_cast<Vector*>(to), value); }
  static Vector times(std::uint8_t factor, Vector value) {
#ifdef __GFNI__
    const Vector matrix = _mm256_set1_epi64x(static_cast<std::int64_t>(kTables.affine[factor]));
    return _mm256_gf2p8affine_epi64_epi8(value, matrix, 0);
#else
    const Vector mask = _mm256_set1_epi8(15);
    const Vector low = _mm256_broadcastsi128_si256(Lane128::load(kTables.nibbles[factor][0]));
    const Vector high = _mm256_broadcastsi128_si256(Lane128::load(kTables.nibbles[factor][1]));
    return _mm256_shuffle_epi8(low, value & mask) ^ _mm256_shuffle_epi8(high, _mm256_srli_epi64(value, 4) & mask);
#endif
  }
};
#endif

#if defined(__AVX512BW__) && defined(__GFNI__)
struct Lane512 {
  using Vector = __m512i;
  static constexpr std::size_t kRows = 8, kVectors = 3;
  static Vector load(const std::uint8_t* from) { return _mm512_loadu_si512(from); }
  static void store(std::uint8_t* to, Vector value) { _mm512_storeu_si512(to, value); }
  static Vector times(std::uint8_t factor, Vector value) {
    const Vector matrix = _mm512_set1_epi64(static_cast<std::int64_t>(kTables.affine[factor]));
    return _mm512_gf2p8affine_epi64_epi8(value, matrix, 0);
  }
};
#endif

}  // namespace
}  // namespace kestrel::field
// NOLINTEND(cert-dcl59-cpp, google-build-namespaces, portability-simd-intrinsics)
