#include "store/slice_hashes.hpp"

#include "store/paths.hpp"
#include "store/records.hpp"

namespace kestrel::store {
namespace {

constexpr std::size_t kRecordHashesMax = 512;

}  // namespace

std::vector<std::uint64_t> SliceHashes::of(const bundle::Index& index, std::uint32_t segment, ByteView plain) {
  std::vector<std::uint64_t> hashes;
  if (index.segments[segment].slice_checks.empty()) return hashes;
  for (const bundle::Slice& slice : index.slices(segment)) {
    hashes.push_back(checksum(plain.subspan(slice.range_offset, slice.size)));
  }
  return hashes;
}

void SliceHashes::set(std::size_t slot, std::uint64_t hash) {
  hashes_.resize(index_.tree.entries().size() + index_.segments.size());
  if (slot < hashes_.size()) hashes_[slot] = hash;
}

void SliceHashes::set(std::uint32_t segment, std::span<const std::uint64_t> hashes) {
  if (hashes.empty()) return;
  const std::vector<bundle::Slice> slices = index_.slices(segment);
  for (std::size_t i = 0; i < slices.size(); ++i) set(slices[i].entry + segment, hashes[i]);
}

bool SliceHashes::has(std::uint32_t segment, std::uint32_t entry, std::uint64_t hash) const {
  return !hashes_.empty() && hash != 0 && hashes_[entry + segment] == hash;
}

void SliceHashes::parse(ByteView body) {
  Reader in(body);
  for (std::size_t slot = in.varint32(); in.left() >= sizeof(std::uint64_t); ++slot)
    set(slot, in.fixed<std::uint64_t>());
}

void SliceHashes::load(disk::FileSystem& disk, const std::string& state, const bundle::VersionId& version) {
  const auto file = disk.open(paths::slices(paths::version(state, version)), disk::Access::read);
  if (!file) return;
  std::ignore =
      Records(Records::Kind::slices, version).scan(**file, Unreadable::skip, [&](auto, ByteView body) { parse(body); });
}

Status SliceHashes::save(disk::FileSystem& disk, const std::string& state, const bundle::VersionId& version) const {
  if (hashes_.empty()) return {};
  SliceHashes saved(index_);
  saved.load(disk, state, version);
  if (saved.hashes_ == hashes_) return {};
  const Records records(Records::Kind::slices, version);
  Bytes framed;
  for (std::size_t first = 0; first < hashes_.size(); first += kRecordHashesMax) {
    Bytes body;
    Writer out(body);
    out.varint(first);
    for (auto at = first; at < std::min(first + kRecordHashesMax, hashes_.size()); ++at) out.fixed(hashes_[at]);
    records.append(framed, body);
  }
  return disk::replace_file(disk, paths::slices(paths::version(state, version)), framed);
}

}  // namespace kestrel::store
