#ifdef __aarch64__
#include <arm_neon.h>

#include "core/field/kernel_template.hpp"

namespace kestrel::field {
namespace {

struct NeonLane {
  using Vector = uint8x16_t;
  static constexpr std::size_t kRows = 4, kVectors = 3;
  static Vector load(const std::uint8_t* from) { return vld1q_u8(from); }
  static void store(std::uint8_t* to, Vector value) { vst1q_u8(to, value); }
  static Vector times(std::uint8_t factor, Vector value) {
    return vqtbl1q_u8(load(kTables.nibbles[factor][0]), value & vdupq_n_u8(15)) ^
           vqtbl1q_u8(load(kTables.nibbles[factor][1]), vshrq_n_u8(value, 4));
  }
};

}  // namespace

constexpr Kernel kNeon = make_kernel<NeonLane, ByteLane>("neon");

}  // namespace kestrel::field
#endif
