#include "records/slice_hashes.hpp"

#include "bundle/stream.hpp"
#include "records/paths.hpp"
#include "records/records.hpp"

namespace kestrel::records {
namespace {

std::string record_path(const std::string& state, const bundle::VersionId& version) {
  return disk::join(paths::version(state, version), "slices");
}

bool spans_files(const bundle::Segment& segment) { return !segment.slice_checks.empty(); }

}  // namespace

void parse_slice_hashes(ByteView body, const bundle::Index& index, bundle::SliceHashes& known) {
  Reader in(body);
  const std::uint32_t segment = in.varint32();
  if (segment >= index.segments.size()) return;
  std::vector<crypto::Hash> hashes(index.segments[segment].slice_checks.size());
  for (crypto::Hash& hash : hashes) hash = in.array<sizeof(crypto::Hash)>();
  if (in.done() && !hashes.empty()) known[segment] = std::move(hashes);
}

bundle::SliceHashes read_slice_hashes(disk::FileSystem& disk, const std::string& state,
                                      const bundle::VersionId& version, const bundle::Index& index) {
  bundle::SliceHashes known;
  if (std::ranges::none_of(index.segments, spans_files)) return known;
  const auto file = disk.open(record_path(state, version), disk::Access::read);
  if (!file) return known;
  const auto visit = [&](std::uint64_t /*offset*/, ByteView body) { parse_slice_hashes(body, index, known); };
  std::ignore = Records(Records::Kind::slices, version).scan(**file, Unreadable::skip, visit);
  return known;
}

bool save_slice_hashes(disk::FileSystem& disk, const std::string& state, const bundle::VersionId& version,
                       const bundle::SliceHashes& hashes) {
  const Records records(Records::Kind::slices, version);
  Bytes framed;
  for (const auto& [segment, of_slices] : hashes) {
    Bytes body;
    Writer out(body);
    out.varint(segment);
    for (const crypto::Hash& hash : of_slices) out.raw(hash);
    if (body.size() <= Records::kBodyBytesMax) records.append(framed, body);
  }
  return framed.empty() || disk::replace_file(disk, record_path(state, version), framed);
}

SliceRecorder::SliceRecorder(disk::FileSystem& disk, const std::string& state, const bundle::VersionId& version,
                             const bundle::Index& index)
    : disk_(disk),
      state_(state),
      version_(version),
      index_(index),
      wanted_(std::ranges::count_if(index.segments, spans_files)) {
  if (read_slice_hashes(disk, state, version, index).size() == wanted_) wanted_ = 0;
}

void SliceRecorder::note(std::uint32_t segment, ByteView plain) {
  if (wanted_ == 0 || !spans_files(index_.segments[segment]) || hashes_.contains(segment)) return;
  hashes_[segment] = bundle::hash_slices(index_.slices(segment), plain);
}

void SliceRecorder::save() {
  if (wanted_ == 0 || hashes_.size() < wanted_ || !save_slice_hashes(disk_, state_, version_, hashes_)) return;
  wanted_ = 0;
  hashes_.clear();
}

}  // namespace kestrel::records
