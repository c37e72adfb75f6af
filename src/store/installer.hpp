// The switch of OUT/NAME from what it was to a staged version.
#pragma once

#include "store/account.hpp"
#include "store/server.hpp"

namespace kestrel::store {

class Installer {
 public:
  Installer(const Context& context, Account& account, Location& location)
      : context_(context), account_(account), location_(location) {}

  // Moves the staged files into place, durably, and updates the location and the ledger's place. What was there is
  // left for settle_switch. After a failure both are still right. If they say installed, the move is not durable, and
  // must be undone before the call is repeated.
  Status install();
  Status undo();

 private:
  const Context& context_;
  Account& account_;
  Location& location_;
};

// Ends a switch, which a crash may have cut short. If the new files are `installed`, what they replaced goes to
// paths::replaced. If not, it goes back into place.
Status settle_switch(const Context& context, const bundle::SignedHead& head, bool installed);

// Fails only if the disk cannot tell.
Result<bool> exists(disk::FileSystem& disk, const std::string& path);

}  // namespace kestrel::store
