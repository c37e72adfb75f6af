#include "records/former_drives.hpp"

#include "bundle/names.hpp"
#include "crypto/hash.hpp"
#include "records/paths.hpp"

namespace kestrel::records {
namespace {

constexpr std::string_view kMountPoint = "mount-point";

}  // namespace

FormerDrives::FormerDrives(disk::FileSystem& disk, const std::string& state)
    : disk_(disk), folder_(disk::join(state, "former-drives")) {}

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

bool FormerDrives::is_mounted(const std::string& note) const { return disk_.is_mount_point(mount_point_in(note)); }

Status FormerDrives::add(const std::string& out, const std::string& mount_point) {
  const std::string note = note_of(out);
  KESTREL_TRY(disk::remove_tree(disk_, note));
  KESTREL_TRY(disk::make_private_folder(disk_, note));
  return disk::replace_file(disk_, disk::join(note, kMountPoint), as_bytes(mount_point));
}

Status FormerDrives::check_in_sight(const std::string& place) {
  const std::string out = disk::parent_of(place), note = note_of(out);
  if (!KESTREL_TRY(exists(disk_, note)) || disk_.stat(cleared_mark(place)) || is_mounted(note)) return {};
  return failure(Error::Kind::exists,
                 "{} has been withdrawn, but the drive with its former output folder {} is not mounted at {}. Mount "
                 "it, and the peer removes the files. If it is gone for good, remove {}",
                 disk::name_of(place), bundle::shown(out), bundle::shown(mount_point_in(note)), bundle::shown(note));
}

void FormerDrives::note_cleared(const std::string& place) {
  if (is_mounted(note_of(disk::parent_of(place)))) std::ignore = disk_.open(cleared_mark(place), disk::Access::create);
}

}  // namespace kestrel::records
