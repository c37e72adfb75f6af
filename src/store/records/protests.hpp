// A machine that sees a version lose to one whose publisher never knew of it protests, since the loser's signer may be
// off. The protest travels as a bundle::Repeat, and prevents a go until a publisher who has heard it publishes.
#pragma once

#include "bundle/audience.hpp"
#include "bundle/rivalry.hpp"
#include "store/records/publications.hpp"

namespace kestrel::records {

struct Protest {
  Publication loser;
  std::uint32_t replacements = 0;  // of keys, as the winner had them
  bool is_own = false;             // it was published here, so its record objects, and deleting that ends the protest

  static Protest of(const crypto::PublicKey& publisher, const bundle::Rivalry& rivalry);

  // Both take the standing heads of its name, newest first, and the repeats of that name.
  [[nodiscard]] bool prevents_go(std::span<const bundle::SignedHead> standing,
                                 std::span<const bundle::Repeat> repeats) const;
  // Whether it never will again.
  [[nodiscard]] bool is_settled(std::span<const bundle::SignedHead> standing,
                                std::span<const bundle::Repeat> repeats) const;
  // For people, with the way out.
  [[nodiscard]] std::string complaint() const;
  bool operator==(const Protest&) const = default;
};

// Unless there is one for that version already.
void add_protest(std::vector<Protest>& protests, Protest protest);
std::vector<Protest> read_protests(disk::FileSystem& disk, const std::string& state);
// Those for withdrawals that still stand against this head.
std::vector<Protest> read_lost_withdrawals(disk::FileSystem& disk, const std::string& state,
                                           const bundle::SignedHead& head);
// Durable. For whoever has claimed the state folder.
Status save_protests(disk::FileSystem& disk, const std::string& state, std::span<const Protest> protests);
// Likewise, against heads that are about to be recorded.
Status note_protests(disk::FileSystem& disk, const std::string& state, const crypto::PublicKey& publisher,
                     std::span<const bundle::SignedHead> heads);

// What a running peer is told of the records of publications.
struct PublicationRecords {
  std::vector<Publication> own;
  std::vector<bundle::Repeat> heard;  // before it started, or made by Publication::joining()
  std::vector<Protest> protests;      // from before it started
};

}  // namespace kestrel::records
