#include "store/installing/outer_logs.hpp"

#include "disk/database_log.hpp"
#include "disk/in_use.hpp"
#include "inspect/companions.hpp"
#include "records/paths.hpp"
#include "store/staging/sharing.hpp"

namespace kestrel::store {
namespace {

Status move_companions(disk::FileSystem& disk, const std::string& from, const std::string& to) {
  for (const std::string_view suffix : disk::kCompanionSuffixes) {
    const std::string log = from + std::string(suffix);
    if (inspect::is_companion(disk, log)) KESTREL_TRY(disk.rename_to_free(log, to + std::string(suffix)));
  }
  return disk.sync_folder(disk::parent_of(to));
}

}  // namespace

bool awaits_logs(disk::FileSystem& disk, const Home& home) {
  return home.adopted && disk.stat(home.top).value_or(disk::Stat{}).kind == disk::Kind::file &&
         !disk.stat(home.memo(paths::kJoinedMemoSuffix));
}

// Each copy has the date of the file that it belongs to.
Status copy_logs(disk::FileSystem& disk, const std::string& path, const Home& home) {
  for (const std::string_view suffix : disk::kLogSuffixes) {
    const std::string log = path + std::string(suffix), copy = home.memo(kLogMemoSuffix).append(suffix);
    if (!inspect::is_companion(disk, log) || disk::is_empty_file(disk, log)) continue;
    if (Status copied = copy_file(disk, log, copy); !copied) {
      KESTREL_TRY(disk::remove_tree(disk, copy));
      return copied.error().kind == Error::Kind::no_space ? Status{} : copied;  // a withdrawal must not wait for room
    }
    const auto file = KESTREL_TRY(disk.open(copy, disk::Access::write));
    const disk::Stat database = KESTREL_TRY(disk.stat(path));
    KESTREL_TRY(file->set_modified(database.modified_ns));
    KESTREL_TRY(file->sync());
    KESTREL_TRY(disk.sync_folder(disk::parent_of(copy)));
  }
  return {};
}

Status settle_log_copies(disk::FileSystem& disk, const Home& home) {
  for (const std::string_view suffix : disk::kLogSuffixes) {
    const std::string log = home.top + std::string(suffix), copy = home.memo(kLogMemoSuffix).append(suffix);
    if (!KESTREL_TRY(exists(disk, copy))) continue;
    const bool is_needed = KESTREL_TRY(exists(disk, home.top)) && !KESTREL_TRY(exists(disk, log)) &&
                           KESTREL_TRY(disk.stat(home.top)).modified_ns == KESTREL_TRY(disk.stat(copy)).modified_ns;
    KESTREL_TRY(is_needed ? disk.rename_to_free(copy, log) : disk.remove(copy));
    KESTREL_TRY(disk.sync_folder(disk::parent_of(copy)));
  }
  return {};
}

Status send_logs_after(disk::FileSystem& disk, const std::string& path, const Home& home) {
  KESTREL_TRY(disk.sync_folder(home.folder));  // or a power cut could bring the file back without them
  if (const Status moved = move_companions(disk, path, home.top); !moved && moved.error().kind != Error::Kind::exists) {
    std::ignore = move_companions(disk, home.top, path);  // only moving them again can make that durable now
    return moved;
  }
  std::ignore = disk.open(home.memo(paths::kJoinedMemoSuffix), disk::Access::create);
  return {};
}

Status call_logs_back(disk::FileSystem& disk, const std::string& path, const Home& home) {
  const std::string memo = home.memo(paths::kJoinedMemoSuffix);
  KESTREL_TRY(disk::remove_tree(disk, memo));
  KESTREL_TRY(disk.sync_folder(disk::parent_of(memo)));
  return move_companions(disk, home.top, path);
}

Status clear_logs(const Context& context, const std::string& path) {
  disk::FileSystem& disk = context.disk;
  const auto any_left = [&] {
    return std::ranges::any_of(disk::kCompanionSuffixes,
                               [&](auto it) { return inspect::is_companion(disk, path + std::string(it)); });
  };
  if (!any_left()) return {};
  const std::vector<Home> homes = KESTREL_TRY(records::list_homes(disk, context.config.out, disk::name_of(path)));
  const auto owner = std::find_if(homes.rbegin(), homes.rend(), std::bind_front(awaits_logs, std::ref(disk)));
  if (owner != homes.rend()) KESTREL_TRY(send_logs_after(disk, path, *owner));
  if (!any_left()) return {};
  return move_companions(disk, path, KESTREL_TRY(make_adoptive_home(context, disk::name_of(path), nullptr)).top);
}

}  // namespace kestrel::store
