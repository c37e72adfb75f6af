// Packed blobs, kept as they arrived, by a peer whose zstd is not the publisher's and may not give the same bytes.
// A broadcaster keeps them too, so that it need not pack them anew in every round.
// They are never synced: a blob that is lost or damaged fails its hash, and is not served.
#pragma once

#include "bundle/index.hpp"
#include "store/shared/room.hpp"

namespace kestrel::store {

struct Location;

// Empties a shelf, for the rest of the run, once a version needs its room.
class SpareShelf {
 public:
  SpareShelf(disk::FileSystem& disk, Room& room, const std::string& bundle) : disk_(disk), spare_(room, bundle) {}

  // Every few seconds.
  void review(Location& location);

 private:
  disk::FileSystem& disk_;
  Room::Spare spare_;
  disk::Stat measured_;  // its folder
};

void put_on_shelf(disk::FileSystem& disk, const std::string& shelf, std::uint32_t segment, ByteView blob);
// It has passed its hash, or is null.
SharedBytes take_from_shelf(disk::FileSystem& disk, const std::string& shelf, const bundle::Index& index,
                            std::uint32_t segment);

// Does nothing if this program can make `blob` again from `plain`. After a failure it is served as plain bytes.
void shelve(disk::FileSystem& disk, const std::string& shelf, const bundle::Index& index, std::uint32_t segment,
            const SharedBytes& plain, ByteView blob);

// A segment's blob, made from its checked plain bytes or taken from the shelf. It has passed its hash, or is null.
SharedBytes blob_to_serve(disk::FileSystem& disk, const std::string& shelf, const bundle::Index& index,
                          std::uint32_t segment, const SharedBytes& plain);

}  // namespace kestrel::store
