#include "store/publish/snapshot_draft.hpp"

#include "core/disk/files.hpp"
#include "store/records/shelf_files.hpp"

namespace kestrel::publish {
namespace {

constexpr std::uint64_t kLeftFreeBytes = 256 << 20;  // for the records of this peer, and for other programs
// Once one part in this many is not in the base, the snapshot is written whole and becomes the next base.
constexpr std::uint64_t kOwnShare = 4;
constexpr std::uint64_t kComparedShare = 16;

}  // namespace

// It leaves as much room as it takes, which the publisher's own copy in its output folder may need.
std::uint64_t SnapshotDraft::room_needed(std::uint64_t bytes, std::uint64_t replaced_bytes) {
  return kLeftFreeBytes + 2 * bytes - std::min(bytes, replaced_bytes);
}

void SnapshotDraft::sweep(disk::FileSystem& disk, const std::string& folder) {
  for (const disk::Entry& entry : disk.list(folder).value_or(std::vector<disk::Entry>{})) {
    if (entry.name.ends_with(records::kDraftSuffix)) records::drop_idle_draft(disk, disk::join(folder, entry.name));
  }
}

SnapshotDraft::SnapshotDraft(disk::FileSystem& disk, const std::string& folder, const std::string& bundle_name,
                             std::uint64_t bytes)
    : disk_(disk),
      path_(records::draft_path(folder, bundle_name)),
      base_path_(records::draft_path(folder, bundle_name + std::string(records::kDraftBaseMark))),
      bytes_(bytes) {
  auto file = disk.open(path_, disk::Access::create_private);
  failed_ = !file;
  if (!file) return;
  file_ = std::move(*file);
  note(file_->lock());
  if (!failed_) note(file_->resize(bytes));
}

SnapshotDraft::~SnapshotDraft() {
  if (shelved_) std::ignore = disk::remove_tree(disk_, records::shelf_beside(path_));
  if (file_ && disk_.stat(path_)) std::ignore = disk_.remove(path_);
  if (base_ && disk_.stat(base_path_)) std::ignore = disk_.remove(base_path_);
}

// It takes a name of its own at once, since a peer may remove the last version's folder at any time.
void SnapshotDraft::build_on(const std::string& snapshot, const bundle::Index& index, std::uint64_t salt) {
  const Result<records::Snapshot> last = records::Snapshot::open(disk_, snapshot);
  if (!last || !disk_.make_hard_link(base_path_, last->base ? records::base_of(snapshot) : snapshot)) return;
  auto file = disk_.open(base_path_, disk::Access::write);
  if (!file || !(*file)->lock()) return void(std::ignore = disk_.remove(base_path_));
  base_ = std::move(*file);
  base_bytes_ = base_->stat().value_or(disk::Stat{}).size;
  salt_ = salt;
  for (const bundle::Segment& segment : index.segments) {
    const std::optional<std::uint64_t> source = last->base ? last->source_of(segment.offset) : segment.offset;
    if (source && *source + segment.plain.bytes <= base_bytes_) sources_.emplace(segment.plain, *source);
  }
}

bool SnapshotDraft::base_is_useful() const {
  return !decayed_ && own_bytes_ + std::max(base_bytes_, bytes_) <= bytes_ + bytes_ / kOwnShare;
}

bool SnapshotDraft::is_sound(std::uint64_t source, const bundle::Segment& segment) const {
  if ((segment.plain.hash[0] + salt_) % kComparedShare != 0) return true;
  Bytes there(segment.plain.bytes);
  return disk::read_exactly(*base_, source, there) && segment.plain.matches(there);
}

bool SnapshotDraft::share(const bundle::Segment& segment) {
  const auto source = sources_.find(segment.plain);
  if (source == sources_.end() || !base_is_useful()) return false;
  if (!is_sound(source->second, segment)) decayed_ = true;
  const std::scoped_lock lock(mutex_);
  shared_.emplace(segment.offset, segment.plain);
  return true;
}

void SnapshotDraft::write(const bundle::Segment& segment, ByteView plain) {
  if (!share(segment)) put(segment.offset, plain);
}

void SnapshotDraft::shelve(std::uint32_t segment, ByteView blob) {
  if (failed_) return;
  shelved_ = true;
  records::put_on_shelf(disk_, records::shelf_beside(path_), segment, blob);
}

void SnapshotDraft::put(std::uint64_t offset, ByteView bytes) {
  if (failed_) return;
  own_bytes_ += bytes.size();
  note(disk::write_with_holes(*file_, offset, bytes));
  file_->start_writeback(offset, bytes.size());
}

void SnapshotDraft::finish(const std::function<Status(std::uint64_t, ByteSpan)>& read_files) {
  for (auto next = shared_.begin(); next != shared_.end() && !base_is_useful() && !failed_;
       next = shared_.erase(next)) {
    Bytes plain(next->second.bytes);
    if (!read_files(next->first, plain) || !next->second.matches(plain))
      note(failure(Error::Kind::busy, "the files have changed since they were read"));
    put(next->first, plain);
  }
  if (!failed_) note(file_->sync());
}

std::optional<records::Snapshot> SnapshotDraft::whole() const {
  if (failed_) return std::nullopt;
  records::Snapshot snapshot{file_, base_};
  for (const auto& [offset, plain] : shared_) snapshot.add({offset, plain.bytes, sources_.at(plain)});
  return snapshot;
}

bool SnapshotDraft::keep_as(const std::string& path) {
  const std::optional<records::Snapshot> snapshot = whole();
  if (!snapshot || !records::remove_snapshot(disk_, path)) return false;
  if (!shared_.empty() && !(disk_.rename(base_path_, records::base_of(path)) && snapshot->save_runs(disk_, path)))
    return false;
  // The draft's lock guards the shelf, so that must be gone first.
  const std::string shelf = records::shelf_beside(path_);
  if (shelved_ && !disk_.rename(shelf, records::shelf_in(disk::parent_of(path))))
    std::ignore = disk::remove_tree(disk_, shelf);
  shelved_ = false;
  return disk_.rename(path_, path) && disk_.sync_folder(disk::parent_of(path));
}

void SnapshotDraft::note(const Status& status) {
  if (status) return;
  failed_ = true;
  std::ignore = file_->resize(0);
}

}  // namespace kestrel::publish
