#ifdef __x86_64__
#include "core/field/lanes_x86.hpp"

namespace kestrel::field {
constexpr Kernel kGfni512 = make_kernel<Lane512, Lane256, Lane128, ByteLane>("gfni512");
}  // namespace kestrel::field
#endif
