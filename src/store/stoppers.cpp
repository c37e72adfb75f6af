#include "store/stoppers.hpp"

#include <algorithm>

#include "store/dates.hpp"
#include "store/in_use.hpp"
#include "store/paths.hpp"

namespace kestrel::store {
namespace {

constexpr const char* kTarget = ".kestrel-stopper/log";

std::vector<std::string> stoppers_of(disk::FileSystem& disk, const std::string& database) {
  std::vector<std::string> found;
  for (const std::string_view suffix : kCompanionSuffixes) {
    if (std::string path = database + std::string(suffix); is_stopper(disk, path)) found.push_back(std::move(path));
  }
  return found;
}

}  // namespace

bool is_stopper(disk::FileSystem& disk, const std::string& path) {
  return principal_of(path) != path && disk.read_link(path).value_or("") == kTarget;
}

Status place_stoppers(disk::FileSystem& disk, const std::string& database) {
  for (const std::string_view suffix : kCompanionSuffixes) {
    const std::string path = database + std::string(suffix);
    if (is_stopper(disk, path)) continue;
    // A reader leaves an empty log and its index.
    const disk::Stat found = disk.stat(path).value_or(disk::Stat{});
    const bool is_scrap = found.kind == disk::Kind::file && !is_stamped(found) && (found.size == 0 || suffix == "-shm");
    if (is_scrap) KESTREL_TRY(disk.remove(path));
    KESTREL_TRY(disk.make_link(path, kTarget));
  }
  return {};
}

Status remove_stoppers(disk::FileSystem& disk, const std::string& database) {
  const std::vector<std::string> stoppers = stoppers_of(disk, database);
  for (const std::string& path : stoppers) KESTREL_TRY(disk.remove(path));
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
