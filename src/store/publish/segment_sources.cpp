#include "store/publish/segment_sources.hpp"

#include "bundle/stream.hpp"
#include "core/disk/files.hpp"
#include "store/records/paths.hpp"
#include "store/records/snapshot.hpp"

namespace kestrel::publish {

void SegmentSources::add_recorded(const bundle::SignedHead& head, const bundle::Index& index) {
  add_stream(records::snapshot_path(state_, head.id()), index);
  if (const auto ledger = records::read_ledger(disk_, state_, to_hex(head.id()))) {
    add_files(ledger->top(), index);
    add_files(ledger->origin, index);
    if (ledger->place == records::Place::staged && !ledger->path.empty())
      add_files(records::paths::staged(disk::parent_of(ledger->path), head), index);
  }
}

void SegmentSources::add_files(const std::string& top, const bundle::Index& index) {
  if (!top.empty()) segments_.add(index, std::bind_front(bundle::read_segment, std::ref(disk_), top, std::cref(index)));
}

void SegmentSources::add_stream(const std::string& path, const bundle::Index& index) {
  if (auto opened = records::Snapshot::open(disk_, path))
    segments_.add(index,
                  [snapshot = *opened, &index](std::uint32_t at) { return snapshot.read_segment(index.segments[at]); });
}

Result<SharedBytes> SegmentSources::read(const bundle::BlobRef& plain) const {
  if (Result<SharedBytes> bytes = segments_.read(plain)) return bytes;
  return failure(Error::Kind::not_found, "this machine no longer has all its bytes");
}

}  // namespace kestrel::publish
