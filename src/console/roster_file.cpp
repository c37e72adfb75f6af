#include "console/roster_file.hpp"

#include "disk/files.hpp"
#include "host/clock.hpp"
#include "host/posix_file_system.hpp"

namespace kestrel::console {
namespace {

constexpr std::chrono::seconds kAgeMax = 24h * 3650;

}  // namespace

Status write_roster(const std::string& path, ByteView saved) {
  host::PosixFileSystem disk;
  KESTREL_TRY(disk::make_folders(disk, disk::parent_of(path)));
  return replace_roster(path, saved);
}

Status replace_roster(const std::string& path, ByteView saved) {
  Bytes bytes;
  Writer out(bytes);
  out.fixed(host::calendar_seconds());  // if it is wrong, so is "since when" for peers that stay silent
  out.raw(saved);
  host::PosixFileSystem disk;
  return disk::replace_file(disk, path, bytes, disk::Access::create_private);
}

SavedRoster::SavedRoster(const std::string& path) {
  host::PosixFileSystem disk;
  const Bytes bytes = disk::read_file(disk, path, 2 * census::kRosterBytesMax).value_or(Bytes{});
  Reader in(bytes);
  const std::uint64_t today = host::calendar_seconds();
  const std::uint64_t written = std::min(in.fixed<std::uint64_t>(), today);
  age_ = std::chrono::seconds(std::min<std::uint64_t>(today - written, kAgeMax.count()));
  saved_ = to_bytes(in.rest());
}

}  // namespace kestrel::console
