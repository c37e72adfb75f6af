// GF(256) with the polynomial 0x11D, where adding is XOR: single elements, and whole rows on the fastest kernel.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

namespace kestrel::field {

[[nodiscard]] std::uint8_t times(std::uint8_t a, std::uint8_t b);
[[nodiscard]] std::uint8_t inverse(std::uint8_t a);  // requires a != 0

// Rows of such a length need registers of one width only.
constexpr std::size_t kLineBytes = 64;
constexpr std::size_t padded(std::size_t length) {
  const std::size_t unit = length <= kLineBytes / 2 ? kLineBytes / 4 : kLineBytes;
  return (length + unit - 1) / unit * unit;
}

// targets[t] = sum over s of factors[t * source_count + s] * sources[s]. No target may overlap a source.
struct Product {
  const std::uint8_t* factors = nullptr;
  const std::uint8_t* const* sources = nullptr;
  std::size_t source_count = 0;
  std::uint8_t* const* targets = nullptr;
  std::size_t target_count = 0;
  std::size_t length = 0;   // of every source and target
  bool accumulate = false;  // add to the targets rather than replace them
};

// row += row[column] * scale * pivot, for each of `count` rows that lie back to back. `pivot` is not one of them.
struct Elimination {
  std::uint8_t* rows = nullptr;
  std::size_t count = 0;
  std::size_t length = 0;
  std::size_t column = 0;
  const std::uint8_t* pivot = nullptr;
  std::uint8_t scale = 1;
};

// The row operations, built for one instruction set.
struct Kernel {
  const char* name;
  void (*multiply)(const Product&);
  void (*eliminate)(const Elimination&);
};

// Those that this processor can run, from "scalar" up to the fastest.
[[nodiscard]] std::vector<const Kernel*> kernels();
// The kernel called `name` in any letter case, or the fastest if this processor runs none of that name.
[[nodiscard]] const Kernel& choose_kernel(std::string_view name);
// The kernel in use: the choice for the environment variable KESTREL_KERNEL, made once.
[[nodiscard]] const Kernel& kernel();

using Sources = std::span<const std::uint8_t* const>;
using Targets = std::span<std::uint8_t* const>;

// The Product of these arguments. Several targets a call cost far less than one at a time.
inline void multiply(const std::uint8_t* factors, Sources sources, Targets targets, std::size_t length) {
  kernel().multiply({factors, sources.data(), sources.size(), targets.data(), targets.size(), length, false});
}
inline void multiply_add(const std::uint8_t* factors, Sources sources, Targets targets, std::size_t length) {
  kernel().multiply({factors, sources.data(), sources.size(), targets.data(), targets.size(), length, true});
}

}  // namespace kestrel::field
