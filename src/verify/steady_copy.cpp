#include "verify/steady_copy.hpp"

#include "base/random.hpp"
#include "bundle/names.hpp"
#include "disk/files.hpp"
#include "inspect/proof.hpp"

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
  Marks all;
  for (std::uint32_t entry = 0; entry < tree.entries().size(); ++entry) {
    if (tree.entries()[entry].kind != bundle::Entry::Kind::file) continue;
    const disk::Stat stat = disk.stat(disk::join(tree_, tree.path(entry))).value_or(disk::Stat{});
    all.written = Random::mix(Random::mix(all.written + stat.size) + static_cast<std::uint64_t>(stat.modified_ns));
    all.touched += inspect::mark_of(entry, stat);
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
  proven_ = marks(disk, index.tree);
  KESTREL_TRY(as_status(proven_.touched == just_read ? compare_names(disk, tree_, index)
                                                     : compare(disk, tree_, index, {}, {}, pause_, on_flaws_)));
  KESTREL_TRY(check_dates(marks(disk, index.tree)));
  return tree_;
}

// A writer can put a date back, but not a time of change. The peer's own links move that too, so it is only a reason to
// read the bytes once more.
Status SteadyCopy::check_unchanged(disk::FileSystem& disk) {
  const bundle::Index index = KESTREL_TRY(records::read_index(disk, state_, head_));
  const Marks now = marks(disk, index.tree);
  KESTREL_TRY(check_dates(now));
  return as_status(now.touched == proven_.touched ? compare_names(disk, tree_, index)
                                                  : compare(disk, tree_, index, {}, {}, pause_, on_flaws_));
}

}  // namespace kestrel::verify
