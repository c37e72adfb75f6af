// The options that say who gets what. Each may be repeated, and each value may be a list with commas.
#pragma once

#include "app/cli/command.hpp"
#include "bundle/audience.hpp"

namespace kestrel::cli {

Result<std::vector<std::string>> parse_patterns(std::string_view text);
void describe_only(Options& options, std::vector<std::string>& patterns);
void describe_to(Options& options, bundle::Audience& audience);

}  // namespace kestrel::cli
