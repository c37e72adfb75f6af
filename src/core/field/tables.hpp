// Multiplication by each element, in the forms that the kernels need. Private to this folder.
#pragma once

#include "core/field/field.hpp"

namespace kestrel::field {

// Plain arrays, for the reason given in kernel_template.hpp.
// NOLINTBEGIN(*-avoid-c-arrays)
struct Tables {
  alignas(64) std::uint8_t nibbles[256][2][16];  // the products with each low nibble, then with each high one
  std::uint64_t affine[256];                     // the 8 x 8 bit matrix, as GF2P8AFFINEQB reads it
  std::uint8_t inverse[256];
};
// NOLINTEND(*-avoid-c-arrays)

extern const Tables kTables;

extern const Kernel kScalar;
extern const Kernel kSsse3;
extern const Kernel kAvx2;
extern const Kernel kGfni128;
extern const Kernel kGfni256;
extern const Kernel kGfni512;
extern const Kernel kNeon;

}  // namespace kestrel::field
