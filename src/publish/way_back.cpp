#include "publish/way_back.hpp"

#include "disk/files.hpp"
#include "publish/segment_sources.hpp"
#include "publish/snapshot_draft.hpp"
#include "records/snapshot.hpp"
#include "records/versions.hpp"

namespace kestrel::publish {

WayBack::WayBack(disk::FileSystem& disk, const PublishRequest& request, const Lineage& lineage,
                 const std::optional<Lineage::Indexed>& old, const bundle::Built& next)
    : disk_(disk), request_(request), next_(next), past_(disk, request.state, request.name) {
  const bundle::SignedHead* general = lineage.general();
  if (general == nullptr || (*general)->withdrawn || (*general)->root == next.head.root) return;
  if (old && old->head.id() == general->id()) {
    old_ = &*old;
  } else if (auto index = records::read_index(disk, request.state, *general)) {
    old_ = &before_trials_.emplace(Lineage::Indexed{*general, std::move(*index)});
  } else {
    return;
  }
  for (const bundle::Segment& segment : old_->index.segments) dropped_.emplace(segment.plain, segment.offset);
  for (const bundle::Segment& segment : next.index.segments) dropped_.erase(segment.plain);
  for (const auto& [plain, offset] : dropped_) dropped_bytes_ += plain.bytes;
}

Status WayBack::keep() {
  if (old_ == nullptr) return {};
  const auto record = records::read_ledger(disk_, request_.state, to_hex(old_->head.id()));
  const bool has_files = record && (record->served_in_place() || record->in_out());
  KESTREL_TRY(past_.note({old_->head, old_->index.pages, next_.head.root.hash, has_files ? record->path : ""}));
  const std::string path = past_.bytes_path(old_->head->number);
  KESTREL_TRY(records::remove_snapshot(disk_, path));
  const std::string snapshot = records::find_snapshot(disk_, request_.state, old_->head);
  is_linked_ = !snapshot.empty() && records::link_snapshot(disk_, snapshot, path);
  return is_linked_ ? disk_.sync_folder(disk::parent_of(path)) : copy_dropped();
}

Status WayBack::copy_dropped() {
  const std::string path = past_.bytes_path(old_->head->number);
  // Of the disks that may lack modes, most lack holes too.
  const std::uint64_t bytes = disk_.may_lack_modes(request_.state) ? old_->head->total_bytes : dropped_bytes_;
  if (KESTREL_TRY(disk_.free_bytes(request_.state)) < SnapshotDraft::room_needed(bytes, bytes))
    return failure(Error::Kind::no_space, "the state folder's disk is too full");
  SegmentSources sources(disk_, request_.state);
  sources.add_stream(path, old_->index);
  sources.add_recorded(old_->head, old_->index);
  const auto fill = [&](disk::File& file) -> Status {
    for (const auto& [plain, offset] : dropped_) {
      const Bytes segment = KESTREL_TRY(sources.read(plain));
      KESTREL_TRY(file.write(offset, segment));
    }
    return {};
  };
  KESTREL_TRY(disk::replace_file(disk_, path, fill, disk::Access::create_private));
  return records::remove_base(disk_, path);
}

void WayBack::trim(std::uint64_t number) {
  // A peer that serves a rollback's files would take their loss for damage. It removes them with the version's record.
  const auto is_served = [&](std::uint64_t it) {
    if (!disk_.stat(past_.files_path(it)) || !records::peer_is_running(disk_, request_.state)) return false;
    const auto versions = records::read_versions(disk_, request_.state, request_.fleet());
    return versions && std::ranges::any_of(versions->ledgers, [&](const records::Ledger& ledger) {
             return ledger.head->name == request_.name && ledger.head->number == it;
           });
  };
  const auto previous = past_.before(next_.head.root.hash, request_.fleet());
  std::ignore = past_.drop_if(
      [&](std::uint64_t it) { return it != number && !is_served(it) && (!previous || it != previous->head->number); });
  if (!is_linked_) return;
  // A copy, since the peer may still serve the snapshot to those who are finishing that version.
  if (2 * dropped_bytes_ <= old_->head->total_bytes) std::ignore = copy_dropped();
  if (!is_served(old_->head->number)) std::ignore = disk::remove_tree(disk_, past_.files_path(old_->head->number));
}

}  // namespace kestrel::publish
