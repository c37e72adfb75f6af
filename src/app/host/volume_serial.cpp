#include "app/host/volume_serial.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <charconv>
#include <filesystem>

#include "app/host/fd.hpp"
#include "app/host/mounts.hpp"
#include "core/base/bytes.hpp"

namespace kestrel::host {
namespace {

bool is_device(const std::string& path, dev_t device) {
  struct stat found {};
  return ::stat(path.c_str(), &found) == 0 && S_ISBLK(found.st_mode) && found.st_rdev == device;
}

std::uint64_t from_udev(dev_t device) {
  std::error_code error;
  for (std::filesystem::directory_iterator it("/dev/disk/by-uuid", error), end; !error && it != end;
       it.increment(error)) {
    std::string digits = it->path().filename();
    std::erase(digits, '-');
    std::uint64_t serial = 0;
    std::from_chars(digits.data(), &digits[digits.size()], serial, 16);
    if (is_device(it->path(), device)) return serial;
  }
  return 0;
}

std::uint64_t from_boot_sector(const std::string& device) {
  struct Layout {
    std::string_view name;
    std::size_t name_at, serial_at;
  };
  constexpr std::array<Layout, 4> kLayouts{{{"NTFS", 3, 72}, {"EXFAT", 3, 100}, {"FAT32", 82, 67}, {"FAT1", 54, 39}}};
  std::array<std::uint8_t, 512> sector{};
  const Fd fd(::open(device.c_str(), O_RDONLY | O_CLOEXEC));
  if (!fd || ::pread(fd.get(), sector.data(), sector.size(), 0) < 0) return 0;
  for (const auto& [name, name_at, serial_at] : kLayouts) {
    if (!as_text(sector).substr(name_at).starts_with(name)) continue;
    Reader in(ByteView(sector).subspan(serial_at));
    return name == "NTFS" ? in.fixed<std::uint64_t>() : in.fixed<std::uint32_t>();
  }
  return 0;
}

}  // namespace

std::uint64_t volume_serial(const std::string& path) {
  struct stat found {};
  if (::stat(path.c_str(), &found) < 0) return 0;
  if (const std::uint64_t serial = from_udev(found.st_dev); serial != 0) return serial;
  const std::vector<Mount> mounts = parse_mounts(read_mount_table());
  const Mount* holder = holder_of(mounts, path);
  return holder != nullptr && is_device(holder->source, found.st_dev) ? from_boot_sector(holder->source) : 0;
}

}  // namespace kestrel::host
