// The configuration file: the options of `kestrel run`, by their names.
#pragma once

#include <set>
#include <span>

#include "app/cli/command.hpp"

namespace kestrel::cli {

// Sets those of the `open` options that the file has, and refuses a name that is not `known`. An empty path means
// the default file, which need not exist.
Status apply_configuration(const std::string& path, const std::set<std::string>& known,
                           std::span<const Option* const> open);

}  // namespace kestrel::cli
