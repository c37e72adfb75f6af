#include "store/staging/footprint.hpp"

#include <map>

#include "bundle/stream.hpp"
#include "core/disk/files.hpp"
#include "store/inspect/proof.hpp"
#include "store/staging/sharing.hpp"

namespace kestrel::store {
namespace {

// Besides the name itself, in a folder whose blocks are only partly full.
constexpr std::uint64_t kEntryBytes = 32;

Bitmap find_zeros(const bundle::Index& index) {
  Bitmap zeros(static_cast<std::uint32_t>(index.segments.size()));
  for (std::uint32_t at = 0; at < zeros.size(); ++at) zeros.set(at, bundle::zeros_of(index, at) != nullptr);
  return zeros;
}

// A gap reads as zeros.
bool has_bytes_at_both_ends(disk::File& file, const bundle::Slice& slice) {
  constexpr std::uint64_t kSampleBytes = 512;
  const auto has_bytes = [&](std::uint64_t offset) {
    Bytes sample(std::min<std::uint64_t>(kSampleBytes, slice.size));
    return disk::read_exactly(file, offset, sample) && std::ranges::any_of(sample, [](auto it) { return it != 0; });
  };
  return has_bytes(slice.file_offset) &&
         has_bytes(slice.file_offset + slice.size - std::min<std::uint64_t>(kSampleBytes, slice.size));
}

// Whether a later segment has put bytes into that file before `end`.
bool is_written_after(const bundle::Index& index, const Bitmap& held, std::uint32_t segment, std::uint32_t entry,
                      std::uint64_t end) {
  const bundle::Entry& file = index.tree.entries()[entry];
  const std::uint32_t next = held.find(true, segment + 1);
  return next < held.size() && index.segments[next].offset < file.offset + std::min(end, file.size) &&
         bundle::zeros_of(index, next) == nullptr;
}

}  // namespace

std::uint64_t Footprint::estimate(const Bitmap& held) {
  block_bytes_ = context_.disk.space(context_.config.out).value_or(disk::Space{}).block_bytes;
  return need(held, std::nullopt).disk_bytes;
}

Status Footprint::measure(const std::string& top) {
  const disk::Space space = KESTREL_TRY(context_.disk.space(context_.config.out));
  names_ = KESTREL_TRY(missing_names(top, space));
  block_bytes_ = space.block_bytes;
  if (std::exchange(free_bytes_, space.bytes) < space.bytes) stale_.reset();  // those may be what has been freed
  // Of the disks that may lack modes, most lack holes too.
  if (!holes_ && !context_.disk.may_lack_modes(context_.config.out)) holes_ = find_zeros(index_);
  return {};
}

Result<Need> Footprint::missing_names(const std::string& top, const disk::Space& space) const {
  const std::vector<bundle::Entry>& entries = index_.tree.entries();
  Bitmap present(static_cast<std::uint32_t>(entries.size()));
  Need need;
  for (std::uint32_t at = 0; at < entries.size(); ++at) {
    const bundle::Entry& entry = entries[at];
    if (files_.linked(at) && present.test(entry.parent)) continue;
    if (at == 0 || present.test(entry.parent)) {
      const auto found = context_.disk.stat(disk::join(top, index_.tree.path(at)));
      if (!found && !disk::means_absent(found.error())) return tl::unexpected(found.error());
      present.set(at, found.has_value());
    }
    if (present.test(at)) continue;
    const std::uint64_t own_block = entry.kind == bundle::Entry::Kind::folder ? space.block_bytes : 0;
    need += {0, kEntryBytes + entry.name.size() + space.inode_bytes + own_block, 1};
  }
  return need;
}

Need Footprint::need_of(std::uint32_t segment, const std::optional<Origin>& shared_with) const {
  Need need;
  if (holes_ && holes_->test(segment)) return need;
  for (const bundle::Slice& slice : index_.slices(segment)) {
    if (files_.linked(slice.entry)) continue;
    const std::uint64_t end = slice.file_offset + slice.size;
    const std::uint64_t blocks = round_up(end, block_bytes_) - round_up(slice.file_offset, block_bytes_);
    const std::uint64_t shared = shared_with ? shareable_bytes(slice, *shared_with) : 0;
    need += {slice.size - shared, blocks - std::min(blocks, shared), 0};
  }
  return need;
}

Need Footprint::need(const Bitmap& held, const std::optional<Salvage>& salvage) {
  const bool sharing = salvage && shares_blocks(*salvage);
  Need need = names_;
  for (auto at = held.find(false); at < held.size(); at = held.find(false, at + 1)) {
    need += need_of(at, sharing ? salvage->origin_of(at) : std::nullopt);
  }
  return need;
}

std::uint64_t Footprint::taken_ahead(const std::string& top, const Bitmap& held) {
  const bool seeks_stale = !stale_ && context_.disk.may_lack_modes(context_.config.out);
  if (!stale_) stale_.emplace(held.size());
  std::map<std::uint32_t, std::uint64_t> ends;  // of the blocks, by entry
  std::unique_ptr<disk::File> file;             // the last of those
  std::uint64_t taken = 0;
  for (auto at = held.find(false); at < held.size(); at = held.find(false, at + 1)) {
    for (const bundle::Slice& slice : index_.slices(at)) {
      if (files_.linked(slice.entry) || slice.size == index_.tree.entries()[slice.entry].size) continue;
      const auto [end, is_new] = ends.try_emplace(slice.entry);
      if (is_new) {
        file = context_.disk.open(disk::join(top, index_.tree.path(slice.entry)), disk::Access::read).value_or(nullptr);
        if (file && file->has_all_blocks()) end->second = file->stat().value_or(disk::Stat{}).size;
      }
      if (seeks_stale && file && end->second == 0 && slice.size == index_.segments[at].plain.bytes)
        stale_->set(at, has_bytes_at_both_ends(*file, slice));
      const auto taken_up_to = [last = stale_->test(at) ? UINT64_MAX : end->second, this](std::uint64_t offset) {
        return round_up(std::min(offset, last), block_bytes_);
      };
      const std::uint64_t slice_end = slice.file_offset + slice.size, blocks_end = round_up(slice_end, block_bytes_);
      const bool has_last_block = blocks_end > round_up(slice.file_offset, block_bytes_) &&
                                  is_written_after(index_, held, at, slice.entry, blocks_end);
      taken += std::max(taken_up_to(slice_end) - taken_up_to(slice.file_offset), has_last_block ? block_bytes_ : 0);
    }
  }
  return taken;
}

bool Footprint::shares_blocks(const Salvage& salvage) {
  const Bitmap& local = salvage.local();
  for (auto at = local.find(true); !shares_blocks_ && at < local.size(); at = local.find(true, at + 1)) {
    const std::optional<Origin> origin = salvage.origin_of(at);
    if (origin && salvage.read_whole(at)) shares_blocks_ = can_share(context_.disk, probe_, *origin);
  }
  if (shares_blocks_ == true) context_.room.note_sharing();
  return local.count() > 0 && shares_blocks_.value_or(false);
}

}  // namespace kestrel::store
