// The last publication of each name that was made on this machine, and whether any other peer took it.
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
  std::uint64_t number = 0;
  bundle::VersionId id{};
  crypto::Hash content_hash{};
  bool taken = false;

  static std::optional<Publication> parse(ByteView record);
  // Whether it was ignored, given the number of its name's newest version, and whether that has the same files. One
  // that was taken, and then followed by a higher number, has simply been replaced.
  [[nodiscard]] bool ignored_for(std::uint64_t newest_number, bool same_files) const {
    return !same_files && (newest_number == number || (newest_number > number && !taken));
  }
  [[nodiscard]] bool ignored_for(const bundle::Head& newest) const {
    return ignored_for(newest.number, newest.root.hash == content_hash);
  }
};

// Both are durable. Only the command that publishes calls the first, and only the peer the second.
Status note_publication(disk::FileSystem& disk, const std::string& state, const crypto::PublicKey& publisher,
                        const bundle::SignedHead& head);
Status note_taken(disk::FileSystem& disk, const std::string& state, const Publication& publication);

// Nothing if the record is missing or damaged.
std::optional<Publication> read_publication(disk::FileSystem& disk, const std::string& state,
                                            const std::string& bundle);
// Leaves out what is damaged, or was signed for another fleet.
std::vector<Publication> read_publications(disk::FileSystem& disk, const std::string& state,
                                           const crypto::PublicKey& publisher);
// Deleting this file accepts the fleet's version.
std::string publication_path(const std::string& state, const std::string& bundle);

}  // namespace kestrel::store
