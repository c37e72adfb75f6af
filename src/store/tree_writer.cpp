#include "store/tree_writer.hpp"

#include "bundle/names.hpp"
#include "bundle/stream.hpp"
#include "store/paths.hpp"

namespace kestrel::store {
namespace {

using bundle::Entry;

// Up to this many files or folders are synced one by one. More get one sync of the whole file system, which is far
// cheaper for each but also waits for other programs' writes. Where that cannot be trusted, all are synced one by one.
constexpr std::size_t kSyncsMax = 32;
constexpr std::size_t kWritebackBytesMin = 64 << 10;  // smaller writes are left for the sync to gather
constexpr std::uint64_t kPresizeBytesMin = 1 << 30;   // so that a limit on the size of files shows at once
constexpr std::int64_t kTickNs = 2'000'000'000;       // of the coarsest clock

std::uint32_t mode_for(const Entry& entry, std::uint32_t mode) {
  return entry.executable ? mode | 0100 | (mode & 0044) >> 2 : mode & ~0111U;
}

bool holds(disk::File& file, std::uint64_t offset, ByteView bytes) {
  Bytes found(bytes.size());
  const auto read = read_patiently(file, offset, found);
  return read && *read == found.size() && std::ranges::equal(found, bytes);
}

}  // namespace

TreeWriter::TreeWriter(const Context& context, Location& location, Account& account, Proof& proof)
    : context_(context),
      location_(location),
      index_(*location.index),
      account_(account),
      ledger_(account.ledger()),
      proof_(proof),
      survey_(context.disk, index_.tree, *this),
      aside_(context, ledger_.head->name),
      can_sync_all_(context.disk.can_sync_all(context.config.out)),
      failures_seen_(context.whole_sync.failures()) {
  proof_.set_stamp(ledger_.stamp_ns);
  // The last process may have been killed after a sync that failed.
  const auto& entries = index_.tree.entries();
  for (std::uint32_t at = 0; ledger_.place == Place::staged && at < entries.size(); ++at) {
    if (entries[at].executable) to_reshape_.insert(at);
  }
}

Status TreeWriter::prepare() {
  if (ledger_.place != Place::staged) return {};
  KESTREL_TRY(disk::make_folders(context_.disk, disk::parent_of(location_.top)));
  KESTREL_TRY(survey_.visit_path(location_.top, 0));
  const disk::Stat top = KESTREL_TRY(context_.disk.stat(location_.top));
  account_.set_top_inode(top.inode);
  if (ledger_.stamp_ns == 0) account_.set_stamp((top.changed_ns / kTickNs - 1) * kTickNs);
  if (ledger_.stamp_ns == 0) account_.set_stamp(-kTickNs);
  proof_.set_stamp(ledger_.stamp_ns);
  dirty_ = dirty_ || !synced_once_;
  return {};
}

// A file's time of change moves with its name. Any write would have moved its time of modification too.
void TreeWriter::follow_move() {
  const auto top = context_.disk.stat(location_.top);
  if (!top || top->kind != disk::Kind::file) return;
  const bool untouched =
      top->inode == ledger_.top_inode && top->modified_ns == ledger_.stamp_ns && top->size == index_.tree.total_bytes();
  proof_.changed_by_store(0, *top, untouched);
  account_.note_written(top->changed_ns);
}

Status TreeWriter::write(std::uint32_t segment, ByteView plain, const Origin* origin) {
  for (const bundle::Slice& slice : index_.slices(segment)) {
    KESTREL_TRY(write_slice(slice, plain.subspan(slice.range_offset, slice.size), origin));
  }
  proof_.settle(segment, false);
  return {};
}

Status TreeWriter::write_slice(const bundle::Slice& slice, ByteView bytes, const Origin* origin) {
  disk::File& file = *KESTREL_TRY(open(slice.entry));
  if (ledger_.place == Place::installed) {
    // A segment of many files may be wrong in only one. The others that a user has touched stay as they are.
    const disk::Stat stat = KESTREL_TRY(file.stat());
    proof_.observe(slice.entry, stat);
    if (changed_by_user(slice.entry, stat) && holds(file, slice.file_offset, bytes)) return {};
  }
  KESTREL_TRY(modify(slice.entry, file, [&] { return share_or_write(context_.disk, file, slice, bytes, origin); }));
  if (bytes.size() >= kWritebackBytesMin) file.start_writeback(slice.file_offset, bytes.size());
  return {};
}

bool TreeWriter::changed_by_user(std::uint32_t entry, const disk::Stat& stat) const {
  if (ledger_.place != Place::installed || stat.size == 0) return false;
  if (const auto own = repaired_.find(entry); own != repaired_.end()) return own->second != Proof::digest(stat);
  return stat.modified_ns != ledger_.stamp_ns || stat.size > index_.tree.entries()[entry].size;
}

// Decay moves neither of a file's times, and no program can put back the time of change. The new date keeps this
// finding through restarts, until the repair.
Status TreeWriter::expose_edit(std::uint32_t entry) {
  if (ledger_.place != Place::installed || repaired_.contains(entry)) return {};
  const auto found = context_.disk.stat(disk::join(location_.top, index_.tree.path(entry)));
  if (!found) return means_absent(found.error()) ? Status{} : tl::unexpected(found.error());
  if (found->kind != disk::Kind::file || found->modified_ns != ledger_.stamp_ns || ledger_.untouched(*found)) return {};
  return KESTREL_TRY(open(entry))->set_modified(found->changed_ns);
}

Status TreeWriter::modify(std::uint32_t entry, disk::File& file, const std::function<Status()>& change) {
  if (ledger_.place == Place::installed && changed_by_user(entry, KESTREL_TRY(file.stat()))) {
    KESTREL_TRY(aside_.copy(file, index_.tree.path(entry)));
  }
  // A file within one segment needs no lease: all of it is read back afterwards.
  const auto [first, end] = index_.segments_of(entry);
  const bool spans_segments = end - first > 1;
  std::unique_lock gate(location_.gate, std::defer_lock);
  if (spans_segments) gate.lock();
  const bool leased = spans_segments && file.begin_lease();

  const Result<disk::Stat> before = file.stat();
  Status changed = before ? change() : tl::unexpected(before.error());
  const bool stamped = file.set_modified(ledger_.stamp_ns).has_value();
  const Result<disk::Stat> after = file.stat();
  const bool alone = leased && file.end_lease();

  if (before) proof_.observe(entry, *before);
  const bool dated = stamped && after && !coarsely_dated(*after) && !file.hides_mapped_writes();
  dates_work_ = dates_work_ && dated;
  proof_.changed_by_store(entry, after.value_or(disk::Stat{}), alone && dated && before);
  if (ledger_.place == Place::installed && after) repaired_[entry] = Proof::digest(*after);
  if (ledger_.place == Place::staged && after) account_.note_written(after->changed_ns);
  return changed;
}

Result<disk::File*> TreeWriter::open(std::uint32_t entry) {
  if (const auto kept = dirty_files_.find(entry); kept != dirty_files_.end()) return kept->second.get();
  const auto open_once = [&] {
    return bundle::open_entry(context_.disk, location_.top, index_.tree, entry, disk::Access::write);
  };
  auto file = open_once();
  if (!file && means_absent(file.error())) {
    KESTREL_TRY(survey_.visit_path(location_.top, entry));
    if (const auto made = dirty_files_.find(entry); made != dirty_files_.end()) return made->second.get();
    file = open_once();
  }
  return &keep_open(entry, KESTREL_TRY(std::move(file)));
}

// A handle that stays open until the sync is sure to hear of a write that failed in the background.
disk::File& TreeWriter::keep_open(std::uint32_t entry, std::unique_ptr<disk::File> file) {
  dirty_ = true;
  if (dirty_files_.size() == kSyncsMax) close_files();
  return *(dirty_files_[entry] = std::move(file));
}

void TreeWriter::close_files() {
  too_many_ = can_sync_all_;
  if (!can_sync_all_) sync_files();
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
  if (can_sync_all_ && dirty_folders_.size() >= kSyncsMax && !dirty_folders_.contains(entry)) {
    too_many_ = true;
  } else {
    dirty_folders_.insert(entry);
  }
}

Status TreeWriter::sync() {
  if (!dirty_) return {};
  // An earlier process may have made names, and been killed before it synced them.
  const auto& entries = index_.tree.entries();
  for (std::uint32_t at = 0; !synced_once_ && at < entries.size(); ++at) {
    if (entries[at].kind == Entry::Kind::folder) mark_folder(at);
  }
  Status synced = too_many_ ? context_.whole_sync.sync(disk::parent_of(location_.top), failures_seen_) : sync_each();
  dirty_files_.clear();
  if (!synced) to_reshape_.merge(shaped_);
  shaped_.clear();
  if (!synced) return synced;
  dirty_folders_.clear();
  replaced_.clear();
  dirty_ = too_many_ = false;
  synced_once_ = true;
  failures_seen_ = context_.whole_sync.failures();
  return {};
}

Status TreeWriter::sync_each() {
  sync_files();
  KESTREL_TRY(std::exchange(files_synced_, {}));
  for (const std::uint32_t entry : replaced_) {
    const auto file = bundle::open_entry(context_.disk, location_.top, index_.tree, entry, disk::Access::read);
    if (!file && !means_absent(file.error())) return tl::unexpected(file.error());
    if (file) KESTREL_TRY((*file)->sync());
  }
  for (const std::uint32_t folder : dirty_folders_) {
    Status synced = context_.disk.sync_folder(disk::join(location_.top, index_.tree.path(folder)));
    if (!synced && !means_absent(synced.error())) return synced;  // the survey deals with a folder that has gone
  }
  if (synced_once_) return {};
  return context_.disk.sync_folder(disk::parent_of(location_.top));
}

Result<bool> TreeWriter::survey_step() {
  strict_ = false;
  return survey_.step(location_.top);
}

Status TreeWriter::survey_run() {
  strict_ = true;
  return survey_.run(location_.top);
}

Status TreeWriter::on_file(std::uint32_t entry, const disk::Stat& stat) {
  const Entry& wanted = index_.tree.entries()[entry];
  if (!proof_.as_last_seen(entry, stat) && dirty_files_.contains(entry)) {  // it may be another file
    close_files();
    replaced_.insert(entry);
    if (entry != 0) mark_folder(wanted.parent);
  }
  proof_.observe(entry, stat);
  const bool misshapen = stat.size > wanted.size || (modes_work_ && !mode_agrees(wanted, stat));
  if (!misshapen && !to_reshape_.contains(entry)) return {};
  return shape(entry, *KESTREL_TRY(open(entry)));
}

Status TreeWriter::shape(std::uint32_t entry, disk::File& file) {
  const Entry& wanted = index_.tree.entries()[entry];
  const auto change = [&]() -> Status {
    const disk::Stat stat = KESTREL_TRY(file.stat());
    if (stat.size >= wanted.size) KESTREL_TRY(file.resize(wanted.size));
    Status set = file.set_mode(mode_for(wanted, stat.mode));
    if (!set && (set.error().kind == Error::Kind::io || set.error().kind == Error::Kind::no_space)) return set;
    // Only a kind of file system that may have no modes is excused a wrong one.
    if (!set && !mode_agrees(wanted, stat) && !context_.disk.may_lack_modes(location_.top)) return set;
    modes_work_ = mode_agrees(wanted, KESTREL_TRY(file.stat()));
    return {};
  };
  KESTREL_TRY(modify(entry, file, change));
  to_reshape_.erase(entry);
  shaped_.insert(entry);
  return {};
}

Status TreeWriter::on_missing(std::uint32_t entry) {
  const Entry& wanted = index_.tree.entries()[entry];
  if (entry == 0 && ledger_.place == Place::installed) {
    return failure(Error::Kind::not_found, "{} has been removed", bundle::shown(location_.top));
  }
  const std::string path = disk::join(location_.top, index_.tree.path(entry));
  dirty_ = true;
  if (entry == 0) {
    synced_once_ = false;
  } else {
    mark_folder(wanted.parent);
  }
  if (wanted.kind == Entry::Kind::folder) KESTREL_TRY(context_.disk.make_folder(path));
  if (wanted.kind == Entry::Kind::link) KESTREL_TRY(context_.disk.make_link(path, wanted.target));
  if (wanted.kind == Entry::Kind::file) KESTREL_TRY(make_file(entry));
  survey_.made(entry);
  return {};
}

Status TreeWriter::make_file(std::uint32_t entry) {
  const Entry& wanted = index_.tree.entries()[entry];
  auto made = bundle::open_entry(context_.disk, location_.top, index_.tree, entry, disk::Access::create_new);
  if (!made) return tl::unexpected(made.error());
  proof_.observe(entry, {});
  // Its first write will bring a sync, so one now would double the cost of syncing each file.
  if (!can_sync_all_ && !wanted.executable && wanted.size > 0 && wanted.size < kPresizeBytesMin) return {};
  disk::File& file = keep_open(entry, std::move(*made));
  if (wanted.executable && modes_work_) KESTREL_TRY(shape(entry, file));
  if (wanted.size < kPresizeBytesMin) return {};
  Status sized = modify(entry, file, [&] { return file.resize(wanted.size); });
  if (!sized) {
    dirty_files_.erase(entry);
    std::ignore = context_.disk.remove(disk::join(location_.top, index_.tree.path(entry)));
  }
  return sized;
}

Status TreeWriter::on_wrong(std::uint32_t entry) {
  KESTREL_TRY(aside_.move(location_.top, index_.tree.path(entry)));
  return on_missing(entry);
}

Status TreeWriter::on_stranger(const std::string& relative) {
  return strict_ ? aside_.move(location_.top, relative) : Status{};
}

}  // namespace kestrel::store
