// A version's index pages on the disk.
#pragma once

#include <set>

#include "core/code/packet.hpp"
#include "store/records/ledger.hpp"

namespace kestrel::records {

struct StoredPages {
  bundle::Pages pages;
  bool sound = false;  // the file is there, and has no damage
};

Result<StoredPages> read_pages(disk::FileSystem& disk, const std::string& state, const bundle::VersionId& version);

// Replaces the file, durably. A published version's pages are written many times over, as no other peer may have them.
Status save_pages(disk::FileSystem& disk, SavedVersion& version, const bundle::Pages& pages);

// With no packets, it cancels the page's earlier records.
struct PagePackets {
  bundle::BlobRef page;
  std::vector<code::Packet> packets;

  static std::optional<PagePackets> parse(ByteView body);
};
using PacketsOfPages = std::map<bundle::BlobRef, std::vector<code::Packet>>;

// What has come of an index that is still arriving, and of an update's lists of chunks. It counts for no progress, and
// its loss costs only its fetch, so the disk's failures are ignored.
class ArrivingPages {
 public:
  ArrivingPages(disk::FileSystem& disk, const SavedVersion& version) : disk_(disk), version_(version) {}

  void add_page(ByteView page);
  void add_packets(const bundle::BlobRef& page, std::span<const code::Packet> packets);
  [[nodiscard]] PacketsOfPages read_packets() const;
  void add_list(ByteView list);
  [[nodiscard]] bundle::Pages read_lists() const;
  void remove_lists();
  [[nodiscard]] bool unsynced() const { return !unsynced_.empty(); }
  void sync();

 private:
  Status append(const std::string& path, Records::Kind kind, ByteView body);

  disk::FileSystem& disk_;
  const SavedVersion& version_;
  std::set<std::string> unsynced_;
};

}  // namespace kestrel::records
