// The saved packets of one version's unfinished segments. Only their places are kept in memory.
#pragma once

#include <map>
#include <set>

#include "bundle/index.hpp"
#include "core/base/bitmap.hpp"
#include "core/code/packet.hpp"
#include "store/records/records.hpp"

namespace kestrel::records {

// With no packets, it cancels the segment's earlier records.
struct PacketRecord {
  std::uint32_t segment = 0;
  std::vector<code::Packet> packets;
  bundle::Form form;

  static std::optional<PacketRecord> parse(ByteView body);
  static Bytes encode(std::uint32_t segment, std::span<const code::Packet> packets, bundle::Form form);
};

// The most packets in one record, and so the most that one flipped byte can cost.
constexpr std::size_t kRecordPacketsMax = 16;
void write_packets(Writer& out, std::span<const code::Packet> packets);
std::vector<code::Packet> read_packets(Reader& in);

class PacketLog {
 public:
  // Where a record lies.
  struct Extent {
    std::uint64_t offset;
    std::uint32_t bytes;
    std::uint32_t payload_bytes;
    std::uint32_t digest;  // of its packets, which is the same in any version's log
    bundle::Form form;
  };
  struct Entry {
    std::uint32_t segment;
    Extent extent;
  };

  PacketLog(disk::FileSystem& disk, const std::string& folder, const bundle::VersionId& version,
            const bundle::Index& index);

  // For a version that is not being fetched.
  static Status remove(disk::FileSystem& disk, const std::string& folder);
  static std::uint64_t size_in(disk::FileSystem& disk, const std::string& folder);

  // Reads what an earlier process left, but for the packets of `finished` segments.
  Status load(const Bitmap& finished);

  // Packets of the segment's other forms stop counting.
  Status append(std::uint32_t segment, std::span<const code::Packet> packets, bundle::Form form);
  // Stops counting a segment's packets, and returns the bytes that they counted for. They stay in the file until
  // bury().
  std::uint64_t discard(std::uint32_t segment);
  // Marks a segment's packets in the file as dead, if they no longer count.
  Status bury(std::uint32_t segment);
  // Leaves out any that have been damaged since.
  Result<PacketRecord> read(std::uint32_t segment);

  [[nodiscard]] Bitmap segments() const;
  // That of the segment's packets, if it has any.
  [[nodiscard]] std::optional<bundle::Form> form_of(std::uint32_t segment) const;
  // Whether its packets are as long as its blob, so that it may be decodable.
  [[nodiscard]] bool has_enough(std::uint32_t segment) const;
  // Of the segments that have packets: the length of their blobs, and of their records.
  struct Size {
    std::uint64_t blob_bytes = 0, record_bytes = 0;
    std::uint64_t movable_bytes = 0;  // of those records, the ones whose room close_gaps can free
  };
  [[nodiscard]] Size size() const;
  // What the packets of all but `finished` segments count for. No segment's count passes its length.
  [[nodiscard]] std::uint64_t saved_bytes(const Bitmap& finished) const;

  // Makes all changes so far durable.
  Status sync();
  // A sync of its whole file system has failed, so the next one writes all again.
  void distrust() { needs_rewrite_ |= file_ != nullptr; }
  // Forgets the packets of segments that are durably recorded as finished, and frees their space when that pays.
  Status compact(const Bitmap& finished);

  // The records that count, in the order of the file.
  [[nodiscard]] std::vector<Entry> entries() const;
  // By segment, the sorted digests of the packets that were here before another log's first one came.
  using Digests = std::map<std::uint32_t, std::vector<std::size_t>>;
  // Appends the packets of a record of another version's log, but for those that are here already. That segment must
  // have the same blob. `had` begins empty for each such log.
  Status copy(PacketLog& from, const Extent& extent, std::uint32_t segment, Digests& had);
  [[nodiscard]] std::uint64_t file_bytes() const { return file_ ? file_bytes_ : 0; }
  // Makes holes of the records that no longer count, which needs no room.
  Status free_dead();
  // Frees those records on a disk with no holes. With no room for a copy, it moves the last records into their places.
  Status close_gaps();
  // Of file_bytes, all but those holes.
  [[nodiscard]] std::uint64_t taken_bytes() const;
  // Frees the room of the last records, once another log has them. It needs none itself.
  Status cut(std::uint64_t size);

 private:
  using Extents = std::map<std::uint32_t, std::vector<Extent>>;
  using Runs = std::map<std::uint64_t, std::uint64_t>;  // to their ends

  Result<Extent> write(std::uint32_t segment, std::span<const code::Packet> packets, bundle::Form form);
  void add(std::uint32_t segment, const Extent& extent);
  // Empty if it is damaged.
  Result<Bytes> read_record(const Extent& extent);
  [[nodiscard]] std::uint64_t counted(std::uint32_t segment, const std::vector<Extent>& extents) const;
  [[nodiscard]] bool has_room_for_copy() const;
  // The whole blocks that hold nothing of use.
  [[nodiscard]] Runs dead_runs() const;
  Status copy_live();
  Status rewrite();
  Status rewrite_in_place(std::uint64_t from);
  void vouch();

  disk::FileSystem& disk_;
  const bundle::Index& index_;
  std::string path_;
  Records records_;
  std::unique_ptr<disk::File> file_;
  std::uint64_t file_bytes_ = 0;
  std::uint64_t vouched_bytes_ = 0;  // that an earlier process has made durable, until the first sync
  Extents extents_;
  Runs burials_;  // the records that cancel others, which a power cut may bring back out of a hole
  Runs holes_;
  std::uint64_t ordered_bytes_ = 0;    // up to the last record that cancels others. No record may move into those
  std::set<std::uint32_t> forgotten_;  // finished or discarded segments whose records are still in the file
  bool unsynced_ = false;
  bool needs_rewrite_ = false;    // no sync of this file can be trusted to keep it as it reads now
  bool may_be_nameless_ = false;  // the open file, after a rewrite that failed at its end
};

}  // namespace kestrel::records
