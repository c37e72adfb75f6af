// The last publication of each name that was made on this machine, and what became of it.
//
// A publisher that does not know the fleet's newest number, as after its disk was restored, signs a version that every
// peer passes over. Its own peer then fetches the fleet's version and deletes the ledger, so this record stands apart.
#pragma once

#include <optional>

#include "bundle/summary.hpp"
#include "disk/file_system.hpp"

namespace kestrel::store {

struct Publication : bundle::Summary {
  crypto::PublicKey publisher{};
  bool repeated = false;  // the version was there already, so a head that names it may still be the earlier
  bool replaced = false;  // this peer has seen a head that replaces it

  static Publication of(const crypto::PublicKey& publisher, const bundle::SignedHead& head);
  static std::optional<Publication> parse(ByteView record);
  [[nodiscard]] Bytes record() const;

  // Whether that head is proved to have been signed after this was published. Nothing but its ancestors can prove it.
  [[nodiscard]] bool is_replaced_by(const bundle::Head& head) const { return !repeated && head.ancestry.has(id); }
  // Given the newest head of its name.
  [[nodiscard]] bool ignored_for(const bundle::SignedHead& newest) const {
    return newest->number >= number && !has_the_effect_of(*newest) && !replaced && !is_replaced_by(*newest);
  }
};

// Both are durable. Only the command that publishes calls the first, and only the peer the second.
Status note_publication(disk::FileSystem& disk, const std::string& state, const Publication& publication);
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
