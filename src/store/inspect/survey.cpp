#include "store/inspect/survey.hpp"
#include "core/disk/pass.hpp"

#include <numeric>

#include "bundle/names.hpp"
#include "core/disk/files.hpp"

namespace kestrel::inspect {
namespace {

constexpr std::uint32_t kStepEntries = 256;
constexpr Duration kPauseMin = 2s;
constexpr Duration kPauseForEntry = 200us;

disk::Kind kind_on_disk(bundle::Entry::Kind kind) {
  if (kind == bundle::Entry::Kind::file) return disk::Kind::file;
  return kind == bundle::Entry::Kind::folder ? disk::Kind::folder : disk::Kind::link;
}

}  // namespace

bool same_file(disk::FileSystem& disk, const disk::Stat& stat, const std::string& path) {
  if (stat.names < 2) return false;
  const auto other = disk.stat(path);
  return other && other->device == stat.device && other->inode == stat.inode;
}

Survey::Survey(disk::FileSystem& disk, const bundle::Tree& tree, Visitor& visitor)
    : disk_(disk),
      tree_(tree),
      visitor_(visitor),
      by_parent_(tree.entries().size() - 1),
      listed_(static_cast<std::uint32_t>(tree.entries().size())),
      reachable_(listed_) {
  std::iota(by_parent_.begin(), by_parent_.end(), 1);
  std::ranges::stable_sort(by_parent_, {}, [&](std::uint32_t entry) { return tree.entries()[entry].parent; });
}

Duration Survey::pause() const { return std::max(kPauseMin, kPauseForEntry * listed_.size()); }

Result<bool> Survey::step(const std::string& top) {
  const disk::Pass pass;
  for (const auto end = std::min(listed_.size(), next_ + kStepEntries); next_ < end; ++next_) {
    const Status visited = visit_and_list(top, next_);
    if (visited) continue;
    if (const Status passed = visitor_.on_failure(next_, visited.error()); !passed) {
      // A folder that an earlier step saw has gone, so to carry on from here would fail for ever.
      if (passed.error().kind == Error::Kind::not_found) rewind();
      return tl::unexpected(passed.error());
    }
    reachable_.set(next_, false);
  }
  next_ %= listed_.size();
  return next_ == 0;
}

Status Survey::visit_and_list(const std::string& top, std::uint32_t entry) {
  if (!KESTREL_TRY(visit(top, entry))) return {};
  for (const std::string& name : KESTREL_TRY(list(top, entry)))
    KESTREL_TRY(visitor_.on_stranger(disk::join(tree_.path(entry), name)));
  return {};
}

Status Survey::run(const std::string& top) {
  rewind();
  while (!KESTREL_TRY(step(top))) continue;
  return {};
}

Status Survey::visit_path(const std::string& top, std::uint32_t entry, bool only_missing) {
  const std::uint32_t parent = tree_.entries()[entry].parent;
  const bool is_there = only_missing && reachable_.test(parent) && disk_.stat(disk::join(top, tree_.path(parent)));
  if (entry != 0 && !is_there) KESTREL_TRY(visit_path(top, parent, only_missing));
  KESTREL_TRY(visit(top, entry));
  return {};
}

Result<bool> Survey::visit(const std::string& top, std::uint32_t entry) {
  const bundle::Entry& wanted = tree_.entries()[entry];
  const std::string path = disk::join(top, tree_.path(entry));
  const bool reachable = entry == 0 || reachable_.test(wanted.parent);
  const auto found = reachable ? disk_.stat(path) : failure(Error::Kind::not_found, "");
  if (!found && !disk::means_absent(found.error())) return tl::unexpected(found.error());
  if (found && entry != 0 && !listed_.test(entry)) {
    KESTREL_TRY(list(top, wanted.parent));
    if (!listed_.test(entry)) {
      return failure(Error::Kind::bad_input,
                     "this file system takes {} for another name in the same folder, as when it ignores letter case: "
                     "use a folder on another file system, or publish the bundle with other names",
                     bundle::shown(path));
    }
  }

  const bool right = found && found->kind == kind_on_disk(wanted.kind) &&
                     (found->kind != disk::Kind::link || KESTREL_TRY(disk_.read_link(path)) == tree_.target(entry));
  if (!right) {
    listed_.set(entry, false);
    KESTREL_TRY(found ? visitor_.on_wrong(entry) : visitor_.on_missing(entry));
  } else if (found->kind == disk::Kind::file) {
    KESTREL_TRY(visitor_.on_file(entry, *found));
  } else if (found->kind == disk::Kind::folder) {
    KESTREL_TRY(visitor_.on_folder(entry, *found));
  }
  reachable_.set(entry, right || listed_.test(entry));
  return right && found->kind == disk::Kind::folder;
}

Result<std::vector<std::string>> Survey::list(const std::string& top, std::uint32_t folder) {
  const auto& entries = tree_.entries();
  const auto children = std::ranges::equal_range(by_parent_, folder, {}, [&](auto at) { return entries[at].parent; });
  std::vector<disk::Entry> present = KESTREL_TRY(disk_.list(disk::join(top, tree_.path(folder))));
  for (const std::uint32_t child : children) listed_.set(child, false);
  std::vector<std::string> strangers;
  for (disk::Entry& found : present) {
    const auto child = std::ranges::lower_bound(children, std::string_view(found.name), {},
                                                [&](auto at) -> auto& { return entries[at].name; });
    if (child != children.end() && entries[*child].name == found.name) {
      listed_.set(*child);
    } else {
      strangers.push_back(std::move(found.name));
    }
  }
  return strangers;
}

}  // namespace kestrel::inspect
