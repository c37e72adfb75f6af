#include "store/records/packet_log.hpp"

#include <utility>

#include "core/base/schedule.hpp"
#include "core/disk/files.hpp"

namespace kestrel::records {
namespace {

constexpr std::uint32_t kPlainBit = 1 << 24, kNarrowBit = 1 << 25;
// The segment of a record that follows a successful sync. It vouches for all before it, and for the file's name.
constexpr std::uint32_t kSynced = kPlainBit - 1;
static_assert(bundle::kSegmentsMax < kSynced);
// Dead records may take the space of the live ones, or this share of the bundle within these bounds.
constexpr std::uint64_t kSlackShare = 32;
constexpr std::uint64_t kSlackBytesMin = 64 << 10;
constexpr std::uint64_t kSlackBytesMax = 64 << 20;
// Each compaction writes the live ones again, so where room is plentiful it waits for this many times their size.
constexpr std::uint64_t kRoomySlack = 8, kRoomyBytesMin = 1 << 30;
constexpr std::uint64_t kBlockBytes = 4096;
constexpr std::uint64_t kSyncEveryBytes = 8 << 20;  // of a copy, since a long sync cannot be told from a hung one

std::string log_path(const std::string& folder) { return disk::join(folder, "packets"); }

std::size_t digest_of(const code::Packet& packet) {
  return packet.group + std::hash<std::string_view>{}(as_text(packet.coefficients));
}

PacketLog::Extent extent_of(std::uint64_t offset, std::size_t bytes, std::span<const code::Packet> packets,
                            bundle::Form form) {
  std::size_t payload_bytes = 0, digest = 0;
  for (const code::Packet& packet : packets) {
    payload_bytes += packet.payload.size();
    digest += digest_of(packet);
  }
  return {offset, static_cast<std::uint32_t>(bytes), static_cast<std::uint32_t>(payload_bytes),
          static_cast<std::uint32_t>(digest), form};
}

std::optional<PacketRecord> parse_framed(ByteView framed) {
  return framed.empty() ? std::nullopt : PacketRecord::parse(framed.subspan(Records::kHeaderBytes));
}

}  // namespace

void write_packets(Writer& out, std::span<const code::Packet> packets) {
  for (const code::Packet& packet : packets) {
    out.varint(packet.group);
    out.sized(packet.coefficients);
    out.sized(packet.payload);
  }
}

std::vector<code::Packet> read_packets(Reader& in) {
  std::vector<code::Packet> packets;
  while (in.left() > 0 && packets.size() < kRecordPacketsMax) {
    packets.push_back({in.varint32(), to_bytes(in.sized()), to_bytes(in.sized())});
  }
  return packets;
}

Bytes PacketRecord::encode(std::uint32_t segment, std::span<const code::Packet> packets, bundle::Form form) {
  Bytes body;
  Writer out(body);
  out.varint(segment + (form.plain ? kPlainBit : 0) + (form.narrow ? kNarrowBit : 0));
  write_packets(out, packets);
  return body;
}

std::optional<PacketRecord> PacketRecord::parse(ByteView body) {
  Reader in(body);
  const std::uint32_t blob = in.varint32(2 * kNarrowBit - 1);
  PacketRecord record{blob % kPlainBit, read_packets(in), {(blob & kPlainBit) != 0, (blob & kNarrowBit) != 0}};
  if (!in.done()) return std::nullopt;
  return record;
}

PacketLog::PacketLog(disk::FileSystem& disk, const std::string& folder, const bundle::VersionId& version,
                     const bundle::Index& index)
    : disk_(disk), index_(index), path_(log_path(folder)), records_(Records::Kind::packets, version) {}

Status PacketLog::remove(disk::FileSystem& disk, const std::string& folder) {
  KESTREL_TRY(disk::remove_tree(disk, disk::draft_of(log_path(folder))));
  return disk::remove_tree(disk, log_path(folder));
}

std::uint64_t PacketLog::size_in(disk::FileSystem& disk, const std::string& folder) {
  return disk.stat(log_path(folder)).value_or(disk::Stat{}).size;
}

Status PacketLog::load(const Bitmap& finished) {
  std::ignore = disk::remove_tree(disk_, disk::draft_of(path_));  // of a rewrite that was cut short
  auto opened = disk_.open(path_, disk::Access::write);
  if (!opened) return opened.error().kind == Error::Kind::not_found ? Status{} : tl::unexpected(opened.error());
  file_ = std::move(*opened);
  file_bytes_ = KESTREL_TRY(file_->stat()).size;
  needs_rewrite_ = true;  // the last process may have been killed after a sync that failed
  extents_.clear();
  KESTREL_TRY(records_.scan(*file_, Unreadable::skip, [&](std::uint64_t offset, ByteView body) {
    Schedule::note_progress();
    const auto record = PacketRecord::parse(body);
    if (record && record->segment == kSynced) vouched_bytes_ = offset;
    if (!record || record->segment >= finished.size()) return;
    if (record->packets.empty()) {
      extents_.erase(record->segment);
      ordered_bytes_ = burials_[offset] = offset + Records::kHeaderBytes + body.size();
    } else if (!finished.test(record->segment)) {
      add(record->segment, extent_of(offset, Records::kHeaderBytes + body.size(), record->packets, record->form));
    }
  }));
  return {};
}

void PacketLog::add(std::uint32_t segment, const Extent& extent) {
  std::vector<Extent>& extents = extents_[segment];
  if (!extents.empty() && extents.back().form != extent.form) extents.clear(), ordered_bytes_ = extent.offset;
  // A move that was cut short leaves a record here twice, and only the later one is surely durable.
  std::erase_if(extents, [&](const Extent& it) { return it.digest == extent.digest; });
  extents.push_back(extent);
}

Result<PacketLog::Extent> PacketLog::write(std::uint32_t segment, std::span<const code::Packet> packets,
                                           bundle::Form form) {
  if (!file_) {
    file_ = KESTREL_TRY(disk_.open(path_, disk::Access::create));
    file_bytes_ = 0;
    needs_rewrite_ = true;  // which also makes its name durable
  }
  Bytes record;
  records_.append(record, PacketRecord::encode(segment, packets, form));
  KESTREL_TRY(file_->write(file_bytes_, record));
  const Extent extent = extent_of(file_bytes_, record.size(), packets, form);
  file_bytes_ += record.size();
  unsynced_ = true;
  return extent;
}

Status PacketLog::append(std::uint32_t segment, std::span<const code::Packet> packets, bundle::Form form) {
  KESTREL_TRY(bury(segment));  // its old packets might be wrong, or not independent of these
  for (std::size_t at = 0; at < packets.size(); at += kRecordPacketsMax) {
    const auto some = packets.subspan(at, std::min(kRecordPacketsMax, packets.size() - at));
    add(segment, KESTREL_TRY(write(segment, some, form)));
  }
  return {};
}

std::uint64_t PacketLog::discard(std::uint32_t segment) {
  const auto saved = extents_.extract(segment);
  if (!saved) return 0;
  forgotten_.insert(segment);
  return counted(segment, saved.mapped());
}

Status PacketLog::bury(std::uint32_t segment) {
  if (!forgotten_.contains(segment)) return {};
  const Extent burial = KESTREL_TRY(write(segment, {}, {}));
  ordered_bytes_ = burials_[burial.offset] = burial.offset + burial.bytes;
  forgotten_.erase(segment);
  return {};
}

Result<Bytes> PacketLog::read_record(const Extent& extent) {
  Bytes record(extent.bytes);
  const auto read = read_patiently(*file_, extent.offset, record);
  if (!read && read.error().kind != Error::Kind::damaged) return tl::unexpected(read.error());
  if (!read || !records_.parse(record)) record.clear();
  return record;
}

Result<PacketRecord> PacketLog::read(std::uint32_t segment) {
  PacketRecord all{segment};
  const auto saved = extents_.find(segment);
  if (saved == extents_.end()) return all;
  std::vector<Extent> sound;
  for (const Extent& extent : saved->second) {
    auto record = parse_framed(KESTREL_TRY(read_record(extent)));
    if (!record || record->segment != segment) continue;
    std::ranges::move(record->packets, std::back_inserter(all.packets));
    all.form = record->form;
    sound.push_back(extent);
  }
  saved->second = std::move(sound);
  return all;
}

Bitmap PacketLog::segments() const {
  Bitmap set(static_cast<std::uint32_t>(index_.segments.size()));
  for (const auto& [segment, extents] : extents_) set.set(segment);
  return set;
}

std::optional<bundle::Form> PacketLog::form_of(std::uint32_t segment) const {
  const auto saved = extents_.find(segment);
  return saved == extents_.end() || saved->second.empty() ? std::nullopt : std::optional(saved->second.back().form);
}

bool PacketLog::has_enough(std::uint32_t segment) const {
  const auto saved = extents_.find(segment);
  return saved != extents_.end() && counted(segment, saved->second) >= index_.segments[segment].blob.bytes;
}

PacketLog::Size PacketLog::size() const {
  Size size;
  for (const auto& [segment, extents] : extents_) {
    size.blob_bytes += index_.segments[segment].blob.bytes;
    for (const Extent& extent : extents) {
      size.record_bytes += extent.bytes;
      if (extent.offset >= ordered_bytes_) size.movable_bytes += extent.bytes;
    }
  }
  return size;
}

std::uint64_t PacketLog::counted(std::uint32_t segment, const std::vector<Extent>& extents) const {
  std::uint64_t sum = 0;
  for (const Extent& extent : extents) sum += extent.payload_bytes;
  return std::min<std::uint64_t>(sum, index_.segments[segment].plain.bytes);
}

std::uint64_t PacketLog::saved_bytes(const Bitmap& finished) const {
  std::uint64_t sum = 0;
  for (const auto& [segment, extents] : extents_) sum += finished.test(segment) ? 0 : counted(segment, extents);
  return sum;
}

std::vector<PacketLog::Entry> PacketLog::entries() const {
  std::vector<Entry> all;
  for (const auto& [segment, extents] : extents_) {
    for (const Extent& extent : extents) all.push_back({segment, extent});
  }
  std::ranges::sort(all, {}, [](const Entry& entry) { return entry.extent.offset; });
  return all;
}

Status PacketLog::copy(PacketLog& from, const Extent& extent, std::uint32_t segment, Digests& had) {
  const auto rules_it_out = [&](const Extent& it) { return it.digest == extent.digest || it.form != extent.form; };
  if (const auto own = extents_.find(segment); own != extents_.end() && std::ranges::any_of(own->second, rules_it_out))
    return {};
  std::optional<PacketRecord> record = parse_framed(KESTREL_TRY(from.read_record(extent)));
  if (!record) return {};
  // Packets that were handed on in memory lie in both logs, in records that are cut otherwise.
  if (!had.contains(segment)) {
    const PacketRecord own = KESTREL_TRY(read(segment));
    std::ranges::transform(own.packets, std::back_inserter(had[segment]), digest_of);
    std::ranges::sort(had[segment]);
  }
  const std::vector<std::size_t>& digests = had[segment];
  std::erase_if(record->packets, [&](const auto& it) { return std::ranges::binary_search(digests, digest_of(it)); });
  return append(segment, record->packets, record->form);
}

Status PacketLog::cut(std::uint64_t size) {
  if (size >= file_bytes()) return {};
  KESTREL_TRY(file_->resize(size));
  file_bytes_ = size;
  vouched_bytes_ = std::min(vouched_bytes_, size);
  ordered_bytes_ = std::min(ordered_bytes_, size);
  burials_.erase(burials_.lower_bound(size), burials_.end());
  std::erase_if(holes_, [&](const auto& hole) { return hole.second > size; });
  unsynced_ = true;
  return {};
}

PacketLog::Runs PacketLog::dead_runs() const {
  Runs kept = burials_, dead;
  for (const auto& [segment, extent] : entries()) kept[extent.offset] = extent.offset + extent.bytes;
  kept[file_bytes()] = file_bytes();
  std::uint64_t from = 0;
  for (const auto& [start, end] : kept) {
    if (const std::uint64_t to = start / kBlockBytes * kBlockBytes; from < to) dead[from] = to;
    from = std::max(from, round_up(end, kBlockBytes));
  }
  return dead;
}

Status PacketLog::free_dead() {
  if (!file_) return {};
  KESTREL_TRY(file_->resize(file_bytes_));  // XFS takes blocks beyond the end of a file that grows
  Runs dead = dead_runs();
  for (const auto& [start, end] : dead) {
    if (!holes_.contains(start) || holes_.at(start) != end) KESTREL_TRY(file_->punch_hole(start, end - start));
  }
  holes_ = std::move(dead);
  return {};
}

std::uint64_t PacketLog::taken_bytes() const {
  std::uint64_t bytes = file_bytes();
  for (const auto& [start, end] : holes_) bytes -= end - start;
  return bytes;
}

bool PacketLog::has_room_for_copy() const {
  return disk_.free_bytes(disk::parent_of(path_)).value_or(UINT64_MAX) >= size().record_bytes + kSlackBytesMin;
}

Status PacketLog::sync() {
  if (!needs_rewrite_ && !unsynced_) return {};
  const std::uint64_t from = std::exchange(vouched_bytes_, 0);
  if (needs_rewrite_ && from == 0 && (may_be_nameless_ || has_room_for_copy())) return rewrite();
  if (std::exchange(needs_rewrite_, true)) KESTREL_TRY(rewrite_in_place(from));
  KESTREL_TRY(file_->sync());
  vouch();
  return {};
}

// The record need not be durable, or even fit: without it the next process only writes more again.
void PacketLog::vouch() {
  std::ignore = write(kSynced, {}, {});
  unsynced_ = needs_rewrite_ = may_be_nameless_ = false;
}

Status PacketLog::compact(const Bitmap& finished) {
  for (const auto& [segment, extents] : extents_) {
    if (finished.test(segment)) forgotten_.insert(segment);
  }
  std::erase_if(extents_, [&](const auto& saved) { return finished.test(saved.first); });
  if (!file_) return {};
  const std::uint64_t live = size().record_bytes;
  const std::uint64_t slack = std::clamp(index_.tree.total_bytes() / kSlackShare, kSlackBytesMin, kSlackBytesMax);
  const bool is_roomy = disk_.free_bytes(disk::parent_of(path_)).value_or(0) >= kRoomyBytesMin + 2 * kRoomySlack * live;
  if (!finished.all() && file_bytes_ - live <= std::max(is_roomy ? kRoomySlack * live : live, slack)) return {};
  if (!finished.all()) return copy_live();
  file_.reset();
  vouched_bytes_ = ordered_bytes_ = 0;
  forgotten_.clear();
  burials_ = holes_ = {};
  unsynced_ = needs_rewrite_ = may_be_nameless_ = false;
  return disk::remove_tree(disk_, path_);
}

Status PacketLog::copy_live() {
  // Even a fresh copy ends with the record of its sync.
  return size().record_bytes + kBlockBytes < file_bytes() && has_room_for_copy() ? rewrite() : Status{};
}

// A record is durable in its new place before it loses the old one.
Status PacketLog::close_gaps() {
  KESTREL_TRY(copy_live());
  if (size().movable_bytes + ordered_bytes_ + kBlockBytes >= file_bytes()) return {};
  KESTREL_TRY(sync());
  std::vector<Entry> live = entries();
  std::erase_if(live, [&](const Entry& it) { return it.extent.offset < ordered_bytes_; });
  std::vector<std::pair<std::uint64_t, std::uint64_t>> gaps;  // the start and the end of the one before each record
  gaps.reserve(live.size());
  for (std::uint64_t from = ordered_bytes_; const auto& [segment, extent] : live)
    gaps.emplace_back(std::exchange(from, extent.offset + extent.bytes), extent.offset);
  std::map<std::uint32_t, std::size_t> first_fit;      // by a record's size
  std::vector<std::pair<Entry, std::uint64_t>> moves;  // with their new offsets
  std::uint64_t end = ordered_bytes_;
  for (; !live.empty(); live.pop_back()) {
    const std::uint32_t bytes = live.back().extent.bytes;
    std::size_t& at = first_fit[bytes];
    while (at < live.size() && gaps[at].first + bytes > gaps[at].second) ++at;
    if (at >= live.size()) break;
    moves.emplace_back(live.back(), gaps[at].first);
    end = std::max(end, gaps[at].first += bytes);
  }
  if (!live.empty()) end = std::max(end, live.back().extent.offset + live.back().extent.bytes);
  if (end + kBlockBytes >= file_bytes()) return {};
  needs_rewrite_ = true;  // unless all goes well
  for (const auto& [entry, offset] : moves) {
    Schedule::note_progress();
    const Bytes record = KESTREL_TRY(read_record(entry.extent));
    KESTREL_TRY(file_->write(offset, record));
  }
  KESTREL_TRY(file_->sync());
  needs_rewrite_ = false;
  for (const auto& [entry, offset] : moves)
    std::ranges::find(extents_.at(entry.segment), entry.extent.offset, &Extent::offset)->offset = offset;
  KESTREL_TRY(cut(end));
  return sync();
}

Status PacketLog::rewrite() {
  Extents moved;
  std::uint64_t size = vouched_bytes_ = 0;
  Status replaced = disk::replace_file(disk_, path_, [&](disk::File& file) -> Status {
    for (const auto& [segment, extents] : extents_) {
      for (const Extent& extent : extents) {
        Schedule::note_progress();
        const Bytes record = KESTREL_TRY(read_record(extent));
        if (record.empty()) continue;
        KESTREL_TRY(file.write(size, record));
        moved[segment].emplace_back(extent).offset = size;
        size += record.size();
        if (size / kSyncEveryBytes != (size - record.size()) / kSyncEveryBytes) KESTREL_TRY(file.sync());
      }
    }
    may_be_nameless_ = true;
    return {};
  });
  // After a failure the open file may have lost its name, but it still reads right for the next attempt.
  needs_rewrite_ = true;
  KESTREL_TRY(std::move(replaced));
  file_ = KESTREL_TRY(disk_.open(path_, disk::Access::write));
  file_bytes_ = size;
  ordered_bytes_ = 0;
  extents_ = std::move(moved);
  forgotten_.clear();
  burials_ = holes_ = {};
  vouch();
  return {};
}

// Every byte is written as it reads, so a torn write harms none that was durable.
Status PacketLog::rewrite_in_place(std::uint64_t from) {
  constexpr std::uint64_t kPieceBytes = 256 << 10;
  Runs dead = dead_runs();  // which may be holes
  dead[file_bytes_] = file_bytes_;
  for (std::uint64_t offset = from; offset < file_bytes_;) {
    Schedule::note_progress();
    const auto [dead_from, dead_to] = *dead.lower_bound(offset);
    Bytes piece(std::min(kPieceBytes, dead_from - offset));
    const auto read = read_patiently(*file_, offset, piece);
    if (!read && read.error().kind != Error::Kind::damaged) return tl::unexpected(read.error());
    if (read) KESTREL_TRY(file_->write(offset, piece));
    offset = offset + piece.size() == dead_from ? dead_to : offset + piece.size();
  }
  return disk_.sync_folder(disk::parent_of(path_));
}

}  // namespace kestrel::records
