// What a publication will cost each machine's link, for people and for scripts.
#pragma once

#include "cli/json.hpp"
#include "release/publish.hpp"

namespace kestrel::cli {

// Every figure is of bytes that arrive: after compression and reuse, and with the packets' headers.
void describe_cost(const release::Published& published, JsonFields& fields, std::vector<std::string>& sentences);

}  // namespace kestrel::cli
