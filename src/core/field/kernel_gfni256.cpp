#ifdef __x86_64__
#include "core/field/lanes_x86.hpp"

namespace kestrel::field {
constexpr Kernel kGfni256 = make_kernel<Lane256, Lane128, ByteLane>("gfni256");
}  // namespace kestrel::field
#endif
