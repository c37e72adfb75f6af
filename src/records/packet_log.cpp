#include "records/packet_log.hpp"

#include <utility>

#include "disk/files.hpp"

namespace kestrel::records {
namespace {

constexpr std::uint32_t kPlainBit = 1 << 24;
static_assert(bundle::kSegmentsMax < kPlainBit);
// Dead records may take the space of the live ones, or this share of the bundle within these bounds.
constexpr std::uint64_t kSlackShare = 32;
constexpr std::uint64_t kSlackBytesMin = 64 << 10;
constexpr std::uint64_t kSlackBytesMax = 64 << 20;

std::string log_path(const std::string& folder) { return disk::join(folder, "packets"); }

std::uint32_t payload_bytes(std::span<const code::Packet> packets) {
  std::size_t sum = 0;
  for (const code::Packet& packet : packets) sum += packet.payload.size();
  return static_cast<std::uint32_t>(sum);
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

Bytes PacketRecord::encode(std::uint32_t segment, std::span<const code::Packet> packets, bool plain) {
  Bytes body;
  Writer out(body);
  out.varint(segment + (plain ? kPlainBit : 0));
  write_packets(out, packets);
  return body;
}

std::optional<PacketRecord> PacketRecord::parse(ByteView body) {
  Reader in(body);
  const std::uint32_t blob = in.varint32(2 * kPlainBit - 1);
  PacketRecord record{blob % kPlainBit, read_packets(in), blob >= kPlainBit};
  if (!in.done()) return std::nullopt;
  return record;
}

PacketLog::PacketLog(disk::FileSystem& disk, const std::string& folder, const bundle::VersionId& version,
                     const bundle::Index& index)
    : disk_(disk), index_(index), path_(log_path(folder)), records_(Records::Kind::packets, version) {}

Status PacketLog::remove(disk::FileSystem& disk, const std::string& folder) {
  return disk::remove_tree(disk, log_path(folder));
}

Status PacketLog::load(const Bitmap& finished) {
  auto opened = disk_.open(path_, disk::Access::write);
  if (!opened) return opened.error().kind == Error::Kind::not_found ? Status{} : tl::unexpected(opened.error());
  file_ = std::move(*opened);
  file_bytes_ = KESTREL_TRY(file_->stat()).size;
  needs_rewrite_ = true;  // the last process may have been killed after a sync that failed
  extents_.clear();
  KESTREL_TRY(records_.scan(*file_, Unreadable::skip, [&](std::uint64_t offset, ByteView body) {
    const auto record = PacketRecord::parse(body);
    if (!record || record->segment >= finished.size() || finished.test(record->segment)) return;
    if (record->packets.empty()) {
      extents_.erase(record->segment);
    } else {
      const auto bytes = static_cast<std::uint32_t>(Records::kHeaderBytes + body.size());
      add(record->segment, {offset, bytes, payload_bytes(record->packets), record->plain});
    }
  }));
  return {};
}

void PacketLog::add(std::uint32_t segment, const Extent& extent) {
  std::vector<Extent>& extents = extents_[segment];
  if (!extents.empty() && extents.back().plain != extent.plain) extents.clear();
  extents.push_back(extent);
}

Result<PacketLog::Extent> PacketLog::write(std::uint32_t segment, std::span<const code::Packet> packets, bool plain) {
  if (!file_) {
    file_ = KESTREL_TRY(disk_.open(path_, disk::Access::create));
    file_bytes_ = 0;
    needs_rewrite_ = true;  // which also makes its name durable
  }
  Bytes record;
  records_.append(record, PacketRecord::encode(segment, packets, plain));
  KESTREL_TRY(file_->write(file_bytes_, record));
  const Extent extent{file_bytes_, static_cast<std::uint32_t>(record.size()), payload_bytes(packets), plain};
  file_bytes_ += record.size();
  unsynced_ = true;
  return extent;
}

Status PacketLog::append(std::uint32_t segment, std::span<const code::Packet> packets, bool plain) {
  KESTREL_TRY(bury(segment));  // its old packets might be wrong, or not independent of these
  for (std::size_t at = 0; at < packets.size(); at += kRecordPacketsMax) {
    const auto some = packets.subspan(at, std::min(kRecordPacketsMax, packets.size() - at));
    add(segment, KESTREL_TRY(write(segment, some, plain)));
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
  if (forgotten_.contains(segment)) KESTREL_TRY(write(segment, {}, false));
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
    const Bytes framed = KESTREL_TRY(read_record(extent));
    auto record = framed.empty() ? std::nullopt : PacketRecord::parse(ByteView(framed).subspan(Records::kHeaderBytes));
    if (!record || record->segment != segment) continue;
    std::ranges::move(record->packets, std::back_inserter(all.packets));
    all.plain = record->plain;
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

std::optional<bool> PacketLog::is_plain(std::uint32_t segment) const {
  const auto saved = extents_.find(segment);
  return saved == extents_.end() || saved->second.empty() ? std::nullopt : std::optional(saved->second.back().plain);
}

bool PacketLog::has_enough(std::uint32_t segment) const {
  const auto saved = extents_.find(segment);
  return saved != extents_.end() && counted(segment, saved->second) >= index_.segments[segment].blob.bytes;
}

PacketLog::Size PacketLog::size() const {
  Size size;
  for (const auto& [segment, extents] : extents_) {
    size.blob_bytes += index_.segments[segment].blob.bytes;
    for (const Extent& extent : extents) size.record_bytes += extent.bytes;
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

Status PacketLog::sync() {
  if (needs_rewrite_) return rewrite();
  if (!std::exchange(unsynced_, false)) return {};
  Status synced = file_->sync();
  needs_rewrite_ = !synced;
  return synced;
}

Status PacketLog::compact(const Bitmap& finished) {
  for (const auto& [segment, extents] : extents_) {
    if (finished.test(segment)) forgotten_.insert(segment);
  }
  std::erase_if(extents_, [&](const auto& saved) { return finished.test(saved.first); });
  if (!file_) return {};
  std::uint64_t live = 0;
  for (const auto& [segment, extents] : extents_) {
    for (const Extent& extent : extents) live += extent.bytes;
  }
  const std::uint64_t slack = std::clamp(index_.tree.total_bytes() / kSlackShare, kSlackBytesMin, kSlackBytesMax);
  if (!finished.all() && file_bytes_ - live <= std::max(live, slack)) return {};
  if (!finished.all()) return rewrite();
  file_.reset();
  forgotten_.clear();
  unsynced_ = needs_rewrite_ = false;
  return disk::remove_tree(disk_, path_);
}

Status PacketLog::rewrite() {
  Extents moved;
  std::uint64_t size = 0;
  Status replaced = disk::replace_file(disk_, path_, [&](disk::File& file) -> Status {
    for (const auto& [segment, extents] : extents_) {
      for (const Extent& extent : extents) {
        const Bytes record = KESTREL_TRY(read_record(extent));
        if (record.empty()) continue;
        KESTREL_TRY(file.write(size, record));
        moved[segment].push_back({size, extent.bytes, extent.payload_bytes, extent.plain});
        size += record.size();
      }
    }
    return {};
  });
  // After a failure the open file may have lost its name, but it still reads right for the next attempt.
  needs_rewrite_ = true;
  KESTREL_TRY(std::move(replaced));
  file_ = KESTREL_TRY(disk_.open(path_, disk::Access::write));
  file_bytes_ = size;
  extents_ = std::move(moved);
  forgotten_.clear();
  unsynced_ = needs_rewrite_ = false;
  return {};
}

}  // namespace kestrel::records
