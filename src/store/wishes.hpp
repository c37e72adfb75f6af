// What this machine's owner wants of a bundle's access: what was closed, or given to a group or by an access list.
//
// The owner changes that in the installed tree. A record says what the tree was given, so that the changes can be
// told, and remembers them for the times when the tree cannot show them. See docs/formats/state.md.
#pragma once

#include <map>

#include "store/context.hpp"
#include "store/ledger.hpp"
#include "store/permit.hpp"

namespace kestrel::store {

struct AccessRecord {
  std::optional<Heritage> heritage;                            // of the newest tree
  std::optional<std::pair<std::uint64_t, Heritage>> outgoing;  // of the tree that it replaces, by its top's inode
  std::map<std::string, Wish> wishes;                          // only those that ask for something
  bool closes_all = false;  // wishes were lost, and no tree shows them. A mark of its own says so

  // Whether losing it could neither let anybody in nor shut a reader out.
  [[nodiscard]] bool is_plain() const;
  [[nodiscard]] Bytes framed() const;
  // Takes in one record's body, unless it is malformed.
  void parse(ByteView body);
};

class Wishes {
 public:
  Wishes(const Context& context, const std::string& bundle_name);

  struct Found {
    Wish wish;
    bool in_tree = false;  // the installed entry is there, and no other user has put it there
  };
  // For an entry of the bundle. `is_private` says that OUT/NAME is known to hold a private version.
  Result<Found> of(const std::string& relative, bool is_private);
  // Durably remembers all that OUT/NAME shows. If the disk refuses that, the process remembers it until a save works,
  // and leaves a mark. A later process that finds the mark closes whatever is missing, or all of the next tree.
  Status note(bool is_private);
  // The same for the tree that was last installed, if that lies at `top` in a former output folder.
  Status note_former(const std::string& top, bool is_private) &&;
  // Tries such a save.
  void save_refused();
  // Like `note`, and also that the tree at `staged`, which is about to take its place, has been given `now(kind)`.
  Status note_switch(bool is_private, const std::string& staged, Heritage::Kind kind);
  // What the installed tree was given, and what a new one gets. Valid after `of`.
  [[nodiscard]] const Heritage& then() const { return then_; }
  [[nodiscard]] Heritage now(Heritage::Kind kind) const;
  // Another may have changed the record.
  void forget() { loaded_ = false; }

 private:
  using Copies = std::array<disk::Stat, 2>;
  [[nodiscard]] Copies copies() const;
  Status load(bool is_private);
  Result<bool> read(const std::string& path, AccessRecord& record) const;
  // Returns whether the copy beside the tree is whole.
  Result<bool> read_copies(AccessRecord& record) const;
  [[nodiscard]] std::vector<Ledger> ledgers_of_tree() const;
  bool is_installed();
  // Wishes have been lost, and the tree shows only those for what is still in it, and no program has saved over.
  void close_missing();
  void tell_of_closing(const std::string& what);
  // A private tree with no record does not show whether the owner had closed it to others too. These look for a sign.
  Status find_past();
  [[nodiscard]] bool was_open_to_others(const std::string& relative, const disk::Stat& stat) const;
  Status walk();
  Status save();
  void append_to_spare();
  void mark_if_unsaved();
  Result<Found> see(const std::string& relative, const disk::Stat& stat);
  [[nodiscard]] Wish recorded(const std::string& relative) const;

  const Context& context_;
  disk::FileSystem& disk_;
  std::string top_;
  std::string path_, spare_path_;  // beside the tree, unless it is plain, and in the state folder
  std::string mark_path_;
  std::optional<std::uint64_t> top_inode_;
  Heritage then_, now_;
  bool loaded_ = false, unsaved_ = true;
  bool guessed_ = false;  // no record says what the tree was given
  std::optional<bool> is_installed_;
  std::optional<std::string> replaced_top_;
  bool is_first_version_ = false, told_of_closing_ = false;
  AccessRecord record_;
  Copies saved_;  // when they last said the same as `record_`
};

}  // namespace kestrel::store
