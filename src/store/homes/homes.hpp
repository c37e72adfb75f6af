// Makes and removes homes. See records/home.hpp.
#pragma once

#include "store/shared/context.hpp"

namespace kestrel::store {

// Of notes about a home: whom its tree has been closed to, by which entries, and which have been saved over.
constexpr std::string_view kClosedMemoSuffix = ".closed", kClosersMemoSuffix = ".closers", kSavedMemoSuffix = ".saved";

// A name for a new tree of this version. Nothing is made but the door.
Result<Home> choose_home(const Context& context, const bundle::SignedHead& head);
// Durably makes it, unless it is there.
Status make_home(const Context& context, const Home& home, bool is_private);
// Durably makes an empty home for what has had the name OUT/NAME. `head` is the version that it holds, or null.
Result<Home> make_adoptive_home(const Context& context, const std::string& bundle_name, const bundle::SignedHead* head);
// Removes a home that holds nothing, or only a link that OUT/NAME had or was to have. Returns whether it has gone.
Result<bool> remove_if_vacant(disk::FileSystem& disk, const Home& home);

// Moves something that a user has put in a staged tree to a home of its own. `relative` is its path in that tree.
Status keep_stranger(const Context& context, const std::string& bundle_name, const std::string& path,
                     const std::string& relative);

}  // namespace kestrel::store
