#include "store/switch_check.hpp"

#include "store/installer.hpp"
#include "store/modes.hpp"
#include "store/paths.hpp"
#include "store/read_back.hpp"
#include "store/survey.hpp"

namespace kestrel::store {
namespace {

// Finds the segments in which a tree may differ from its twin, unless its very names and sizes differ from the index.
class Comparison final : public Survey::Visitor {
 public:
  Comparison(disk::FileSystem& disk, const bundle::Index& index, const std::string& twin)
      : unshared(static_cast<std::uint32_t>(index.segments.size())), disk_(disk), index_(index), twin_(twin) {}

  Status on_file(std::uint32_t entry, const disk::Stat& stat) override {
    const bundle::Entry& wanted = index_.tree.entries()[entry];
    if (stat.size != wanted.size || !mode_passes(disk_, disk::parent_of(twin_), wanted, stat)) return on_wrong(entry);
    if (same_file(disk_, stat, disk::join(twin_, index_.tree.path(entry)))) return {};
    const auto [first, end] = index_.segments_of(entry);
    for (std::uint32_t segment = first; segment < end; ++segment) unshared.set(segment);
    return {};
  }
  Status on_missing(std::uint32_t /*entry*/) override { return failure(Error::Kind::damaged, "it differs"); }
  Status on_wrong(std::uint32_t entry) override { return on_missing(entry); }
  Status on_stranger(const std::string& /*relative*/) override { return on_missing(0); }

  Bitmap unshared;

 private:
  disk::FileSystem& disk_;
  const bundle::Index& index_;
  const std::string& twin_;
};

}  // namespace

Result<bool> has_switched(disk::FileSystem& disk, const std::string& state, const Ledger& ledger) {
  const std::string out = disk::parent_of(ledger.path), staged = paths::staged(out, ledger.head);
  if (!KESTREL_TRY(exists(disk, ledger.path))) return false;
  if (!KESTREL_TRY(exists(disk, staged))) return true;
  if (KESTREL_TRY(exists(disk, paths::leaving(out, ledger.head)))) return false;  // so it was no exchange

  const Result<bundle::Index> index = read_index(disk, state, ledger.head);
  if (!index) return index.error().kind == Error::Kind::io ? tl::unexpected(index.error()) : Result<bool>(true);
  Comparison comparison(disk, *index, ledger.path);
  if (const Status surveyed = Survey(disk, index->tree, comparison).run(staged); !surveyed) {
    return surveyed.error().kind == Error::Kind::io ? tl::unexpected(surveyed.error()) : Result<bool>(true);
  }
  const Bitmap& unshared = comparison.unshared;
  for (auto at = unshared.find(true); at < unshared.size(); at = unshared.find(true, at + 1)) {
    const Result<SegmentCheck> check = read_back(disk, staged, *index, at);
    if (!check) return failure(Error::Kind::io, "{}", check.error().message);
    if (!check->flaws.empty()) return true;
  }
  return false;
}

}  // namespace kestrel::store
