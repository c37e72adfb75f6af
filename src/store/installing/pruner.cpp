#include "store/installing/pruner.hpp"

#include "bundle/stream.hpp"
#include "core/base/random.hpp"
#include "core/disk/database_log.hpp"
#include "core/disk/databases.hpp"
#include "core/disk/files.hpp"
#include "core/disk/in_use.hpp"
#include "store/inspect/dates.hpp"
#include "store/inspect/proof.hpp"

namespace kestrel::store {
namespace {

constexpr std::uint32_t kStepEntries = 256;
constexpr std::size_t kWatchedMax = 64;
constexpr std::uint64_t kSaveEveryBytesMax = 32 << 20, kSavesMin = 8;

bool is_scrap(disk::FileSystem& disk, const std::string& path) {
  if (disk::principal_of(path) == path) return false;
  if (disk::is_empty_file(disk, path)) return true;
  const disk::Stat found = disk.stat(path).value_or(disk::Stat{});
  return path.ends_with("-shm") && found.kind == disk::Kind::file && disk::has_index_header(disk, path).value_or(false);
}

std::uint64_t save_every_bytes(const bundle::Tree& tree) {
  return std::min(kSaveEveryBytesMax, tree.total_bytes() / kSavesMin);
}

// What outlasts a mount of FAT, which makes its inodes up.
std::uint64_t coarse_mark(disk::FileSystem& disk, const std::string& path) {
  const disk::Stat stat = disk.stat(path).value_or(disk::Stat{});
  return Random::mix(Random::mix(stat.size) + static_cast<std::uint64_t>(stat.modified_ns));
}

}  // namespace

Pruner::Pruner(const Context& context, Earlier tree, Others others, Goal goal, std::string boot_memo,
               std::string slices_memo)
    : disk_(context.disk),
      proofs_(context.proofs),
      tree_(std::move(tree)),
      state_(context.config.state),
      index_(*tree_.index),
      others_(std::move(others)),
      goal_(goal),
      boot_memo_(std::move(boot_memo)),
      slices_memo_(std::move(slices_memo)),
      survey_(disk_, index_.tree, *this),
      disposal_(disk_, tree_.top),
      findings_(index_.tree.entries().size(), Finding::sound),
      marks_(findings_.size()),
      to_check_(static_cast<std::uint32_t>(index_.segments.size())) {
  if (goal_ != Goal::list && tree_.head && !slices_memo_.empty() &&
      !disk_.stat(records::slice_record(state_, tree_.head->id())))
    slices_.emplace(disk_, slices_memo_, tree_.head->id(), index_);
}

Result<bool> Pruner::step() {
  const auto entries = static_cast<std::uint32_t>(findings_.size());
  switch (stage_) {
    case Stage::recovering:
      if (goal_ == Goal::withdraw && tree_.head) earlier_ = records::read_bookmark(disk_, state_, tree_.head->id());
      for (std::string& path :
           KESTREL_TRY(disposal_.recover(index_.tree, std::bind_front(&Pruner::stays_hidden, this))))
        work_.insert(std::move(path));
      for (const std::string_view suffix : disk::kCompanionSuffixes) {  // of a bundle of one file
        const std::string path = tree_.top + std::string(suffix);
        if (KESTREL_TRY(exists(disk_, path))) sort_stranger(path);
      }
      begin(Stage::surveying);
      break;
    case Stage::surveying:
      if (!KESTREL_TRY(survey_.step(tree_.top))) break;
      keep_companions_of_work();
      resume();
      begin(Stage::checking);
      break;
    case Stage::checking:
      if (early_ < passed_) {
        remove_early();
        break;
      }
      if (next_ = to_check_.find(true, next_); next_ < to_check_.size()) {
        hide_before_reading(next_);
        KESTREL_TRY(check(next_));
        note_checked(next_++);
        break;
      }
      while (!hidden_.empty()) bring_back(hidden_.begin()->first);
      keep_companions_of_work();
      begin(goal_ == Goal::list ? Stage::done : Stage::removing_files);
      break;
    case Stage::removing_files:
      remove_some_files();
      if (next_ == entries) begin(Stage::removing_scraps);
      break;
    case Stage::removing_scraps:
      next_ < scraps_.size() ? remove_scrap(scraps_[next_++]) : begin(Stage::removing_folders);
      break;
    case Stage::removing_folders:
      for (const auto end = std::min(entries, next_ + kStepEntries); next_ < end;)
        note(remove_folder(entries - ++next_));
      if (next_ == entries) begin(Stage::done);
      break;
    case Stage::done:
      break;
  }
  return stage_ == Stage::done;
}

void Pruner::begin(Stage stage) {
  stage_ = stage;
  next_ = 0;
}

void Pruner::note(Status status) {
  if (trouble_) trouble_ = std::move(status);
}

void Pruner::wait_for(const std::string& path) {
  if (in_use_.size() < kWatchedMax) in_use_.push_back(path);
}

std::string Pruner::path_of(std::uint32_t entry) const { return disk::join(tree_.top, index_.tree.path(entry)); }

// ---- Finding out whose work each file is ----

std::optional<std::string> Pruner::other_name(std::uint32_t entry, const disk::Stat& stat) {
  for (const std::string& top : others_.tops) {
    if (std::string path = disk::join(top, index_.tree.path(entry)); inspect::same_file(disk_, stat, path)) return path;
  }
  return std::nullopt;
}

bool Pruner::is_read_database(std::uint32_t entry, const disk::Stat& stat) {
  const auto file = disk_.open(path_of(entry), disk::Access::read);
  return file && disk::may_be_database(**file, path_of(entry), stat.size) && (*file)->has_other_handle();
}

Status Pruner::on_file(std::uint32_t entry, const disk::Stat& stat) {
  marks_[entry] = inspect::mark_of(entry, stat);
  if (other_name(entry, stat)) {
    findings_[entry] = Finding::shared;
    return {};
  }
  if (stat.size != index_.tree.entries()[entry].size) return on_wrong(entry);
  if (!knows_file_system_) {
    const auto file = bundle::open_entry(disk_, tree_.top, index_.tree, entry, disk::Access::read);
    const bool dates_writes = file && !(*file)->hides_mapped_writes();
    if (!dates_writes) tree_.proven_ns = 0;
    times_show_writes_ = dates_writes && !disk_.may_lack_modes(tree_.top) && !inspect::coarsely_dated(stat);
    knows_file_system_ = true;
  }
  // Times can only put the reading off, until the pass that deletes.
  if (goal_ == Goal::list && inspect::untouched(stat, tree_.stamps, tree_.proven_ns)) return {};
  // Or a database that a map server holds would be read at each pass.
  if (goal_ == Goal::prune && stat.size > 0 && tree_.stamps.contains(stat.modified_ns) &&
      is_read_database(entry, stat)) {
    wait_for(path_of(entry));
    return on_missing(entry);
  }
  // The reading could overtake a write that is under way, so the file then waits for another pass.
  if (goal_ != Goal::list && disk::has_writer(disk_, path_of(entry))) marks_[entry] = 0;
  findings_[entry] = Finding::doubtful;
  const auto [first, end] = index_.segments_of(entry);
  for (std::uint32_t segment = first; segment < end; ++segment) to_check_.set(segment);
  return {};
}

// What is beneath a mount belongs to somebody else, whatever its bytes are.
Status Pruner::on_folder(std::uint32_t entry, const disk::Stat& /*stat*/) {
  return disk::check_not_mounted(disk_, path_of(entry));
}

Status Pruner::on_missing(std::uint32_t entry) {
  findings_[entry] = Finding::absent;
  return {};
}

Status Pruner::on_wrong(std::uint32_t entry) {
  work_.insert(path_of(entry));
  return on_missing(entry);
}

void Pruner::sort_stranger(const std::string& path) {
  const std::string_view principal = disk::principal_of(path);
  const std::string_view relative = principal.substr(std::min(principal.size(), tree_.top.size() + 1));
  const bool has_signed_principal = relative.empty() || index_.tree.find(relative);
  has_signed_principal&& is_scrap(disk_, path) ? scraps_.push_back(path) : void(work_.insert(path));
}

Status Pruner::on_stranger(const std::string& relative) {
  sort_stranger(disk::join(tree_.top, relative));
  return {};
}

Status Pruner::on_failure(std::uint32_t entry, const Error& error) {
  note(tl::unexpected(error));
  return on_missing(entry);
}

void Pruner::note_changed(std::uint32_t entry) {
  bring_back(entry);
  changed_.push_back(entry);
  unsaved_bytes_ = kSaveEveryBytesMax;
  std::ignore = on_wrong(entry);
}

const bundle::Index& Pruner::with_slice_hashes() {
  if (!with_slice_hashes_ && tree_.head) {
    with_slice_hashes_ = slices_ ? index_ : records::read_index(disk_, state_, *tree_.head);
    if (Result<bundle::Index>& index = *with_slice_hashes_; index && !slices_memo_.empty())
      index->slice_hashes.merge(records::read_slice_hashes(disk_, slices_memo_, tree_.head->id(), index_));
  }
  return with_slice_hashes_ && *with_slice_hashes_ ? **with_slice_hashes_ : index_;
}

Status Pruner::check(std::uint32_t segment) {
  const std::vector<bundle::Slice> slices = index_.slices(segment);
  const auto doubtful = [&](const bundle::Slice& slice) { return findings_[slice.entry] == Finding::doubtful; };
  if (std::ranges::none_of(slices, doubtful)) return {};
  const bundle::Index& first = goal_ == Goal::withdraw ? with_slice_hashes() : index_;
  const inspect::OnPass note_parts = [&](std::uint32_t passed, ByteView plain) {
    if (slices_) slices_->note(passed, plain);
  };
  inspect::SegmentCheck found =
      KESTREL_TRY(inspect::read_back(disk_, tree_.top, first, segment, segment + 1, {}, note_parts, nullptr, hidden_))
          .front();
  if (slices_) slices_->save();
  if (found.flaws.empty()) return {};
  const bundle::Index& index = with_slice_hashes();
  if (&index != &first && index.slice_hashes.contains(segment))
    found = KESTREL_TRY(inspect::read_back(disk_, tree_.top, index, segment, hidden_));
  for (const bundle::Slice& slice : slices) {
    if (!doubtful(slice) || inspect::proves_right(index, segment, found, slice.entry) || is_in_newest(slice)) continue;
    note_changed(slice.entry);
    if (std::ranges::count(found.flaws, inspect::Flaw::Kind::wrong, &inspect::Flaw::kind) == 0)
      unread_.insert(path_of(slice.entry));
  }
  return {};
}

bool Pruner::is_in_newest(const bundle::Slice& slice) {
  const bundle::Index& newest = *others_.newest;
  const auto twin = newest.tree.find(index_.tree.path(slice.entry));
  if (!twin || newest.tree.entries()[*twin].size != index_.tree.entries()[slice.entry].size) return false;
  Bytes own(slice.size), right(slice.size);
  const auto file = bundle::open_entry(disk_, tree_.top, index_.tree, slice.entry, disk::Access::read);
  if (!file || disk::read_patiently(**file, slice.file_offset, own) != own.size()) return false;
  if (!newest_)
    newest_.emplace(newest,
                    std::bind_front(bundle::read_segment, std::ref(disk_), others_.tops.front(), std::cref(newest)));
  return (*newest_)(newest.tree.entries()[*twin].offset + slice.file_offset, right) && own == right;
}

// A database and its logs are of use only together, whatever the bytes of each.
void Pruner::keep_companions_of_work() {
  const auto keep = [&](const std::string& path) {
    const auto entry = path.size() <= tree_.top.size() ? 0 : index_.tree.find(path.substr(tree_.top.size() + 1));
    const bool is_file = disk_.stat(path).value_or(disk::Stat{}).kind == disk::Kind::file;
    if (!is_file || std::ranges::count(scraps_, path) > 0) return;
    work_.insert(path);
    if (entry && path == path_of(*entry)) findings_[*entry] = Finding::absent;
  };
  for (const std::string& path : std::set(work_)) {
    const std::string principal(disk::principal_of(path));
    if (principal != path && !disk::logged_file(path)) continue;
    keep(principal);
    for (const std::string_view suffix : disk::kCompanionSuffixes) keep(principal + std::string(suffix));
  }
}

// ---- Acting on it ----

// A withdrawal must end even if the peer's runs are shorter than one pass, so what has passed goes now and then. One
// file may take longer than a run too, so for those that cannot go yet, times stand in for the reading so far. A power
// cut can keep a write and lose its times, so from the second run on such files are put out of every program's reach.
void Pruner::note_checked(std::uint32_t segment) {
  unsaved_bytes_ += index_.segments[segment].plain.bytes;
  if (goal_ != Goal::withdraw || !tree_.head || unsaved_bytes_ < save_every_bytes(index_.tree)) return;
  unsaved_bytes_ = 0;
  const std::uint32_t in_hand = index_.slices(segment).back().entry, first = index_.segments_of(in_hand).first;
  // Without a hash of its own part of that segment, it could no longer be proven once the files before it have gone.
  if (index_.slices(first).size() == 1 || with_slice_hashes().slice_hashes.contains(first)) passed_ = in_hand;
  records::Bookmark bookmark{.read = {{0, segment}},
                             .mounting = records::mounting_of(disk_, disk::parent_of(tree_.top))};
  for (std::uint32_t entry = 0; entry <= in_hand; ++entry) {
    if (findings_[entry] != Finding::doubtful) continue;
    if (times_show_writes_ && !earlier_.read.empty() && (entry < early_ || entry >= passed_)) hide(entry);
    if (times_show_writes_) {
      bookmark.read[entry + 1] = Random::mix(marks_[entry]);
    } else if (const auto found = hidden_as_.find(entry); found != hidden_as_.end() && hidden_.contains(entry)) {
      bookmark.read[entry + 1] = found->second;
    }
  }
  for (const std::uint32_t entry : changed_) {
    if (times_show_writes_) bookmark.read[entry + 1] = ~marks_[entry];
  }
  records::leave_bookmark(disk_, state_, tree_.head->id(), bookmark);
}

std::uint64_t Pruner::mark_at(std::uint32_t entry, const std::string& path) const {
  return inspect::mark_of(entry, disk_.stat(path).value_or(disk::Stat{}));
}

// A new name has moved its time of change, and a power cut must not bring back the old one.
std::uint64_t Pruner::mark_after_move(std::uint32_t entry, const std::string& path) {
  const std::uint64_t mark = mark_at(entry, path);
  if (const auto file = disk_.open(path, disk::Access::read)) std::ignore = (*file)->sync();
  return mark;
}

void Pruner::hide(std::uint32_t entry) {
  const std::string path = path_of(entry);
  const Disposal::Item item{index_.tree.path(entry), disk_.stat(path).value_or(disk::Stat{})};
  if (inspect::mark_of(entry, item.checked) != marks_[entry] || disk::in_use(disk_, path) ||
      !check_writers_show(path) || disposal_.hide({&item, 1}).taken.empty())
    return;
  marks_[entry] = mark_after_move(entry, hidden_[entry] = disposal_.going(item.relative));
  note(disk_.sync_folder(disk::parent_of(tree_.top)));
}

// Where times need not show a write, as on FAT, only what has been read out of every program's reach can be noted.
void Pruner::hide_before_reading(std::uint32_t segment) {
  if (times_show_writes_ || earlier_.read.empty()) return;
  const std::uint32_t entry = index_.slices(segment).back().entry;
  if (findings_[entry] != Finding::doubtful || hidden_.contains(entry) || index_.segments_of(entry).first != segment ||
      index_.tree.entries()[entry].size <= save_every_bytes(index_.tree) || disk::hides_writers(disk_, path_of(entry)))
    return;
  // The note of an earlier hiding must not speak for this one.
  if (!records::take_bookmark(disk_, state_, tree_.head->id())) return;
  hide(entry);
  if (hidden_.contains(entry)) hidden_as_[entry] = coarse_mark(disk_, hidden_[entry]);
}

bool Pruner::stays_hidden(std::uint32_t entry) {
  const std::string path = disposal_.going(index_.tree.path(entry));
  const auto noted = earlier_.read.find(entry + 1);
  if (noted == earlier_.read.end() || disk_.stat(path_of(entry))) return false;
  if (noted->second == Random::mix(mark_at(entry, path))) {
    times_show_writes_ = true;
  } else if (noted->second == coarse_mark(disk_, path)) {
    hidden_as_[entry] = noted->second;
  } else {
    return false;
  }
  hidden_[entry] = path;
  return true;
}

void Pruner::bring_back(std::uint32_t entry) {
  const auto hidden = hidden_.extract(entry);
  if (!hidden) return;
  const bool is_untouched = mark_at(entry, hidden.mapped()) == marks_[entry];
  const Status back = disposal_.put_back(index_.tree.path(entry));
  marks_[entry] = back && is_untouched ? mark_after_move(entry, path_of(entry)) : 0;
  note(back);
}

// The marks are disguised, so that no bookmark of the tree's time in service fits.
void Pruner::resume() {
  const inspect::SegmentMarks& noted = earlier_.read;
  if ((!times_show_writes_ && hidden_as_.empty()) || !noted.contains(0)) return;
  const bool has_stayed_on = earlier_.mounting == records::mounting_of(disk_, disk::parent_of(tree_.top));
  for (const auto& [entry, path] : hidden_) {
    findings_[entry] = Finding::doubtful;
    marks_[entry] = mark_at(entry, path);
  }
  to_check_ = Bitmap(to_check_.size());
  for (std::uint32_t entry = 0; entry < findings_.size(); ++entry) {
    const auto is_noted_as = [&](std::uint64_t mark) {
      return marks_[entry] != 0 && noted.contains(entry + 1) && noted.at(entry + 1) == mark;
    };
    if (findings_[entry] == Finding::doubtful && is_noted_as(~marks_[entry])) note_changed(entry);
    if (findings_[entry] != Finding::doubtful) continue;
    const bool has_passed = hidden_.contains(entry) || (has_stayed_on && is_noted_as(Random::mix(marks_[entry])));
    const auto [first, end] = index_.segments_of(entry);
    for (std::uint32_t segment = first; segment < end; ++segment) {
      if (!has_passed || segment > noted.at(0)) to_check_.set(segment);
    }
  }
}

// Databases and their logs wait for the end, since a change to one keeps them all.
void Pruner::remove_early() {
  std::vector<Disposal::Item> items;
  for (const auto end = std::min(passed_, early_ + kStepEntries); early_ < end; ++early_) {
    const std::string relative = index_.tree.path(early_);
    const auto is_signed = [&](std::string_view suffix) {
      return index_.tree.find(relative + std::string(suffix)).has_value();
    };
    if (findings_[early_] != Finding::doubtful || disk::principal_of(relative) != relative ||
        std::ranges::any_of(disk::kCompanionSuffixes, is_signed))
      continue;
    bring_back(early_);
    note(choose(early_, items));
    findings_[early_] = Finding::absent;
  }
  dispose_of(items);
  if (!items.empty()) note(disk_.sync_folder(disk::parent_of(tree_.top)));
}

void Pruner::remove_some_files() {
  const auto entries = static_cast<std::uint32_t>(findings_.size());
  std::vector<Disposal::Item> items;
  // Backwards, so that a signed log goes before its database.
  for (const auto end = std::min(entries, next_ + kStepEntries); next_ < end;) note(choose(entries - ++next_, items));
  dispose_of(items);
}

void Pruner::dispose_of(std::span<const Disposal::Item> items) {
  if (slices_) slices_->flush();
  const Disposal::Outcome outcome = disposal_.remove(items);
  for (const std::string& path : outcome.kept) wait_for(path);
  note(outcome.trouble);
}

Status Pruner::check_writers_show(const std::string& path) {
  if (!disk::hides_writers(disk_, path)) return {};
  if (!outlasted_programs_) outlasted_programs_ = disk::has_outlasted_programs(disk_, boot_memo_);
  if (*outlasted_programs_) return {};
  return failure(Error::Kind::denied,
                 "the peer cannot tell whether a program still has these files open, so it removes them once this "
                 "machine has been restarted. If none has, you may remove them now");
}

Status Pruner::choose(std::uint32_t entry, std::vector<Disposal::Item>& items) {
  const bundle::Entry& signed_entry = index_.tree.entries()[entry];
  if (findings_[entry] == Finding::absent || signed_entry.kind == bundle::Entry::Kind::folder) return {};
  const bool shared = findings_[entry] == Finding::shared, is_file = signed_entry.kind == bundle::Entry::Kind::file;
  const std::string path = path_of(entry), principal(disk::principal_of(path));
  const auto found = disk_.stat(path);
  if (!found) return disk::means_absent(found.error()) ? Status{} : tl::unexpected(found.error());

  const std::optional<std::string> other = shared ? other_name(entry, *found) : std::nullopt;
  // A program that still has the old files open may write at any time, and may have since they were checked.
  // On FUSE a writer shows only on the name that it opened.
  bool goes = !is_file ? disk_.read_link(path) == index_.tree.target(entry)
              : shared ? other && !(disk_.may_lack_modes(path) && disk::has_writer(disk_, path))
                       : inspect::mark_of(entry, *found) == marks_[entry] && !disk::has_writer(disk_, path);
  goes = goes && (principal == path || !disk::has_writer(disk_, principal));
  goes = goes && !(is_file && !shared && goal_ == Goal::prune && is_read_database(entry, *found));
  if (goes && is_file && !shared) KESTREL_TRY(check_writers_show(path));
  const Disposal::Item item{index_.tree.path(entry), *found, shared};
  if (goes && shared) {
    dispose_of({&item, 1});
    if (const auto after = disk_.stat(*other)) proofs_.note_touch(item.relative, *found, *after);
  } else {
    goes ? items.push_back(item) : wait_for(path);
  }
  return {};
}

void Pruner::remove_scrap(const std::string& path) {
  if (exists(disk_, std::string(disk::principal_of(path))).value_or(true)) return;
  if (disk::has_writer(disk_, path)) return wait_for(path);
  if (is_scrap(disk_, path)) note(disk_.remove(path));
}

Status Pruner::remove_folder(std::uint32_t entry) {
  const bool is_folder = index_.tree.entries()[entry].kind == bundle::Entry::Kind::folder;
  if (!is_folder || findings_[entry] != Finding::sound) return {};
  const std::string path = path_of(entry);
  const auto found = disk_.stat(path);
  if (!found) return disk::means_absent(found.error()) ? Status{} : tl::unexpected(found.error());
  if (found->kind != disk::Kind::folder || !KESTREL_TRY(disk_.list(path)).empty()) {
    if (trouble_ && in_use_.empty() && work_.empty()) wait_for(path);  // it has been added to since the survey
    return {};
  }
  return disk_.remove(path);
}

}  // namespace kestrel::store
