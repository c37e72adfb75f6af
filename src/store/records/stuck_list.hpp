// What the other records could not take: the versions that are stuck and why, and the peer's choice of bundles. Its
// file has its blocks beforehand and is written in place, so that even on a full disk `status` and `verify` learn that
// a newer version exists.
#pragma once

#include <map>
#include <mutex>
#include <optional>

#include "bundle/head.hpp"
#include "core/disk/file_system.hpp"

namespace kestrel::records {

// Thread-safe. It does what the disk allows.
class StuckList {
 public:
  static constexpr std::size_t kFileBytes = 64 << 10;

  struct Entry {
    bundle::SignedHead head;
    std::string problem;
  };
  struct Content {
    crypto::PublicKey publisher{};
    std::vector<Entry> entries;
    Bytes choice;  // a Passed with no heads, for as long as that record has another name or other patterns

    // Cuts the problems short, and then leaves out entries, until it fits the file.
    [[nodiscard]] Bytes encode() const;
    // Whether it has no room for another head, and so may have left some out.
    [[nodiscard]] bool is_full() const;
    // Empty if it is malformed.
    static Content parse(ByteView body);
  };

  // From the medium. Empty if the file is missing or damaged.
  static Content read(disk::FileSystem& disk, const std::string& state);

  // For the peer that has claimed the state folder. With no `choice`, the one on record stays.
  StuckList(disk::FileSystem& disk, const std::string& state, const crypto::PublicKey& publisher,
            std::optional<Bytes> choice = std::nullopt);

  [[nodiscard]] std::vector<bundle::SignedHead> heads() const;
  [[nodiscard]] bool is_full() const;
  // Each takes the place of what was listed for this version, and for earlier ones of its name.
  void set(const bundle::SignedHead& head, const std::string& problem);
  void clear(const bundle::SignedHead& head);
  [[nodiscard]] bool has_choice() const;
  // Its own record has taken it.
  void end_choice();
  // Lists versions that have no ledger yet, with no problem.
  void note_heard(std::span<const bundle::SignedHead> heads);
  // Lists a bundle for as long as a call about it hangs, whatever its ledgers take meanwhile. No entry ends that.
  void set_hung(const std::string& name, std::optional<Entry> entry);
  // Fails while a later version than `head` is listed only in memory, because of a fault of the disk.
  Status save_successor_of(const bundle::SignedHead& head);

 private:
  bool erase_up_to(const bundle::SignedHead& head);
  void save() { saved_ = write(); }
  Status write();

  disk::FileSystem& disk_;
  std::string path_;
  mutable std::mutex mutex_;
  Content content_;
  std::map<std::string, Entry> hung_;  // by name
  Status saved_;
};

}  // namespace kestrel::records
