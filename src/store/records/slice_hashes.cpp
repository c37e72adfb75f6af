#include "store/records/slice_hashes.hpp"

#include "bundle/stream.hpp"
#include "store/records/paths.hpp"
#include "store/records/records.hpp"

namespace kestrel::records {
namespace {

constexpr std::size_t kUnsavedBytesMax = 1 << 20;

bool spans_files(const bundle::Segment& segment) { return !segment.slice_checks.empty(); }

void append_record(Bytes& framed, const bundle::VersionId& version, std::uint32_t segment,
                   const std::vector<crypto::Hash>& hashes) {
  Bytes body;
  Writer out(body);
  out.varint(segment);
  for (const crypto::Hash& hash : hashes) out.raw(hash);
  if (body.size() <= Records::kBodyBytesMax) Records(Records::Kind::slices, version).append(framed, body);
}

void scan(disk::FileSystem& disk, const std::string& path, const bundle::VersionId& version, const bundle::Index& index,
          const Records::Visit& visit) {
  if (std::ranges::none_of(index.segments, spans_files)) return;
  if (const auto file = disk.open(path, disk::Access::read))
    std::ignore = Records(Records::Kind::slices, version).scan(**file, Unreadable::skip, visit);
}

}  // namespace

std::string slice_record(const std::string& state, const bundle::VersionId& version) {
  return paths::slices(paths::version(state, version));
}

void parse_slice_hashes(ByteView body, const bundle::Index& index, bundle::SliceHashes& known) {
  Reader in(body);
  const std::uint32_t segment = in.varint32();
  if (segment >= index.segments.size()) return;
  std::vector<crypto::Hash> hashes(index.segments[segment].slice_checks.size());
  for (crypto::Hash& hash : hashes) hash = in.array<sizeof(crypto::Hash)>();
  if (in.done() && !hashes.empty()) known[segment] = std::move(hashes);
}

bundle::SliceHashes read_slice_hashes(disk::FileSystem& disk, const std::string& path, const bundle::VersionId& version,
                                      const bundle::Index& index) {
  bundle::SliceHashes known;
  scan(disk, path, version, index, [&](std::uint64_t, ByteView body) { parse_slice_hashes(body, index, known); });
  return known;
}

bool save_slice_hashes(disk::FileSystem& disk, const std::string& state, const bundle::VersionId& version,
                       const bundle::SliceHashes& hashes) {
  Bytes framed;
  for (const auto& [segment, of_slices] : hashes) append_record(framed, version, segment, of_slices);
  return framed.empty() || disk::replace_file(disk, slice_record(state, version), framed);
}

SliceRecorder::SliceRecorder(disk::FileSystem& disk, std::string path, const bundle::VersionId& version,
                             const bundle::Index& index)
    : disk_(disk),
      path_(std::move(path)),
      version_(version),
      index_(index),
      wanted_(static_cast<std::uint32_t>(index.segments.size())) {
  for (std::uint32_t at = 0; at < wanted_.size(); ++at) wanted_.set(at, spans_files(index.segments[at]));
  scan(disk, path_, version, index, [&](std::uint64_t, ByteView body) {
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
    const auto file = KESTREL_TRY(disk_.open(path_, disk::Access::create));
    const std::uint64_t size = KESTREL_TRY(file->stat()).size;
    KESTREL_TRY(file->write(size, unsaved_));
    KESTREL_TRY(file->sync());
    return size == 0 ? disk_.sync_folder(disk::parent_of(path_)) : Status{};
  };
  if (!unsaved_.empty() && append()) unsaved_ = Bytes();
}

}  // namespace kestrel::records
