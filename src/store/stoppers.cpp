#include "store/stoppers.hpp"

#include <algorithm>

#include "disk/database_log.hpp"
#include "store/dates.hpp"
#include "store/guard.hpp"
#include "store/in_use.hpp"
#include "store/paths.hpp"

namespace kestrel::store {
namespace {

constexpr const char* kTarget = ".kestrel-stopper/log";
// SQLite takes a link that leads nowhere for no journal, and reads on. One that leads to its own folder stops it,
// whoever the user is. The spelling tells it from other links.
constexpr const char* kJournalTarget = "././././.";
// Of a stopper that is a folder: its mark, which is also added to its name while it is made or removed, and its load.
constexpr const char *kMark = ".kestrel-stopper", *kDisplaced = "displaced";

const char* target_for(const std::string& log) { return log.ends_with("-journal") ? kJournalTarget : kTarget; }

std::vector<std::string> stoppers_of(disk::FileSystem& disk, const std::string& database) {
  std::vector<std::string> found;
  for (const std::string_view suffix : kCompanionSuffixes) {
    const std::string name = database + std::string(suffix);
    for (const std::string& path : {name + kMark, name}) {
      if (is_stopper(disk, path)) found.push_back(path);
    }
  }
  return found;
}

// The name that a stopper has, or that a draft is to have or has had.
std::string name_for(const std::string& path) {
  return path.ends_with(kMark) ? path.substr(0, path.rfind(kMark)) : path;
}

Status place_link(disk::FileSystem& disk, const std::string& path) {
  if (is_stopper(disk, path)) return {};
  // A reader leaves an empty log and its index. Anything else of such a name may be somebody's work.
  const disk::Stat found = disk.stat(path).value_or(disk::Stat{});
  if (found.kind == disk::Kind::file && !is_stamped(found) &&
      (found.size == 0 || (path.ends_with("-shm") && disk::has_index_header(disk, path).value_or(false))))
    KESTREL_TRY(disk.remove(path));
  return disk.make_link(path, kTarget);
}

Status place_folder(disk::FileSystem& disk, const std::string& path) {
  const std::string draft = path + kMark;
  KESTREL_TRY(disk.make_folder(draft));
  KESTREL_TRY(disk.open(disk::join(draft, kMark), disk::Access::create_new));
  KESTREL_TRY(disk.sync_folder(draft));
  if (disk.stat(path)) KESTREL_TRY(disk.rename(path, disk::join(draft, kDisplaced)));
  return disk.rename(draft, path);
}

}  // namespace

std::string stopped_by(const std::string& stopper) { return std::string(principal_of(name_for(stopper))); }

bool is_stopper(disk::FileSystem& disk, const std::string& path) {
  if (stopped_by(path) == name_for(path)) return false;
  const disk::Kind kind = disk.stat(path).value_or(disk::Stat{}).kind;
  if (kind == disk::Kind::folder) return path.ends_with(kMark) || disk.stat(disk::join(path, kMark)).has_value();
  const std::string target = kind == disk::Kind::link ? disk.read_link(path).value_or("") : "";
  return target == kTarget || target == kJournalTarget;
}

bool displaces_signed_file(disk::FileSystem& disk, const std::string& path) {
  if (!is_stopper(disk, path)) return false;
  const auto load = disk.stat(disk::join(path, kDisplaced));
  return load && load->kind == disk::Kind::file && is_stamped(*load);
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

Status add_stopper(disk::FileSystem& disk, const std::string& database, std::string_view suffix) {
  const std::string path = database + std::string(suffix);
  return disk.make_link(path, target_for(path)) || disk.stat(path) ? Status{} : place_folder(disk, path);
}

Status add_stopper_over_signed(disk::FileSystem& disk, const std::string& database, std::string_view suffix) {
  const std::string path = database + std::string(suffix);
  const disk::Stat found = disk.stat(path).value_or(disk::Stat{});
  const bool idle = found.kind == disk::Kind::file && is_stamped(found) && !has_writer(disk, path);
  return idle ? place_folder(disk, path) : add_stopper(disk, database, suffix);
}

bool add_lasting_stoppers(disk::FileSystem& disk, const std::string& database) {
  const auto kind_of = [&](const std::string& path) { return disk.stat(path).value_or(disk::Stat{}).kind; };
  const std::string journal = database + "-journal";
  std::ignore = add_stopper(disk, database);
  // SQLite unlinks a journal that it sees beside an empty file, and only a folder withstands that.
  if (kind_of(journal) == disk::Kind::link && is_stopper(disk, journal)) std::ignore = disk.remove(journal);
  if (!disk.stat(journal) && !place_folder(disk, journal)) std::ignore = disk.make_link(journal, kJournalTarget);
  return kind_of(journal) != disk::Kind::file;
}

Status swap_for_stopper(disk::FileSystem& disk, const std::string& log, const std::string& kept) {
  KESTREL_TRY(disk.make_link(kept, target_for(log)));
  Status swapped = disk.exchange(kept, log);
  if (!swapped) std::ignore = disk.remove(kept);
  return swapped;
}

Status move_for_stopper(disk::FileSystem& disk, const std::string& log, const std::string& kept) {
  KESTREL_TRY(disk.rename(log, kept));
  return place_folder(disk, log);
}

bool is_kept_log(std::string_view name) {
  return principal_of(name) != name && principal_of(name).ends_with(paths::kKeptLogSuffix);
}

Status remove_stopper(disk::FileSystem& disk, const std::string& path) {
  if (KESTREL_TRY(disk.stat(path)).kind != disk::Kind::folder) return disk.remove(path);
  const std::string name = name_for(path), draft = name + kMark, displaced = disk::join(draft, kDisplaced);
  if (path != draft) {
    KESTREL_TRY(disk.rename(path, draft));
    KESTREL_TRY(disk.sync_folder(disk::parent_of(draft)));
  }
  if (const auto load = disk.stat(displaced)) {
    if (!disk.stat(name)) {
      KESTREL_TRY(disk.rename(displaced, name));
    } else if (is_stamped(*load)) {
      KESTREL_TRY(disk.remove(displaced));  // a signed file, which has been replaced since
    }
  }
  if (disk.stat(disk::join(draft, kMark))) KESTREL_TRY(disk.remove(disk::join(draft, kMark)));
  return disk.remove(draft);
}

Status remove_stoppers(disk::FileSystem& disk, const std::string& database) {
  std::vector<std::string> stoppers = stoppers_of(disk, database);
  // A connection that got its log, and then found a folder for the index, would stay read-only.
  std::ranges::stable_partition(stoppers, [](const std::string& path) { return name_for(path).ends_with("-shm"); });
  for (const std::string& path : stoppers) KESTREL_TRY(remove_stopper(disk, path));
  return stoppers.empty() ? Status{} : disk.sync_folder(disk::parent_of(database));
}

bool stops_reader(disk::FileSystem& disk, const std::string& database, const std::string& old) {
  const auto seeks_log = [&] {
    return disk::journal_of(disk, old) == disk::Journal::write_ahead ||
           (is_empty_file(disk, old) && !is_empty_file(disk, database));
  };
  const bool stopped =
      (is_stopper(disk, database + "-wal") && seeks_log()) ||
      (is_stopper(disk, database + "-journal") && disk::has_log_header(disk, old + "-journal").value_or(false));
  if (!stopped) return false;
  auto guard = Guard::raise(disk, std::array{Database{old, true}});
  return guard && guard->reader_to_come({old}, {}) != nullptr;
}

Result<bool> lift_stoppers(disk::FileSystem& disk, const std::string& top, const std::string& database) {
  if (stoppers_of(disk, database).empty()) return true;
  const std::string workshop = paths::workshop(disk::parent_of(top)), prefix = disk::name_of(top) + paths::kLabelMark;
  const auto is_used = [&](const disk::Entry& tree) {
    if (tree.name.starts_with(prefix) && is_kept_log(tree.name)) return database == top;
    const std::string twin = disk::join(workshop, tree.name) + database.substr(top.size());
    // Even a reader has the log and its index open for writing.
    return tree.name.starts_with(prefix) && principal_of(tree.name) == tree.name &&
           (has_writer(disk, twin) || stops_reader(disk, database, twin));
  };
  const auto trees = disk.list(workshop);
  if (!trees || std::ranges::any_of(*trees, is_used)) return false;
  KESTREL_TRY(remove_stoppers(disk, database));
  return true;
}

}  // namespace kestrel::store
