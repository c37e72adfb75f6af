#include "store/installing/outer_logs.hpp"

#include "core/disk/database_log.hpp"
#include "core/disk/in_use.hpp"
#include "store/inspect/companions.hpp"
#include "store/records/paths.hpp"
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

// Where a log's copy may lie: on its own drive, or if that is full, in the state folder.
std::array<std::string, 2> copies_of(const Context& context, const Home& home, std::string_view suffix) {
  const std::string memo = home.memo(".log").append(suffix);
  return {memo, disk::join(context.config.state, disk::name_of(memo))};
}

Status copy_whole(disk::FileSystem& disk, const std::string& log, const std::string& copy) {
  if (Status copied = copy_file(disk, log, copy); !copied) {
    KESTREL_TRY(disk::remove_tree(disk, copy));
    return copied;
  }
  return {};
}

Result<bool> have_same_bytes(disk::FileSystem& disk, const std::string& first, const std::string& second) {
  constexpr std::size_t kPieceBytes = 1 << 20;
  const auto one = KESTREL_TRY(disk.open(first, disk::Access::read));
  const auto other = KESTREL_TRY(disk.open(second, disk::Access::read));
  Bytes ours(kPieceBytes), theirs(kPieceBytes);
  for (std::uint64_t at = 0; !ours.empty() && ours == theirs; at += ours.size()) {
    ours.resize(KESTREL_TRY(one->read(at, ours)));
    theirs.resize(KESTREL_TRY(other->read(at, theirs)));
  }
  return ours == theirs;
}

// The copy proves whose log is `left` at the old name, even if another file has been saved beside it since.
Status restore_log(disk::FileSystem& disk, const std::string& copy, const std::string& left, const std::string& log) {
  const bool is_left = have_same_bytes(disk, copy, left).value_or(false) && !disk::has_handle(disk, left);
  if (is_left || !disk.rename_to_free(copy, log)) {
    const std::string draft = log + ".new";
    KESTREL_TRY(disk::remove_tree(disk, draft));
    if (!is_left) KESTREL_TRY(copy_file(disk, copy, draft));
    KESTREL_TRY(disk.rename_to_free(is_left ? left : draft, log));
  }
  return disk.sync_folder(disk::parent_of(log));
}

}  // namespace

bool awaits_logs(disk::FileSystem& disk, const Home& home) {
  return home.adopted && disk.stat(home.top).value_or(disk::Stat{}).kind == disk::Kind::file &&
         !disk.stat(home.memo(paths::kJoinedMemoSuffix));
}

// Each copy has the date of the file that it belongs to.
Status copy_logs(const Context& context, const std::string& path, const Home& home) {
  disk::FileSystem& disk = context.disk;
  const disk::Stat database = KESTREL_TRY(disk.stat(path));
  if (database.kind != disk::Kind::file) return {};
  for (const Home& earlier : KESTREL_TRY(records::list_homes(disk, disk::parent_of(path), disk::name_of(path))))
    KESTREL_TRY(settle_log_copies(context, path, earlier));
  for (const std::string_view suffix : disk::kLogSuffixes) {
    const std::string log = path + std::string(suffix);
    if (!inspect::is_companion(disk, log) || disk::is_empty_file(disk, log)) continue;
    const auto [near, far] = copies_of(context, home, suffix);
    Status copied = copy_whole(disk, log, near);
    const bool is_full = !copied && copied.error().kind == Error::Kind::no_space;
    const bool is_far = is_full && copy_whole(disk, log, far);
    const bool is_linked = is_full && !is_far && disk.make_hard_link(near, log);  // which outlasts a deletion too
    if (!copied && !is_far && !is_linked) return copied;
    const std::string& copy = is_far ? far : near;
    const auto file = KESTREL_TRY(disk.open(copy, is_linked ? disk::Access::read : disk::Access::write));
    KESTREL_TRY(file->set_modified(database.modified_ns));
    KESTREL_TRY(file->sync());
    KESTREL_TRY(disk.sync_folder(disk::parent_of(copy)));
  }
  return {};
}

Status settle_log_copies(const Context& context, const std::string& path, const Home& home) {
  disk::FileSystem& disk = context.disk;
  for (const std::string_view suffix : disk::kLogSuffixes) {
    const std::string log = home.top + std::string(suffix), left = path + std::string(suffix);
    for (const std::string& copy : copies_of(context, home, suffix)) {
      if (!KESTREL_TRY(exists(disk, copy))) continue;
      const bool is_needed = KESTREL_TRY(exists(disk, home.top)) && !KESTREL_TRY(exists(disk, log)) &&
                             KESTREL_TRY(disk.stat(home.top)).modified_ns == KESTREL_TRY(disk.stat(copy)).modified_ns;
      if (is_needed) KESTREL_TRY(restore_log(disk, copy, left, log));
      KESTREL_TRY(disk::remove_tree(disk, copy));
      KESTREL_TRY(disk.sync_folder(disk::parent_of(copy)));
    }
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
