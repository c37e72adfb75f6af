// Where files go.
#pragma once

#include <string>

#include "core/disk/file_system.hpp"

namespace kestrel::cli {

constexpr const char* kServiceTraces = "/var/lib/kestrel/.local/state/kestrel-used";

struct Places {
  std::string configuration, fleet, state, out, cache, traces;
};

// The service's for root and the service, and XDG folders for anyone else.
Places default_places();

// Refuses, changing nothing, a folder that could not be made or written. `option` is the one that named it.
Status check_writable(disk::FileSystem& disk, const std::string& folder, std::string_view option);
// Call before writing to a state folder. If root runs the command but the folder is another user's, such as the
// service's, the process becomes that user: files of root's would stop that user's peer. It then takes that
// peer's umask too, and so does root on its own folder if it installs files `for_peer`.
Status enter_state(disk::FileSystem& disk, const std::string& state, bool for_peer = false);

// Fails if the drive that has held the state folder is not mounted. It writes nothing.
Status check_state_is_mounted(disk::FileSystem& disk, const std::string& state);

}  // namespace kestrel::cli
