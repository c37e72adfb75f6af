#include "store/switch_check.hpp"

#include "store/in_use.hpp"
#include "store/installer.hpp"
#include "store/modes.hpp"
#include "store/paths.hpp"
#include "store/proof.hpp"
#include "store/stoppers.hpp"
#include "store/survey.hpp"

namespace kestrel::store {
namespace {

// Holds one of the two trees against the index. A file that they share cannot tell them apart, and is passed over.
class Comparison final : private Survey::Visitor {
 public:
  Comparison(disk::FileSystem& disk, const Ledger& ledger, const bundle::Index& index, std::string top,
             std::string twin)
      : disk_(disk),
        ledger_(ledger),
        index_(index),
        top_(std::move(top)),
        twin_(std::move(twin)),
        unread_(static_cast<std::uint32_t>(index.tree.entries().size())),
        replaceable_(unread_) {}

  Status check_names() { return Survey(disk_, index_.tree, *this).run(top_); }

  Status check_content() {
    for (std::uint32_t segment = 0; segment < index_.segments.size(); ++segment) {
      std::vector<bundle::Slice> slices = index_.slices(segment);
      std::erase_if(slices, [&](const bundle::Slice& slice) { return !unread_.test(slice.entry); });
      if (slices.empty()) continue;
      const Result<SegmentCheck> check = read_back(disk_, top_, index_, segment);
      if (!check) return failure(Error::Kind::io, "{}", check.error().message);
      for (const bundle::Slice& slice : slices) {
        if (!proves_right(index_, segment, *check, slice.entry)) note_wrong(slice.entry);
      }
    }
    return {};
  }

  std::int64_t flaws = 0;
  bool has_work = false;   // something that a program may have written, and that staging or its end would destroy
  bool has_stamp = false;  // a file that was written for this very switch

 private:
  Status on_file(std::uint32_t entry, const disk::Stat& stat) override {
    if (same_file(disk_, stat, disk::join(twin_, index_.tree.path(entry)))) return {};
    const bundle::Entry& wanted = index_.tree.entries()[entry];
    const bool stamped = stat.modified_ns == ledger_.stamp_ns && ledger_.stamp_ns != 0 && !coarsely_dated(stat);
    has_stamp = has_stamp || stamped;
    replaceable_.set(entry, stamped || stat.names > 1 || stat.size == 0);  // a file with other names is never written
    unread_.set(entry);
    if (stat.size != wanted.size || !mode_passes(disk_, disk::parent_of(ledger_.path), wanted, stat)) note_wrong(entry);
    return {};
  }
  Status on_missing(std::uint32_t /*entry*/) override {
    ++flaws;
    return {};
  }
  Status on_wrong(std::uint32_t entry) override {
    if (displaces_signed_file(disk_, disk::join(top_, index_.tree.path(entry)))) return {};
    has_work = true;
    return on_missing(entry);
  }
  Status on_stranger(const std::string& /*relative*/) override { return on_wrong(0); }
  Status on_failure(std::uint32_t entry, const Error& error) override {
    return error.kind == Error::Kind::io ? tl::unexpected(error) : on_wrong(entry);
  }

  void note_wrong(std::uint32_t entry) {
    unread_.set(entry, false);
    has_work = has_work || !replaceable_.test(entry);
    ++flaws;
  }

  disk::FileSystem& disk_;
  const Ledger& ledger_;
  const bundle::Index& index_;
  std::string top_, twin_;
  Bitmap unread_, replaceable_;  // by entry
};

}  // namespace

Result<Switch> check_switch(disk::FileSystem& disk, const std::string& state, const Ledger& ledger) {
  const std::string out = disk::parent_of(ledger.path), staged_top = paths::staged(out, ledger.head);
  const bool has_staged = KESTREL_TRY(exists(disk, staged_top));
  const bool has_leaving = KESTREL_TRY(exists(disk, paths::leaving(out, ledger.head)));  // so it was no exchange
  const bool has_live = KESTREL_TRY(exists(disk, ledger.path));
  if (has_staged ? has_leaving : !has_live) return Switch::to_come;

  const Result<bundle::Index> index = read_index(disk, state, ledger.head);
  if (!index && index.error().kind == Error::Kind::io) return tl::unexpected(index.error());
  if (!index) return has_live || disk.stat(paths::switching(out, ledger.head)) ? Switch::blurred : Switch::to_come;

  Comparison staged(disk, ledger, *index, staged_top, ledger.path), live(disk, ledger, *index, ledger.path, staged_top);
  KESTREL_TRY(staged.check_names());
  KESTREL_TRY(staged.check_content());
  if (staged.flaws == 0) return Switch::to_come;

  KESTREL_TRY(live.check_names());
  const bool has_moved = !has_staged && (has_leaving || live.has_stamp);
  if (!has_moved) KESTREL_TRY(live.check_content());
  if (live.flaws == 0) return Switch::made;
  if (has_moved || staged.has_work) return Switch::blurred;
  // Now either answer is safe, and the right one saves the download.
  const auto likeness = [](const Comparison& tree) { return std::pair(tree.has_stamp, -tree.flaws); };
  return has_staged && likeness(live) > likeness(staged) ? Switch::blurred : Switch::to_come;
}

Result<bool> may_hold_work(disk::FileSystem& disk, const std::string& state, const Ledger& ledger) {
  const std::string top = paths::staged(disk::parent_of(ledger.path), ledger.head);
  if (!ledger.switching || !KESTREL_TRY(exists(disk, top))) return false;
  const Result<bundle::Index> index = read_index(disk, state, ledger.head);
  if (!index && index.error().kind == Error::Kind::io) return tl::unexpected(index.error());
  if (!index || has_writer(disk, top)) return true;
  Comparison staged(disk, ledger, *index, top, ledger.path);
  KESTREL_TRY(staged.check_names());
  KESTREL_TRY(staged.check_content());
  return staged.has_work;
}

}  // namespace kestrel::store
