// The switch of OUT/NAME from what it was to a staged tree. The two are exchanged whole, so a program that has one of
// the old files open goes on using that file, and loses nothing.
#pragma once

#include "store/account.hpp"
#include "store/gate.hpp"
#include "store/server.hpp"

namespace kestrel::store {

class Installer {
 public:
  Installer(const Context& context, Account& account, Location& location);

  // Comes first. Fails with `busy` while OUT/NAME must stay as it is, and so may install() and undo().
  Status approach();
  // Fails as that did, if the same file still holds OUT/NAME. This is quick.
  Status recheck() { return gate_.recheck(); }
  // An exchange gives the installed tree the staged one's name. This says so beforehand, beside the trees themselves,
  // since the records may not outlast them. The ledger must foretell the switch for as long as the mark is there.
  Status mark_switch();
  // Moves the staged files into place, durably, and updates the location and the ledger's place. After a failure both
  // are still right. If they say installed, the move is not durable, and must be undone before the call is repeated.
  Status install();
  Status undo();
  // While installed: gives what was replaced its lasting name, or removes a repair that was only begun.
  Status settle();
  [[nodiscard]] bool left_stoppers() const { return gate_.left_stoppers(); }

 private:
  Status move_in();
  Status move_out();
  Status move_top(const std::string& to, bool exchange);

  const Context& context_;
  Account& account_;
  Location& location_;
  Gate gate_;
};

// Durably takes the mark away. The tree under the staged name, if there is one, must never have been installed.
Status unmark_switch(const Context& context, const bundle::SignedHead& head);

// Ends a switch, which a crash may have cut short. If the version is installed, what it replaced becomes one of the
// replaced trees. If not, that goes back into place.
Status settle_switch(const Context& context, const Ledger& ledger);

// Makes OUT/NAME one of the replaced trees, with nothing in its place. `successor` is the version that ends it.
// Fails with `busy` while the tree must stay.
Status uninstall(const Context& context, const bundle::SignedHead& successor);

// SQLite opens a log by its path. So a program that has had a database open since before a switch may begin its log
// beside the new file. If that is so at `relative`, this moves the log to the file that it belongs to, and returns
// true.
Result<bool> return_stray_log(const Context& context, const bundle::SignedHead& head, const std::string& relative);

// Fails only if the disk cannot tell.
Result<bool> exists(disk::FileSystem& disk, const std::string& path);

}  // namespace kestrel::store
