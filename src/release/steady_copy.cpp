#include "release/steady_copy.hpp"

#include "base/random.hpp"
#include "bundle/names.hpp"
#include "disk/files.hpp"

namespace kestrel::release {
namespace {

constexpr int kReadsMax = 3;

Status as_status(const std::vector<Difference>& differences) {
  for (const auto& [kind, path, detail] : differences) {
    if (kind == Difference::Kind::extra || kind == Difference::Kind::doubtful) continue;
    return failure(Error::Kind::damaged, "{}: {}", bundle::shown(path), detail.empty() ? "it is missing" : detail);
  }
  return {};
}

}  // namespace

SteadyCopy::Marks SteadyCopy::marks(disk::FileSystem& disk, const std::string& top, const bundle::Tree& tree) {
  Marks all;
  const auto add = [](std::uint64_t& digest, std::uint64_t number, std::int64_t time_ns) {
    digest = Random::mix(Random::mix(digest + number) + static_cast<std::uint64_t>(time_ns));
  };
  for (std::uint32_t entry = 0; entry < tree.entries().size(); ++entry) {
    if (tree.entries()[entry].kind != bundle::Entry::Kind::file) continue;
    const disk::Stat stat = disk.stat(disk::join(top, tree.path(entry))).value_or(disk::Stat{});
    add(all.written, stat.size, stat.modified_ns);
    add(all.touched, stat.inode, stat.changed_ns);
    all.names += stat.names;
  }
  return all;
}

Status SteadyCopy::prove(disk::FileSystem& disk, const std::string& top, const bundle::Index& index) {
  Marks now = marks(disk, top, index.tree);
  for (int reads = 0; now != proven_;) {
    proven_.reset();
    if (reads == kReadsMax) return failure(Error::Kind::busy, "{} keeps being changed", bundle::shown(top));
    KESTREL_TRY(as_status(compare(disk, top, index, {}, {}, pause_, on_flaws_)));
    proven_ = std::exchange(now, marks(disk, top, index.tree));
    if (now.names >= proven_->names) ++reads;  // pruning takes names away, and so must come to an end
  }
  return as_status(compare_names(disk, top, index));
}

Status SteadyCopy::prove(disk::FileSystem& disk, const std::string& top) {
  proven_.reset();  // decay leaves no mark
  return prove(disk, top, KESTREL_TRY(store::read_index(disk, state_, head_)));
}

Status SteadyCopy::check_unchanged(disk::FileSystem& disk, const std::string& top) {
  const bundle::Index index = KESTREL_TRY(store::read_index(disk, state_, head_));
  if (proven_ && marks(disk, top, index.tree).written == proven_->written) return prove(disk, top, index);
  return failure(Error::Kind::damaged, "the files in {} have been changed or replaced", bundle::shown(top));
}

}  // namespace kestrel::release
