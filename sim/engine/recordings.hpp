// The traces that a scenario can name.
#pragma once

#include <filesystem>
#include <memory>

#include "core/base/result.hpp"
#include "sim/netem/trace.hpp"

namespace kestrel::sim {

// A made-up trace, or else the files NAME.rate and, if it is there, NAME.delay in `folder`. Each may end in .xz too.
Result<std::shared_ptr<const netem::Trace>> find_trace(const std::string& name, const std::filesystem::path& folder);

}  // namespace kestrel::sim
