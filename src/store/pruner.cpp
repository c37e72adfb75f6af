#include "store/pruner.hpp"

#include "bundle/stream.hpp"
#include "disk/database_log.hpp"
#include "disk/files.hpp"
#include "store/databases.hpp"
#include "store/dates.hpp"
#include "store/in_use.hpp"
#include "store/lone_logs.hpp"
#include "store/proof.hpp"
#include "store/stoppers.hpp"
#include "store/stray_logs.hpp"

namespace kestrel::store {
namespace {

constexpr std::uint32_t kStepEntries = 256;
constexpr std::size_t kWatchedMax = 64;

}  // namespace

Pruner::Pruner(const Context& context, const std::string& bundle_name, Earlier tree, std::vector<Replaced> newer,
               std::shared_ptr<const bundle::Index> newest, Signed signed_files, StrayLogs stray_logs)
    : disk_(context.disk),
      tree_(std::move(tree)),
      index_(*tree_.index),
      newer_(std::move(newer)),
      newest_(std::move(newest)),
      signed_files_(signed_files),
      stray_logs_(stray_logs),
      survey_(disk_, index_.tree, *this),
      aside_(context, bundle_name, tree_.top),
      disposal_(disk_, tree_.top),
      findings_(index_.tree.entries().size(), Finding::sound),
      digests_(findings_.size()),
      to_check_(static_cast<std::uint32_t>(index_.segments.size())) {
  // The installer puts a lone file's companions beside it.
  for (const std::string_view suffix : kCompanionSuffixes) to_set_aside_.push_back(tree_.top + std::string(suffix));
}

Result<bool> Pruner::step() {
  const auto entries = static_cast<std::uint32_t>(findings_.size());
  switch (stage_) {
    case Stage::recovering:
      KESTREL_TRY(join_kept_log(disk_, tree_.top));
      for (std::string& path : KESTREL_TRY(disposal_.recover(index_.tree))) to_set_aside_.push_back(std::move(path));
      stage_ = Stage::surveying;
      break;
    case Stage::surveying:
      if (KESTREL_TRY(survey_.step(tree_.top))) stage_ = Stage::checking;
      break;
    case Stage::checking:
      if (next_ = to_check_.find(true, next_); next_ < to_check_.size()) {
        KESTREL_TRY(check(next_++));
        break;
      }
      std::ranges::sort(to_set_aside_);  // so each file comes before its companions
      stage_ = Stage::setting_aside;
      next_ = 0;
      break;
    case Stage::setting_aside:
      if (next_ < to_set_aside_.size()) {
        note(set_aside(to_set_aside_[next_++]));
        break;
      }
      stage_ = Stage::removing_files;
      next_ = 0;
      break;
    case Stage::removing_files:
      remove_some_files();
      if (next_ < entries) break;
      stage_ = Stage::removing_folders;
      next_ = 0;
      break;
    case Stage::removing_folders:
      for (const auto end = std::min(entries, next_ + kStepEntries); next_ < end;)
        note(remove_folder(entries - ++next_));
      if (next_ < entries) break;
      if (trouble_ && in_use_.empty()) note(aside_.finish());
      stage_ = Stage::done;
      break;
    case Stage::done:
      break;
  }
  return stage_ == Stage::done;
}

void Pruner::note(Status status) {
  if (trouble_) trouble_ = std::move(status);
}

void Pruner::wait_for(const std::string& path) {
  if (in_use_.size() < kWatchedMax) in_use_.push_back(path);
}

// ---- Finding out whose work each file is ----

bool Pruner::has_newer_name(const std::string& relative, const disk::Stat& stat) {
  return std::ranges::any_of(newer_, [&](auto& it) { return same_file(disk_, stat, disk::join(it.top, relative)); });
}

// Each name of a database gets a log of its own, which ruins it. One that is encrypted cannot be told from other random
// bytes, so it is linked like those. No log may then be begun by its old name, for as long as it has that.
bool Pruner::needs_stoppers(const std::string& relative) {
  if (relative.empty()) return false;
  const std::string path = disk::join(tree_.top, relative);
  const auto stat = disk_.stat(path);
  return stat && looks_encrypted(disk_, path, stat->size) && has_newer_name(relative, *stat);
}

bool Pruner::has_reader_to_come(const std::string& path) {
  if (is_empty_with_reader(disk_, path)) return true;
  const std::string old(principal_of(path));
  return paths::within(old, tree_.top) && stops_reader(disk_, newer_.front().top + old.substr(tree_.top.size()), old);
}

Status Pruner::on_file(std::uint32_t entry, const disk::Stat& stat) {
  digests_[entry] = Proof::digest(stat);
  if (has_newer_name(index_.tree.path(entry), stat)) {
    findings_[entry] = Finding::shared;
    if (const std::string relative = index_.tree.path(entry); needs_stoppers(relative))
      place_stoppers(disk_, disk::join(tree_.top, relative));
    return {};
  }
  if (stat.size != index_.tree.entries()[entry].size) return on_wrong(entry);
  if (!knows_file_system_) {
    const auto file = bundle::open_entry(disk_, tree_.top, index_.tree, entry, disk::Access::read);
    if (!file || (*file)->hides_mapped_writes()) tree_.proven_ns = 0;
    knows_file_system_ = true;
  }
  // Times can only put the reading off, until the pass that deletes.
  if (signed_files_ == Signed::keep && untouched(stat, tree_.stamps, tree_.proven_ns)) return {};
  findings_[entry] = Finding::doubtful;
  const auto [first, end] = index_.segments_of(entry);
  for (std::uint32_t segment = first; segment < end; ++segment) to_check_.set(segment);
  return {};
}

// What is beneath a mount belongs to somebody else, whatever its bytes are.
Status Pruner::on_folder(std::uint32_t entry, const disk::Stat& /*stat*/) {
  return disk::check_not_mounted(disk_, disk::join(tree_.top, index_.tree.path(entry)));
}

Status Pruner::on_missing(std::uint32_t entry) {
  findings_[entry] = Finding::absent;
  return {};
}

Status Pruner::on_wrong(std::uint32_t entry) {
  findings_[entry] = Finding::changed;
  return on_stranger(index_.tree.path(entry));
}

Status Pruner::on_stranger(const std::string& relative) {
  to_set_aside_.push_back(disk::join(tree_.top, relative));
  return {};
}

Status Pruner::on_stopper(const std::string& relative) {
  if (needs_stoppers(std::string(principal_of(relative)))) return {};
  return remove_stopper(disk_, disk::join(tree_.top, relative));
}

Status Pruner::on_failure(std::uint32_t entry, const Error& error) {
  note(tl::unexpected(error));
  return on_missing(entry);
}

Status Pruner::check(std::uint32_t segment) {
  const std::vector<bundle::Slice> slices = index_.slices(segment);
  const auto doubtful = [&](const bundle::Slice& slice) { return findings_[slice.entry] == Finding::doubtful; };
  if (std::ranges::none_of(slices, doubtful)) return {};
  const SegmentCheck found = KESTREL_TRY(read_back(disk_, tree_.top, index_, segment));
  for (const bundle::Slice& slice : slices) {
    if (!doubtful(slice) || proves_right(index_, segment, found, slice.entry) || is_in_newest(slice)) continue;
    KESTREL_TRY(on_wrong(slice.entry));
  }
  return {};
}

bool Pruner::is_in_newest(const bundle::Slice& slice) {
  const auto twin = newest_->tree.find(index_.tree.path(slice.entry));
  if (!twin || newest_->tree.entries()[*twin].size != index_.tree.entries()[slice.entry].size) return false;
  Bytes own(slice.size);
  const auto file = bundle::open_entry(disk_, tree_.top, index_.tree, slice.entry, disk::Access::read);
  if (!file || disk::read_patiently(**file, slice.file_offset, own) != own.size()) return false;
  std::uint64_t offset = newest_->tree.entries()[*twin].offset + slice.file_offset;
  for (ByteView rest = own; !rest.empty();) {
    const std::uint32_t segment = newest_->segment_at(offset);
    if (std::exchange(signed_segment_, segment) != segment) {
      signed_bytes_ = bundle::read_segment(disk_, newer_.front().top, *newest_, segment).value_or(nullptr);
    }
    if (!signed_bytes_) return false;
    const ByteView right = ByteView(*signed_bytes_).subspan(offset - newest_->segments[segment].offset);
    const std::size_t size = std::min(rest.size(), right.size());
    if (!std::ranges::equal(rest.first(size), right.first(size))) return false;
    rest = rest.subspan(size);
    offset += size;
  }
  return true;
}

// ---- Acting on it ----

Status Pruner::set_aside(const std::string& path) {
  const auto found = disk_.stat(path);
  if (!found) return means_absent(found.error()) ? Status{} : tl::unexpected(found.error());
  if (store::in_use(disk_, path) || has_reader_to_come(path)) {
    wait_for(path);
    return {};
  }
  // A log with content makes the file beside it somebody's work too, whatever its own bytes are.
  const bool is_log = found->kind == disk::Kind::file && found->size > 0 && disk::logged_file(path);
  const std::string first = is_log ? std::string(principal_of(path)) : path;
  std::vector<std::string> together{first};
  for (const std::string_view suffix : kCompanionSuffixes) together.push_back(first + std::string(suffix));
  const auto hidden = [&](const std::string& it) { return hides_others_writers(disk_, it); };
  if (std::ranges::any_of(together, hidden) && !has_outlasted_programs()) return set_copies_aside(std::move(together));
  if (is_log) KESTREL_TRY(unshare(first));
  KESTREL_TRY(pair_with_stray_logs(first));
  return aside_.move(together);
}

// Whoever collects _aside removes its folders, and a program that had a file open there would write to nothing.
Status Pruner::set_copies_aside(std::vector<std::string> paths) {
  const Status copied = aside_.copy(std::move(paths));
  return failure(Error::Kind::denied,
                 "the peer cannot tell whether a program still has these files open, and another user has added or "
                 "changed some. They move to _aside once this machine has been restarted. {}",
                 copied ? "The copies that are there until then may lack later writes"
                        : "No copy could be put there meanwhile: " + copied.error().message);
}

Status Pruner::unshare(const std::string& path) {
  const auto found = disk_.stat(path);
  if (!found) return means_absent(found.error()) ? Status{} : tl::unexpected(found.error());
  const std::string relative = path == tree_.top ? "" : aside_.name_for(path);
  if (found->kind != disk::Kind::file || !has_newer_name(relative, *found)) return {};
  return replace_with_copy(disk_, tree_.top, path);
}

Result<bool> Pruner::pair_with_stray_logs(const std::string& path) {
  if (stray_logs_ == StrayLogs::none) return false;
  if (is_database(disk_, path)) {
    has_database_ = true;
  } else if (!has_whole_pages(disk_, path)) {
    return false;
  }
  const std::string& installed = newer_.front().top;
  bool any = false;
  for (const Replaced& tree : newer_) {
    // What is aside may also come from this version's own time, or from earlier ones.
    const bool is_aside = paths::within(tree.top, paths::aside(disk::parent_of(installed)));
    const std::string successor =
        is_aside ? disk::join(tree.top, aside_.name_for(path)) : tree.top + path.substr(tree_.top.size());
    const auto log = KESTREL_TRY(find_stray_log(disk_, successor, is_aside ? tree_.stamp_ns : 0));
    if (!log) continue;
    const std::string pair = path + ".with-later-log";
    KESTREL_TRY(copy_with_log(disk_, path, disk::name_of(aside_.name_for(path)), *log, pair));
    KESTREL_TRY(aside_.move({pair}));
    any = true;
  }
  return any;
}

bool Pruner::has_outlasted_programs() {
  if (!outlasted_programs_) outlasted_programs_ = store::has_outlasted_programs(disk_, tree_.top);
  return *outlasted_programs_;
}

void Pruner::remove_some_files() {
  const auto entries = static_cast<std::uint32_t>(findings_.size());
  std::vector<Disposal::Item> items;
  for (const auto end = std::min(entries, next_ + kStepEntries); next_ < end;) note(choose(entries - ++next_, items));
  const Disposal::Outcome outcome = disposal_.remove(items);
  for (const std::string& path : outcome.kept) wait_for(path);
  note(outcome.trouble);
  for (const Disposal::Item& item : items) {
    const std::string path = disk::join(tree_.top, item.relative);
    if (item.shared && !item.relative.empty() && item.checked.size % kLeastPageBytes == 0 && !disk_.stat(path))
      note(remove_stoppers(disk_, path));
  }
}

Status Pruner::choose(std::uint32_t entry, std::vector<Disposal::Item>& items) {
  const Finding finding = findings_[entry];
  const bundle::Entry& signed_entry = index_.tree.entries()[entry];
  if (finding == Finding::absent || finding == Finding::changed || signed_entry.kind == bundle::Entry::Kind::folder)
    return {};
  const bool shared = finding == Finding::shared, is_file = signed_entry.kind == bundle::Entry::Kind::file;
  if (signed_files_ == Signed::keep && (shared || !is_file)) return {};
  const std::string relative = index_.tree.path(entry), path = disk::join(tree_.top, relative);
  const auto found = disk_.stat(path);
  if (!found) return means_absent(found.error()) ? Status{} : tl::unexpected(found.error());

  // A program that still has the old files open may write at any time, and may have since they were checked.
  // On FUSE a writer shows only on the name that it opened.
  const bool goes =
      !is_file ? disk_.read_link(path) == signed_entry.target
      : shared ? has_newer_name(relative, *found) && !(disk_.may_lack_modes(path) && has_writer(disk_, path))
               : Proof::digest(*found) == digests_[entry] && !has_writer(disk_, path) && !has_reader_to_come(path);
  if (!goes) wait_for(path);
  const bool left_aside = !trouble_ || !in_use_.empty();
  if (!goes || (is_file && left_aside && KESTREL_TRY(disk::unfolded_log(disk_, path)))) return {};
  if (is_file && !shared && hides_writers(disk_, path) && !has_outlasted_programs()) {
    if (signed_files_ == Signed::keep) return {};
    return failure(Error::Kind::denied,
                   "the peer cannot tell whether a program still has these files open, so it removes them once this "
                   "machine has been restarted. If none has, you may remove them now");
  }
  // One that has been paired goes even from a tree that stays, or each restart would copy it again.
  const bool paired = is_file && !shared && KESTREL_TRY(pair_with_stray_logs(path));
  if (paired || signed_files_ == Signed::remove) items.push_back({relative, *found, shared});
  return {};
}

Status Pruner::remove_folder(std::uint32_t entry) {
  const bool is_folder = index_.tree.entries()[entry].kind == bundle::Entry::Kind::folder;
  if (!is_folder || findings_[entry] != Finding::sound || signed_files_ == Signed::keep) return {};
  const std::string path = disk::join(tree_.top, index_.tree.path(entry));
  const auto found = disk_.stat(path);
  if (!found) return means_absent(found.error()) ? Status{} : tl::unexpected(found.error());
  if (found->kind != disk::Kind::folder || !KESTREL_TRY(disk_.list(path)).empty()) {
    if (trouble_ && in_use_.empty()) wait_for(path);  // it has been added to since the survey
    return {};
  }
  // A move aside that has missed its sync must be durable before the folder that it left is removed.
  if (!trouble_ || !disk_.can_sync_all(path)) KESTREL_TRY(disk_.sync_folder(path));
  return disk_.remove(path);
}

}  // namespace kestrel::store
