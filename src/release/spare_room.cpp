#include "release/spare_room.hpp"

#include "base/random.hpp"
#include "disk/files.hpp"

namespace kestrel::release {
namespace {

constexpr std::size_t kSpareBytes = 256 << 10;  // eight clusters of a large FAT32 volume
constexpr std::string_view kEnding = ".spare", kSharedSpare = "_spare";

}  // namespace

std::string spare_path(const std::string& folder, const std::string& name) {
  return disk::join(folder, name + std::string(kEnding));
}

// Noise, which neither a sparse copy nor a disk that compresses can shrink.
void set_room_aside(disk::FileSystem& disk, const std::string& folder, const std::string& name) {
  const std::string path = spare_path(folder, name);
  if (disk.stat(path).value_or(disk::Stat{}).size == kSpareBytes) return;
  Random random(std::hash<std::string>{}(name));
  Bytes noise(kSpareBytes);
  std::ranges::generate(noise, [&] { return static_cast<std::uint8_t>(random.next()); });
  std::ignore = disk::replace_file(disk, path, noise);
}

bool give_room_up(disk::FileSystem& disk, const std::string& folder, const std::string& name) {
  const auto remove = [&](const std::string& path) { return disk.stat(path) && disk.remove(path); };
  if (remove(spare_path(folder, name)) || remove(disk::join(folder, kSharedSpare))) return true;
  return std::ranges::any_of(disk.list(folder).value_or(std::vector<disk::Entry>{}), [&](const disk::Entry& entry) {
    return entry.name.ends_with(kEnding) && remove(disk::join(folder, entry.name));
  });
}

}  // namespace kestrel::release
