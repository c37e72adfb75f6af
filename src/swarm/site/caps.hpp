// The operator's limits on this peer's traffic, from which the traffic inside its site may be exempt.
#pragma once

#include "net/rate/path.hpp"

namespace kestrel::site {

struct Caps {
  double up = rate::kUnlimited, down = rate::kUnlimited;  // bytes a second
  bool exempt_site = false;

  [[nodiscard]] bool apply(bool near) const { return !(near && exempt_site); }
  // A label, or a short round trip long ago, can make a member of a peer that lies beyond the metered link.
  [[nodiscard]] bool apply(Time now, bool near, const rate::Path& path) const {
    return apply(near) || !path.is_local(now);
  }
};

}  // namespace kestrel::site
