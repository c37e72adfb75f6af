// Where LINKS lies, and where it has lain. See pointer.hpp.
#pragma once

#include "core/disk/file_system.hpp"

namespace kestrel::records {

std::string default_links(const std::string& state);
// Whether the way to `links` is closed to other users after it has left the way to `out`.
bool is_closed_to_readers_of(disk::FileSystem& disk, const std::string& links, const std::string& out);

// Durably. It comes before the first fixed link there, since a program may save a file in a link's place.
Status note_links_folder(disk::FileSystem& disk, const std::string& state, const std::string& links);
// The one that the peer used last, which an import keeps to.
std::string read_last_links(disk::FileSystem& disk, const std::string& state);
Status note_last_links(disk::FileSystem& disk, const std::string& state, const std::string& links);
// What has the bundle's name instead of its fixed link, in every folder that has been noted.
Result<std::vector<std::string>> list_saved_over_links(disk::FileSystem& disk, const std::string& state,
                                                       const std::string& bundle_name);

}  // namespace kestrel::records
