// How often news may cause a look at all bundles. News comes for each bundle, so without this the cost would be
// squared.
#pragma once

#include "core/base/time.hpp"

namespace kestrel {

// The least time between two such looks. It is zero for a few bundles, and 250 ms for a thousand.
constexpr Duration spacing_of_looks(std::size_t bundles) {
  constexpr std::size_t kFewMax = 16;
  return static_cast<int>(bundles / kFewMax) * 4ms;
}

}  // namespace kestrel
