// Packed blobs, kept as they arrived, by a peer whose zstd is not the publisher's and may not give the same bytes.
// A broadcaster keeps them too, so that it need not pack them anew in every round.
// They are never synced: a blob that is lost or damaged fails its hash, and is not served.
#pragma once

#include "bundle/index.hpp"
#include "disk/file_system.hpp"

namespace kestrel::store {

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
