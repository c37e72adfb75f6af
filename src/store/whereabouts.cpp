#include "store/whereabouts.hpp"

#include "store/homes/door.hpp"
#include "store/inspect/dates.hpp"
#include "store/installing/renewal.hpp"
#include "store/records/paths.hpp"
#include "store/records/pointer.hpp"

namespace kestrel::store {
namespace {

bool is_about_another_folder(const Context& context, const Ledger& ledger) {
  return !ledger.served_in_place() && !ledger.head->withdrawn && !ledger.path.empty() &&
         ledger.path != paths::installed(context.config.out, ledger.head);
}

bool lies_in(const Context& context, const std::string& out, const Ledger& ledger) {
  disk::FileSystem& disk = context.disk;
  if (ledger.place == Place::staged && disk.stat(paths::staged(out, ledger.head))) return true;
  const std::string top = paths::installed(out, ledger.head);
  for (const std::string& name : {ledger.home, ledger.arriving}) {
    if (const auto home = Home::named(out, ledger.head->name, name); home && disk.stat(home->top)) return true;
  }
  if ((!ledger.in_out() && !ledger.switching) || !records::has_name(disk, top).value_or(false)) return false;
  const auto index = records::read_index(disk, context.config.state, ledger.head);
  return index && inspect::bears_stamps(disk, records::shown_top(disk, top), index->tree, ledger.stamps);
}

// By way of a link or a bind mount.
bool are_one_folder(disk::FileSystem& disk, const std::string& out, const std::string& other) {
  const auto first = disk.stat(paths::workshop(out)), second = disk.stat(paths::workshop(other));
  return first && second && first->device == second->device && first->inode == second->inode;
}

void follow_moves(const Context& context, std::vector<Ledger>& ledgers) {
  const std::string& out = context.config.out;
  for (Ledger& ledger : ledgers) {
    if (!is_about_another_folder(context, ledger) || !lies_in(context, out, ledger)) continue;
    const std::string from = ledger.path, former = disk::parent_of(from);
    if (!are_one_folder(context.disk, out, former) && lies_in(context, former, ledger)) continue;
    ledger.path = paths::installed(out, ledger.head);
    ledger.complete = false;  // a version hands its dates on, so only reading shows which one this is
    if (!ledger.in_out()) continue;
    if (!records::check_shows(context.disk, context.config.state, ledger.path, ledger.head)) ledger.left.insert(from);
    for (Ledger& replaced : ledgers) {
      if ((replaced.in_out() || replaced.unshown) && replaced.path == from && ledger.head.supersedes(replaced.head))
        replaced.path = ledger.path;
    }
  }
}

}  // namespace

Status locate(const Context& context, std::vector<Ledger>& ledgers, records::Unreadable unreadable) {
  const auto in_doubt = [&](const Ledger& it) {
    return it.switching || it.is_pending() || is_about_another_folder(context, it);
  };
  const auto is_staged_here = [&](const Ledger& it) {
    return it.place == Place::staged && it.path == paths::installed(context.config.out, it.head);
  };
  if (std::ranges::any_of(ledgers, is_staged_here))
    remove_if_unused(context.disk, disk::join(context.config.out, paths::kVersionsFolder));
  if (std::ranges::none_of(ledgers, in_doubt)) return {};
  const auto check_out = [&]() -> Status {
    KESTREL_TRY(exists(context.disk, paths::workshop(context.config.out)));
    return {};
  };
  if (Status there = check_out(); !there) {
    // What is published here needs no output folder, and has replaced the versions in doubt.
    const Ledger& newest = *std::ranges::min_element(ledgers, &bundle::SignedHead::supersedes, &Ledger::head);
    // The keeper finds out what has become of the switch of its copy.
    const bool is_copied = !newest.origin.empty() && !newest.in_out() && !is_about_another_folder(context, newest);
    const auto waits = [&](const Ledger& it) { return it.switching && &it != &newest; };
    return (newest.place == Place::published || is_copied) && std::ranges::none_of(ledgers, waits) ? Status{} : there;
  }
  follow_moves(context, ledgers);
  for (auto ledger = ledgers.begin(); ledger != ledgers.end();) {
    Status renewed = renew_switch(context, *ledger);
    Ledger learnt = *ledger;
    const Status known = records::learn_switch(context.disk, context.config.state, learnt);
    if (known) {
      KESTREL_TRY(std::move(renewed));
      *ledger++ = std::move(learnt);
      continue;
    }
    KESTREL_TRY(unreadable == records::Unreadable::fail ? Status(known) : check_out());
    if (is_about_another_folder(context, *ledger)) {  // nothing there is written, so either answer is safe
      ledger->arriving.clear();
      ledger++->switching = false;
      continue;
    }
    context.outputs.notify(Remark{known.error().message + ", so that version is left out"});
    ledger = ledgers.erase(ledger);
  }
  return check_out();  // it may have gone meanwhile
}

}  // namespace kestrel::store
