#include "store/publish/segment_sources.hpp"

#include "bundle/stream.hpp"
#include "store/records/snapshot.hpp"

namespace kestrel::publish {

void SegmentSources::add(ReadAt read_at, const bundle::Index& index) {
  for (const bundle::Segment& segment : index.segments)
    places_.emplace(segment.plain, Place{sources_.size(), segment.offset});
  sources_.push_back(std::move(read_at));
}

void SegmentSources::add_recorded(const bundle::SignedHead& head, const bundle::Index& index) {
  add_stream(records::snapshot_path(state_, head.id()), index);
  if (const auto ledger = records::read_ledger(disk_, state_, to_hex(head.id()))) {
    add_files(ledger->top(), index);
    add_files(ledger->origin, index);
  }
}

void SegmentSources::add_files(const std::string& top, const bundle::Index& index) {
  if (!top.empty()) add(std::bind_front(bundle::read_stream, std::ref(disk_), top, std::cref(index.tree)), index);
}

void SegmentSources::add_stream(const std::string& path, const bundle::Index& index) {
  if (auto opened = records::Snapshot::open(disk_, path))
    add(std::bind_front(&records::Snapshot::read, *opened), index);
}

Result<Bytes> SegmentSources::read(const bundle::BlobRef& plain) const {
  Bytes bytes(plain.bytes);
  for (auto [place, end] = places_.equal_range(plain); place != end; ++place) {
    if (sources_[place->second.source](place->second.offset, bytes) && plain.matches(bytes)) return bytes;
  }
  return failure(Error::Kind::not_found, "this machine no longer has all its bytes");
}

}  // namespace kestrel::publish
