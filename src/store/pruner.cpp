#include "store/pruner.hpp"

#include "disk/files.hpp"

namespace kestrel::store {
namespace {

constexpr int kStepEntries = 256;

}  // namespace

Pruner::Pruner(const Context& context, const std::string& bundle_name, std::string top,
               std::shared_ptr<const bundle::Index> index, std::optional<Ledger> ledger)
    : disk_(context.disk),
      top_(std::move(top)),
      index_(std::move(index)),
      ledger_(std::move(ledger)),
      proof_(*index_),
      survey_(disk_, index_->tree, *this),
      aside_(context, bundle_name),
      gone_(static_cast<std::uint32_t>(index_->tree.entries().size())),
      redated_(gone_),
      kept_(gone_),
      left_(gone_.size()) {}

Result<bool> Pruner::step() {
  if (!surveyed_) {
    surveyed_ = KESTREL_TRY(survey_.step(top_));
  } else if (checked_ < index_->segments.size()) {
    KESTREL_TRY(check(checked_));
    ++checked_;
  } else {
    for (int count = 0; count < kStepEntries && left_ > 0; ++count, --left_) KESTREL_TRY(remove(left_ - 1));
  }
  return left_ == 0;
}

Status Pruner::on_file(std::uint32_t entry, const disk::Stat& stat) {
  if (stat.size != index_->tree.entries()[entry].size) return on_wrong(entry);
  proof_.observe(entry, stat);
  redated_.set(entry, !ledger_ || !ledger_->untouched(stat));
  return {};
}

Status Pruner::on_missing(std::uint32_t entry) {
  gone_.set(entry);
  return {};
}

Status Pruner::on_wrong(std::uint32_t entry) {
  KESTREL_TRY(aside_.move(top_, index_->tree.path(entry)));
  return on_missing(entry);
}

Status Pruner::check(std::uint32_t segment) {
  const std::vector<Flaw> flaws = KESTREL_TRY(check_segment(disk_, top_, *index_, segment, proof_)).flaws;
  if (flaws.empty()) return {};
  for (const Flaw& flaw : flaws) kept_.set(flaw.entry);
  // The checks that place the blame are short, so a file that another program has written gets no benefit of doubt.
  for (const bundle::Slice& slice : index_->slices(segment)) {
    if (redated_.test(slice.entry)) kept_.set(slice.entry);
  }
  return {};
}

Status Pruner::remove(std::uint32_t entry) {
  if (gone_.test(entry)) return {};
  const std::string relative = index_->tree.path(entry), path = disk::join(top_, relative);
  const auto found = disk_.stat(path);
  if (!found) return means_absent(found.error()) ? Status{} : tl::unexpected(found.error());
  // A program that still has the old files open may have written since they were checked.
  bool keep = kept_.test(entry);
  if (found->kind == disk::Kind::file) keep = keep || !proof_.as_last_seen(entry, *found);
  if (found->kind == disk::Kind::folder) keep = !KESTREL_TRY(disk_.list(path)).empty();
  // A move aside that a kill parted from its sync must be durable before the folder that it left is removed.
  if (found->kind == disk::Kind::folder && !disk_.can_sync_all(path)) KESTREL_TRY(disk_.sync_folder(path));
  return keep ? aside_.move(top_, relative) : disk_.remove(path);
}

}  // namespace kestrel::store
