#include "store/proof.hpp"

#include <utility>

#include "base/random.hpp"
#include "bundle/names.hpp"
#include "bundle/stream.hpp"
#include "disk/files.hpp"

namespace kestrel::store {
namespace {

constexpr std::size_t kFilesNamedMax = 8;
// At 100 Mbit/s, a read for each of these takes an eighth of a slow disk's 400 operations a second.
constexpr std::size_t kBytesForASeek = 256 << 10;

// Linux dates files by a clock that ticks at least every 10 ms.
constexpr Duration kTick = 20ms;
constexpr Duration kCoarseTick = 2s + kTick;

Result<bool> read_slice(disk::FileSystem& disk, const std::string& top, const bundle::Tree& tree,
                        const bundle::Slice& slice, ByteSpan plain, Proof& proof, Reading reading) {
  const auto file = bundle::open_entry(disk, top, tree, slice.entry, disk::Access::read);
  if (!file && file.error().kind == Error::Kind::io) return tl::unexpected(file.error());
  if (!file) return false;
  (*file)->expose_mapped_writes(slice.file_offset, slice.size);
  proof.observe(slice.entry, KESTREL_TRY((*file)->stat()));
  const ByteSpan part = plain.subspan(slice.range_offset, slice.size);
  const auto read =
      reading == Reading::cached
          ? read_patiently(**file, slice.file_offset, part).map([](std::size_t count) { return count; })
          : disk::read_back(disk, **file, slice.file_offset, part).map([](disk::ReadBack back) { return back.count; });
  if (!read && read.error().kind != Error::Kind::damaged) return tl::unexpected(read.error());
  return read && *read == slice.size;
}

}  // namespace

Proof::Proof(const bundle::Index& index)
    : index_(index),
      digests_(index.tree.entries().size()),
      proven_(static_cast<std::uint32_t>(index.segments.size())),
      suspects_(proven_) {
  for (std::uint32_t segment = 0; segment < suspects_.size(); ++segment) suspects_.set(segment);
}

std::uint64_t Proof::digest(const disk::Stat& stat) {
  std::uint64_t sum = 0;
  for (const std::uint64_t field : {stat.device, stat.inode, stat.size, static_cast<std::uint64_t>(stat.modified_ns),
                                    static_cast<std::uint64_t>(stat.changed_ns)}) {
    sum = Random::mix(sum + field + 1);
  }
  return sum | 1;
}

bool Proof::as_last_seen(std::uint32_t entry, const disk::Stat& stat) const { return digests_[entry] == digest(stat); }

void Proof::remember(std::uint32_t entry, const disk::Stat& stat) {
  digests_[entry] = digest(stat);
  if (stat.size == 0) return;  // any write would show in that
  if (coarsely_dated(stat)) unsteady_for_ = kCoarseTick;
  if (stat.modified_ns != stamp_ns_) unsteady_for_ = std::max(unsteady_for_, kTick);
}

Time Proof::steady_at(Time now) {
  if (!steady()) steady_at_ = std::max(steady_at_, now + std::exchange(unsteady_for_, {}));
  return steady_at_;
}

void Proof::observe(std::uint32_t entry, const disk::Stat& stat) {
  if (as_last_seen(entry, stat)) return;
  const bool first_look = digests_[entry] == 0;
  remember(entry, stat);
  if (first_look) return;  // no segment can have been proven before it
  const auto [first, end] = index_.segments_of(entry);
  for (std::uint32_t segment = first; segment < end; ++segment) suspect(segment);
}

void Proof::changed_by_store(std::uint32_t entry, const disk::Stat& stat, bool alone) {
  remember(entry, stat);
  if (alone) return;
  const auto [first, end] = index_.segments_of(entry);
  for (auto at = proven_.find(true, first); at < end; at = proven_.find(true, at)) proven_.set(at, false);
}

void Proof::settle(std::uint32_t segment, bool proven) {
  proven_.set(segment, proven);
  suspects_.set(segment, false);
}

void Proof::suspect(std::uint32_t segment) {
  proven_.set(segment, false);
  suspects_.set(segment);
}

std::optional<std::uint32_t> Proof::next_suspect() {
  if (!has_suspects()) return std::nullopt;
  std::uint32_t next = suspects_.find(true, turn_);
  if (next == suspects_.size()) next = suspects_.find(true);
  turn_ = next + 1;
  return next;
}

Reading reading_for(const bundle::Index& index, std::uint32_t segment) {
  const std::size_t files_max = 2 + index.segments[segment].plain.bytes / kBytesForASeek;
  return index.slices(segment).size() <= files_max ? Reading::from_medium : Reading::cached;
}

Result<std::vector<std::uint32_t>> check_segment(disk::FileSystem& disk, const std::string& top,
                                                 const bundle::Index& index, std::uint32_t segment, Proof& proof,
                                                 Reading reading) {
  const bundle::BlobRef& wanted = index.segments[segment].plain;
  Bytes plain(wanted.bytes);
  std::vector<std::uint32_t> blamed;
  for (const bundle::Slice& slice : index.slices(segment)) {
    if (!KESTREL_TRY(read_slice(disk, top, index.tree, slice, plain, proof, reading))) blamed.push_back(slice.entry);
  }
  if (!wanted.matches(plain)) {
    for (const std::uint32_t entry : bundle::damaged_entries(index, segment, plain)) {
      if (std::ranges::find(blamed, entry) == blamed.end()) blamed.push_back(entry);
    }
  }
  proof.settle(segment, blamed.empty());
  if (blamed.empty() && !proof.steady()) proof.suspect(segment);
  return blamed;
}

std::string describe_damage(disk::FileSystem& disk, const std::string& top, const bundle::Tree& tree,
                            const std::vector<std::uint32_t>& entries) {
  std::string text;
  for (const std::uint32_t entry : std::span(entries).first(std::min(entries.size(), kFilesNamedMax))) {
    const std::string path = disk::join(top, tree.path(entry));
    text += fmt::format("{}{} {}", text.empty() ? "" : ", ", bundle::shown(path),
                        disk.stat(path) ? "differs from what was signed" : "is missing");
  }
  if (entries.size() > kFilesNamedMax) text += fmt::format(", like {} more files", entries.size() - kFilesNamedMax);
  return text;
}

}  // namespace kestrel::store
