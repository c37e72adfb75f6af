// Every change of the name by which programs find a bundle. A file's name is never renamed over: OUT/NAME is exchanged
// where its drive can do that, and elsewhere a pointer changes (see pointer.hpp). Whatever has the name OUT/NAME leaves
// by way of a new home, so that a file which a program has just saved there is kept like any other.
#pragma once

#include "store/installing/wait.hpp"
#include "store/records/pointer.hpp"
#include "store/serving/server.hpp"
#include "store/shared/earlier.hpp"

namespace kestrel::store {

constexpr const char* kVisitorsOut = "fetched";  // its own output folder, in the state folder

class Switch {
 public:
  // `head` is the version that changes it.
  Switch(const Context& context, const bundle::SignedHead& head);

  // Below, `shown` is what OUT/NAME has, as far as the records tell.

  // Makes a real folder a link to itself, which changes the meaning of no path. Does nothing where that cannot be done.
  Status adopt(const Earlier& shown);
  // Does so for an installed tree. On a drive that cannot, it moves the tree to a home, and points programs there.
  Status give_home(const Earlier& shown);
  // Lets programs reach what the drive shows, if they cannot and it `may_be_shown`. No file moves. The pointer of a
  // bundle that `is_kept_up` is left to its switches, unless it lies in another links folder.
  Status mend_link(bool is_kept_up, const std::function<bool()>& may_be_shown);
  // If a switch to `home` has left the name free, gives it back to the tree that had it. `home` has not been shown
  // then.
  Status restore_name(const Home& home);
  // Removes the pointer of a former links folder, and one that leads to a former output folder. Nothing keeps those up.
  Status drop_stale_pointer();
  // Fails with `busy` while OUT/NAME must stay as it is, and so may show() and take_away().
  Status approach(const Earlier& shown, const std::string& arriving);
  void expect(std::optional<std::string> database) { wait_.expect(std::move(database)); }
  // Fails as the last call did, if the same file still holds OUT/NAME. This is quick.
  Status recheck() { return wait_.recheck(); }
  // Durably makes the name lead to the tree in `home`. After a failure the name may have changed all the same, and only
  // another call makes that durable.
  Status show(const Earlier& shown, const Home& home);
  // Durably leaves the name free. It needs no room if that is a link, and then waits for no program.
  Status take_away(const Earlier& shown);

 private:
  enum class Ability : std::uint8_t { none, links, exchanges };  // of the drive

  Status holding_hook(bool installs, const std::function<Status()>& change);
  [[nodiscard]] Status held_by_hook() const;
  [[nodiscard]] Status check_is_own() const;
  Result<Ability> ability();
  Result<Leases> wait(const std::string& arriving, const std::string& way_out = "");
  Result<Home> make_way_out(const Earlier& shown);
  Result<bool> tidy(const Home& way_out);
  Status make_link_in(const Home& way_out, const std::string& text);
  Status replace(const Earlier& shown, const Home& home);
  Status relink_when_quiet(const Home& way_out, const Home& linked, const Home& home);
  Status move_out(const Home& way_out, Leases& leases);
  Status wait_for_quiet(Leases& leases, const std::string& arriving, const std::string& way_out);
  Status show_by_link(const Earlier& shown, const Home& home);
  Status show_by_pointer(const Earlier& shown, const Home& home);
  [[nodiscard]] std::string links_folder(bool has_links) const;
  Result<records::Pointer> pointer_to(const Home& home);
  Status point_at(const Earlier& shown, const Home& home);
  Status point_at_real_tree();
  [[nodiscard]] bool leads_to_real_tree() const;
  Status move_into(const Home& way_out, bool is_link);
  Status move_away(const Earlier& shown);
  [[nodiscard]] Status made_anew() const;

  const Context& context_;
  disk::FileSystem& disk_;
  bundle::SignedHead head_;
  std::string path_;
  Wait wait_;
  std::optional<Ability> ability_;
  bool can_adopt_ = true;
  int relinks_ = 0;  // tried in vain
};

}  // namespace kestrel::store
