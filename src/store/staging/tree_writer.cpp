#include "store/staging/tree_writer.hpp"

#include <cassert>

#include "bundle/letter_case.hpp"
#include "bundle/stream.hpp"
#include "core/disk/in_use.hpp"
#include "store/homes/homes.hpp"
#include "store/inspect/dates.hpp"
#include "store/records/paths.hpp"
#include "store/shared/staging_mark.hpp"

namespace kestrel::store {
namespace {

using bundle::Entry;

// Up to this many files or folders are synced one by one. More get one sync of the whole file system, which is far
// cheaper for each, unless that cannot be trusted or would wait longer for other programs' writes.
constexpr std::size_t kSyncsMax = 32;
constexpr std::size_t kWritebackBytesMin = 64 << 10;  // smaller writes are left for the sync to gather
constexpr std::uint64_t kPresizeBytesMin = 1 << 30;   // so that a limit on the size of files shows at once
constexpr std::uint64_t kSpreadBytesMin = 1 << 20;    // smaller files are mostly written in one call

}  // namespace

TreeWriter::TreeWriter(const Context& context, Location& location, Account& account, inspect::Proof& proof)
    : context_(context),
      location_(location),
      index_(*location.index),
      account_(account),
      ledger_(account.ledger()),
      proof_(proof),
      survey_(context.disk, index_.tree, *this),
      modes_(context, ledger_.head, index_.tree),
      linked_(static_cast<std::uint32_t>(index_.tree.entries().size())),
      can_sync_all_(context.disk.can_sync_all(context.config.out)),
      failures_seen_(context.whole_sync.failures()),
      unrecorded_names_(linked_.size()),
      new_names_(linked_.size()) {
  proof_.set_stamp(ledger_.stamp_ns);
  if (ledger_.place != Place::staged) return;
  if (const auto top = context.disk.stat(location.top); !top && disk::means_absent(top.error())) return;
  // The last process may have been killed after a sync that failed, or before its first. No write will bring a sync
  // for an empty file.
  const auto& entries = index_.tree.entries();
  for (std::uint32_t at = 0; at < entries.size(); ++at) {
    const Entry& entry = entries[at];
    if (entry.executable || (entry.kind == Entry::Kind::file && entry.size == 0)) to_reshape_.insert(at);
  }
  // A segment goes on record only after a sync has kept the names of its files, and of the folders above them.
  unrecorded_names_.set_range(0, unrecorded_names_.size(), true);
  for (std::uint32_t at = unrecorded_names_.size(); at-- > 0;) {
    const auto [first, end] = index_.segments_of(at);
    for (std::uint32_t segment = first; segment < end; ++segment) {
      if (ledger_.held.test(segment)) unrecorded_names_.set(at, false);
    }
    if (!unrecorded_names_.test(at)) unrecorded_names_.set(entries[at].parent, false);
  }
}

void TreeWriter::begin(const Earlier* installed) {
  marked_ = false;
  earlier_stamp_ns_ = installed != nullptr ? installed->stamp_ns : 0;
  linked_ = Bitmap(linked_.size());
  twins_.clear();
  later_dates_.clear();
  redated_.clear();
  survey_.rewind();
  synced_once_ = false;
  dirty_ = ledger_.place == Place::installed;  // a repair's first sync keeps what the linker has made
}

void TreeWriter::end() {
  dirty_ = too_many_ = false;
  files_synced_ = {};
  names_in_doubt_ = false;
  new_names_ = Bitmap(linked_.size());
  unrecorded_names_ = Bitmap(linked_.size());
  dirty_files_.clear();
  dirty_folders_.clear();
  replaced_.clear();
  shaped_.clear();
  to_reshape_.clear();
}

void TreeWriter::note_link(std::uint32_t entry, const disk::Stat& before, const disk::Stat& after) {
  dirty_ = true;
  linked_.set(entry);
  if (before != after) new_names_.set(entry);  // one that was there may be on record, and must then stay in place
  to_reshape_.erase(entry);
  if (inspect::is_stamped(before)) account_.inherit_stamp(before.modified_ns);
  note_touch(entry, before, after);
}

// The installed tree may have this file too, and its time of change has then moved there as well.
void TreeWriter::note_touch(std::uint32_t entry, const disk::Stat& before, const disk::Stat& after) {
  proof_.touched_by_store(entry, before, after);
  context_.proofs.note_touch(index_.tree.path(entry), before, after);
  if (const auto& lock = context_.config.switch_lock) lock->note_link(ledger_.head->name, before, after);
}

bool TreeWriter::may_be_inherited(std::uint32_t entry, const disk::Stat& stat) const {
  const auto [first, end] = index_.segments_of(entry);
  return stat.size == index_.tree.entries()[entry].size && inspect::is_stamped(stat) &&
         stat.modified_ns != ledger_.stamp_ns && first < end && ledger_.held.find(false, first) < end;
}

void TreeWriter::keep_date(std::uint32_t entry, const std::string& top, std::int64_t modified_ns) {
  twins_.resize(index_.tree.entries().size());
  twins_[entry] = {&*twin_tops_.insert(top).first, modified_ns};
  account_.inherit_stamp(modified_ns);
}

void TreeWriter::distrust(std::uint32_t entry) {
  if (ledger_.place == Place::staged && linked_.test(entry)) to_reshape_.insert(entry);
}

std::string TreeWriter::path_of(std::uint32_t entry) const {
  return disk::join(location_.top, index_.tree.path(entry));
}

Status TreeWriter::mark() {
  KESTREL_TRY(disk::make_folders(context_.disk, paths::workshop(context_.config.out)));
  close_workshop(context_);
  if (!marked_) KESTREL_TRY(mark_staging(context_, ledger_.head));
  marked_ = true;
  return {};
}

Status TreeWriter::prepare() {
  assert(ledger_.place == Place::staged);
  hides_mapped_writes_.reset();
  KESTREL_TRY(mark());
  KESTREL_TRY(survey_.visit_path(location_.top, 0));
  if (ledger_.head->is_private && context_.disk.may_lack_modes(location_.top) &&
      (KESTREL_TRY(context_.disk.stat(location_.top)).mode & disk::Permit::kOthers) != 0)
    KESTREL_TRY(close_top());
  if (ledger_.stamp_ns == 0 && context_.disk.may_lack_modes(location_.top)) KESTREL_TRY(make_names_that_may_clash());
  KESTREL_TRY(choose_stamp());
  dirty_ = dirty_ || !synced_once_;
  return {};
}

// The tree may have been moved here from a disk that has modes. This fails if there are none.
Status TreeWriter::close_top() {
  const bool is_file = index_.tree.entries().front().kind == Entry::Kind::file;
  const auto file = is_file ? KESTREL_TRY(context_.disk.open(location_.top, disk::Access::read)) : nullptr;
  return modes_.apply(KESTREL_TRY(modes_.wanted(0)), location_.top, file.get());
}

// The survey would find a clash too, but only after the first segments have taken their room.
Status TreeWriter::make_names_that_may_clash() {
  constexpr std::uint32_t kClashesTriedMax = 100;
  const std::vector<Entry>& entries = index_.tree.entries();
  std::map<std::pair<std::uint32_t, std::string>, std::uint32_t> seen;
  // Each file system has its own idea of which letters are the same, so one pair does not settle it.
  for (std::uint32_t at = 1, pairs = 0; at < entries.size() && pairs < kClashesTriedMax; ++at) {
    const auto [first, is_new] = seen.try_emplace({entries[at].parent, bundle::fold_case(entries[at].name)}, at);
    if (is_new) continue;
    KESTREL_TRY(survey_.visit_path(location_.top, first->second));
    KESTREL_TRY(survey_.visit_path(location_.top, at));
    ++pairs;
  }
  return {};
}

Status TreeWriter::choose_stamp() {
  if (ledger_.stamp_ns != 0) return {};
  account_.set_stamp(inspect::next_stamp(KESTREL_TRY(context_.disk.stat(location_.top)).changed_ns, earlier_stamp_ns_));
  proof_.set_stamp(ledger_.stamp_ns);
  return {};
}

bool TreeWriter::outdate(std::uint32_t entry, const disk::Stat& stat) {
  const auto old = context_.disk.stat(disk::join(shown_top_, index_.tree.path(entry)));
  if (!old || old->kind != disk::Kind::file || old->modified_ns < stat.modified_ns) return false;
  // An unchanged file has been given the old one's date on purpose.
  const bool inherited = stat.modified_ns != ledger_.stamp_ns || twin_of(entry) != nullptr || old->inode == stat.inode;
  if ((old->modified_ns == stat.modified_ns && inherited) || !redated_.insert(entry).second) return false;
  account_.inherit_stamp(later_dates_[entry] = inspect::stamp_after(old->modified_ns));
  return true;
}

std::int64_t TreeWriter::date_of(std::uint32_t entry) const {
  if (const auto later = later_dates_.find(entry); later != later_dates_.end()) return later->second;
  const Twin* twin = twin_of(entry);
  return twin != nullptr ? twin->modified_ns : ledger_.stamp_ns;
}

// A file's time of change moves with its name, and so would hide a write whose date is put back. Such a write shows
// again a tick after the move, so writers are kept out until then, or else the file is read once more.
Status TreeWriter::follow_move(const std::function<Status()>& move) {
  if (index_.tree.entries().front().kind != Entry::Kind::file) return move();
  const auto file = context_.disk.open(location_.top, disk::Access::read);
  const bool has_leases = file && (*file)->writers() == disk::Writers::none;  // first, since asking ends a barrier
  const auto barrier = has_leases ? (*file)->bar(std::array{file->get()}, disk::Bars::writers) : nullptr;
  const bool barred = barrier && barrier->found(0) == disk::Writers::none && (*file)->stat() == top_file_;
  Status moved = move();
  const disk::Stat top = context_.disk.stat(location_.top).value_or(disk::Stat{});
  if (barred) barrier->keep_up(inspect::kTick);
  // The system lets a writer through that has waited very long, and the folder has the time of the move.
  const auto folder = context_.disk.stat(disk::parent_of(location_.top));
  const bool as_moved = folder && std::chrono::nanoseconds(top.changed_ns - folder->changed_ns) < inspect::kTick;
  const bool alone = barred && (!barrier->challenged(0) || as_moved) && top.inode == top_file_.inode &&
                     top.modified_ns == top_file_.modified_ns && inspect::is_stamped(top) &&
                     !inspect::coarsely_dated(top);
  proof_.changed_by_store(0, top, alone);
  if (!alone) proof_.put_off(inspect::kTick);
  return moved;
}

Status TreeWriter::write(std::uint32_t segment, ByteView plain, const Origin* origin) {
  assert(ledger_.place == Place::staged);
  if (origin != nullptr && origin->top == location_.top) origin = nullptr;  // to open it would meet our own lease
  folder_in_hand_.reset();
  for (const bundle::Slice& slice : index_.slices(segment)) {
    KESTREL_TRY(write_slice(slice, plain.subspan(slice.range_offset, slice.size), origin));
  }
  folder_in_hand_.reset();
  proof_.settle(segment, false);
  return {};
}

Status TreeWriter::take_over(std::uint32_t entry, const std::string& path) {
  KESTREL_TRY(entry == 0 ? mark() : prepare());
  const std::uint32_t parent = index_.tree.entries()[entry].parent;
  if (entry != 0) KESTREL_TRY(survey_.visit_path(location_.top, parent));
  KESTREL_TRY(context_.disk.rename(path, path_of(entry)));
  if (entry != 0) mark_folder(parent);
  new_names_.set(entry);
  to_reshape_.insert(entry);
  dirty_ = true;
  return {};
}

bool TreeWriter::has_bytes(const std::string& top, const bundle::Slice& slice, ByteView bytes) const {
  Bytes found(bytes.size());
  const auto file = bundle::open_entry(context_.disk, top, index_.tree, slice.entry, disk::Access::read);
  return file && disk::read_patiently(**file, slice.file_offset, found) == found.size() &&
         std::ranges::equal(found, bytes);
}

Status TreeWriter::write_slice(const bundle::Slice& slice, ByteView bytes, const Origin* origin) {
  if (linked(slice.entry) && has_bytes(location_.top, slice, bytes)) return {};
  const Twin* twin = twin_of(slice.entry);
  if (twin != nullptr && !has_bytes(*twin->top, slice, bytes)) twins_[slice.entry] = {};
  disk::File& file = *KESTREL_TRY(open(slice.entry));
  KESTREL_TRY(modify(slice.entry, file, [&] { return share_or_write(context_.disk, file, slice, bytes, origin); }));
  // A disk that is asked for reads and writes by turns spends its time seeking, and the sync can join a file's parts. A
  // whole file would only come between the small ones that it joins.
  const bool may_wait = proof_.has_suspects() && slice.size < index_.tree.entries()[slice.entry].size;
  if (bytes.size() >= kWritebackBytesMin && !may_wait) file.start_writeback(slice.file_offset, bytes.size());
  return {};
}

Status TreeWriter::modify(std::uint32_t entry, disk::File& file, const std::function<Status()>& change) {
  KESTREL_TRY(choose_stamp());
  // A file needs no lease if all of it is to be read back afterwards.
  const auto [first, end] = index_.segments_of(entry);
  const bool keeps_proof = end - first > 1 || (end > first && proof_.is_resumed(first));
  std::unique_lock gate(location_.gate, std::defer_lock);
  if (keeps_proof) gate.lock();
  const bool leased = keeps_proof && file.begin_lease();

  const Result<disk::Stat> before = file.stat();
  Status changed = before ? change() : tl::unexpected(before.error());
  const bool stamped = file.set_modified(date_of(entry)).has_value();
  const Result<disk::Stat> after = file.stat();
  const bool alone = leased && file.end_lease();

  if (before) proof_.observe(entry, *before);
  if (!hides_mapped_writes_) hides_mapped_writes_ = file.hides_mapped_writes();
  const bool dated = stamped && after && !inspect::coarsely_dated(*after) && !*hides_mapped_writes_;
  dates_work_ = dates_work_ && dated;
  proof_.changed_by_store(entry, after.value_or(disk::Stat{}), alone && dated && before);
  return changed;
}

Result<disk::File*> TreeWriter::open(std::uint32_t entry) {
  if (const auto kept = dirty_files_.find(entry); kept != dirty_files_.end()) return kept->second.get();
  // Beside a file that was missing, the next most likely is too. To make it fails if it is not.
  const std::uint32_t parent = index_.tree.entries()[entry].parent;
  if (std::exchange(folder_in_hand_, std::nullopt) == parent && !proof_.has_seen(entry)) {
    const Status made = on_missing(entry);
    if (is_fault(made)) return tl::unexpected(made.error());
    if (made) folder_in_hand_ = parent;
    if (const auto kept = dirty_files_.find(entry); kept != dirty_files_.end()) return kept->second.get();
  }
  const auto open_to_read = [&] {
    return bundle::open_entry(context_.disk, location_.top, index_.tree, entry, disk::Access::read);
  };
  auto file = open_to_read();
  if (!file && disk::means_absent(file.error())) {
    if (entry != 0) KESTREL_TRY(survey_.visit_path(location_.top, 0));  // the one link that an open would follow
    KESTREL_TRY(survey_.visit_path(location_.top, entry, file.error().kind == Error::Kind::not_found));
    folder_in_hand_ = parent;
    if (const auto made = dirty_files_.find(entry); made != dirty_files_.end()) return made->second.get();
    file = open_to_read();
  }
  if (!file) return tl::unexpected(file.error());
  const disk::Stat stat = KESTREL_TRY((*file)->stat());
  if (linked_.test(entry) || stat.names > 1) {
    KESTREL_TRY(unshare(entry, **file));
    file = KESTREL_TRY(open_to_read());
  }
  return &keep_open(entry, KESTREL_TRY(open_to_write(entry, **file)));
}

// Staged files are read-only too, so that nothing is left to do at the switch.
Result<std::unique_ptr<disk::File>> TreeWriter::open_to_write(std::uint32_t entry, disk::File& reading) {
  const auto open_once = [&] {
    return bundle::open_entry(context_.disk, location_.top, index_.tree, entry, disk::Access::write);
  };
  auto file = open_once();
  if (file || file.error().kind != Error::Kind::denied) return file;
  const disk::Stat before = KESTREL_TRY(reading.stat());
  if (!reading.set_mode(before.mode | 0200)) return file;
  file = open_once();
  KESTREL_TRY(reading.set_mode(before.mode));
  proof_.touched_by_store(entry, before, KESTREL_TRY(reading.stat()));
  return file;
}

Status TreeWriter::unshare(std::uint32_t entry, disk::File& shared) {
  disk::FileSystem& disk = context_.disk;
  to_reshape_.insert(entry);  // so it counts as needing room
  // Its other name may have gone with a version that made room.
  if (const std::scoped_lock gate(location_.gate);
      KESTREL_TRY(shared.stat()).names == 1 && shared.begin_lease() && shared.end_lease()) {
    linked_.set(entry, false);
    return {};
  }
  const std::string spare = location_.top + std::string(paths::kCopySuffix);
  KESTREL_TRY(disk::remove_tree(disk, spare));
  const auto copy_over = [&]() -> Status {
    const auto copy = KESTREL_TRY(modes_.make_file(entry, disk::parent_of(spare), disk::name_of(spare)));
    const disk::Stat stat = KESTREL_TRY(shared.stat());
    if (!copy->clone(0, shared, 0, stat.size)) {
      KESTREL_TRY(check_room_for_copy(disk, shared, path_of(entry), spare));
      KESTREL_TRY(copy_range(shared, *copy, 0, stat.size));
    }
    KESTREL_TRY(copy->sync());
    KESTREL_TRY(disk.rename(spare, path_of(entry)));
    linked_.set(entry, false);
    return disk.sync_folder(disk::parent_of(path_of(entry)));
  };
  Status copied = copy_over();
  if (!copied) std::ignore = disk.remove(spare);
  return copied;
}

// A handle that stays open until the sync is sure to hear of a write that failed in the background.
disk::File& TreeWriter::keep_open(std::uint32_t entry, std::unique_ptr<disk::File> file) {
  dirty_ = true;
  shaped_.insert(entry);  // its mode may be older, and still be waiting for this sync
  if (dirty_files_.size() == kSyncsMax) close_files();
  return *(dirty_files_[entry] = std::move(file));
}

bool TreeWriter::turns_to_whole_sync() {
  return too_many_ = too_many_ ||
                     (can_sync_all_ && disk::is_worth_syncing_all(context_.disk, linked_.size() - linked_.count()));
}

void TreeWriter::close_files() {
  if (!turns_to_whole_sync()) sync_files();
  dirty_files_.clear();
}

void TreeWriter::sync_files() {
  // With all their writes under way, the files can share one commit of the file system's journal.
  for (const auto& [entry, file] : dirty_files_) file->start_writeback(0, index_.tree.entries()[entry].size);
  for (const auto& [entry, file] : dirty_files_) {
    if (files_synced_) files_synced_ = file->sync();
  }
}

void TreeWriter::mark_folder(std::uint32_t entry) {
  if (!too_many_ && dirty_folders_.insert(entry).second && dirty_folders_.size() % kSyncsMax == 1 &&
      dirty_folders_.size() > 1)
    turns_to_whole_sync();
}

Status TreeWriter::sync(std::span<const std::uint32_t> segments) {
  Status synced = renew_names_of(segments);
  if (synced && !dirty_) return {};
  // An earlier process may have made names, and been killed before it synced them.
  const auto& entries = index_.tree.entries();
  for (std::uint32_t at = 0; !synced_once_ && at < entries.size(); ++at) {
    if (entries[at].kind == Entry::Kind::folder) mark_folder(at);
  }
  // Another bundle's sync of the file system may have met the failure of one of these writes.
  too_many_ = too_many_ || (can_sync_all_ && context_.whole_sync.failures() != failures_seen_);
  if (synced) synced = std::exchange(files_synced_, {});
  if (synced && names_in_doubt_) synced = renew_names();
  if (synced)
    synced = too_many_ ? context_.whole_sync.sync(disk::parent_of(location_.top), failures_seen_) : sync_each();
  dirty_files_.clear();
  if (!synced) to_reshape_.merge(shaped_);
  shaped_.clear();
  names_in_doubt_ = !synced && (names_in_doubt_ || synced.error().kind == Error::Kind::io);
  if (!synced) return synced;
  new_names_ = Bitmap(linked_.size());
  dirty_folders_.clear();
  replaced_.clear();
  dirty_ = too_many_ = false;
  synced_once_ = true;
  failures_seen_ = context_.whole_sync.failures();
  return {};
}

Status TreeWriter::renew_names() {
  const bool all_are_new = !synced_once_ && ledger_.held.count() == 0;  // the linker's folders too
  for (std::uint32_t entry = 0; entry < index_.tree.entries().size(); ++entry) {
    if (all_are_new || new_names_.test(entry)) KESTREL_TRY(renew_name(entry));
  }
  return {};
}

// Each name waits until it is needed, so a start renames nothing, and short runs still make progress.
Status TreeWriter::renew_names_of(std::span<const std::uint32_t> segments) {
  for (std::size_t at = 0; at < segments.size() && unrecorded_names_.count() > 0; ++at) {
    for (const bundle::Slice& slice : index_.slices(segments[at])) {
      for (std::uint32_t entry = slice.entry;; entry = index_.tree.entries()[entry].parent) {
        if (unrecorded_names_.test(entry)) KESTREL_TRY(renew_name(entry));
        if (entry == 0) break;
      }
    }
  }
  return {};
}

// A failed sync may have dropped a new name for good, though the next one succeeds. So it is taken away and given
// again.
Status TreeWriter::renew_name(std::uint32_t entry) {
  disk::FileSystem& disk = context_.disk;
  const std::string path = path_of(entry), spare = location_.top + std::string(paths::kSpareSuffix);
  const std::scoped_lock gate(location_.gate);
  const Result<disk::Stat> before = disk.stat(path);
  if (!before) return disk::means_absent(before.error()) ? Status{} : tl::unexpected(before.error());
  note_new_name(entry);
  unrecorded_names_.set(entry);  // until both renames have worked
  KESTREL_TRY(disk::remove_tree(disk, spare));
  KESTREL_TRY(disk.rename(path, spare));
  KESTREL_TRY(disk.rename(spare, path));
  unrecorded_names_.set(entry, false);
  if (before->kind == disk::Kind::file) note_touch(entry, *before, KESTREL_TRY(disk.stat(path)));
  return {};
}

void TreeWriter::note_new_name(std::uint32_t entry) {
  dirty_ = true;
  new_names_.set(entry);
  if (entry == 0) {
    synced_once_ = false;
  } else {
    mark_folder(index_.tree.entries()[entry].parent);
  }
}

Status TreeWriter::sync_each() {
  sync_files();
  KESTREL_TRY(std::exchange(files_synced_, {}));
  for (const std::uint32_t entry : replaced_) {
    const auto file = bundle::open_entry(context_.disk, location_.top, index_.tree, entry, disk::Access::read);
    if (!file && !disk::means_absent(file.error())) return tl::unexpected(file.error());
    if (file) KESTREL_TRY((*file)->sync());
  }
  for (const std::uint32_t folder : dirty_folders_) {
    Status synced = context_.disk.sync_folder(disk::join(location_.top, index_.tree.path(folder)));
    if (!synced && !disk::means_absent(synced.error())) return synced;  // the survey deals with a folder that has gone
  }
  if (synced_once_) return {};
  return context_.disk.sync_folder(disk::parent_of(location_.top));
}

Result<bool> TreeWriter::survey_step() { return survey_.step(location_.top); }

Status TreeWriter::survey_run() {
  // No segment speaks for links, empty files and empty folders.
  for (auto at = unrecorded_names_.find(true); at < unrecorded_names_.size(); at = unrecorded_names_.find(true, at + 1))
    KESTREL_TRY(renew_name(at));
  shown_top_ = records::shown_top(context_.disk, ledger_.path);
  replaces_ = context_.disk.stat(shown_top_).has_value();
  strict_ = true;
  Status surveyed = survey_.run(location_.top);
  strict_ = false;
  return surveyed;
}

Status TreeWriter::on_file(std::uint32_t entry, const disk::Stat& stat) {
  const Entry& wanted = index_.tree.entries()[entry];
  if (!proof_.as_last_seen(entry, stat) && dirty_files_.contains(entry)) {  // it may be another file
    close_files();
    replaced_.insert(entry);
    if (entry != 0) mark_folder(wanted.parent);
  }
  proof_.observe(entry, stat);
  if (entry == 0) top_file_ = stat;
  if (strict_ && linked(entry) && disk::has_writer(context_.disk.open(path_of(entry), disk::Access::read))) {
    // Its program must go on with the old tree's file alone. The copy has the same bytes, if it is proven.
    if (inspect::is_stamped(stat)) keep_date(entry, shown_top_, stat.modified_ns);
    distrust(entry);
  }
  bool misshapen = (strict_ && replaces_ && outdate(entry, stat)) || stat.size > wanted.size;
  if (strict_ && !misshapen) misshapen = !modes_.satisfied(KESTREL_TRY(modes_.wanted(entry)), stat, path_of(entry));
  if (!misshapen && !to_reshape_.contains(entry)) return {};
  return shape(entry, *KESTREL_TRY(open(entry)));
}

Status TreeWriter::on_folder(std::uint32_t entry, const disk::Stat& stat) {
  if (!strict_) return {};
  const Modes::Wanted wanted = KESTREL_TRY(modes_.wanted(entry));
  if (modes_.satisfied(wanted, stat, path_of(entry))) return {};
  dirty_ = true;
  mark_folder(entry);
  return modes_.apply(wanted, path_of(entry), nullptr);
}

Status TreeWriter::shape(std::uint32_t entry, disk::File& file) {
  const std::uint64_t size = index_.tree.entries()[entry].size;
  const auto change = [&]() -> Status {
    const disk::Stat stat = KESTREL_TRY(file.stat());
    if (stat.size >= size) KESTREL_TRY(file.resize(size));
    if (to_reshape_.contains(entry)) std::ignore = file.set_mode(stat.mode);  // it may look right, and not be durable
    return modes_.apply(KESTREL_TRY(modes_.wanted(entry)), path_of(entry), &file);
  };
  KESTREL_TRY(modify(entry, file, change));
  to_reshape_.erase(entry);
  return {};
}

Status TreeWriter::on_missing(std::uint32_t entry) {
  const Entry& wanted = index_.tree.entries()[entry];
  const std::string path = path_of(entry);
  note_new_name(entry);
  if (wanted.kind == Entry::Kind::folder) KESTREL_TRY(modes_.make_folder(entry, path));
  if (wanted.kind == Entry::Kind::link) KESTREL_TRY(context_.disk.make_link(path, index_.tree.target(entry)));
  if (wanted.kind == Entry::Kind::file) KESTREL_TRY(make_file(entry));
  unrecorded_names_.set(entry, false);
  survey_.made(entry);
  return {};
}

Status TreeWriter::make_file(std::uint32_t entry) {
  const Entry& wanted = index_.tree.entries()[entry];
  auto made = KESTREL_TRY(entry == 0 ? modes_.make_file(0, disk::parent_of(location_.top), disk::name_of(location_.top))
                                     : modes_.make_file(entry, location_.top, index_.tree.path(entry)));
  linked_.set(entry, false);
  proof_.observe(entry, {});
  // Its first write will bring a sync, so one now would double the cost of syncing each file.
  if (!can_sync_all_ && wanted.size > 0 && wanted.size < kPresizeBytesMin) return {};
  disk::File& file = keep_open(entry, std::move(made));
  if (wanted.size == 0) return modify(entry, file, [] { return Status{}; });  // for its date
  const bool is_spread = wanted.size >= kSpreadBytesMin && context_.disk.allocates_ahead(location_.top);
  if (wanted.size < kPresizeBytesMin && !is_spread) return {};
  Status sized = modify(entry, file, [&] { return file.resize(wanted.size); });
  if (!sized) {
    dirty_files_.erase(entry);
    std::ignore = context_.disk.remove(path_of(entry));
  }
  return sized;
}

Status TreeWriter::take_out(const std::string& relative) {
  return keep_stranger(context_, ledger_.head->name, disk::join(location_.top, relative), relative);
}

Status TreeWriter::on_wrong(std::uint32_t entry) {
  KESTREL_TRY(take_out(index_.tree.path(entry)));
  return on_missing(entry);
}

Status TreeWriter::on_stranger(const std::string& relative) { return strict_ ? take_out(relative) : Status{}; }

}  // namespace kestrel::store
