// The options that describe an impaired link, which `run` and `demo` share.
#pragma once

#include "app/cli/command.hpp"
#include "app/host/impaired_link.hpp"

namespace kestrel::cli {

// Adds PREFIXrate, PREFIXup, PREFIXdown, PREFIXloss, PREFIXburst, PREFIXrtt and PREFIXqueue.
void describe_link(Options& options, const std::string& prefix, host::Impairment& link);
// The options that give `run` this link.
std::vector<std::string> link_arguments(const host::Impairment& link);

}  // namespace kestrel::cli
