// What the peer was last told to install, and the heads that it only passes on. See docs/internals/formats/state.md.
#pragma once

#include "bundle/audience.hpp"
#include "core/disk/file_system.hpp"

namespace kestrel::records {

struct Passed {
  crypto::PublicKey publisher{};
  std::string machine;            // its name
  std::vector<std::string> only;  // its patterns
  std::vector<bundle::SignedHead> heads;
  // Standing heads that `import` has read and made no ledger for. The peer hears them when it next starts.
  std::vector<bundle::SignedHead> missed;    // meant for this machine, which could not use the files
  std::vector<bundle::SignedHead> unwanted;  // by that import, whose name and patterns need not be those above

  // Of all three kinds, in order of name.
  [[nodiscard]] std::vector<bundle::SignedHead> all() const;

  // Empty if it is missing or damaged. With `publisher`, it has no heads that another has signed. All are trusted.
  static Passed read(disk::FileSystem& disk, const std::string& state,
                     const std::optional<crypto::PublicKey>& publisher);
  // The same, but with no regard to a later name or patterns that only the StuckList could take.
  static Passed read_saved(disk::FileSystem& disk, const std::string& state,
                           const std::optional<crypto::PublicKey>& publisher);
  // For StuckList, which takes this name and these patterns even on a full disk. Empty if the record has them.
  [[nodiscard]] Bytes unsaved_choice(disk::FileSystem& disk, const std::string& state) const;
  // Empty if it is malformed.
  static Passed parse(ByteView body);
  [[nodiscard]] Bytes encode() const;
  // Durable. For the peer that has claimed the state folder.
  Status save(disk::FileSystem& disk, const std::string& state) const;
};

// Those that are passed on or stuck, and so may have no ledger. They are weighed.
std::vector<bundle::SignedHead> read_unrecorded_heads(disk::FileSystem& disk, const std::string& state,
                                                      const crypto::PublicKey& publisher);
// All that the state folder knows, with a ledger or without. They are weighed.
std::vector<bundle::SignedHead> read_known_heads(disk::FileSystem& disk, const std::string& state,
                                                 const crypto::PublicKey& publisher);
bundle::StandingHeads read_standing_heads(disk::FileSystem& disk, const std::string& state,
                                          const crypto::PublicKey& publisher);

}  // namespace kestrel::records
