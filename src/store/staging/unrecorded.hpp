// A staged tree may have segments that its ledger lacks, since that may have been lost or set back.
#pragma once

#include "bundle/index.hpp"
#include "core/base/bitmap.hpp"
#include "core/disk/file_system.hpp"

namespace kestrel::store {

// All the segments that are not `held`, if a few of them show that they are worth reading. Otherwise none.
std::vector<std::uint32_t> list_possibly_unrecorded(disk::FileSystem& disk, const std::string& top,
                                                    const bundle::Index& index, const Bitmap& held);

}  // namespace kestrel::store
