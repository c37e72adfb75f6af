#include "store/publish/qcow2.hpp"

#include <zlib.h>

namespace kestrel::publish {
namespace {

constexpr std::uint64_t kPlaceMask = 0x00ff'ffff'ffff'fe00, kCompressed = std::uint64_t{1} << 62;
constexpr std::size_t kEntryBytes = 8;
constexpr std::uint64_t kTablesMax = 4 << 20, kSnapshotsMax = 65536;  // as in QEMU

std::uint64_t big_endian(ByteView bytes, std::size_t at, std::size_t size) {
  std::uint64_t number = 0;
  for (const std::uint8_t byte : bytes.subspan(at, size)) number = number << 8U | byte;
  return number;
}

Bytes inflate_raw(ByteView packed, std::size_t size) {
  Bytes plain(size);
  z_stream codec{.next_in = packed.data(), .avail_in = static_cast<uInt>(packed.size())};
  codec.next_out = plain.data();
  codec.avail_out = static_cast<uInt>(size);
  if (inflateInit2(&codec, -MAX_WBITS) != Z_OK) throw std::bad_alloc();
  ::inflate(&codec, Z_FINISH);
  plain.resize(codec.total_out);
  ::inflateEnd(&codec);
  return plain;
}

}  // namespace

std::optional<Qcow2Stream::Header> Qcow2Stream::Header::parse(ByteView bytes) {
  constexpr std::size_t kVersionAt = 4, kClusterBitsAt = 20, kTablesAt = 36, kPlaceAt = 40, kFeaturesAt = 72;
  constexpr std::uint64_t kLongEntries = 16;
  constexpr std::size_t kSnapshotsAt = 60, kSnapshotsPlaceAt = 64;
  if (bytes.size() < kFeaturesAt + 8) return std::nullopt;
  const std::uint64_t version = big_endian(bytes, kVersionAt, 4);
  const bool has_long_entries = version == 3 && (big_endian(bytes, kFeaturesAt, 8) & kLongEntries) != 0;
  const Header header{
      big_endian(bytes, kClusterBitsAt, 4),    big_endian(bytes, kPlaceAt, 8),
      big_endian(bytes, kTablesAt, 4),         has_long_entries ? 2 * kEntryBytes : kEntryBytes,
      big_endian(bytes, kSnapshotsPlaceAt, 8), std::min(big_endian(bytes, kSnapshotsAt, 4), kSnapshotsMax)};
  const bool likely = (version == 2 || version == 3) && header.cluster_bits >= 9 && header.cluster_bits <= 21 &&
                      header.tables <= kTablesMax && (header.tables_at & ~kPlaceMask) == 0;
  return likely ? std::optional(header) : std::nullopt;
}

Qcow2Stream::Qcow2Stream(const Header& header, Read read)
    : header_(header),
      read_(std::move(read)),
      cluster_bytes_(std::size_t{1} << header.cluster_bits),
      top_(read_(header.tables_at, header.tables * kEntryBytes)) {}

// A cluster that zstd has compressed gives nothing here, but has a header of its own.
Bytes Qcow2Stream::read_cluster(std::uint64_t entry) const {
  if ((entry & kCompressed) == 0)
    return (entry & kPlaceMask) == 0 ? Bytes{} : read_(entry & kPlaceMask, cluster_bytes_);
  const std::uint64_t place_bits = 70 - header_.cluster_bits;
  return inflate_raw(read_(entry & ((std::uint64_t{1} << place_bits) - 1), 2 * cluster_bytes_), cluster_bytes_);
}

bool Qcow2Stream::turn_to_next_snapshot() {
  constexpr std::size_t kTablesAt = 8, kIdBytesAt = 12, kNameBytesAt = 14, kExtraBytesAt = 36, kFixedBytes = 40;
  if (header_.snapshots == 0) return false;
  const Bytes entry = read_(header_.snapshots_at, kFixedBytes);
  if (entry.size() < kFixedBytes) return false;
  const std::uint64_t size = kFixedBytes + big_endian(entry, kExtraBytesAt, 4) + big_endian(entry, kIdBytesAt, 2) +
                             big_endian(entry, kNameBytesAt, 2);
  header_.snapshots_at += divide_up(size, kEntryBytes) * kEntryBytes;
  --header_.snapshots;
  const std::uint64_t tables_at = big_endian(entry, 0, 8), tables = big_endian(entry, kTablesAt, 4);
  top_ = tables > kTablesMax ? Bytes{} : read_(tables_at, tables * kEntryBytes);
  top_at_ = 0;
  return true;
}

ByteView Qcow2Stream::next() {
  for (cluster_.clear(); cluster_.empty();) {
    if (table_at_ + header_.entry_bytes <= table_.size()) {
      cluster_ = read_cluster(big_endian(table_, table_at_, kEntryBytes));
      table_at_ += header_.entry_bytes;
    } else if (top_at_ + kEntryBytes <= top_.size()) {
      table_ = read_cluster(big_endian(top_, top_at_, kEntryBytes) & kPlaceMask);
      table_at_ = 0;
      top_at_ += kEntryBytes;
    } else if (!turn_to_next_snapshot()) {
      break;
    }
  }
  return cluster_;
}

}  // namespace kestrel::publish
