#include "store/records/slice_hashes.hpp"

#include "bundle/stream.hpp"
#include "store/records/paths.hpp"
#include "store/records/records.hpp"

namespace kestrel::records {
namespace {

constexpr std::size_t kUnsavedBytesMax = 1 << 20;

std::string record_path(const std::string& state, const bundle::VersionId& version) {
  return paths::slices(paths::version(state, version));
}

bool spans_files(const bundle::Segment& segment) { return !segment.slice_checks.empty(); }

void append_record(Bytes& framed, const bundle::VersionId& version, std::uint32_t segment,
                   const std::vector<crypto::Hash>& hashes) {
  Bytes body;
  Writer out(body);
  out.varint(segment);
  for (const crypto::Hash& hash : hashes) out.raw(hash);
  if (body.size() <= Records::kBodyBytesMax) Records(Records::Kind::slices, version).append(framed, body);
}

void scan(disk::FileSystem& disk, const std::string& state, const bundle::VersionId& version,
          const bundle::Index& index, const Records::Visit& visit) {
  if (std::ranges::none_of(index.segments, spans_files)) return;
  if (const auto file = disk.open(record_path(state, version), disk::Access::read))
    std::ignore = Records(Records::Kind::slices, version).scan(**file, Unreadable::skip, visit);
}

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
  scan(disk, state, version, index, [&](std::uint64_t, ByteView body) { parse_slice_hashes(body, index, known); });
  return known;
}

bool save_slice_hashes(disk::FileSystem& disk, const std::string& state, const bundle::VersionId& version,
                       const bundle::SliceHashes& hashes) {
  Bytes framed;
  for (const auto& [segment, of_slices] : hashes) append_record(framed, version, segment, of_slices);
  return framed.empty() || disk::replace_file(disk, record_path(state, version), framed);
}

SliceRecorder::SliceRecorder(disk::FileSystem& disk, const std::string& state, const bundle::VersionId& version,
                             const bundle::Index& index)
    : disk_(disk),
      state_(state),
      version_(version),
      index_(index),
      wanted_(static_cast<std::uint32_t>(index.segments.size())) {
  for (std::uint32_t at = 0; at < wanted_.size(); ++at) wanted_.set(at, spans_files(index.segments[at]));
  scan(disk, state, version, index, [&](std::uint64_t, ByteView body) {
    bundle::SliceHashes one;
    parse_slice_hashes(body, index, one);
    if (!one.empty()) wanted_.set(one.begin()->first, false);
  });
}

void SliceRecorder::note(std::uint32_t segment, ByteView plain) {
  if (wanted_.set(segment, false))
    append_record(unsaved_, version_, segment, bundle::hash_slices(index_.slices(segment), plain));
}

void SliceRecorder::save() {
  if (wanted_.count() == 0 || unsaved_.size() >= kUnsavedBytesMax) flush();
}

void SliceRecorder::flush() {
  const auto append = [&]() -> Status {
    const std::string path = record_path(state_, version_);
    const auto file = KESTREL_TRY(disk_.open(path, disk::Access::create));
    const std::uint64_t size = KESTREL_TRY(file->stat()).size;
    KESTREL_TRY(file->write(size, unsaved_));
    KESTREL_TRY(file->sync());
    return size == 0 ? disk_.sync_folder(disk::parent_of(path)) : Status{};
  };
  if (!unsaved_.empty() && append()) unsaved_ = Bytes();
}

}  // namespace kestrel::records
