// The row operations, written once over a "lane": one register's width of bytes, with its load, store and multiply.
//
// Each kernel's file is compiled for its own instruction set. So all of this has internal linkage and calls nothing
// from the standard library: the linker must never pick one kernel's copy of a function for another processor.
#pragma once

#include "core/field/tables.hpp"

// NOLINTBEGIN(*-avoid-c-arrays, cert-dcl59-cpp, google-build-namespaces, misc-definitions-in-headers)
namespace kestrel::field {
namespace {

// A tile of kRows targets by kVectors registers stays in registers while every source passes through it.
struct ByteLane {
  using Vector = std::uint8_t;
  static constexpr std::size_t kRows = 4, kVectors = 1;
  static Vector load(const std::uint8_t* from) { return *from; }
  static void store(std::uint8_t* to, Vector value) { *to = value; }
  static Vector times(std::uint8_t factor, Vector value) {
    return kTables.nibbles[factor][0][value & 15] ^ kTables.nibbles[factor][1][value >> 4];
  }
};

// A tile reads from dozens of sources at once, more streams than a processor follows by itself. Asking for bytes
// past a source's end is harmless.
template <std::size_t Count>
[[gnu::always_inline]] inline void prefetch(const std::uint8_t* at) {
  constexpr std::size_t kAheadBytes = Count > 96 ? 2 * Count : 192;
  const std::uintptr_t ahead = reinterpret_cast<std::uintptr_t>(at) + kAheadBytes;
  for (std::size_t i = 0; i < Count; i += kLineBytes)
    __builtin_prefetch(reinterpret_cast<const void*>(ahead + i), 0, 2);
}

template <class Lane, std::size_t Rows, std::size_t Vectors>
[[gnu::always_inline]] inline void multiply_tile(const Product& job, std::size_t first_row, std::size_t offset) {
  using Vector = typename Lane::Vector;
  const std::size_t count = job.source_count;
  const std::uint8_t* factors = job.factors + first_row * count;
  Vector sums[Rows][Vectors] = {};
  for (std::size_t s = 0; s < count; ++s) {
    if (Vectors > 1 && first_row == 0) prefetch<Vectors * sizeof(Vector)>(job.sources[s] + offset);
    Vector source[Vectors];
#pragma GCC unroll 8
    for (std::size_t v = 0; v < Vectors; ++v) source[v] = Lane::load(job.sources[s] + offset + v * sizeof(Vector));
#pragma GCC unroll 8
    for (std::size_t r = 0; r < Rows; ++r) {
#pragma GCC unroll 8
      for (std::size_t v = 0; v < Vectors; ++v) sums[r][v] ^= Lane::times(factors[r * count + s], source[v]);
    }
  }
  const bool accumulate = job.accumulate;
#pragma GCC unroll 8
  for (std::size_t r = 0; r < Rows; ++r) {
    std::uint8_t* target = job.targets[first_row + r] + offset;
#pragma GCC unroll 8
    for (std::size_t v = 0; v < Vectors; ++v, target += sizeof(Vector)) {
      Lane::store(target, accumulate ? sums[r][v] ^ Lane::load(target) : sums[r][v]);
    }
  }
}

// Covers the bytes from `offset` on with the widest lane that fits, and leaves the rest to the narrower ones.
template <std::size_t Rows, class Lane, class... Narrower>
void multiply_band(const Product& job, std::size_t first_row, std::size_t offset) {
  constexpr std::size_t kWidth = sizeof(typename Lane::Vector);
  for (; offset + Lane::kVectors * kWidth <= job.length; offset += Lane::kVectors * kWidth) {
    multiply_tile<Lane, Rows, Lane::kVectors>(job, first_row, offset);
  }
  for (; offset + kWidth <= job.length; offset += kWidth) multiply_tile<Lane, Rows, 1>(job, first_row, offset);
  if constexpr (sizeof...(Narrower) > 0) {
    if (offset == job.length) return;
    // Writing some bytes a second time is harmless, and cheaper than narrower lanes.
    if (!job.accumulate && job.length >= kWidth) {
      multiply_tile<Lane, Rows, 1>(job, first_row, job.length - kWidth);
    } else {
      multiply_band<Rows, Narrower...>(job, first_row, offset);
    }
  }
}

// Each band reads all sources, so there are as few as can be, and of nearly equal height.
template <std::size_t Rows, class... Lanes>
void multiply_rows(const Product& job, std::size_t first_row) {
  for (std::size_t left = job.target_count - first_row; left > (left + Rows - 1) / Rows * (Rows - 1); left -= Rows) {
    multiply_band<Rows, Lanes...>(job, first_row, 0);
    first_row += Rows;
  }
  if constexpr (Rows > 1) multiply_rows<Rows - 1, Lanes...>(job, first_row);
}

// A strip of the pivot, of `vectors` registers, goes down the rows.
template <class Lane, std::size_t Vectors>
[[gnu::always_inline]] inline void eliminate_strip(const Elimination& job, std::size_t offset, std::size_t vectors) {
  if constexpr (Vectors > 1) {
    if (vectors < Vectors) return eliminate_strip<Lane, Vectors - 1>(job, offset, vectors);
  }
  constexpr std::size_t kWidth = sizeof(typename Lane::Vector);
  typename Lane::Vector pivot[Vectors];
  for (std::size_t v = 0; v < Vectors; ++v)
    pivot[v] = Lane::times(job.scale, Lane::load(job.pivot + offset + v * kWidth));
  const std::size_t length = job.length, column = job.column;
  for (std::uint8_t *row = job.rows, *const end = row + job.count * length; row != end; row += length) {
    const std::uint8_t factor = row[column];
    typename Lane::Vector sums[Vectors];
    for (std::size_t v = 0; v < Vectors; ++v)
      sums[v] = Lane::load(row + offset + v * kWidth) ^ Lane::times(factor, pivot[v]);
    for (std::size_t v = 0; v < Vectors; ++v) Lane::store(row + offset + v * kWidth, sums[v]);
  }
}

// The strip that holds the factors goes last.
template <class Lane, class... Narrower>
void eliminate_rows(const Elimination& job) {
  constexpr std::size_t kWidth = sizeof(typename Lane::Vector), kVectors = 4, kStrip = kVectors * kWidth;
  if constexpr (sizeof...(Narrower) > 0) {
    if (job.length % kWidth != 0) return eliminate_rows<Narrower...>(job);
  }
  const std::size_t last = job.column / kStrip * kStrip;
  std::size_t offset = last;
  do {
    offset = offset + kStrip < job.length ? offset + kStrip : 0;
    eliminate_strip<Lane, kVectors>(job, offset, (job.length - offset) / kWidth);
  } while (offset != last);
}

// The lanes go from widest to narrowest.
template <class Widest, class... Narrower>
constexpr Kernel make_kernel(const char* name) {
  return {name, [](const Product& job) { multiply_rows<Widest::kRows, Widest, Narrower...>(job, 0); },
          eliminate_rows<Widest, Narrower...>};
}

}  // namespace
}  // namespace kestrel::field
// NOLINTEND(*-avoid-c-arrays, cert-dcl59-cpp, google-build-namespaces, misc-definitions-in-headers)
