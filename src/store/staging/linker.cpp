#include "store/staging/linker.hpp"

#include "bundle/names.hpp"
#include "bundle/stream.hpp"
#include "core/disk/database_log.hpp"
#include "core/disk/databases.hpp"
#include "core/disk/files.hpp"
#include "core/disk/in_use.hpp"
#include "core/disk/pass.hpp"
#include "store/inspect/dates.hpp"

namespace kestrel::store {
namespace {

constexpr std::uint64_t kStepBytes = 4 << 20;
constexpr std::uint64_t kEntryCostBytes = 16 << 10;

}  // namespace

Linker::Linker(const Context& context, const bundle::Index& index, TreeWriter& files, std::string top,
               Earlier installed, std::optional<std::set<std::uint32_t>> damaged)
    : disk_(context.disk),
      claim_(context.room),
      index_(index),
      tree_(index.tree),
      files_(files),
      top_(std::move(top)),
      from_(std::move(installed)),
      is_original_(context.originals.in_the_way(from_.top, false)),
      damaged_(std::move(damaged)),
      made_(static_cast<std::uint32_t>(tree_.entries().size())),
      is_afresh_(exists(disk_, top_) == false),
      is_behind_link_(disk_.stat(from_.top).value_or(disk::Stat{.kind = disk::Kind::link}).kind == disk::Kind::link) {}

Result<bool> Linker::step() {
  KESTREL_TRY(files_.mark());
  const disk::Pass pass;
  for (cost_ = 0; entry_ < made_.size(); cost_ += kEntryCostBytes) {
    if (cost_ >= kStepBytes) return false;
    const Result<bool> done = try_entry();
    if (!done && candidate_ && candidate_->copy) std::ignore = disk_.remove(path_in(top_));
    is_afresh_ = is_afresh_ && done;
    if (done.value_or(true)) candidate_.reset();
    if (KESTREL_TRY(Result<bool>(done))) ++entry_;
  }
  return true;
}

Result<bool> Linker::try_entry() {
  const bundle::Entry& wanted = tree_.entries()[entry_];
  if (wanted.kind != bundle::Entry::Kind::file) return true;
  if (!candidate_) {
    if (const auto staged =
            is_afresh_ || damaged_ ? tl::unexpected(Error{}) : disk_.stat(path_in(top_))) {  // by an earlier process
      if (staged->kind == disk::Kind::file && staged->names > 1) files_.note_link(entry_, *staged, *staged);
      return !pick_staged(*staged);
    }
    if (!KESTREL_TRY(pick())) return true;
  }
  if (damaged_) {
    const bool may_link = !candidate_->copy && !damaged_->contains(entry_);
    return may_link && KESTREL_TRY(link()) ? true : copy_more();
  }
  if (candidate_->done_bytes < wanted.size) return match_more();
  if (candidate_->is_staged) return files_.note_link(entry_, candidate_->stat, candidate_->stat), true;
  if (!KESTREL_TRY(link())) files_.keep_date(entry_, from_.top, candidate_->stat.modified_ns);
  return true;
}

Result<bool> Linker::pick() {
  auto file = bundle::open_entry(disk_, from_.top, tree_, entry_, disk::Access::read);
  if (!file && (file.error().kind == Error::Kind::io || file.error().kind == Error::Kind::busy) && damaged_) {
    return tl::unexpected(file.error());
  }
  if (!file) return false;
  const disk::Stat stat = KESTREL_TRY((*file)->stat());
  // A file that the store has not dated may be somebody else's, and so is not to be shared.
  if (!damaged_ && (stat.size != tree_.entries()[entry_].size || !inspect::is_stamped(stat))) return false;
  candidate_ = Candidate{.file = std::move(*file), .stat = stat};
  return true;
}

bool Linker::pick_staged(const disk::Stat& staged) {
  if (files_.linked(entry_) || !files_.may_be_inherited(entry_, staged)) return false;
  // Reading a file here leaves no record, so short runs would read it for ever. What this version wrote itself, or
  // copied from an installed file, can be had again.
  if (from_.stamp_ns != 0 && staged.modified_ns > from_.stamp_ns) return false;
  if (disk_.stat(path_in(from_.top)).value_or(disk::Stat{}).modified_ns == staged.modified_ns) return false;
  auto file = bundle::open_entry(disk_, top_, tree_, entry_, disk::Access::read);
  if (file && (*file)->sync()) candidate_ = Candidate{.file = std::move(*file), .stat = staged, .is_staged = true};
  return candidate_.has_value();
}

bool Linker::known_to_match(const bundle::Segment& segment) const {
  if (candidate_->is_staged) return false;
  if (!from_.index || !inspect::untouched(candidate_->stat, from_.stamps, from_.proven_ns)) return false;
  const auto twin = from_.index->tree.find(tree_.path(entry_));
  if (!twin) return false;
  // Where the same segment would start in the earlier stream. It wraps if that would be before the start.
  const std::uint64_t offset =
      from_.index->tree.entries()[*twin].offset + segment.offset - tree_.entries()[entry_].offset;
  if (offset >= from_.index->tree.total_bytes()) return false;
  const bundle::Segment& earlier = from_.index->segments[from_.index->segment_at(offset)];
  return earlier.offset == offset && earlier.plain == segment.plain;
}

Result<bool> Linker::match_more() {
  const bundle::Entry& wanted = tree_.entries()[entry_];
  const std::uint32_t number = index_.segment_at(wanted.offset + candidate_->done_bytes);
  const bundle::Segment& segment = index_.segments[number];
  const std::uint64_t size =
      std::min(segment.end(), wanted.offset + wanted.size) - wanted.offset - candidate_->done_bytes;
  bool matches = known_to_match(segment);
  if (!matches) {
    Bytes bytes(size);
    cost_ += size;
    // A sync of a staged file may have failed, and left its bytes in the cache alone.
    matches = candidate_->is_staged
                  ? disk::read_back(disk_, *candidate_->file, candidate_->done_bytes, bytes).has_value()
                  : disk::read_exactly(*candidate_->file, candidate_->done_bytes, bytes).has_value();
    if (size == segment.plain.bytes) {
      matches = matches && segment.plain.matches(bytes);
    } else {
      const std::vector<bundle::Slice> slices = index_.slices(number);
      const auto slice = std::ranges::find(slices, entry_, &bundle::Slice::entry) - slices.begin();
      matches = matches && segment.slice_checks.at(slice) == bundle::short_check(bytes);
    }
  }
  candidate_->done_bytes += size;
  return !matches;
}

Result<bool> Linker::link() {
  disk::File& file = *candidate_->file;
  const std::string source = path_in(from_.top);
  if (file.writers() == disk::Writers::some || (may_have_log() && KESTREL_TRY(disk::unfolded_log(disk_, source))))
    return false;
  // A database must never have two names, since each would have its own log.
  const bool moves = disk::may_be_database(file, source, candidate_->stat.size);
  if (moves && (boot_memo_.empty() || !is_left_alone())) return false;
  if (disk::principal_of(source) != source) return false;  // nor may two databases share a log that was signed
  if (entry_ != 0) KESTREL_TRY(make_folders(tree_.entries()[entry_].parent));  // which shows whether modes work
  const Modes::Wanted wanted = KESTREL_TRY(files_.modes().wanted(entry_));
  disk::Stat read_only = candidate_->stat;
  read_only.mode &= ~0222U;
  if (!files_.modes().satisfied(wanted, read_only, source)) return false;
  // A file behind a link, or with another name, may be a published one or a seed, and those are never changed.
  if (is_behind_link_) return false;
  if (candidate_->stat.mode != read_only.mode && (candidate_->stat.names > 1 || is_original_)) return false;

  if (!from_.index) KESTREL_TRY(file.sync());  // no record says that it is durable
  const disk::Stat before = KESTREL_TRY(file.stat());
  Status linked = moves ? disk_.rename_to_free(source, path_in(top_)) : disk_.make_hard_link(path_in(top_), source);
  if (!linked && linked.error().kind == Error::Kind::exists) return true;  // the survey names such a clash of names
  if (!linked && (linked.error().kind == Error::Kind::io || linked.error().kind == Error::Kind::no_space)) {
    return tl::unexpected(linked.error());
  }
  if (!linked) return false;
  if (moves && !is_left_alone()) {
    KESTREL_TRY(disk_.rename_to_free(path_in(top_), source));
    return false;
  }
  if (before.mode != read_only.mode) std::ignore = file.set_mode(read_only.mode);  // or the tree writer copies it
  files_.note_link(entry_, before, file.stat().value_or(disk::Stat{}));
  return true;
}

bool Linker::may_have_log() {
  if (entry_ == 0) return true;
  const auto [folder, is_new] = logs_.try_emplace(tree_.entries()[entry_].parent);
  if (!is_new) return folder->second;
  const auto names = disk_.list(disk::parent_of(path_in(from_.top)));
  return folder->second =
             !names || std::ranges::any_of(*names, [](auto& it) { return disk::logged_file(it.name).has_value(); });
}

bool Linker::is_left_alone() const {
  disk::File& file = *candidate_->file;
  const disk::Writers writers = file.writers();
  if (writers == disk::Writers::some || file.has_other_handle()) return false;
  if (writers == disk::Writers::unknown && !disk::has_outlasted_programs(disk_, boot_memo_)) return false;
  const disk::Stat now = file.stat().value_or(disk::Stat{});
  return now.names == 1 && now.modified_ns == candidate_->stat.modified_ns &&
         inspect::untouched(candidate_->stat, from_.stamps, from_.proven_ns);
}

Status Linker::check_room(std::uint64_t size) {
  const bundle::SignedHead& head = from_.head.value();
  if (!claim_.would_fit(head, {.disk_bytes = size}, true)) {
    if (!measured_ || measured_->first != candidate_->stat)
      measured_ = {candidate_->stat, bytes_to_copy(*candidate_->file, size)};
    if (const Status fits = claim_.renew(head, {measured_->second, measured_->second}, true); !fits) {
      const auto& [kind, message] = fits.error();
      if (kind != Error::Kind::no_space) return tl::unexpected(fits.error());
      return failure(kind, "the disk is too full to repair {}{}", bundle::shown(path_in(from_.top)),
                     message.substr(std::min(message.find(": "), message.size())));
    }
  }
  claim_.release();
  return {};
}

Result<bool> Linker::copy_more() {
  Candidate& from = *candidate_;
  const std::uint64_t size = std::min(from.stat.size, tree_.entries()[entry_].size);
  if (!from.copy) {
    if (entry_ != 0) KESTREL_TRY(make_folders(tree_.entries()[entry_].parent));
    const std::string path = path_in(top_);
    KESTREL_TRY(disk::remove_tree(disk_, path));
    from.copy = KESTREL_TRY(files_.modes().make_file(entry_, disk::parent_of(path), disk::name_of(path)));
    if (size == from.stat.size && from.copy->clone(0, *from.file, 0, size)) from.done_bytes = size;
    if (from.done_bytes < size) KESTREL_TRY(check_room(size));
  }
  const std::uint64_t count = std::min(size - from.done_bytes, kStepBytes);
  KESTREL_TRY(copy_range(*from.file, *from.copy, from.done_bytes, count));
  cost_ += count;
  from.done_bytes += count;
  if (from.done_bytes < size) return false;
  const bool unchanged = inspect::is_stamped(from.stat) && !damaged_->contains(entry_);
  const std::int64_t date_ns = unchanged ? from.stat.modified_ns : inspect::next_stamp(0, from_.stamp_ns);
  std::ignore = from.copy->set_modified(date_ns);
  files_.note_date(date_ns);
  KESTREL_TRY(from.copy->sync());
  return true;
}

// NOLINTNEXTLINE(misc-no-recursion): bounded by the depth of a tree
Status Linker::make_folders(std::uint32_t folder) {
  if (made_.test(folder)) return {};
  if (folder != 0) KESTREL_TRY(make_folders(tree_.entries()[folder].parent));
  const std::string path = disk::join(top_, tree_.path(folder));
  const auto found = disk_.stat(path);
  if (found && found->kind != disk::Kind::folder) KESTREL_TRY(disk_.remove(path));
  if (!found || found->kind != disk::Kind::folder) KESTREL_TRY(files_.modes().make_folder(folder, path));
  made_.set(folder);
  return {};
}

}  // namespace kestrel::store
