// The switch of OUT/NAME from what it was to a staged version.
#pragma once

#include "store/context.hpp"
#include "store/server.hpp"

namespace kestrel::store {

// Moves the staged files into place, durably, and updates `location`. What was there is left for settle_switch. After a
// failure the location is still right. If that is OUT/NAME, the move is not durable, and must be undone before the call
// is repeated.
Status switch_to(const Context& context, const bundle::SignedHead& head, Location& location);
Status undo_switch(const Context& context, const bundle::SignedHead& head, Location& location);

// Ends a switch, which a crash may have cut short. If the new files are `installed`, what they replaced goes to
// paths::replaced. If not, it goes back into place.
Status settle_switch(const Context& context, const bundle::SignedHead& head, bool installed);

// Fails only if the disk cannot tell.
Result<bool> exists(disk::FileSystem& disk, const std::string& path);

}  // namespace kestrel::store
