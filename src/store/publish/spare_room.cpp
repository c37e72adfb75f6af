#include "store/publish/spare_room.hpp"

#include "core/base/random.hpp"
#include "core/disk/files.hpp"
#include "store/publish/snapshot_draft.hpp"

namespace kestrel::publish {
namespace {

constexpr std::size_t kSpareBytes = 256 << 10;  // eight clusters of a large FAT32 volume
constexpr std::string_view kEnding = ".spare", kSharedSpare = "_spare";
constexpr std::string_view kMemo = ".chunks";  // which may be lost, and which a withdrawal removes
constexpr int kSpareFiles = 16;                // for a disk that has run out of inodes

std::string spare_path(const std::string& folder, const std::string& name) {
  return disk::join(folder, name + std::string(kEnding));
}

std::string spare_files_path(const std::string& folder, const std::string& name) {
  return spare_path(folder, name) + "-files";
}

}  // namespace

// Noise, which neither a sparse copy nor a disk that compresses can shrink.
void set_room_aside(disk::FileSystem& disk, const std::string& folder, const std::string& name) {
  const std::string path = spare_path(folder, name), files = spare_files_path(folder, name);
  if (!disk.stat(disk::join(files, std::to_string(kSpareFiles))) && disk::make_folders(disk, files)) {
    for (int i = 1; i <= kSpareFiles; ++i)
      std::ignore = disk.open(disk::join(files, std::to_string(i)), disk::Access::create);
  }
  if (disk.stat(path).value_or(disk::Stat{}).size == kSpareBytes) return;
  Random random(std::hash<std::string>{}(name));
  Bytes noise(kSpareBytes);
  std::ranges::generate(noise, [&] { return static_cast<std::uint8_t>(random.next()); });
  std::ignore = disk::replace_file(disk, path, noise);
}

void set_room_aside_for_all(disk::FileSystem& disk, const std::string& folder) {
  SnapshotDraft::sweep(disk, folder);
  for (const disk::Entry& entry : disk.list(folder).value_or(std::vector<disk::Entry>{})) {
    if (entry.name.ends_with(kMemo))
      set_room_aside(disk, folder, entry.name.substr(0, entry.name.size() - kMemo.size()));
  }
}

bool give_own_room_up(disk::FileSystem& disk, const std::string& folder, const std::string& name) {
  const auto remove = [&](const std::string& path) { return disk.stat(path) && disk::remove_tree(disk, path); };
  const bool had_files = remove(spare_files_path(folder, name));
  return remove(spare_path(folder, name)) || had_files;
}

bool give_room_up(disk::FileSystem& disk, const std::string& folder, const std::string& name) {
  return give_own_room_up(disk, folder, name) || disk.remove(disk::join(folder, kSharedSpare));
}

}  // namespace kestrel::publish
