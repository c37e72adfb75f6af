// Virtual disks that need 8 bytes for each 4 KiB block of a test bundle, and that lose nothing.
//
// A block that is written is compared with the stream. If it is a piece of that followed by zeros, only its place and
// length are kept. Any other block is stored whole. So this is lossless compression: it knows nothing of files, and
// cannot put right what was written wrongly.
#pragma once

#include <cstdint>
#include <string>

// Shows the disks as the files 0, 1, ... of a FUSE mount, until that is unmounted. Whole blocks go to sparse files in
// the folder `spill`. Returns whether all went well.
bool serve_thin_disks(const std::string& mount_point, const std::string& spill, std::uint64_t count,
                      std::uint64_t bytes_each);
