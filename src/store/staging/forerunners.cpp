#include "store/staging/forerunners.hpp"

#include "bundle/stream.hpp"
#include "core/base/schedule.hpp"
#include "store/records/packet_log.hpp"
#include "store/shared/account.hpp"
#include "store/staging/successors.hpp"

namespace kestrel::store {

std::string Forerunners::top_of(const SavedVersion& version) const {
  return paths::staged(context_.config.out, version.head());
}

std::vector<SavedVersion*> Forerunners::with_repairs() const {
  std::vector<SavedVersion*> all = other_versions_.unfinished(target_);
  for (const auto& version : other_versions_.versions()) {
    if (other_versions_.is_repair_for(version->ledger(), target_) && context_.disk.stat(top_of(*version)))
      all.push_back(version.get());
  }
  return all;
}

const Bitmap& Forerunners::held_by(const SavedVersion& version) const {
  const auto drained = left_of_repairs_.find(version.head().id());
  return drained == left_of_repairs_.end() ? version.ledger().held : drained->second;
}

Forerunners::Lack Forerunners::lack() const {
  Lack lack;
  for (std::uint32_t at = 0; at < index_.segments.size(); ++at) {
    const BlobRef& plain = index_.segments[at].plain;
    (target_.held.test(at) ? lack.held_blobs : lack.blobs).insert(plain);
    lack.open_bytes.push_back(target_.held.test(at) ? 0 : plain.bytes);
  }
  return lack;
}

Bitmap Forerunners::useful(const SavedVersion& version, const bundle::Index& index, Lack& lack) const {
  const Bitmap& held = held_by(version);
  Bitmap kept(held.size());
  if (lack.blobs.empty()) return kept;
  std::set<BlobRef> equal;
  for (auto at = held.find(true); at < held.size(); at = held.find(true, at + 1)) {
    if (kept.set(at, lack.blobs.contains(index.segments[at].plain))) equal.insert(index.segments[at].plain);
  }
  for (std::uint32_t at = 0; at < index_.segments.size(); ++at) {
    if (equal.contains(index_.segments[at].plain)) lack.open_bytes[at] = 0;
  }
  Successors successors(index, index_);
  for (auto at = held.find(true); at < held.size(); at = held.find(true, at + 1)) {
    const BlobRef& plain = index.segments[at].plain;
    if (kept.test(at) || lack.held_blobs.contains(plain)) continue;
    const std::optional<std::uint32_t> successor = successors.of(at);
    if (!successor || 2 * lack.open_bytes[*successor] <= plain.bytes) continue;
    kept.set(at);
    lack.open_bytes[*successor] -= std::min<std::uint64_t>(lack.open_bytes[*successor], plain.bytes);
  }
  return kept;
}

const Forerunners::Size& Forerunners::size() {
  constexpr std::uint64_t kSteps = 8;  // in which the target's progress makes them less useful
  const std::vector<SavedVersion*> versions = with_repairs();
  std::uint64_t saved_bytes = versions.size();
  for (const SavedVersion* version : versions) saved_bytes += version->ledger().saved_bytes;
  const std::uint64_t step = kSteps * target_.held.count() / std::max(target_.held.size(), 1U);
  if (std::exchange(measured_at_step_, step) != step) size_.reset();
  if (std::exchange(measured_at_saved_bytes_, saved_bytes) == saved_bytes && size_) return *size_;
  size_ = Size{};
  Lack lacked = versions.empty() ? Lack{} : lack();
  for (const SavedVersion* version : versions) measure(*version, lacked, *size_);
  return *size_;
}

void Forerunners::measure(const SavedVersion& version, Lack& lack, Size& size) const {
  const Ledger& ledger = version.ledger();
  if (context_.room.holds_records())
    size.all.disk_bytes += records::PacketLog::size_in(context_.disk, version.folder());
  const std::string top = top_of(version);
  const auto index = context_.disk.stat(top) ? other_versions_.index_of(ledger) : nullptr;
  // Of the disks that may lack modes, most lack holes too. There a file takes its whole length, and goes as a whole.
  const bool has_holes = !context_.disk.may_lack_modes(top);
  const std::uint64_t block = context_.disk.space(context_.config.out).value_or(disk::Space{}).block_bytes;
  std::map<std::string, std::uint64_t> written, ends;  // in whole blocks
  std::set<std::string> in_use;
  const Bitmap& held = held_by(version);
  const Bitmap kept = index ? useful(version, *index, lack) : Bitmap(held.size());
  for (auto at = held.find(true); index && at < held.size(); at = held.find(true, at + 1)) {
    const BlobRef& plain = index->segments[at].plain;
    for (const bundle::Slice& slice : index->slices(at)) {
      const std::string path = disk::join(top, index->tree.path(slice.entry));
      const std::uint64_t end = round_up(slice.file_offset + slice.size, block);
      written[path] += end - std::max(slice.file_offset / block * block, std::exchange(ends[path], end));
      if (!has_holes && kept.test(at)) in_use.insert(path);
    }
    if (kept.test(at)) size.overlap_bytes = std::max(size.overlap_bytes, std::uint64_t{2} * plain.bytes);
  }
  size.all += freed_by_removing(context_.disk, top,
                                [&](const std::string& path, const disk::Stat& file) -> std::optional<std::uint64_t> {
                                  if (file.names > 1) return std::nullopt;
                                  if (in_use.contains(path))
                                    size.overlap_bytes = std::max(size.overlap_bytes, file.size);
                                  return has_holes && index ? std::min(file.size, written[path]) : file.size;
                                });
}

std::map<std::uint32_t, Forerunners::File> Forerunners::files_to_take_over() const {
  std::map<std::uint32_t, File> files;
  const std::vector<SavedVersion*> versions = with_repairs();
  if (versions.empty() || !context_.disk.may_lack_modes(context_.config.out)) return files;
  const std::uint64_t free = context_.room.unreserved_bytes().value_or(UINT64_MAX);
  for (const SavedVersion* version : versions) {
    const auto index = other_versions_.index_of(version->ledger());
    for (std::uint32_t entry = 0; index && entry < index_.tree.entries().size(); ++entry) {
      const bundle::Entry& wanted = index_.tree.entries()[entry];
      const auto twin = wanted.size > free / 2 ? find_twin(index_, entry, *index) : std::nullopt;
      if (!twin) continue;
      const bundle::Entry& had = index->tree.entries()[*twin];
      const auto [first, end] = index_.segments_of(entry);
      if (target_.held.find(true, first) < end) continue;
      File file{disk::join(top_of(*version), index->tree.path(*twin)), {}, version};
      for (std::uint32_t at = first; at < end; ++at) {
        const bundle::Segment& segment = index_.segments[at];
        if (segment.offset < wanted.offset || segment.end() > wanted.offset + std::min(wanted.size, had.size)) continue;
        const std::uint64_t offset = had.offset + segment.offset - wanted.offset;
        const std::uint32_t same = index->segment_at(offset);
        const bundle::Segment& there = index->segments[same];
        if (held_by(*version).test(same) && there.offset == offset && there.plain == segment.plain)
          file.segments.push_back(at);
      }
      const auto found = context_.disk.stat(file.path);
      const auto [had_first, had_end] = index->segments_of(*twin);
      const bool is_best = files.contains(entry) ? file.segments.size() > files.at(entry).segments.size()
                                                 : held_by(*version).find(true, had_first) < had_end;
      if (found && found->names == 1 && is_best) files[entry] = std::move(file);
    }
  }
  return files;
}

// The peer may yet fall back on that version, and its progress must not then have fallen unannounced.
void Forerunners::announce(const SavedVersion& version) {
  if (announced_.insert(version.head().id()).second)
    other_versions_.announce_loss(version, version.ledger().saved_bytes, "its room is needed for another version");
}

Status Forerunners::drain() {
  Lack lacked = lack();
  for (SavedVersion* version : with_repairs()) KESTREL_TRY(drain(*version, lacked));
  return {};
}

void Forerunners::drop_unrecorded() {
  size_.reset();
  for (const SavedVersion* version : other_versions_.unfinished(target_)) {
    const auto index = context_.disk.stat(top_of(*version)) ? other_versions_.index_of(version->ledger()) : nullptr;
    for (std::uint32_t entry = 0; index && entry < index->tree.entries().size(); ++entry)
      std::ignore = thin_out(top_of(*version), *index, entry, version->ledger().held);
  }
}

Status Forerunners::clear() {
  Lack none;
  for (SavedVersion* version : with_repairs()) KESTREL_TRY(drain(*version, none));
  return {};
}

Status Forerunners::drain(SavedVersion& version, Lack& lack) {
  const Ledger& ledger = version.ledger();
  const auto index = lack.blobs.empty() || ledger.held.count() == 0 ? nullptr : other_versions_.index_of(ledger);
  const Bitmap kept = index ? useful(version, *index, lack) : Bitmap(ledger.held.size());
  std::uint64_t kept_bytes = 0;
  std::set<std::uint32_t> entries;  // that lose something
  const Bitmap& held = held_by(version);
  for (auto at = held.find(true); index && at < kept.size(); at = held.find(true, at + 1)) {
    if (kept.test(at)) {
      kept_bytes += index->segments[at].plain.bytes;
    } else {
      for (const bundle::Slice& slice : index->slices(at)) entries.insert(slice.entry);
    }
  }
  const std::string top = top_of(version);
  const bool keeps_all = ledger.in_out() ? entries.empty() : kept_bytes == ledger.saved_bytes;
  if (keeps_all && (kept_bytes > 0 || !context_.disk.stat(top))) {
    if (records::PacketLog::size_in(context_.disk, version.folder()) == 0) return {};
    size_.reset();
    return records::PacketLog::remove(context_.disk, version.folder());  // which its ledger does not count
  }
  size_.reset();
  announce(version);
  Status saved;
  if (ledger.in_out()) {
    left_of_repairs_.insert_or_assign(ledger.head.id(), kept);
  } else {
    Account(context_, version).set_held(kept, kept_bytes, 0);
    // On a full disk the ledger can be saved only afterwards. Until then a restart finds those segments lost.
    saved = OtherVersions::save(version);
  }
  KESTREL_TRY(records::PacketLog::remove(context_.disk, version.folder()));
  if (kept_bytes == 0) KESTREL_TRY(disk::remove_tree(context_.disk, top));
  for (const std::uint32_t entry : entries) {
    if (kept_bytes > 0) std::ignore = thin_out(top, *index, entry, kept);  // or it goes with the rest
  }
  return saved ? saved : OtherVersions::save(version);
}

Status Forerunners::thin_out(const std::string& top, const bundle::Index& index, std::uint32_t entry,
                             const Bitmap& kept) const {
  Schedule::note_progress();
  const auto open = [&](disk::Access access) {
    return bundle::open_entry(context_.disk, top, index.tree, entry, access);
  };
  const auto [first, end] = index.segments_of(entry);
  if (first == end || kept.find(false, first) >= end) return {};
  auto file = KESTREL_TRY(open(disk::Access::read));
  if (kept.find(true, first) >= end) return context_.disk.remove(disk::join(top, index.tree.path(entry)));
  // It may be a link to an installed file, or have been one when a program opened it.
  const disk::Stat stat = KESTREL_TRY(file->stat());
  if (stat.names > 1 || file->has_other_handle()) return {};
  std::ignore = file->set_mode(stat.mode | 0200);
  const auto writable = open(disk::Access::write);
  std::ignore = file->set_mode(stat.mode);
  if (!writable) return tl::unexpected(writable.error());
  const std::uint64_t start = index.tree.entries()[entry].offset;
  for (auto at = kept.find(false, first); at < end;) {
    const std::uint32_t next = std::min(kept.find(true, at), end);
    const std::uint64_t from = std::max(index.segments[at].offset, start) - start;
    const std::uint64_t to = std::min(index.segments[next - 1].end() - start, stat.size);
    if (from < to) KESTREL_TRY((*writable)->punch_hole(from, to - from));
    at = kept.find(false, next);
  }
  return (*writable)->sync();  // or a power cut could give this version back the room that another has used
}

}  // namespace kestrel::store
