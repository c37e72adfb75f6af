#include "store/installing/installer.hpp"

#include "bundle/names.hpp"
#include "bundle/stream.hpp"
#include "store/homes/door.hpp"
#include "store/records/paths.hpp"
#include "store/records/pointer.hpp"

namespace kestrel::store {
namespace {

// Begins a repair that has nothing yet. The version stays the installed one, so the peer goes back to no other, and
// its staging takes what bytes it can from the tree that has its name.
void rebuild(Account& account) {
  const Ledger& ledger = account.ledger();
  if (ledger.home.empty()) account.set_home(records::name_home(ledger.head->number, 0, ledger.head.id(), {}));
  if (ledger.place != Place::installed) return;
  account.discard(ledger.decoded_bytes,
                  fmt::format("{} no longer leads to the files of this version", bundle::shown(ledger.path)));
  account.set_held(Bitmap(ledger.held.size()), 0, 0);
  account.set_complete(false);
  account.set_modified("");
  account.set_place(Place::staged, ledger.path);
  account.set_repair(Repair::staging);
  account.set_stamp(0);
}

}  // namespace

Installer::Installer(const Context& context, Account& account, History& history, Location& location,
                     std::function<bool(std::uint32_t)> is_linked)
    : context_(context),
      account_(account),
      ledger_(account.ledger()),
      history_(history),
      location_(location),
      is_linked_(std::move(is_linked)),
      switch_(context, ledger_.head) {}

Result<const Earlier*> Installer::shown() {
  KESTREL_TRY(history_.settle(ledger_));
  if (!shown_ || shown_->top != records::shown_top(context_.disk, ledger_.path)) shown_ = history_.shown(ledger_);
  return &*shown_;
}

// A database is never shared.
std::optional<std::string> Installer::find_database() const {
  const bundle::Tree& tree = location_.index->tree;
  for (std::uint32_t entry = 1; entry < tree.entries().size(); ++entry) {
    if (tree.entries()[entry].kind != bundle::Entry::Kind::file || is_linked_(entry)) continue;
    const auto file = bundle::open_entry(context_.disk, location_.top, tree, entry, disk::Access::read);
    if (file && disk::is_database(**file, tree.entries()[entry].name)) return tree.path(entry);
  }
  return std::nullopt;
}

void Installer::adopt() {
  std::ignore = switch_.drop_stale_pointer();  // if the watch then misses the name, that is shown anew
  if (is_pending()) std::ignore = switch_.restore_name(ledger_.home_named(ledger_.home));  // or else show() tries
  if (!ledger_.home.empty() || !context_.originals.check_way(ledger_.head, ledger_.path, false)) return;
  if (const auto earlier = shown()) std::ignore = switch_.give_home(**earlier);
  std::ignore = follow_name(context_, account_);
  const std::scoped_lock gate(location_.gate);
  location_.top = ledger_.top();
}

Status Installer::approach() {
  Status free = switch_.approach(*KESTREL_TRY(shown()), location_.top);
  if (ledger_.home.empty()) KESTREL_TRY(follow_name(context_, account_));  // it may have been adopted
  KESTREL_TRY(std::move(free));
  return close_door_for_unlinked(context_, history_, ledger_);
}

bool Installer::shows_another() const {
  const Status own = records::check_shows(context_.disk, context_.config.state, ledger_.path, ledger_.head);
  return !own && own.error().kind == Error::Kind::damaged;
}

Status Installer::foretell() {
  account_.set_arriving(KESTREL_TRY(choose_home(context_, ledger_.head)).name());
  return {};
}

Status Installer::move_to(const std::string& top) {
  const std::scoped_lock gate(location_.gate);
  KESTREL_TRY(context_.disk.rename(location_.top, top));
  location_.top = top;
  return {};
}

Status Installer::place() {
  const Home home = ledger_.home_named(ledger_.arriving);
  KESTREL_TRY(make_home(context_, home, ledger_.head->is_private));
  KESTREL_TRY(move_to(home.top));
  account_.set_placed();
  return sync_place();
}

// A sync that has failed cannot just be repeated: the name must change again. The tree has not been shown yet.
Status Installer::sync_place() {
  const Home home = ledger_.home_named(ledger_.home);
  if (unsynced_ && location_.top == home.top) KESTREL_TRY(move_to(paths::staged(context_.config.out, ledger_.head)));
  if (location_.top != home.top) KESTREL_TRY(move_to(home.top));
  unsynced_ = true;
  KESTREL_TRY(context_.disk.sync_folder(home.folder));
  unsynced_ = false;
  account_.set_arriving("");
  return {};
}

Status Installer::show() {
  if (ledger_.switching) KESTREL_TRY(sync_place());
  const Home home = ledger_.home_named(ledger_.home);
  if (is_pending()) KESTREL_TRY(switch_.restore_name(home));
  const Earlier* real = KESTREL_TRY(shown());
  KESTREL_TRY(switch_.adopt(*real));
  const Earlier* leaving = KESTREL_TRY(shown());
  if (context_.config.database_wait && leaving->top != ledger_.path) switch_.expect(find_database());
  Status switched = switch_.show(*leaving, home);
  switch_.expect(std::nullopt);
  unsynced_ = !switched && records::shown_top(context_.disk, ledger_.path) == location_.top;
  shown_.reset();
  KESTREL_TRY(std::move(switched));
  account_.set_shown(ledger_.home);
  return {};
}

Status Installer::settle() {
  if (ledger_.repair != Repair::linking) return {};
  KESTREL_TRY(history_.settle(ledger_));
  KESTREL_TRY(disk::remove_tree(context_.disk, paths::staged(context_.config.out, ledger_.head)));
  KESTREL_TRY(context_.disk.sync_folder(paths::workshop(context_.config.out)));
  account_.set_repair(Repair::none);
  return {};
}

Status close_door_for_unlinked(const Context& context, History& history, const Ledger& newest) {
  const std::string &name = newest.head->name, path = paths::installed(context.config.out, newest.head);
  const Ledger* last = history.recorded_at_name(newest);
  if (records::shown_top(context.disk, path) != path || (last != nullptr && last->home.empty())) return {};
  if (last != nullptr) return close_door_to_match(context, name, history.describe(last->top(), last));
  std::vector<Home> homes = KESTREL_TRY(records::list_homes(context.disk, context.config.out, name));
  std::erase_if(homes, [&](const Home& it) { return it.adopted || it.name() == newest.arriving; });
  if (homes.empty()) return {};
  const Ledger* record = history.record_of(homes.back(), newest);
  // One that the records know has never had the name, or closed the door when it lost that.
  if (record != nullptr && !history.is_only_noted(*record) && (record->unshown || record->home == homes.back().name()))
    return {};
  return close_door_to_match(context, name, history.describe(homes.back().top, record));
}

Status follow_name(const Context& context, Account& account) {
  const Ledger& ledger = account.ledger();
  if (!ledger.in_out() || ledger.is_pending()) return {};
  const std::optional<Home> linked = KESTREL_TRY(records::linked_home(context.disk, ledger.path, ledger.head->name));
  Status own = records::check_shows(context.disk, context.config.state, ledger.path, ledger.head);
  if (!own && own.error().kind != Error::Kind::damaged) return own;
  if (ledger.home.empty() && own) {  // OUT/NAME itself was the tree, and may have been adopted
    if (linked) account.set_home(linked->name());
    return {};
  }
  const bool is_gone = ledger.home.empty() || !KESTREL_TRY(exists(context.disk, ledger.top()));
  if (linked && own && !linked->is_of({}) &&
      (is_gone || (!linked->adopted && linked->serial > ledger.home_named(ledger.home).serial))) {
    account.set_home(linked->name());
  } else if (is_gone && KESTREL_TRY(records::has_name(context.disk, ledger.path))) {
    const bool may_be_own =
        !linked && own && !records::may_be_earlier_copy(context.disk, context.config.state, ledger.path, ledger);
    may_be_own ? account.set_home("") : rebuild(account);
  }
  return {};
}

}  // namespace kestrel::store
