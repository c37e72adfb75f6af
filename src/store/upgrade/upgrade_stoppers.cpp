// Finds and removes the stoppers of earlier releases.
#include "bundle/names.hpp"
#include "core/disk/in_use.hpp"
#include "store/inspect/survey.hpp"
#include "store/upgrade/upgrade_parts.hpp"

namespace kestrel::store::upgrade {
namespace {

// A stopper that is a folder holds this file, and has this ending while it is made or removed.
constexpr const char* kMark = ".kestrel-stopper";

std::string log_name_of(const std::string& stopper) {
  return stopper.ends_with(kMark) ? stopper.substr(0, stopper.rfind(kMark)) : stopper;
}

bool is_open(disk::FileSystem& disk, const std::string& path) {
  const auto file = disk.open(path, disk::Access::read);
  return file && ((*file)->has_other_handle() || (*file)->writers() == disk::Writers::some);
}

}  // namespace

bool is_stopper(disk::FileSystem& disk, const std::string& path) {
  if (const std::string log = log_name_of(path); disk::principal_of(log) == log) return false;
  const disk::Kind kind = disk.stat(path).value_or(disk::Stat{}).kind;
  if (kind == disk::Kind::folder) return path.ends_with(kMark) || disk.stat(disk::join(path, kMark));
  const std::string target = kind == disk::Kind::link ? disk.read_link(path).value_or("") : "";
  return target == disk::join(kMark, "log") || target == "././././.";
}

std::vector<std::string> list_stoppers(disk::FileSystem& disk, const std::string& top) {
  std::vector<std::string> found, folders;
  for (const std::string_view suffix : disk::kCompanionSuffixes) {
    for (std::string path : {top + std::string(suffix), top + std::string(suffix) + kMark}) {
      if (is_stopper(disk, path)) found.push_back(std::move(path));
    }
  }
  if (disk.stat(top).value_or(disk::Stat{}).kind == disk::Kind::folder) folders.push_back(top);
  while (!folders.empty()) {
    const std::string folder = std::move(folders.back());
    folders.pop_back();
    for (const disk::Entry& entry : disk.list(folder).value_or(std::vector<disk::Entry>{})) {
      std::string path = disk::join(folder, entry.name);
      if (is_stopper(disk, path)) {
        found.push_back(std::move(path));
      } else if (entry.kind == disk::Kind::folder && !disk.is_mount_point(path)) {
        folders.push_back(std::move(path));
      }
    }
  }
  // A connection that got its log, and then found a folder for the index, would stay read-only.
  std::ranges::stable_partition(found, [](const std::string& path) { return log_name_of(path).ends_with("-shm"); });
  return found;
}

Status remove_stopper(disk::FileSystem& disk, const std::string& path) {
  const std::string log = log_name_of(path), draft = log + kMark, displaced = disk::join(draft, "displaced");
  const bool is_folder = KESTREL_TRY(disk.stat(path)).kind == disk::Kind::folder;
  if (is_folder && path != draft) KESTREL_TRY(disk.rename(path, draft));
  KESTREL_TRY(disk.sync_folder(disk::parent_of(path)));
  if (KESTREL_TRY(disk::exists(disk, displaced))) {
    // If its name has been taken, it stays in sight as a file that was added.
    KESTREL_TRY(disk.rename_to_free(displaced, disk.stat(log) ? log + ".displaced" : log));
    KESTREL_TRY(disk.sync_folder(disk::parent_of(path)));
  }
  KESTREL_TRY(disk::remove_tree(disk, disk::join(draft, kMark)));
  KESTREL_TRY(disk.remove(is_folder ? draft : path));
  return disk.sync_folder(disk::parent_of(path));
}

Status check_unguarded(disk::FileSystem& disk, const std::string& shown, std::span<const std::string> stoppers,
                       std::span<const Leftover> leftovers) {
  for (const std::string& stopper : stoppers) {
    const std::string database(disk::principal_of(log_name_of(stopper)));
    for (const Leftover& tree : leftovers) {
      const std::string twin = tree.top + database.substr(shown.size());
      if (!is_open(disk, twin) || inspect::same_file(disk, KESTREL_TRY(disk.stat(twin)), database)) continue;
      return failure(Error::Kind::busy,
                     "a program has the database that was at {} open since an earlier release replaced it. The peer "
                     "carries on by itself once that program has closed it",
                     bundle::shown(database));
    }
  }
  return {};
}

}  // namespace kestrel::store::upgrade
