#ifdef __x86_64__
#include "core/field/lanes_x86.hpp"

namespace kestrel::field {
constexpr Kernel kSsse3 = make_kernel<Lane128, ByteLane>("ssse3");
}  // namespace kestrel::field
#endif
