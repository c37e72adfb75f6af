#ifdef __x86_64__
#include "core/field/lanes_x86.hpp"

namespace kestrel::field {
constexpr Kernel kGfni128 = make_kernel<Lane128, ByteLane>("gfni128");
}  // namespace kestrel::field
#endif
