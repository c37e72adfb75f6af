// Turns the patterns of --exclude, however their paths are spelt, into what a scan leaves out.
#pragma once

#include "store/publish/input.hpp"

namespace kestrel::cli {

// A pattern counts as it stands, and also for the place to which its path really leads: from `top`, and from the
// current folder, as a shell completes it, unless `top` has the name that it begins with.
bundle::Exclusions exclusions_for(disk::FileSystem& disk, const std::string& top,
                                  std::span<const std::string> patterns);

// Those that leave nothing out. Fails if one comes close to something that would be published.
Result<std::vector<std::string>> find_idle_patterns(disk::FileSystem& disk, const publish::Input& input,
                                                    std::span<const std::string> patterns);

}  // namespace kestrel::cli
