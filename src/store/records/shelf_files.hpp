// A folder with a file for each packed blob that is kept. They are never synced, so each read must pass its hash.
#pragma once

#include "core/disk/files.hpp"

namespace kestrel::records {

inline std::string shelf_in(const std::string& version_folder) { return disk::join(version_folder, "packed"); }
// Where `publish` fills one, beside the draft of a snapshot and under its lock.
inline std::string shelf_beside(const std::string& draft) { return draft + "-packed"; }
inline std::string on_shelf(const std::string& shelf, std::uint32_t segment) {
  return disk::join(shelf, std::to_string(segment));
}

inline void put_on_shelf(disk::FileSystem& disk, const std::string& shelf, std::uint32_t segment, ByteView blob) {
  const std::string path = on_shelf(shelf, segment);
  std::ignore = disk.make_folder(shelf);
  std::ignore = disk.remove(path);
  const auto file = disk.open(path, disk::Access::create_private);
  if (file && !(*file)->write(0, blob)) std::ignore = disk.remove(path);
}

}  // namespace kestrel::records
