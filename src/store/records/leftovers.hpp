// What lies in an output folder besides a bundle's installed tree, and that the peer does not remove.
#pragma once

#include "store/records/home.hpp"

namespace kestrel::records {

// The paths in a home that the last pass found to be somebody's work.
std::vector<std::string> read_kept(disk::FileSystem& disk, const Home& home);
// A list that is very long is cut short, and then ends with the home itself.
Status save_kept(disk::FileSystem& disk, const Home& home, std::vector<std::string> kept);
// Those of all the bundle's homes that are still there.
std::vector<std::string> list_kept(disk::FileSystem& disk, const std::string& out, const std::string& bundle_name);

// The folders to which earlier releases moved such files, oldest first.
std::vector<std::string> list_aside(disk::FileSystem& disk, const std::string& out, const std::string& bundle_name);

// Whether something has exactly this name. Where letter case is ignored, the path may lead to another bundle.
Result<bool> is_listed(disk::FileSystem& disk, const std::string& path);
// Whether anything but folders lies in it.
Result<bool> has_files(disk::FileSystem& disk, const Home& home);

constexpr std::size_t kNamedMax = 8;
// Adds the paths beneath `top` that are no folders, or cannot be looked into. It stops once over kNamedMax are found.
Status add_files(disk::FileSystem& disk, const std::string& top, std::vector<std::string>& found);

}  // namespace kestrel::records
