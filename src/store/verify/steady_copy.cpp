#include "store/verify/steady_copy.hpp"

#include "bundle/letter_case.hpp"
#include "bundle/names.hpp"
#include "core/base/random.hpp"
#include "core/disk/database_log.hpp"
#include "core/disk/files.hpp"
#include "core/disk/in_use.hpp"
#include "store/inspect/proof.hpp"
#include "store/records/paths.hpp"

namespace kestrel::verify {
namespace {

Status as_status(const std::vector<Difference>& differences, bool refuses_extras) {
  for (const auto& [kind, path, detail] : differences) {
    if (kind == Difference::Kind::extra && refuses_extras)
      return failure(Error::Kind::damaged, "{} is not part of what was signed", bundle::shown(path));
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
  const auto add_folder = [&](const std::string& path) {
    all.folders =
        Random::mix(all.folders + static_cast<std::uint64_t>(disk.stat(path).value_or(disk::Stat{}).changed_ns));
  };
  for (std::string path = tree_; path != disk::parent_of(path);) add_folder(path = disk::parent_of(path));
  for (std::uint32_t entry = 0; entry < tree.entries().size(); ++entry) {
    if (tree.entries()[entry].kind == bundle::Entry::Kind::folder) add_folder(disk::join(tree_, tree.path(entry)));
    if (tree.entries()[entry].kind != bundle::Entry::Kind::file) continue;
    const disk::Stat stat = disk.stat(disk::join(tree_, tree.path(entry))).value_or(disk::Stat{});
    all.written = Random::mix(Random::mix(Random::mix(all.written + (has_inodes ? stat.inode : 0)) + stat.size) +
                              static_cast<std::uint64_t>(stat.modified_ns));
    all.touched += inspect::mark_of(entry, stat);
    all.files[entry] = {stat.inode, stat.changed_ns};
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
  if (watch_) read_changes_ = watch_(tree_);
  proven_ = marks(disk, index.tree);
  KESTREL_TRY(as_status(proven_.touched == just_read ? compare_names(disk, tree_, index)
                                                     : compare(disk, tree_, index, {}, {}, pause_, on_flaws_),
                        refuses_extras_));
  KESTREL_TRY(check_dates(marks(disk, index.tree)));
  return tree_;
}

void SteadyCopy::keep_watch() const {
  if (read_changes_) read_changes_();
}

Status SteadyCopy::check_times_of_change(const Marks& now, const bundle::Tree& tree, const OwnLinks& links) const {
  for (std::uint32_t entry = 0; entry < now.files.size(); ++entry) {
    auto [inode, changed_ns] = proven_.files[entry];
    while (changed_ns != now.files[entry].changed_ns) {
      const auto link = links.find({inode, changed_ns});
      if (link == links.end()) {
        return failure(Error::Kind::damaged,
                       "{} may have been written meanwhile. A command must copy signed files, and neither link them "
                       "nor change their modes or owners",
                       bundle::shown(disk::join(tree_, tree.path(entry))));
      }
      changed_ns = link->second;
    }
  }
  return {};
}

// A file's times do not show that a folder above it was away, nor every write on every file system.
Status SteadyCopy::check_watch(disk::FileSystem& disk, const Marks& now, const bundle::Tree& tree) const {
  if (!watch_) return {};
  const Changes* changes = read_changes_ ? read_changes_() : nullptr;
  const bool hides_writes = inspect::hides_mapped_writes(disk, tree_, tree).value_or(false);
  if (changes == nullptr) {
    if (now.folders == proven_.folders && !hides_writes) return {};
    return failure(Error::Kind::damaged, "{} could not be watched meanwhile: raise fs.inotify.max_user_watches",
                   bundle::shown(tree_));
  }
  const auto was_disturbed = [](const std::string& path) {
    return failure(Error::Kind::damaged, "{} was away or open for writing meanwhile", bundle::shown(path));
  };
  // Where letter case may be ignored, the watch gives a name as the program has spelt it.
  const bool folds = disk.may_lack_modes(tree_);
  const auto spelt = [&](const std::string& path) { return folds ? bundle::fold_case(path) : path; };
  std::set<std::string> disturbed;
  std::ranges::transform(changes->disturbed, std::inserter(disturbed, disturbed.end()), spelt);
  if (std::ranges::any_of(disturbed, std::bind_front(records::paths::within, spelt(tree_))))
    return was_disturbed(tree_);
  for (const std::string& path : changes->disturbed) {
    // A command that only reads a database makes its log too.
    if (refuses_extras_ && records::paths::within(path, tree_) && disk::principal_of(path) == path)
      return failure(Error::Kind::damaged,
                     "{} came or went meanwhile. A command must make no files in a published folder or a seed",
                     bundle::shown(path));
  }
  for (std::uint32_t entry = 0; entry < tree.entries().size(); ++entry) {
    const std::string path = disk::join(tree_, tree.path(entry));
    const bool may_be_mapped =
        hides_writes && tree.entries()[entry].size > 0 && tree.entries()[entry].kind == bundle::Entry::Kind::file;
    if (disturbed.contains(spelt(path)) ||
        (may_be_mapped && (changes->closed.contains(path) || disk::has_writer(disk, path))))
      return was_disturbed(path);
  }
  return {};
}

Status SteadyCopy::check_unchanged(disk::FileSystem& disk, const Meanwhile& meanwhile) {
  const bundle::Index index = KESTREL_TRY(records::read_index(disk, state_, head_));
  for (const std::string& point : meanwhile.mount_points) {
    for (std::uint32_t entry = 0; entry < index.tree.entries().size(); ++entry) {
      const std::string path = disk::join(tree_, index.tree.path(entry));
      if (path == point ? index.tree.entries()[entry].kind == bundle::Entry::Kind::file
                        : records::paths::within(path, point))
        return failure(Error::Kind::damaged, "a mount came or went at {} meanwhile", bundle::shown(point));
    }
  }
  const Marks now = marks(disk, index.tree);
  KESTREL_TRY(check_dates(now));
  // A driver for FAT or NTFS may take each spelling of a name for a file of its own, with its own times and watches.
  KESTREL_TRY(as_status(disk.may_lack_modes(tree_) ? compare(disk, tree_, index, {}, {}, pause_, on_flaws_)
                                                   : compare_names(disk, tree_, index),
                        refuses_extras_));
  KESTREL_TRY(check_times_of_change(now, index.tree, meanwhile.own_links));
  Status untouched = check_watch(disk, now, index.tree);
  read_changes_ = {};
  return untouched;
}

}  // namespace kestrel::verify
