#include "store/drive.hpp"

#include "bundle/names.hpp"
#include "core/base/schedule.hpp"
#include "core/disk/files.hpp"
#include "store/records/former_drives.hpp"
#include "store/records/paths.hpp"
#include "store/records/records.hpp"

namespace kestrel::store {
namespace {

constexpr std::uint64_t kIdentityFileBytesMax = 1 << 20;

Result<std::uint64_t> device_of(disk::FileSystem& disk, const std::string& folder) {
  return KESTREL_TRY(disk.stat(disk::join(folder, "."))).device;  // the dot wakes an automounter
}

// The device that is mounted there, if any.
std::optional<std::uint64_t> mounted_at(disk::FileSystem& disk, const std::string& folder) {
  const auto device = device_of(disk, folder), parents = device_of(disk, disk::parent_of(folder));
  return device && parents && *device != *parents ? std::optional(*device) : std::nullopt;
}

// Such a drive is a new one after each start of the machine, and the last is gone.
bool lies_in_memory(disk::FileSystem& disk, const std::string& out) {
  const auto lock = disk.open(records::paths::lock(records::paths::workshop(out)), disk::Access::read);
  return lock && (*lock)->hides_mapped_writes();
}

}  // namespace

std::optional<DriveRecord> DriveRecord::read(disk::FileSystem& disk, const std::string& state) {
  const auto body = records::Records(records::Records::Kind::drive)
                        .read_last(disk, records::paths::drive(state), records::Unreadable::skip);
  return body ? DriveRecord::parse(*body) : std::nullopt;
}

std::optional<DriveRecord> DriveRecord::parse(ByteView body) {
  Reader in(body);
  DriveRecord record;
  for (std::string* path : {&record.given_out, &record.out, &record.mount_point}) *path = as_text(in.sized());
  if (in.left() > 0) record.number = in.fixed<std::uint64_t>();
  return in.done() ? std::optional(record) : std::nullopt;
}

std::optional<DriveRecord> DriveRecord::find(disk::FileSystem& disk, const std::string& given_out,
                                             const std::string& out) {
  for (std::string folder = out; folder != "/"; folder = disk::parent_of(folder)) {
    // A Btrfs subvolume has a device of its own too.
    if (mounted_at(disk, folder) && disk.is_mount_point(folder)) return DriveRecord{given_out, out, folder};
  }
  return std::nullopt;
}

std::optional<DriveRecord> DriveRecord::find_missing(disk::FileSystem& disk, const std::string& state,
                                                     const std::string& given_out, const std::string& out) {
  std::optional<DriveRecord> record = read(disk, state);
  if (!record || mounted_at(disk, record->mount_point)) return std::nullopt;
  const bool dangling = given_out == record->given_out && !disk.resolve(given_out);
  if (out == record->out || dangling) return record;
  if (!records::paths::within(out, record->mount_point)) return std::nullopt;
  const std::optional<DriveRecord> other = find(disk, given_out, out);
  if (other && records::paths::within(other->mount_point, record->mount_point)) return std::nullopt;
  return DriveRecord{given_out, out, record->mount_point};
}

Status DriveRecord::save(disk::FileSystem& disk, const std::string& state, std::optional<DriveRecord> record,
                         bool answers) {
  const std::optional<DriveRecord> last = read(disk, state);
  records::FormerDrives drives(disk, state);
  const auto identify = [&](const DriveRecord& it) {
    const std::uint64_t known = last && last->out == it.out ? last->number : 0;
    const bool is_here = answers && mounted_at(disk, it.mount_point) && disk.stat(records::paths::workshop(it.out));
    return is_here ? drives.identify(it.out, it.mount_point, known) : known;
  };
  if (record) record->number = identify(*record);
  if (record == last) return {};
  if (last && (!record || record->out != last->out)) {
    KESTREL_TRY(drives.add(last->out, last->mount_point, last->number != 0 ? last->number : identify(*last)));
  } else if (const std::uint64_t known = last ? last->number : 0;
             known != record->number && !lies_in_memory(disk, record->out)) {
    KESTREL_TRY(known == 0 ? drives.add_unnumbered(record->out, record->mount_point)
                           : drives.add_swapped(record->out, last->mount_point, known));
    drives.recognise(record->out, record->number);
  }
  if (!record) return disk.remove(records::paths::drive(state));
  Bytes body, framed;
  for (const std::string& path : {record->given_out, record->out, record->mount_point}) {
    Writer(body).sized(as_bytes(path));
  }
  Writer(body).fixed(record->number);
  records::Records(records::Records::Kind::drive).append(framed, body, records::kSturdyCopies);
  return disk::replace_file(disk, records::paths::drive(state), framed, disk::Access::create_private);
}

Drive::Drive(disk::FileSystem& disk, std::string state, DriveRecord record, Take take)
    : disk_(disk),
      state_(std::move(state)),
      state_mount_point_(DriveRecord::find(disk, state_, state_).value_or(DriveRecord{}).mount_point),
      state_device_(state_mount_point_.empty() ? std::nullopt : mounted_at(disk, state_mount_point_)),
      record_(std::move(record)),
      take_(std::move(take)),
      follows_(!record_.mount_point.empty() && disk_.follows_outer_mount(record_.mount_point)) {}

bool Drive::attached_to(std::uint64_t device) const {
  const std::scoped_lock lock(mutex_);
  return device_ == device;
}

std::optional<std::uint64_t> Drive::exchange_device(std::optional<std::uint64_t> device) {
  const std::scoped_lock lock(mutex_);
  return std::exchange(device_, device);
}

Status Drive::check_given_path() {
  const auto given = disk_.resolve(record_.given_out);
  if (given ? *given == record_.out : given.error().kind != Error::Kind::not_found) return {};
  const auto used = disk_.resolve(record_.out);
  if (given ? used && *used == *given : !used) return {};
  return failure(Error::Kind::io, "{} no longer leads to {}, where this peer installs. Start the peer again",
                 bundle::shown(record_.given_out), bundle::shown(record_.out));
}

// A sandbox that binds a folder of the drive keeps its copy of the mount when the machine's goes. That copy then
// follows nothing, while the mount above it still does.
Status Drive::check_not_left_behind() {
  if (!follows_ || disk_.follows_outer_mount(record_.mount_point)) return {};
  if (!disk_.follows_outer_mount(disk::parent_of(record_.mount_point))) return {};
  exchange_device(std::nullopt);
  return failure(Error::Kind::io,
                 "the drive that holds {} is not mounted at {} any more, but the service keeps it in use. Stop the "
                 "service before you unplug the drive, and start it again once a drive is mounted there",
                 bundle::shown(record_.out), bundle::shown(record_.mount_point));
}

void Drive::review() {
  const bool leads_here = check_given_path() && check_not_left_behind();
  const auto named = disk_.stat(records::paths::lock(records::paths::workshop(record_.out)));
  const std::scoped_lock taking(taking_);
  if (!lock_) return;
  const auto held = lock_->stat();
  if (!leads_here || (named && held && named->inode != held->inode)) exchange_device(std::nullopt);
}

// The old lock went with the old folder.
Status Drive::hold_if_workshop(const std::string& path, Status made) {
  if (!made || path != records::paths::workshop(record_.out)) return made;
  exchange_device(std::nullopt);
  return attach();
}

Status Drive::attach() {
  const bool own_drive = !record_.mount_point.empty();
  if (const auto device = own_drive ? device_of(disk_, record_.mount_point) : 0; device && attached_to(*device)) {
    return {};
  }
  const std::scoped_lock taking(taking_);
  const std::optional<std::uint64_t> device = own_drive ? mounted_at(disk_, record_.mount_point) : 0;
  if (device && attached_to(*device)) return {};
  const std::optional<std::uint64_t> gone = exchange_device(std::nullopt);
  lock_.reset();
  if (gone) disk_.let_go(*gone);
  if (!device) {
    return failure(Error::Kind::io,
                   "the drive that holds {} is not mounted at {}. Mount it, and the peer carries on by itself. If it "
                   "is gone for good, remove {} and start the peer again",
                   bundle::shown(record_.out), bundle::shown(record_.mount_point),
                   bundle::shown(records::paths::drive(state_)));
  }
  KESTREL_TRY(check_given_path());
  KESTREL_TRY(check_not_left_behind());
  lock_ = KESTREL_TRY(take_());
  if (is_recorded_) std::ignore = DriveRecord::save(disk_, state_, record_, /*answers=*/true);
  exchange_device(device);
  return {};
}

Bytes Drive::read_identity() {
  return disk::read_file(disk_, records::paths::identity(state_), kIdentityFileBytesMax).value_or(Bytes{});
}

// The peer's open lock keeps the first device's number from going to another. A drive that comes back gets a new one.
Status Drive::check_state_is_mounted() {
  if (state_mount_point_.empty()) return {};
  const std::optional<std::uint64_t> device = mounted_at(disk_, state_mount_point_);
  if (device && (device == state_device_ || (!identity_.empty() && read_identity() == identity_))) return {};
  if (device) {
    return failure(Error::Kind::io,
                   "another drive than the one that holds {} is mounted at {}. Mount that one, and the peer carries "
                   "on by itself. If it is gone for good, start the peer again",
                   bundle::shown(state_), bundle::shown(state_mount_point_));
  }
  return failure(Error::Kind::io,
                 "the drive that holds {} is not mounted at {}. Mount it, and the peer carries on by itself",
                 bundle::shown(state_), bundle::shown(state_mount_point_));
}

void Drive::doubt_former_drives(bundle::Guard guard) {
  guard_ = std::move(guard);
  for (const std::string& point : records::FormerDrives(disk_, state_).mount_points()) {
    if (!records::paths::within(record_.out, point) && !records::paths::within(state_, point))
      former_points_.insert(point);
  }
}

template <class Method, class... Arguments>
Drive::Answer<Method, Arguments...> Drive::guarded(const std::string& path, Method method,
                                                   const Arguments&... arguments) {
  const auto call = [&] { return in_time(path, method, arguments...); };
  Schedule::note_progress();  // the last call has returned
  if (records::paths::within(path, state_) && state_mount_point_ != record_.mount_point)
    KESTREL_TRY(check_state_is_mounted());
  if (!records::paths::within(path, record_.mount_point.empty() ? record_.out : record_.mount_point)) return call();
  KESTREL_TRY(attach());
  auto result = call();
  if (!result) KESTREL_TRY(attach());  // it may have gone in between
  return result;
}

Result<disk::Stat> Drive::stat(const std::string& path) {
  if (record_.mount_point.empty()) return guarded(path, &FileSystem::stat, path);
  Schedule::note_progress();
  Result<disk::Stat> found = in_time(path, &FileSystem::stat, path);
  if (!found && records::paths::within(path, record_.out) && !records::paths::within(path, state_)) {
    if (const auto device = device_of(disk_, record_.mount_point); device && attached_to(*device)) return found;
  }
  return found && attached_to(found->device) ? found : guarded(path, &FileSystem::stat, path);
}

Result<std::unique_ptr<disk::File>> Drive::open(const std::string& path, disk::Access access) {
  return guarded(path, &FileSystem::open, path, access);
}
Result<std::unique_ptr<disk::File>> Drive::open_beneath(const std::string& folder, const std::string& relative,
                                                        disk::Access access) {
  return guarded(folder, &FileSystem::open_beneath, folder, relative, access);
}
Result<std::string> Drive::resolve(const std::string& path) { return guarded(path, &FileSystem::resolve, path); }
Result<std::vector<disk::Entry>> Drive::list(const std::string& folder) {
  return guarded(folder, &FileSystem::list, folder);
}
Result<std::string> Drive::read_link(const std::string& path) { return guarded(path, &FileSystem::read_link, path); }
Status Drive::make_folder(const std::string& path) {
  return hold_if_workshop(path, guarded(path, &FileSystem::make_folder, path));
}
Status Drive::make_link(const std::string& path, const std::string& target) {
  return guarded(path, &FileSystem::make_link, path, target);
}
Status Drive::make_private_folder(const std::string& path) {
  return hold_if_workshop(path, guarded(path, &FileSystem::make_private_folder, path));
}
Status Drive::make_hard_link(const std::string& path, const std::string& existing) {
  return guarded(path, &FileSystem::make_hard_link, path, existing);
}
Status Drive::set_folder_mode(const std::string& path, std::uint32_t mode) {
  return guarded(path, &FileSystem::set_folder_mode, path, mode);
}
Status Drive::set_group(const std::string& path, std::uint32_t group) {
  return guarded(path, &FileSystem::set_group, path, group);
}
Status Drive::remove(const std::string& path) { return guarded(path, &FileSystem::remove, path); }
// These three install a version, which cannot wait for the next review.
Status Drive::rename(const std::string& from, const std::string& to) {
  std::ignore = check_not_left_behind();
  return guarded(to, &FileSystem::rename, from, to);
}
Status Drive::rename_to_free(const std::string& from, const std::string& to) {
  std::ignore = check_not_left_behind();
  return guarded(to, &FileSystem::rename_to_free, from, to);
}
Status Drive::exchange(const std::string& first, const std::string& second) {
  std::ignore = check_not_left_behind();
  return guarded(second, &FileSystem::exchange, first, second);
}
Status Drive::sync_folder(const std::string& folder) { return guarded(folder, &FileSystem::sync_folder, folder); }
Status Drive::sync_all(const std::string& folder) { return guarded(folder, &FileSystem::sync_all, folder); }
// The bare mount point says nothing about the drive, and syncing one by one is always safe.
bool Drive::can_sync_all(const std::string& folder) {
  return guarded(
             folder, [](FileSystem& disk, const std::string& it) -> Result<bool> { return disk.can_sync_all(it); },
             folder)
      .value_or(false);
}
Result<disk::Space> Drive::space(const std::string& folder) { return guarded(folder, &FileSystem::space, folder); }

}  // namespace kestrel::store
