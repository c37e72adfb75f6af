#include "sim/memory_disk.hpp"

#include <utility>

#include "core/disk/files.hpp"
#include "sim/disk_device.hpp"
#include "sim/must.hpp"

namespace kestrel::sim {

using enum Error::Kind;
using disk::Kind;
using Call = Device::Call;
using Links = Device::Links;

namespace {

// Locks the device for one call, which faults can strike only if `faulty`.
Result<std::unique_lock<std::mutex>> enter(Device& device, bool faulty, Call call, const std::string& path) {
  std::unique_lock guard = device.begin_call(faulty, path);
  if (faulty) KESTREL_TRY(device.admit(call, path));
  return guard;
}

Status check_not_within(DiskImage& image, Device::Number folder, Device::Number moved, const std::string& path) {
  for (; folder != DiskImage::kNowhere; folder = image[folder].place.folder) {
    if (folder == moved) return failure(bad_input, "{} cannot move into itself", path);
  }
  return {};
}

// Whether what has been found could get a name in `folder`.
Status check_same_mount(Device& device, const Device::Found& found, Device::Number folder, const std::string& path) {
  if (device.mounts.contains(found.inode)) return failure(io, "{} is a mount point", path);
  if (device.mount_of(found.inode) == device.mount_of(folder)) return {};
  return failure(bad_input, "{} is on another file system", path);
}

void flip_byte(SparseBytes& bytes, std::uint64_t offset) {
  std::array<std::uint8_t, 1> byte{};
  if (bytes.read(offset, byte) == 0 || bytes.growth(offset, 1) != 0) return;
  byte[0] ^= 0xff;
  bytes.write(offset, byte);
}

}  // namespace

MemoryDisk::MemoryDisk(std::uint64_t seed)
    : device_(std::make_shared<Device>(seed)), outside_(new MemoryDisk(device_)) {}
MemoryDisk::MemoryDisk(std::shared_ptr<Device> device) : device_(std::move(device)) {}

MemoryDisk::Options& MemoryDisk::options() { return device_->options; }

MemoryDisk::Counts MemoryDisk::counts() const {
  const std::scoped_lock guard(device_->mutex);
  return device_->counts;
}

void MemoryDisk::before_each_call(std::function<void(const std::string&)> action) {
  device_->before_call = std::move(action);
}

void MemoryDisk::kill() {
  const std::scoped_lock guard(device_->mutex);
  device_->stop();
}

void MemoryDisk::cut_power(std::optional<double> keep) {
  const std::scoped_lock guard(device_->mutex);
  device_->cut_power(keep);
}

void MemoryDisk::cut_power_after(std::uint64_t changes) {
  const std::scoped_lock guard(device_->mutex);
  device_->cut_at = device_->counts.changes + changes;
}

void MemoryDisk::kill_after(std::uint64_t changes) {
  const std::scoped_lock guard(device_->mutex);
  device_->kill_at = device_->counts.changes + changes;
}

void MemoryDisk::fail_after(std::uint64_t changes, std::uint64_t in_a_row, Error::Kind kind) {
  const std::scoped_lock guard(device_->mutex);
  device_->failures_from = device_->counts.changes + changes;
  device_->failures_to = device_->failures_from + in_a_row;
  device_->failure_kind = kind;
}

bool MemoryDisk::running() const {
  const std::scoped_lock guard(device_->mutex);
  return device_->running;
}

void MemoryDisk::restart() {
  const std::scoped_lock guard(device_->mutex);
  device_->running = true;
  device_->cut_at = device_->kill_at = std::nullopt;
  device_->failures_to = 0;
}

DiskImage MemoryDisk::snapshot() const {
  const std::scoped_lock guard(device_->mutex);
  return device_->image;
}

void MemoryDisk::restore(const DiskImage& image) {
  const std::scoped_lock guard(device_->mutex);
  const bool was_running = device_->running;
  device_->stop_machine();
  device_->image = image;
  device_->running = was_running;
}

void MemoryDisk::advance_clock(Duration by) {
  const std::scoped_lock guard(device_->mutex);
  device_->clock += by;
}

disk::FileSystem& MemoryDisk::outside() { return outside_ ? *outside_ : *this; }

void MemoryDisk::put(const std::string& path, ByteView bytes, std::uint32_t mode) {
  advance_clock(1ms);
  must(disk::make_folders(outside(), disk::parent_of(path)));
  const auto file = must(outside().open(path, disk::Access::create));
  must(file->resize(0));
  must(file->write(0, bytes));
  must(file->set_mode(mode));
  must(file->sync());
  must(outside().sync_folder(disk::parent_of(path)));
}

std::optional<Bytes> MemoryDisk::get(const std::string& path) {
  const std::scoped_lock guard(device_->mutex);
  const auto found = device_->find(path, Links::follow);
  if (!found || device_->image[found->inode].kind != Kind::file) return std::nullopt;
  const SparseBytes& content = device_->image[device_->image.content(found->inode)].body.bytes;
  Bytes bytes(content.size());
  bytes.resize(content.read(0, bytes));
  return bytes;
}

std::vector<std::string> MemoryDisk::files(const std::string& folder, bool with_links) {
  std::vector<std::string> found;
  for (std::vector todo{folder}; !todo.empty();) {
    const std::string at = std::move(todo.back());
    todo.pop_back();
    for (const disk::Entry& entry : outside().list(at).value_or(std::vector<disk::Entry>{})) {
      if (entry.kind != Kind::link || with_links)
        (entry.kind == Kind::folder ? todo : found).push_back(disk::join(at, entry.name));
    }
  }
  std::ranges::sort(found);
  return found;
}

void MemoryDisk::edit(const std::string& path, std::uint64_t offset, ByteView bytes, bool forge_time) {
  const std::scoped_lock guard(device_->mutex);
  device_->clock += 1ms;
  const Device::Number number = device_->image.content(must(device_->find(path, Links::follow)).inode);
  DiskImage::Body& body = device_->image[number].body;
  const std::int64_t modified_ns = body.modified_ns;
  device_->image.edit(number, {DiskImage::Edit::Kind::write, offset, to_bytes(bytes)}, device_->now_ns());
  if (forge_time) body.modified_ns = modified_ns;
  device_->image.flush_file(number, 1, device_->random);
}

void MemoryDisk::flip(const std::string& path, std::uint64_t offset) {
  flip_medium(path, offset);
  const std::scoped_lock guard(device_->mutex);
  flip_byte(device_->image[device_->image.content(must(device_->find(path, Links::follow)).inode)].body.bytes, offset);
}

void MemoryDisk::flip_medium(const std::string& path, std::uint64_t offset) {
  const std::scoped_lock guard(device_->mutex);
  DiskImage::Inode& inode = device_->image[device_->image.content(must(device_->find(path, Links::follow)).inode)];
  flip_byte(inode.durable_body.bytes, offset);
  for (DiskImage::Edit& edit : inode.unsynced) {  // those that are no writes have no bytes
    if (offset >= edit.value && offset - edit.value < edit.bytes.size()) edit.bytes[offset - edit.value] ^= 0xff;
  }
}

void MemoryDisk::spoil(const std::string& path, std::uint64_t offset) {
  const std::scoped_lock guard(device_->mutex);
  device_->image[device_->image.content(must(device_->find(path, Links::follow)).inode)].bad_blocks.insert(
      offset / SparseBytes::kBlockBytes);
}

void MemoryDisk::set_mapped(const std::string& path, bool mapped) {
  const std::scoped_lock guard(device_->mutex);
  const Device::Number inode = device_->image.content(must(device_->find(path, Links::follow)).inode);
  device_->mapped.erase(inode);
  if (mapped) device_->mapped.insert(inode);
}

void MemoryDisk::mount(const std::string& folder) {
  const std::scoped_lock guard(device_->mutex);
  device_->mounts.insert(must(device_->find_folder(folder)));
}

bool MemoryDisk::is_mount_point(const std::string& path) {
  const std::scoped_lock guard(device_->mutex);
  const auto found = device_->find(path, Links::keep_last);
  return found && device_->mounts.contains(found->inode);
}

std::vector<Result<disk::ReadBack>> MemoryDisk::read_medium(std::span<const disk::Range> ranges) {
  std::vector<Result<disk::ReadBack>> reads;
  for (const disk::Range& range : ranges) reads.push_back(sim::read_medium(range));
  return reads;
}

Result<std::unique_ptr<disk::File>> MemoryDisk::open(const std::string& path, disk::Access access) {
  const auto guard = KESTREL_TRY(enter(*device_, !!outside_, Call::look, path));
  const bool fresh = access == disk::Access::create_new || access == disk::Access::create_private;
  const Device::Found found = KESTREL_TRY(device_->locate(path, fresh ? Links::keep_last : Links::follow));
  return open_file(device_, found, path, access, !!outside_);
}

Result<std::unique_ptr<disk::File>> MemoryDisk::open_beneath(const std::string& folder, const std::string& relative,
                                                             disk::Access access) {
  if (relative.empty()) return open(folder, access);
  const auto guard = KESTREL_TRY(enter(*device_, !!outside_, Call::look, folder));
  const Device::Number top = KESTREL_TRY(device_->find_folder(folder));
  const Device::Found found = KESTREL_TRY(device_->locate(relative, Links::refuse, top));
  return open_file(device_, found, disk::join(folder, relative), access, !!outside_);
}

Result<disk::Stat> MemoryDisk::stat(const std::string& path) {
  const auto guard = KESTREL_TRY(enter(*device_, !!outside_, Call::look, path));
  return device_->stat(KESTREL_TRY(device_->find(path, Links::keep_last)).inode);
}

Result<std::string> MemoryDisk::resolve(const std::string& path) {
  const auto guard = KESTREL_TRY(enter(*device_, !!outside_, Call::look, path));
  std::string resolved;
  DiskImage::Place place = KESTREL_TRY(device_->find(path, Links::follow)).place;
  for (; place.folder != DiskImage::kNowhere; place = device_->image[place.folder].place) {
    resolved.insert(0, "/" + place.name);
  }
  return resolved.empty() ? std::string("/") : resolved;
}

Result<std::vector<disk::Entry>> MemoryDisk::list(const std::string& folder) {
  const auto guard = KESTREL_TRY(enter(*device_, !!outside_, Call::look, folder));
  const Device::Number number = KESTREL_TRY(device_->find_folder(folder));
  std::vector<disk::Entry> entries;
  for (const auto& [name, inode] : device_->image[number].entries) {
    entries.push_back({name, device_->image[inode].kind});
    std::swap(entries.back(), entries[Random::mix(inode) % entries.size()]);  // no caller may count on an order
  }
  return entries;
}

Result<std::string> MemoryDisk::read_link(const std::string& path) {
  const auto guard = KESTREL_TRY(enter(*device_, !!outside_, Call::look, path));
  const Device::Number inode = KESTREL_TRY(device_->find(path, Links::keep_last)).inode;
  if (device_->image[inode].kind != Kind::link) return failure(bad_input, "{} is not a symbolic link", path);
  return device_->image[inode].target;
}

Status MemoryDisk::make_folder(const std::string& path) {
  const auto guard = KESTREL_TRY(enter(*device_, !!outside_, Call::change, path));
  KESTREL_TRY(device_->create(path, Kind::folder, 0755));
  return {};
}

Status MemoryDisk::make_link(const std::string& path, const std::string& target) {
  const auto guard = KESTREL_TRY(enter(*device_, !!outside_, Call::change, path));
  if (target.empty()) return failure(not_found, "the link {} would name nothing", path);
  // Linux looks at the name before it asks the file system.
  if (!device_->options.links && !path.starts_with(kLinksFolder) &&
      KESTREL_TRY(device_->locate(path, Links::keep_last)).inode == DiskImage::kNowhere) {
    return failure(bad_input, "this file system cannot make the link {}", path);
  }
  const Device::Number inode = KESTREL_TRY(device_->create(path, Kind::link, 0777));
  device_->image[inode].target = target;
  return {};
}

Status MemoryDisk::make_private_folder(const std::string& path) {
  const auto guard = KESTREL_TRY(enter(*device_, !!outside_, Call::change, path));
  KESTREL_TRY(device_->create(path, Kind::folder, 0700));
  return {};
}

Status MemoryDisk::make_hard_link(const std::string& path, const std::string& existing) {
  if (!device_->options.hard_links) return FileSystem::make_hard_link(path, existing);
  const auto guard = KESTREL_TRY(enter(*device_, !!outside_, Call::change, path));
  const Device::Found file = KESTREL_TRY(device_->find(existing, Links::keep_last));
  if (device_->image[file.inode].kind != Kind::file) return failure(bad_input, "{} is not a file", existing);
  const Device::Found found = KESTREL_TRY(device_->locate(path, Links::keep_last));
  if (found.inode != DiskImage::kNowhere) return failure(exists, "{} already exists", path);
  if (outside_) KESTREL_TRY(check_same_mount(*device_, file, found.place.folder, existing));
  device_->image.link(file.inode, found.place, device_->now_ns());
  return {};
}

Status MemoryDisk::set_folder_mode(const std::string& path, std::uint32_t mode) {
  const auto guard = KESTREL_TRY(enter(*device_, !!outside_, Call::change, path));
  const Device::Number folder = KESTREL_TRY(device_->find(path, Links::keep_last)).inode;
  if (device_->image[folder].kind != Kind::folder) return failure(bad_input, "{} is not a folder", path);
  device_->image.edit(folder, {DiskImage::Edit::Kind::set_mode, mode, {}}, device_->now_ns());
  return {};
}

Status MemoryDisk::set_group(const std::string& path, std::uint32_t group) {
  const auto guard = KESTREL_TRY(enter(*device_, !!outside_, Call::change, path));
  const Device::Number inode = device_->image.content(KESTREL_TRY(device_->find(path, Links::keep_last)).inode);
  device_->image.edit(inode, {DiskImage::Edit::Kind::set_group, group, {}}, device_->now_ns());
  return {};
}

Status MemoryDisk::remove(const std::string& path) {
  const auto guard = KESTREL_TRY(enter(*device_, !!outside_, Call::change, path));
  const Device::Number inode = KESTREL_TRY(device_->find(path, Links::keep_last)).inode;
  if (outside_ && device_->mounts.contains(inode)) return failure(io, "{} is a mount point", path);
  if (inode == DiskImage::kRoot || !device_->image[inode].entries.empty()) {
    return failure(exists, "{} is not empty", path);
  }
  device_->image.move({{.inode = inode}}, device_->now_ns());
  return {};
}

Status MemoryDisk::rename(const std::string& from, const std::string& to) { return move(from, to, true); }

Status MemoryDisk::rename_to_free(const std::string& from, const std::string& to) {
  return device_->options.exchanges ? move(from, to, false) : FileSystem::rename_to_free(from, to);
}

Status MemoryDisk::move(const std::string& from, const std::string& to, bool replace) {
  const auto guard = KESTREL_TRY(enter(*device_, !!outside_, Call::change, from));
  DiskImage& image = device_->image;
  const Device::Found source = KESTREL_TRY(device_->find(from, Links::keep_last));
  const Device::Found target = KESTREL_TRY(device_->locate(to, Links::keep_last));
  if (outside_) KESTREL_TRY(check_same_mount(*device_, source, target.place.folder, from));
  if (target.inode != DiskImage::kNowhere && !replace) return failure(exists, "{} already exists", to);
  if (target.inode != DiskImage::kNowhere && image.content(source.inode) == image.content(target.inode)) return {};
  KESTREL_TRY(check_not_within(image, target.place.folder, source.inode, from));
  std::vector<DiskImage::Move> moves{{source.inode, target.place}};
  if (target.inode != DiskImage::kNowhere) {
    if ((image[source.inode].kind == Kind::folder) != (image[target.inode].kind == Kind::folder)) {
      return failure(bad_input, "only one of {} and {} is a folder", from, to);
    }
    if (!image[target.inode].entries.empty()) return failure(exists, "{} is not empty", to);
    moves.push_back({.inode = target.inode});
  }
  image.move(std::move(moves), device_->now_ns());
  return {};
}

Status MemoryDisk::exchange(const std::string& first, const std::string& second) {
  const auto guard = KESTREL_TRY(enter(*device_, !!outside_, Call::change, first));
  const Device::Found one = KESTREL_TRY(device_->find(first, Links::keep_last));
  const Device::Found other = KESTREL_TRY(device_->find(second, Links::keep_last));
  if (device_->image.content(one.inode) == device_->image.content(other.inode)) return {};
  if (outside_) KESTREL_TRY(check_same_mount(*device_, one, other.place.folder, first));
  if (outside_) KESTREL_TRY(check_same_mount(*device_, other, one.place.folder, second));
  if (!device_->options.exchanges) return failure(bad_input, "this file system cannot swap {} in one step", first);
  KESTREL_TRY(check_not_within(device_->image, other.place.folder, one.inode, first));
  KESTREL_TRY(check_not_within(device_->image, one.place.folder, other.inode, second));
  device_->image.move({{one.inode, other.place}, {other.inode, one.place}}, device_->now_ns());
  return {};
}

Status MemoryDisk::sync_folder(const std::string& folder) {
  const auto guard = device_->begin_call(!!outside_, folder);
  Status status = outside_ ? device_->admit(Call::sync, folder) : Status{};
  if (!status && !(device_->running && device_->options.loses_names)) return status;
  const Device::Number number = KESTREL_TRY(device_->find_folder(folder));
  device_->image.flush_names(number, status ? 1 : device_->draw_share(), device_->random);
  if (!status) return status;
  if (!device_->image[number].unsynced.empty()) device_->image.flush_file(number, 1, device_->random);
  return {};
}

Status MemoryDisk::sync_all(const std::string& folder) {
  const auto guard = device_->begin_call(!!outside_, folder);
  if (outside_) KESTREL_TRY(device_->admit(Call::look, folder));
  KESTREL_TRY(device_->find_folder(folder));
  Status status = outside_ ? device_->admit(Call::sync, folder) : Status{};
  if (!status) {
    if (device_->running) device_->image.flush_files(device_->draw_share(), device_->random);
    return status;
  }
  if (outside_ && !device_->options.whole_syncs) return {};
  device_->image.flush_all(1, device_->random);
  if (outside_ && std::exchange(device_->writeback_failed, false)) {
    return failure(io, "an earlier write beneath {} has failed", folder);
  }
  return {};
}

bool MemoryDisk::can_sync_all(const std::string& /*folder*/) { return device_->options.whole_syncs; }

bool MemoryDisk::may_lack_modes(const std::string& /*path*/) { return !device_->options.modes; }

std::string MemoryDisk::boot_id() {
  const std::scoped_lock guard(device_->mutex);
  return std::to_string(device_->power_cuts);
}

Result<disk::Space> MemoryDisk::space(const std::string& folder) {
  const auto guard = KESTREL_TRY(enter(*device_, !!outside_, Call::look, folder));
  KESTREL_TRY(device_->find_folder(folder));
  return disk::Space{device_->free_bytes(), device_->free_inodes(), SparseBytes::kBlockBytes};
}

}  // namespace kestrel::sim
