// An assessment as JSON, for the page and for `kestrel fleet --json`.
// docs/reference/events.md lists the keys.
#pragma once

#include "app/console/history.hpp"
#include "app/console/listing.hpp"

namespace kestrel::console {

// One line, without its end. Bytes that are not UTF-8 become U+FFFD.
std::string to_json(Time now, const verdict::Assessment& assessment, const Listing& listing = {},
                    const History* history = nullptr);

}  // namespace kestrel::console
