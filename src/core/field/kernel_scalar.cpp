#include "core/field/kernel_template.hpp"

namespace kestrel::field {
constexpr Kernel kScalar = make_kernel<ByteLane>("scalar");
}  // namespace kestrel::field
