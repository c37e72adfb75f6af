// A bundle's door is the one folder that all its trees lie behind. Its owner closes that, and the peer never opens it.
#pragma once

#include "store/context.hpp"
#include "store/earlier.hpp"

namespace kestrel::store {

// Durably, unless it is there.
Status make_door(const Context& context, const std::string& bundle_name);
// Makes a home's folder. Fails with `exists` if that is there. The caller syncs.
Status make_behind_door(const Context& context, const std::string& folder, bool is_private);
// Comes before `tree`, which OUT/NAME shows, is replaced or withdrawn. Durably shuts out whoever has been shut out of it.
Status close_door_to_match(const Context& context, const std::string& bundle_name, const Earlier& tree);

}  // namespace kestrel::store
