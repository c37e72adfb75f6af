#include "publish/snapshot_draft.hpp"

#include "disk/files.hpp"
#include "records/snapshot.hpp"

namespace kestrel::publish {
namespace {

constexpr std::uint64_t kLeftFreeBytes = 256 << 20;  // for the records of this peer, and for other programs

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
    : disk_(disk), path_(records::draft_path(folder, bundle_name)) {
  auto file = disk.open(path_, disk::Access::create_private);
  failed_ = !file;
  if (!file) return;
  file_ = std::move(*file);
  note(file_->lock());
  if (!failed_) note(file_->resize(bytes));
}

SnapshotDraft::~SnapshotDraft() {
  if (file_ && disk_.stat(path_)) std::ignore = disk_.remove(path_);
}

void SnapshotDraft::write(std::uint64_t offset, ByteView bytes) {
  if (failed_) return;
  note(disk::write_with_holes(*file_, offset, bytes));
  file_->start_writeback(offset, bytes.size());
}

void SnapshotDraft::sync() {
  if (!failed_) note(file_->sync());
}

bool SnapshotDraft::keep_as(const std::string& path) {
  return !failed_ && disk_.rename(path_, path) && disk_.sync_folder(disk::parent_of(path));
}

void SnapshotDraft::note(const Status& status) {
  if (status) return;
  failed_ = true;
  std::ignore = file_->resize(0);
}

}  // namespace kestrel::publish
