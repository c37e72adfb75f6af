// Half of a head's salt is a tag of the machine that signed it. So a publisher that is restored from a backup knows its
// own later versions, and does not take them for a colleague's.
#pragma once

#include <optional>

#include "core/disk/file_system.hpp"

namespace kestrel::publish {

// Keeps the upper half of `salt`. Nothing if no peer has run on that state folder, which then has no identity.
std::optional<std::uint64_t> as_own_salt(disk::FileSystem& disk, const std::string& state, std::uint64_t salt);

}  // namespace kestrel::publish
