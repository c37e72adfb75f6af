#include "store/survey.hpp"

#include <numeric>

#include "bundle/names.hpp"
#include "disk/files.hpp"

namespace kestrel::store {
namespace {

constexpr std::uint32_t kStepEntries = 256, kAheadEntries = 4096;
constexpr Duration kPauseMin = 2s;
constexpr Duration kPauseForEntry = 200us;

disk::Kind kind_on_disk(bundle::Entry::Kind kind) {
  if (kind == bundle::Entry::Kind::file) return disk::Kind::file;
  return kind == bundle::Entry::Kind::folder ? disk::Kind::folder : disk::Kind::link;
}

}  // namespace

void for_each_entry(const bundle::ParallelFor& parallel, std::uint32_t first, std::uint32_t end,
                    const std::function<void(std::uint32_t entry)>& task) {
  constexpr std::uint32_t kInARow = 128;
  std::ignore = bundle::for_each(parallel, divide_up(end - first, kInARow), [&](std::size_t row) {
    const std::uint32_t start = first + static_cast<std::uint32_t>(row) * kInARow;
    for (std::uint32_t entry = start; entry < std::min(end, start + kInARow); ++entry) task(entry);
    return Status{};
  });
}

bool same_file(disk::FileSystem& disk, const disk::Stat& stat, const std::string& path) {
  if (stat.names < 2) return false;
  const auto other = disk.stat(path);
  return other && other->device == stat.device && other->inode == stat.inode;
}

Survey::Survey(disk::FileSystem& disk, const bundle::Tree& tree, Visitor& visitor, bundle::ParallelFor parallel)
    : disk_(disk),
      tree_(tree),
      visitor_(visitor),
      parallel_(std::move(parallel)),
      by_parent_(tree.entries().size() - 1),
      listed_(static_cast<std::uint32_t>(tree.entries().size())),
      reachable_(listed_) {
  std::iota(by_parent_.begin(), by_parent_.end(), 1);
  std::ranges::stable_sort(by_parent_, {}, [&](std::uint32_t entry) { return tree.entries()[entry].parent; });
}

Duration Survey::pause() const { return std::max(kPauseMin, kPauseForEntry * listed_.size()); }

void Survey::look_ahead(const std::string& top, std::uint32_t end) {
  ahead_.resize(end - next_);
  for_each_entry(parallel_, next_, end, [&](std::uint32_t entry) {
    const std::string path = disk::join(top, tree_.path(entry));
    Sight& sight = ahead_[entry - next_];
    if (const auto found = disk_.stat(path)) sight.stat = *found;
    if (!sight.stat || sight.stat->kind != disk::Kind::folder) return;
    if (auto listing = disk_.list(path)) sight.listing = std::move(*listing);
  });
}

Result<bool> Survey::step(const std::string& top) {
  ahead_.clear();
  const bool looks_ahead = parallel_ && in_place_ && listed_.size() - next_ > kAheadEntries / 4;
  if (looks_ahead) look_ahead(top, std::min(listed_.size(), next_ + kAheadEntries));
  in_place_ = true;
  for (const auto end = std::min(listed_.size(), next_ + (looks_ahead ? kAheadEntries : kStepEntries)); next_ < end;
       ++next_) {
    if (looks_ahead && ahead_.empty()) break;
    const Status visited = visit_and_list(top, next_);
    if (visited) continue;
    KESTREL_TRY(visitor_.on_failure(next_, visited.error()));
    reachable_.set(next_, false);
  }
  next_ %= listed_.size();
  return next_ == 0;
}

Status Survey::visit_and_list(const std::string& top, std::uint32_t entry) {
  Sight seen;
  if (!ahead_.empty()) {
    seen = std::move(ahead_.front());
    ahead_.pop_front();
  }
  if (!KESTREL_TRY(visit(top, entry, seen.stat))) return {};
  for (const std::string& name : KESTREL_TRY(list(top, entry, std::move(seen.listing)))) {
    KESTREL_TRY(visitor_.on_stranger(disk::join(tree_.path(entry), name)));
  }
  return {};
}

Status Survey::run(const std::string& top) {
  rewind();
  while (!KESTREL_TRY(step(top))) continue;
  return {};
}

Status Survey::visit_path(const std::string& top, std::uint32_t entry, bool in_the_way) {
  std::vector way{entry};
  while (way.back() != 0) {
    const std::uint32_t parent = tree_.entries()[way.back()].parent;
    if (!in_the_way && parent != 0 && disk_.stat(disk::join(top, tree_.path(parent)))) {
      reachable_.set(parent);
      break;
    }
    way.push_back(parent);
  }
  for (; !way.empty(); way.pop_back()) KESTREL_TRY(visit(top, way.back()));
  return {};
}

Result<bool> Survey::visit(const std::string& top, std::uint32_t entry, const std::optional<disk::Stat>& seen) {
  const bundle::Entry& wanted = tree_.entries()[entry];
  const std::string path = disk::join(top, tree_.path(entry));
  const bool reachable = entry == 0 || reachable_.test(wanted.parent);
  const auto found = !reachable ? failure(Error::Kind::not_found, "") : seen ? *seen : disk_.stat(path);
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
                     (found->kind != disk::Kind::link || KESTREL_TRY(disk_.read_link(path)) == wanted.target);
  if (!right) {
    listed_.set(entry, false);
    in_place_ = in_place_ && wanted.kind != bundle::Entry::Kind::folder;
    if (wanted.kind == bundle::Entry::Kind::folder) ahead_.clear();  // the visitor may replace all that is beneath it
    KESTREL_TRY(found ? visitor_.on_wrong(entry) : visitor_.on_missing(entry));
  } else if (found->kind == disk::Kind::file) {
    KESTREL_TRY(visitor_.on_file(entry, *found));
  } else if (found->kind == disk::Kind::folder) {
    KESTREL_TRY(visitor_.on_folder(entry, *found));
  }
  reachable_.set(entry, right || listed_.test(entry));
  return right && found->kind == disk::Kind::folder;
}

Result<std::vector<std::string>> Survey::list(const std::string& top, std::uint32_t folder,
                                              std::optional<std::vector<disk::Entry>> seen) {
  const auto& entries = tree_.entries();
  const auto children = std::ranges::equal_range(by_parent_, folder, {}, [&](auto at) { return entries[at].parent; });
  std::vector<disk::Entry> present =
      seen ? std::move(*seen) : KESTREL_TRY(disk_.list(disk::join(top, tree_.path(folder))));
  for (const std::uint32_t child : children) listed_.set(child, false);
  std::vector<std::string> strangers;
  for (disk::Entry& found : present) {
    const auto child =
        std::ranges::lower_bound(children, found.name, {}, [&](auto at) -> auto& { return entries[at].name; });
    if (child != children.end() && entries[*child].name == found.name) {
      listed_.set(*child);
    } else {
      strangers.push_back(std::move(found.name));
    }
  }
  return strangers;
}

}  // namespace kestrel::store
