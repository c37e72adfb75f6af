// An assessment as JSON, for the page and for `kestrel fleet --json`. docs/monitoring.md lists the keys.
#pragma once

#include "console/history.hpp"

namespace kestrel::console {

// Which peers to list. The totals always cover them all.
struct Listing {
  std::size_t limit = SIZE_MAX, skip = 0;
  std::string search;  // part of a name, site, state or id, in any letter case
};

// One line, without its end. Bytes that are not UTF-8 become U+FFFD.
std::string to_json(Time now, const verdict::Assessment& assessment, const Listing& listing = {},
                    const History* history = nullptr);

}  // namespace kestrel::console
