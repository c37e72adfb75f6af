// What a new version will cost the fleet's links, for people and for scripts.
#pragma once

#include "app/cli/screen.hpp"
#include "store/publish/publish.hpp"

namespace kestrel::cli {

// Such as "72 kB to send to a machine that has v1, and 30 MB to an empty one".
std::string cost_text(const publish::Published& published);
// What the patch spares, and why it is missing or large.
std::vector<std::string> remarks_on_patch(const publish::Published& published);
JsonFields cost_fields(const publish::Published& published);

}  // namespace kestrel::cli
