#include "app/cli/state_drive.hpp"

#include "app/host/mounts.hpp"
#include "app/host/system.hpp"
#include "bundle/names.hpp"
#include "core/crypto/hash.hpp"
#include "core/disk/files.hpp"
#include "store/records/paths.hpp"

namespace kestrel::cli {
namespace {

// Every user may write there, and it outlasts a restart. A sign is a link to a cache folder that has notes.
constexpr std::string_view kSignsFolder = "/var/tmp", kSignStart = "kestrel-cache-";

std::string note_of(const std::string& cache, const std::string& mount_point) {
  return disk::join(disk::join(cache, "drives"), to_hex(crypto::sha256(as_bytes(mount_point))));
}

constexpr int kLinksMax = 40;  // as in Linux

// Where the path would lead if its missing folders were there, also through a link that now leads nowhere.
// NOLINTNEXTLINE(misc-no-recursion): bounded by the longest path and `links_left`
std::string resolved(disk::FileSystem& disk, std::string path, int& links_left) {
  while (path.size() > 1 && path.back() == '/') path.pop_back();
  const std::string parent = disk::parent_of(path);
  if (auto found = disk.resolve(path); found || parent == path) return found.value_or(path);
  const std::string folder = resolved(disk, parent, links_left), name = disk::name_of(path);
  if (name == "." || name == "..") return name == "." ? folder : disk::parent_of(folder);
  const Result<std::string> target = disk.read_link(disk::join(folder, name));
  if (!target || --links_left < 0) return disk::join(folder, name);
  return resolved(disk, target->starts_with('/') ? *target : disk::join(folder, *target), links_left);
}

std::string resolved(disk::FileSystem& disk, const std::string& path) {
  int links_left = kLinksMax;
  return resolved(disk, path, links_left);
}

std::optional<host::Mount> drive_of(const std::string& path) {
  const std::vector<host::Mount> mounts = host::without_self_binds(host::parse_mounts(host::read_mount_table()));
  const host::Mount* holder = host::holder_of(mounts, path);
  return holder != nullptr ? std::optional(*holder) : std::nullopt;
}

void put_up_sign(disk::FileSystem& disk, const std::string& cache) {
  const std::string sign = disk::join(kSignsFolder, std::string(kSignStart) + to_hex(crypto::sha256(as_bytes(cache))));
  if (disk.make_link(sign, cache)) std::ignore = disk.sync_folder(std::string(kSignsFolder));
}

std::vector<std::string> caches_with_signs(disk::FileSystem& disk) {
  std::vector<std::string> caches;
  for (const disk::Entry& entry : disk.list(std::string(kSignsFolder)).value_or(std::vector<disk::Entry>{})) {
    if (!entry.name.starts_with(kSignStart)) continue;
    if (auto cache = disk.read_link(disk::join(kSignsFolder, entry.name))) caches.push_back(std::move(*cache));
  }
  return caches;
}

// Anybody can put up a sign, so one stops only root, who may act for any user, and only where a folder is bare.
std::optional<std::string> find_note(disk::FileSystem& disk, const std::string& folder,
                                     std::vector<std::string> caches) {
  if (host::is_administrator() && disk.list(folder).value_or(std::vector<disk::Entry>{}).empty()) {
    std::ranges::copy(caches_with_signs(disk), std::back_inserter(caches));
  }
  // A service sees its own home as a mount point, but a note that lies on a missing drive could not be read.
  for (const std::string& cache : caches) {
    if (!records::paths::within(cache, folder) && disk.stat(note_of(cache, folder))) return note_of(cache, folder);
  }
  return std::nullopt;
}

}  // namespace

Status check_state_drive(disk::FileSystem& disk, const std::string& state, const std::vector<std::string>& caches) {
  const std::string path = resolved(disk, state);
  const auto content = disk.list(disk::join(path, "."));  // the dot wakes an automounter
  // A peer whose drive went from under it may have left its hints in the bare mount point, but no records.
  const auto is_records = [](const disk::Entry& entry) { return entry.name == records::paths::versions(""); };
  const bool exists =
      content ? std::ranges::any_of(*content, is_records) : disk.stat(disk::join(path, ".")).has_value();
  const std::optional<host::Mount> holder = drive_of(path);
  if (!holder) return {};
  for (std::string folder = path; !exists && folder.size() > holder->point.size(); folder = disk::parent_of(folder)) {
    const std::optional<std::string> note = find_note(disk, folder, caches);
    if (!note) continue;
    return failure(Error::Kind::not_found,
                   "the drive that holds {} is not mounted at {}. Mount it, and try again. If it is gone for good, "
                   "remove {}",
                   bundle::shown(state), bundle::shown(folder), bundle::shown(*note));
  }
  return {};
}

void note_state_drive(disk::FileSystem& disk, const std::string& state, const std::string& cache) {
  const std::optional<host::Mount> holder = drive_of(resolved(disk, state));
  if (!holder || holder->point == "/" || holder->type == "tmpfs") return;
  const std::string note = note_of(cache, holder->point);
  // A peer must run without a cache folder too.
  if (!disk.stat(note) && disk::make_folders(disk, disk::parent_of(note)))
    std::ignore = disk::replace_file(disk, note, as_bytes(holder->point));
  if (disk.stat(note)) put_up_sign(disk, cache);
}

}  // namespace kestrel::cli
