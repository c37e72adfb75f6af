#include "store/stoppers.hpp"

#include <algorithm>

#include "store/dates.hpp"
#include "store/in_use.hpp"
#include "store/paths.hpp"

namespace kestrel::store {
namespace {

constexpr const char* kTarget = ".kestrel-stopper/log";
// Of a stopper that is a folder: its mark, which is also added to its name while it is made or removed, and its load.
constexpr const char *kMark = ".kestrel-stopper", *kDisplaced = "displaced";

std::vector<std::string> stoppers_of(disk::FileSystem& disk, const std::string& database) {
  std::vector<std::string> found;
  for (const std::string_view suffix : kCompanionSuffixes) {
    if (std::string path = database + std::string(suffix); is_stopper(disk, path)) found.push_back(std::move(path));
  }
  return found;
}

Status place_link(disk::FileSystem& disk, const std::string& path) {
  if (is_stopper(disk, path)) return {};
  // A reader leaves an empty log and its index.
  const disk::Stat found = disk.stat(path).value_or(disk::Stat{});
  if (found.kind == disk::Kind::file && !is_stamped(found) && (found.size == 0 || path.ends_with("-shm")))
    KESTREL_TRY(disk.remove(path));
  return disk.make_link(path, kTarget);
}

Status place_folder(disk::FileSystem& disk, const std::string& path) {
  const std::string draft = path + kMark;
  KESTREL_TRY(disk.make_folder(draft));
  KESTREL_TRY(disk.open(disk::join(draft, kMark), disk::Access::create_new));
  if (disk.stat(path)) KESTREL_TRY(disk.rename(path, disk::join(draft, kDisplaced)));
  return disk.rename(draft, path);
}

}  // namespace

bool is_stopper(disk::FileSystem& disk, const std::string& path) {
  if (principal_of(path) == path) return false;
  const disk::Kind kind = disk.stat(path).value_or(disk::Stat{}).kind;
  if (kind == disk::Kind::folder) return disk.stat(disk::join(path, kMark)).has_value();
  return kind == disk::Kind::link && disk.read_link(path).value_or("") == kTarget;
}

void place_stoppers(disk::FileSystem& disk, const std::string& database) {
  for (const std::string_view suffix : kCompanionSuffixes)
    std::ignore = place_link(disk, database + std::string(suffix));
}

Status force_stoppers(disk::FileSystem& disk, const std::string& database) {
  for (const std::string_view suffix : kCompanionSuffixes) {
    const std::string path = database + std::string(suffix);
    if (!place_link(disk, path)) KESTREL_TRY(place_folder(disk, path));
  }
  return {};
}

Status remove_stopper(disk::FileSystem& disk, const std::string& path) {
  if (KESTREL_TRY(disk.stat(path)).kind != disk::Kind::folder) return disk.remove(path);
  const std::string draft = path + kMark, displaced = disk::join(draft, kDisplaced);
  KESTREL_TRY(disk.rename(path, draft));
  if (disk.stat(displaced)) KESTREL_TRY(disk.rename(displaced, path));
  KESTREL_TRY(disk.remove(disk::join(draft, kMark)));
  return disk.remove(draft);
}

Status remove_stoppers(disk::FileSystem& disk, const std::string& database) {
  const std::vector<std::string> stoppers = stoppers_of(disk, database);
  for (const std::string& path : stoppers) KESTREL_TRY(remove_stopper(disk, path));
  return stoppers.empty() ? Status{} : disk.sync_folder(disk::parent_of(database));
}

Result<bool> lift_stoppers(disk::FileSystem& disk, const std::string& top, const std::string& database) {
  if (stoppers_of(disk, database).empty()) return true;
  const std::string workshop = paths::workshop(disk::parent_of(top)), prefix = disk::name_of(top) + paths::kLabelMark;
  const auto is_written = [&](const disk::Entry& tree) {
    return tree.name.starts_with(prefix) &&
           has_writer(disk, disk::join(workshop, tree.name) + database.substr(top.size()));
  };
  const auto trees = disk.list(workshop);
  if (!trees || std::ranges::any_of(*trees, is_written)) return false;
  KESTREL_TRY(remove_stoppers(disk, database));
  return true;
}

}  // namespace kestrel::store
