#include "bundle/stream.hpp"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "bundle/names.hpp"
#include "core/base/schedule.hpp"
#include "core/disk/files.hpp"
#include "core/disk/pass.hpp"

namespace kestrel::bundle {
namespace {

constexpr std::uint64_t kCallBytesMax = 128 << 10;  // since a long call cannot be told from a hung one

Status read_slice(disk::FileSystem& disk, const std::string& top, const Tree& tree, const Slice& slice,
                  ByteSpan range) {
  const auto file = KESTREL_TRY(open_entry(disk, top, tree, slice.entry, disk::Access::read));
  for (std::uint64_t at = 0; at < slice.size; at += kCallBytesMax) {
    const ByteSpan part = range.subspan(slice.range_offset + at, std::min(kCallBytesMax, slice.size - at));
    if (KESTREL_TRY(file->read(slice.file_offset + at, part)) != part.size())
      return failure(Error::Kind::damaged, "{} has become shorter", shown(disk::join(top, tree.path(slice.entry))));
    Schedule::note_progress();
  }
  return {};
}

// It only tells which file of a failed segment has changed, and that need not withstand a forger. The rest is zeros.
crypto::Hash hash_slice(ByteView bytes) {
  XXH128_canonical_t canonical;
  XXH128_canonicalFromHash(&canonical, XXH3_128bits(bytes.data(), bytes.size()));
  crypto::Hash hash{};
  std::ranges::copy(canonical.digest, hash.begin());
  return hash;
}

// Releases before 0.4.0 kept a SHA-256.
bool matches_slice(const crypto::Hash& kept, ByteView bytes) {
  return kept == hash_slice(bytes) || kept == crypto::sha256(bytes);
}

}  // namespace

Result<std::unique_ptr<disk::File>> open_entry(disk::FileSystem& disk, const std::string& top, const Tree& tree,
                                               std::uint32_t entry, disk::Access access) {
  if (entry == 0) return disk.open_beneath(disk::parent_of(top), disk::name_of(top), access);
  return disk.open_beneath(top, tree.path(entry), access);
}

Status read_stream(disk::FileSystem& disk, const std::string& top, const Tree& tree, std::uint64_t offset,
                   ByteSpan out) {
  const disk::Pass pass;
  for (const Slice& slice : tree.slices(offset, out.size())) KESTREL_TRY(read_slice(disk, top, tree, slice, out));
  return {};
}

void read_what_is_there(disk::FileSystem& disk, const std::string& top, const Tree& tree, std::uint64_t offset,
                        ByteSpan out) {
  for (const Slice& slice : tree.slices(offset, out.size())) std::ignore = read_slice(disk, top, tree, slice, out);
}

bool lies_in_hole(disk::FileSystem& disk, const std::string& top, const Tree& tree, std::uint64_t offset,
                  std::uint64_t size) {
  const Slice first = tree.slices(offset, 1).front();
  if (first.file_offset + size > tree.entries()[first.entry].size) return false;
  const auto file = open_entry(disk, top, tree, first.entry, disk::Access::read);
  return file && (*file)->skip_hole(first.file_offset) >= first.file_offset + size;
}

// A long run of zeros is cut into equal segments, so only those that repeat need a look.
SharedBytes zeros_of(const Index& index, std::uint32_t segment) {
  thread_local std::pair<BlobRef, SharedBytes> last;
  const BlobRef& plain = index.segments[segment].plain;
  if (segment == 0 || plain != index.segments[segment - 1].plain || !index.segments[segment].slice_checks.empty())
    return nullptr;
  if (last.first.bytes != plain.bytes || last.first.by != plain.by) {
    last.second = std::make_shared<const Bytes>(plain.bytes);
    last.first = BlobRef::of(*last.second, plain.by);
  }
  return plain == last.first ? last.second : nullptr;
}

std::vector<crypto::Hash> hash_slices(const std::vector<Slice>& slices, ByteView plain) {
  std::vector<crypto::Hash> hashes;
  hashes.reserve(slices.size());
  for (const Slice& slice : slices) hashes.push_back(hash_slice(plain.subspan(slice.range_offset, slice.size)));
  return hashes;
}

std::vector<std::uint32_t> damaged_entries(const Index& index, std::uint32_t segment, ByteView plain) {
  const std::vector<Slice> slices = index.slices(segment);
  const std::vector<std::uint16_t>& checks = index.segments[segment].slice_checks;
  const auto hashes = index.slice_hashes.find(segment);
  std::vector<std::uint32_t> all, failed;
  for (std::size_t i = 0; i < slices.size(); ++i) {
    all.push_back(slices[i].entry);
    const ByteView bytes = plain.subspan(slices[i].range_offset, slices[i].size);
    const bool differs = hashes != index.slice_hashes.end() ? !matches_slice(hashes->second[i], bytes)
                                                            : i < checks.size() && checks[i] != short_check(bytes);
    if (differs) failed.push_back(slices[i].entry);
  }
  return failed.empty() ? all : failed;
}

std::vector<std::uint32_t> doubtful_entries(const Index& index, std::uint32_t segment) {
  std::vector<std::uint32_t> entries;
  if (index.slice_hashes.contains(segment)) return entries;
  for (const Slice& slice : index.slices(segment)) entries.push_back(slice.entry);
  return entries;
}

Result<SharedBytes> read_segment(disk::FileSystem& disk, const std::string& top, const Index& index,
                                 std::uint32_t segment) {
  const Segment& wanted = index.segments[segment];
  if (SharedBytes zeros = zeros_of(index, segment);
      zeros && lies_in_hole(disk, top, index.tree, wanted.offset, zeros->size()))
    return zeros;
  Bytes plain(wanted.plain.bytes);
  KESTREL_TRY(read_stream(disk, top, index.tree, wanted.offset, plain));
  if (wanted.plain.matches(plain)) return std::make_shared<const Bytes>(std::move(plain));

  const std::vector<std::uint32_t> entries = damaged_entries(index, segment, plain);
  const std::string first = shown(disk::join(top, index.tree.path(entries.front())));
  if (entries.size() == 1) return failure(Error::Kind::damaged, "{} differs from what was signed", first);
  return failure(Error::Kind::damaged, "{} and {} more files near it differ from what was signed", first,
                 entries.size() - 1);
}

}  // namespace kestrel::bundle
