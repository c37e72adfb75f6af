// Tells by a few of its files whether a tree is a copy of a version, wherever it lies and however it has been edited.
#pragma once

#include "store/ledger.hpp"

namespace kestrel::store {

// Whether a file there has a date that this machine gave to that version's files.
bool bears_stamps(disk::FileSystem& disk, const std::string& top, const Ledger& ledger, const bundle::Index& index);

// By dates or by hashes. With `later_exists`, files that the store has dated otherwise show a later version, whose
// record is lost. With `any_part`, one segment is enough.
bool is_copy_of(disk::FileSystem& disk, const std::string& top, const Ledger& ledger, const bundle::Index& index,
                bool later_exists, bool any_part);

enum class Look : std::uint8_t { brief, thorough };

// False only if it has seen that no file or sampled segment of that version is in its place there. Empty files do not
// count. A brief look may end with no answer.
std::optional<bool> may_have_file_of(disk::FileSystem& disk, const std::string& top, const bundle::Index& index,
                                     Look look);

}  // namespace kestrel::store
