// The last publication of each name that was made on this machine, and what became of it.
//
// A publisher that does not know the fleet's newest number, as after its disk was restored, signs a version that every
// peer passes over. Its own peer then fetches the fleet's version and deletes the ledger, so this record stands apart.
#pragma once

#include <optional>

#include "bundle/head.hpp"
#include "disk/file_system.hpp"

namespace kestrel::store {

struct Publication {
  crypto::PublicKey publisher{};
  std::string bundle;
  std::uint64_t number = 0, total_bytes = 0;
  bundle::VersionId id{};
  crypto::Hash content_hash{};
  bool repeated = false;  // the version was there already, so a head that names it may still be the earlier
  bool taken = false;     // by another peer
  bool replaced = false;  // this peer has seen a head that replaces it

  static Publication of(const crypto::PublicKey& publisher, const bundle::SignedHead& head);
  static std::optional<Publication> parse(ByteView record);

  // Whether that head is known to have been signed after this was published: it names this version among its ancestors.
  // Where its ancestry cannot tell the order, it is enough that this version spread first.
  [[nodiscard]] bool is_replaced_by(const bundle::Head& head) const {
    if (head.number <= number) return false;
    return repeated || number <= head.ancestry.unseen_up_to ? taken : head.ancestry.has(id);
  }
  // Given the newest head of its name.
  [[nodiscard]] bool ignored_for(const bundle::SignedHead& newest) const {
    return newest->number >= number && newest->root.hash != content_hash && !replaced && !is_replaced_by(*newest);
  }
};

// All are durable. Only the command that publishes calls the first, and only the peer the others.
Status note_publication(disk::FileSystem& disk, const std::string& state, const Publication& publication);
Status note_taken(disk::FileSystem& disk, const std::string& state, const Publication& publication);
// A head names only so many ancestors.
Status note_replaced(disk::FileSystem& disk, const std::string& state, const Publication& publication);

// Nothing if the record is missing or damaged.
std::optional<Publication> read_publication(disk::FileSystem& disk, const std::string& state,
                                            const std::string& bundle);
// Leaves out what is damaged, or was signed for another fleet.
std::vector<Publication> read_publications(disk::FileSystem& disk, const std::string& state,
                                           const crypto::PublicKey& publisher);
// Deleting this file accepts the fleet's version.
std::string publication_path(const std::string& state, const std::string& bundle);

}  // namespace kestrel::store
