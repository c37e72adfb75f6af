// Gets a staged file off blocks that do not keep what is written to them.
//
// Writing the same bytes again lands on the same blocks. So the file is copied, and the old one keeps the bad blocks
// in OUT/.kestrel/bad, where the file system cannot hand them out again.
#pragma once

#include "core/base/bitmap.hpp"
#include "store/serving/server.hpp"
#include "store/shared/context.hpp"

namespace kestrel::store {

// Durably replaces the file of `bad` by a copy that has only its `held` segments. All that was written to it must have
// been synced. The copy is unchecked, but it is a new file, so a Proof takes nothing about it on trust.
Status move_off_bad_blocks(const Context& context, const bundle::Head& head, Location& location,
                           const bundle::Slice& bad, const Bitmap& held);
// Those blocks still have a version's bytes. This frees the ones of the bundle's withdrawn numbers, and any that an
// earlier release kept, which did not say whose they were.
Status release_bad_blocks(const Context& context, const std::string& bundle_name,
                          const std::function<bool(std::uint64_t)>& is_withdrawn);

}  // namespace kestrel::store
