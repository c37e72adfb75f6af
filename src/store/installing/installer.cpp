#include "store/installing/installer.hpp"

#include "records/paths.hpp"

namespace kestrel::store {

Installer::Installer(const Context& context, Account& account, History& history, Location& location)
    : context_(context),
      account_(account),
      ledger_(account.ledger()),
      history_(history),
      location_(location),
      switch_(context, ledger_.head) {}

Result<const Earlier*> Installer::shown() {
  KESTREL_TRY(history_.settle(ledger_));
  if (!shown_ || shown_->top != records::shown_top(context_.disk, ledger_.path)) shown_ = history_.shown(ledger_);
  return &*shown_;
}

void Installer::adopt() {
  if (!ledger_.home.empty() || !context_.originals.check_way(ledger_.head, ledger_.path, false)) return;
  if (const auto earlier = shown()) std::ignore = switch_.adopt(**earlier);
  std::ignore = follow_name(context_, account_);
  const std::scoped_lock gate(location_.gate);
  location_.top = ledger_.top();
}

Status Installer::approach() {
  Status free = switch_.approach(*KESTREL_TRY(shown()), location_.top);
  if (ledger_.home.empty()) KESTREL_TRY(follow_name(context_, account_));  // it may have been adopted
  return free;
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
  const Earlier* real = KESTREL_TRY(shown());
  KESTREL_TRY(switch_.adopt(*real));
  const Home home = ledger_.home_named(ledger_.home);
  Status switched = switch_.show(*KESTREL_TRY(shown()), home, location_);
  unsynced_ = !switched && records::shown_top(context_.disk, ledger_.path) == location_.top;
  shown_.reset();
  KESTREL_TRY(std::move(switched));
  account_.set_shown(location_.top == ledger_.path ? "" : ledger_.home);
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

Status follow_name(const Context& context, Account& account) {
  const Ledger& ledger = account.ledger();
  if (!ledger.in_out() || ledger.is_pending()) return {};
  const std::optional<Home> linked = KESTREL_TRY(records::linked_home(context.disk, ledger.path, ledger.head->name));
  const bool is_gone = ledger.home.empty() || !KESTREL_TRY(exists(context.disk, ledger.top()));
  if (linked && (is_gone || (!linked->adopted && linked->serial > ledger.home_named(ledger.home).serial))) {
    account.set_home(linked->name());
  } else if (is_gone && KESTREL_TRY(exists(context.disk, ledger.path))) {
    account.set_home("");
  }
  return {};
}

}  // namespace kestrel::store
