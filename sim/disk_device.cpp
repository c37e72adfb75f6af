#include "sim/disk_device.hpp"

namespace kestrel::sim {

using enum Error::Kind;
using disk::Kind;

namespace {
constexpr std::size_t kNameBytesMax = 255, kPathBytesMax = 4095;
constexpr int kLinkDepthMax = 40;
}  // namespace

std::unique_lock<std::mutex> Device::begin_call(bool faulty, const std::string& path) {
  if (faulty && before_call) before_call(path);
  return std::unique_lock(mutex);
}

Status Device::admit(Call call, const std::string& path) {
  bool fails = !running;
  counts.looks += call == Call::look ? 1 : 0;
  if (running && call == Call::read) fails = random.chance(options.read_failure);
  if (running && (call == Call::change || call == Call::sync)) {
    const std::uint64_t index = counts.changes++;
    counts.syncs += call == Call::sync ? 1 : 0;
    clock += 1ms;
    if (cut_at == index) cut_power({});
    if (kill_at == index) stop();
    const double chance = call == Call::sync ? options.sync_failure : options.write_failure;
    const bool planned = running && index >= failures_from && index < failures_to;
    fails = planned || !running || random.chance(chance);
    counts.failed_changes += fails ? 1 : 0;
    if (planned) return failure(failure_kind, "{}: input/output error", path);
  }
  if (fails) return failure(io, "{}: input/output error", path);
  return {};
}

void Device::stop() {
  running = false;
  for (const auto& [inode, handle] : handles) handle->alive = !handle->faulty;
  std::erase_if(handles, [](const auto& it) { return !it.second->alive; });
}

void Device::stop_machine() {
  running = false;
  for (const auto& [inode, handle] : handles) handle->alive = false;
  handles.clear();
}

void Device::cut_power(std::optional<double> keep) {
  stop_machine();
  image.flush_all(keep ? *keep : draw_share(), random);
  image.reload();
  ++power_cuts;
  writeback_failed = false;
}

double Device::draw_share() { return std::clamp(random.uniform() * 1.4 - 0.3, 0.0, 1.0); }

std::int64_t Device::now_ns() const { return std::chrono::nanoseconds(clock - clock % options.clock_tick).count(); }

std::uint64_t Device::free_bytes() const {
  return options.capacity_bytes - std::min(options.capacity_bytes, image.used_bytes());
}

std::uint64_t Device::free_inodes() const {
  if (options.inodes_max == UINT64_MAX) return UINT64_MAX;
  return options.inodes_max - std::min(options.inodes_max, image.used_inodes());
}

// NOLINTNEXTLINE(misc-no-recursion): bounded by kLinkDepthMax
Result<Device::Found> Device::locate(const std::string& path, Links links, Number from, int depth) {
  if (path.empty()) return failure(not_found, "an empty path names nothing");
  if (path.size() > kPathBytesMax || depth > kLinkDepthMax) return failure(bad_input, "{} is too long or loops", path);
  const auto existing = [this](Number inode) { return Found{image[inode].place, inode}; };
  Found at = existing(path.front() == '/' ? DiskImage::kRoot : from);
  for (std::size_t begin = path.find_first_not_of('/'); begin != std::string::npos;) {
    const std::size_t end = path.find('/', begin);
    const std::string name = path.substr(begin, end - begin);
    begin = path.find_first_not_of('/', end);
    if (name.size() > kNameBytesMax) return failure(bad_input, "{} has too long a name", path);
    if (at.inode == DiskImage::kNowhere) return failure(not_found, "{} does not exist", path);
    const Number folder = at.inode;
    if (image[folder].kind != Kind::folder) return failure(bad_input, "a part of {} is not a folder", path);
    if (name == ".." && folder != DiskImage::kRoot) at = existing(at.place.folder);
    if (name == "." || name == "..") continue;
    const auto entry = image[folder].entries.find(name);
    at = {{folder, name}, entry == image[folder].entries.end() ? DiskImage::kNowhere : entry->second};
    if (at.inode == DiskImage::kNowhere || image[at.inode].kind != Kind::link) continue;
    if (links == Links::refuse) return failure(bad_input, "a part of {} is a symbolic link", path);
    if (links == Links::follow || end != std::string::npos) {
      at = KESTREL_TRY(locate(image[at.inode].target, Links::follow, folder, depth + 1));
    }
  }
  if (path.back() == '/' && at.inode != DiskImage::kNowhere && image[at.inode].kind != Kind::folder) {
    return failure(bad_input, "{} is not a folder", path);
  }
  return at;
}

Result<Device::Found> Device::find(const std::string& path, Links links) {
  Found found = KESTREL_TRY(locate(path, links));
  if (found.inode == DiskImage::kNowhere) return failure(not_found, "{} does not exist", path);
  return found;
}

Result<Device::Number> Device::find_folder(const std::string& path) {
  const Number inode = KESTREL_TRY(find(path, Links::follow)).inode;
  if (image[inode].kind != Kind::folder) return failure(bad_input, "{} is not a folder", path);
  return inode;
}

Result<Device::Number> Device::create(const std::string& path, Kind kind, std::uint32_t mode) {
  const Found found = KESTREL_TRY(locate(path, Links::keep_last));
  if (found.inode != DiskImage::kNowhere) return failure(exists, "{} already exists", path);
  if (free_bytes() == 0 || free_inodes() == 0) return failure(no_space, "no space is left for {}", path);
  return image.create(kind, mode, found.place, now_ns());
}

Device::Number Device::mount_of(Number number) {
  Number top = mounts.empty() ? DiskImage::kRoot : number;
  while (top > DiskImage::kRoot && !mounts.contains(top)) top = image[top].place.folder;
  return std::max(top, DiskImage::kRoot);
}

disk::Stat Device::stat(Number number) {
  const Number mount = mount_of(number);
  number = image.content(number);
  const DiskImage::Inode& inode = image[number];
  return {.kind = inode.kind,
          .mode = inode.body.mode,
          .size = inode.body.bytes.size() + inode.target.size(),
          .device = mount,
          .inode = number,
          .modified_ns = inode.body.modified_ns,
          .changed_ns = inode.body.changed_ns,
          .names = inode.names,
          .group = inode.body.group};
}

}  // namespace kestrel::sim
