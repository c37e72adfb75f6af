// The operator's limits on this peer's traffic, from which the traffic inside its site may be exempt.
#pragma once

#include "rate/filters.hpp"

namespace kestrel::site {

struct Caps {
  double up = rate::kUnlimited, down = rate::kUnlimited;  // bytes a second
  bool exempt_site = false;

  [[nodiscard]] bool apply(bool near) const { return !(near && exempt_site); }
};

}  // namespace kestrel::site
