// The options of `run` for networks that pass only TCP. See docs/guide/links.md.
#pragma once

#include "app/cli/command.hpp"
#include "app/host/streams.hpp"

namespace kestrel::cli {

void describe_streams(Options& options, host::StreamSettings& settings);
// Call once all options are set. Gives a warning if the environment names a proxy that cannot be used.
std::optional<std::string> take_proxy_from_environment(host::StreamSettings& settings);

}  // namespace kestrel::cli
