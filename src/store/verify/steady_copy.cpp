#include "store/verify/steady_copy.hpp"

#include "bundle/names.hpp"
#include "core/base/random.hpp"
#include "core/disk/files.hpp"
#include "store/inspect/proof.hpp"
#include "store/records/paths.hpp"

namespace kestrel::verify {
namespace {

Status as_status(const std::vector<Difference>& differences) {
  for (const auto& [kind, path, detail] : differences) {
    if (kind == Difference::Kind::extra || kind == Difference::Kind::doubtful) continue;
    return failure(Error::Kind::damaged, "{}: {}", bundle::shown(path), detail.empty() ? "it is missing" : detail);
  }
  return {};
}

}  // namespace

SteadyCopy::Marks SteadyCopy::marks(disk::FileSystem& disk, const bundle::Tree& tree) const {
  const bool has_inodes = !disk.may_lack_modes(tree_);  // others make their numbers up
  Marks all;
  all.files.resize(tree.entries().size());
  for (std::uint32_t entry = 0; entry < tree.entries().size(); ++entry) {
    if (tree.entries()[entry].kind != bundle::Entry::Kind::file) continue;
    const disk::Stat stat = disk.stat(disk::join(tree_, tree.path(entry))).value_or(disk::Stat{});
    all.written = Random::mix(Random::mix(Random::mix(all.written + (has_inodes ? stat.inode : 0)) + stat.size) +
                              static_cast<std::uint64_t>(stat.modified_ns));
    all.files[entry] = {inspect::mark_of(entry, stat), Random::mix(Random::mix(stat.names) + stat.mode) + stat.group};
    all.touched += all.files[entry].mark;
  }
  return all;
}

Status SteadyCopy::check_dates(const Marks& now) const {
  if (now.written == proven_.written) return {};
  return failure(Error::Kind::damaged, "the files in {} have been changed or replaced", bundle::shown(tree_));
}

Result<std::string> SteadyCopy::prove(disk::FileSystem& disk, std::optional<std::uint64_t> just_read) {
  const bundle::Index index = KESTREL_TRY(records::read_index(disk, state_, head_));
  tree_ = KESTREL_TRY(disk.resolve(path_));
  // The other trees behind its door have names for the same files.
  const std::string door = disk::parent_of(disk::parent_of(tree_));
  const bool has_door = door == records::paths::door(disk::parent_of(disk::parent_of(door)), head_->name);
  if (watch_) read_changes_ = watch_(has_door ? door : tree_);
  proven_ = marks(disk, index.tree);
  KESTREL_TRY(as_status(proven_.touched == just_read ? compare_names(disk, tree_, index)
                                                     : compare(disk, tree_, index, {}, {}, pause_, on_flaws_)));
  KESTREL_TRY(check_dates(marks(disk, index.tree)));
  return tree_;
}

// A writer can put the bytes and the date back, but not the time of change. A link or a chmod moves that too. The watch
// tells them apart, and without it only one that shows in the file's attributes is believed.
Status SteadyCopy::check_only_touched(disk::FileSystem& disk, const Marks& now, const bundle::Tree& tree) const {
  const std::optional<Changes> changes = read_changes_ ? read_changes_() : std::nullopt;
  const auto was_away = [&](const std::string& path) {
    return failure(Error::Kind::damaged, "{} was away meanwhile", bundle::shown(path));
  };
  if (changes && std::ranges::any_of(changes->removed, std::bind_front(records::paths::within, tree_)))
    return was_away(tree_);
  // By last name, since another tree may have the same file. The inode is 0 if that name has gone.
  std::set<std::pair<std::string, std::uint64_t>> written;
  const auto inode_of = [&](const std::string& path) { return disk.stat(path).value_or(disk::Stat{}).inode; };
  for (const std::string& path : changes.value_or(Changes{}).written)
    written.emplace(disk::name_of(path), inode_of(path));
  for (std::uint32_t entry = 0; entry < now.files.size(); ++entry) {
    const std::string path = disk::join(tree_, tree.path(entry)), name = disk::name_of(path);
    if (changes && changes->removed.contains(path)) return was_away(path);
    const Marks::File &before = proven_.files[entry], &after = now.files[entry];
    if (before.mark == after.mark) continue;
    if (changes ? written.contains({name, 0}) || written.contains({name, inode_of(path)})
                : before.attributes == after.attributes)
      return failure(Error::Kind::damaged, "{} may have been written meanwhile", bundle::shown(path));
  }
  return {};
}

Status SteadyCopy::check_unchanged(disk::FileSystem& disk, const std::set<std::string>& mount_points) {
  const bundle::Index index = KESTREL_TRY(records::read_index(disk, state_, head_));
  for (const std::string& point : mount_points) {
    for (std::uint32_t entry = 0; entry < index.tree.entries().size(); ++entry) {
      const std::string path = disk::join(tree_, index.tree.path(entry));
      if (path == point ? index.tree.entries()[entry].kind == bundle::Entry::Kind::file
                        : records::paths::within(path, point))
        return failure(Error::Kind::damaged, "a mount came or went at {} meanwhile", bundle::shown(point));
    }
  }
  const Marks now = marks(disk, index.tree);
  KESTREL_TRY(check_dates(now));
  KESTREL_TRY(as_status(now.touched == proven_.touched ? compare_names(disk, tree_, index)
                                                       : compare(disk, tree_, index, {}, {}, pause_, on_flaws_)));
  Status untouched = check_only_touched(disk, now, index.tree);
  read_changes_ = {};
  return untouched;
}

}  // namespace kestrel::verify
