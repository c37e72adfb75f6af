#include "records/former_drives.hpp"

#include "bundle/names.hpp"
#include "crypto/hash.hpp"
#include "records/paths.hpp"

namespace kestrel::records {
namespace {

constexpr std::string_view kMountPoint = "mount-point", kDrivePrefix = "drive-";

// Names an empty file in the note, and on a drive that needs a mark.
std::string mark_name(std::uint64_t drive) { return fmt::format("{}{:016x}", kDrivePrefix, drive); }

// The drivers of FAT and its like make up the root's times.
std::uint64_t own_number(disk::FileSystem& disk, const std::string& mount_point) {
  if (disk.may_lack_modes(mount_point)) return 0;
  return disk.volume_id(mount_point) + static_cast<std::uint64_t>(disk.born_ns(mount_point));
}

}  // namespace

FormerDrives::FormerDrives(disk::FileSystem& disk, const std::string& state)
    : disk_(disk), state_(state), folder_(disk::join(state, "former-drives")) {}

std::string FormerDrives::note_of(const std::string& out) const {
  constexpr std::size_t kDigits = 16;
  return disk::join(folder_, to_hex(crypto::sha256(as_bytes(out))).substr(0, kDigits));
}

std::string FormerDrives::cleared_mark(const std::string& place) const {
  return disk::join(note_of(disk::parent_of(place)), "cleared@" + disk::name_of(place));
}

std::string FormerDrives::mount_point_in(const std::string& note) const {
  constexpr std::uint64_t kPathBytesMax = 4096;
  return std::string(as_text(disk::read_file(disk_, disk::join(note, kMountPoint), kPathBytesMax).value_or(Bytes{})));
}

bool FormerDrives::is_mounted(const std::string& out) const {
  const std::string note = note_of(out), mount_point = mount_point_in(note);
  if (!disk_.is_mount_point(mount_point)) return false;
  std::string mark;  // an earlier release noted none, and then only the workshop tells
  for (const disk::Entry& entry : disk_.list(note).value_or(std::vector<disk::Entry>{})) {
    if (entry.name.starts_with(kDrivePrefix)) mark = entry.name;
  }
  return mark == mark_name(own_number(disk_, mount_point)) || disk_.stat(disk::join(paths::workshop(out), mark));
}

std::uint64_t FormerDrives::identify(const std::string& out, const std::string& mount_point, std::uint64_t last) {
  if (const std::uint64_t own = own_number(disk_, mount_point); own != 0) return own;
  const auto mark = [&](std::uint64_t drive) { return disk::join(paths::workshop(out), mark_name(drive)); };
  if (disk_.stat(mark(last))) return last;
  const auto started = static_cast<std::uint64_t>(disk_.stat(paths::running(state_)).value_or(disk::Stat{}).changed_ns);
  return started != 0 && disk::replace_file(disk_, mark(started), ByteView{}) ? started : 0;
}

Status FormerDrives::add(const std::string& out, const std::string& mount_point, std::uint64_t drive) {
  const std::string note = note_of(out);
  KESTREL_TRY(disk::remove_tree(disk_, note));
  KESTREL_TRY(disk::make_private_folder(disk_, note));
  if (drive != 0) KESTREL_TRY(disk_.open(disk::join(note, mark_name(drive)), disk::Access::create));
  return disk::replace_file(disk_, disk::join(note, kMountPoint), as_bytes(mount_point));
}

Status FormerDrives::check_in_sight(const std::string& place) {
  const std::string out = disk::parent_of(place), note = note_of(out);
  if (!KESTREL_TRY(exists(disk_, note)) || disk_.stat(cleared_mark(place)) || is_mounted(out)) return {};
  return failure(
      Error::Kind::exists,
      "{} has been withdrawn, but the drive with its former output folder {} is not mounted at {}. Mount "
      "it, and the peer removes the files. If the folder has been deleted, or the drive is gone for good, remove {}",
      disk::name_of(place), bundle::shown(out), bundle::shown(mount_point_in(note)), bundle::shown(note));
}

void FormerDrives::note_cleared(const std::string& place) {
  if (is_mounted(disk::parent_of(place))) std::ignore = disk_.open(cleared_mark(place), disk::Access::create);
}

}  // namespace kestrel::records
