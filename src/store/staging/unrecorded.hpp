// A staged tree may have bytes that its ledger lacks. That may have been lost or set back, or a correction may have
// taken a part of a segment.
#pragma once

#include "bundle/index.hpp"
#include "core/base/bitmap.hpp"
#include "core/disk/file_system.hpp"

namespace kestrel::store {

// All the segments that are not `held`, if a few of them show that they are worth reading. Otherwise none.
std::vector<std::uint32_t> list_possibly_unrecorded(disk::FileSystem& disk, const std::string& top,
                                                    const bundle::Index& index, const Bitmap& held);

// The segments that are not `held`, and of which the tree's own files have anything.
Bitmap find_remnants(disk::FileSystem& disk, const std::string& top, const bundle::Index& index, const Bitmap& held);

}  // namespace kestrel::store
