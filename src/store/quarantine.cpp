#include "store/quarantine.hpp"

#include "bundle/names.hpp"
#include "net/trust/records.hpp"
#include "store/installing/former_folder.hpp"
#include "store/installing/switch.hpp"
#include "store/records/leftovers.hpp"
#include "store/records/pointer.hpp"
#include "store/records/versions.hpp"
#include "store/shared/account.hpp"
#include "store/shown_head.hpp"

namespace kestrel::store {
namespace {

// Whether the name shows a tree that a peer has installed, and of which no record says who signed it.
Result<bool> shows_headless_tree(const Context& context, const std::string& name) {
  disk::FileSystem& disk = context.disk;
  const std::string path = disk::join(context.config.out, name);
  const std::optional<Home> home = KESTREL_TRY(records::linked_home(disk, path, name));
  const bool is_real_tree = disk.may_lack_modes(context.config.out) && KESTREL_TRY(records::is_listed(disk, path));
  if ((!home && !is_real_tree) || context.originals.in_the_way(path, false)) return false;
  if (KESTREL_TRY(read_shown_head(disk, context.config, name))) return false;
  const records::Versions versions = KESTREL_TRY(
      records::read_versions_named(disk, context.config.state, name, std::nullopt, records::IfDenied::leave_out));
  for (const auto& [folder, error] : versions.without_ledger) {
    if (error.kind == Error::Kind::io) return tl::unexpected(error);  // it may be its record
  }
  return std::ranges::none_of(versions.ledgers, [&](const Ledger& it) {
    const bool is_installed = it.in_out() || it.switching;
    if (!home || home->adopted) return is_installed && it.path == path;
    return home->is_of(it.head.id()) && (is_installed || it.head.is_trusted());
  });
}

Status hide_if_headless(const Context& context, const std::string& name) {
  if (!KESTREL_TRY(shows_headless_tree(context, name))) return {};
  const std::string path = disk::join(context.config.out, name);
  const Earlier shown{.top = records::shown_top(context.disk, path)};
  // A switch takes the bundle's name from a head. This one is never saved or sent.
  const auto stand_in =
      KESTREL_TRY(bundle::SignedHead::sign({.name = name, .number = 1, .root = {.bytes = 1}}, crypto::Secret{}));
  KESTREL_TRY(Switch(context, stand_in).take_away(shown));
  context.outputs.notify(Remark{fmt::format(
      "a key has been replaced, and nothing on this machine says who signed {}, so programs are no longer shown it. "
      "Its files are kept in {}",
      name, bundle::shown(paths::door(context.config.out, name)))});
  return {};
}

}  // namespace

Status hide_headless_trees(const Shared& shared, Outputs& outputs) {
  const std::string doors = disk::join(shared.config.out, paths::kVersionsFolder);
  if (!KESTREL_TRY(exists(shared.disk, doors))) return {};
  Server server(shared.disk, outputs);
  inspect::Proofs proofs;
  const Context context{shared, outputs, server, proofs};
  Status all;
  for (const disk::Entry& door : KESTREL_TRY(shared.disk.list(doors))) {
    if (!bundle::check_bundle_name(door.name)) continue;
    if (Status hidden = hide_if_headless(context, door.name); !hidden) all = std::move(hidden);
  }
  return all;
}

Time Quarantine::step(Time now, const Ledger& newest, const trust::Records& trust) {
  constexpr Duration kTryAgainAfter = 1s;
  if (now < due_) return due_;
  due_ = kNever;
  for (const auto& version : history_.versions()) {
    const Ledger& ledger = version->ledger();
    if (ledger.head.validity(trust) != trust::Validity::retired) continue;
    const std::string here = paths::installed(context_.config.out, ledger.head);
    std::set<std::string> elsewhere = ledger.left;
    if (!ledger.served_in_place() && !ledger.path.empty()) elsewhere.insert(ledger.path);
    elsewhere.erase(here);
    for (const std::string& place : elsewhere) std::ignore = hide_elsewhere(ledger, place);
    if (!elsewhere.empty()) due_ = now + kTryAgainAfter;  // a drive may be mounted at any moment
    if (!ledger.in_out() || ledger.path != here || history_.recorded_at_name(newest) != &ledger) continue;
    const Status hidden = hide(*version, newest);
    if (!hidden) due_ = now + kTryAgainAfter;
    const std::string problem =
        hidden ? fmt::format("programs are no longer shown it. Its files are kept in {}", bundle::shown(ledger.top()))
               : fmt::format("programs are still shown it for now: {}", hidden.error().message);
    if (problem == ledger.problem) continue;
    context_.outputs.notify(
        Remark{fmt::format("version {} of {} is untrusted, and {}", ledger.head->number, ledger.head->name, problem)});
    Account account(context_, *version);
    account.set_complete(false);
    account.record_problem(problem);
  }
  return due_;
}

Status Quarantine::hide_elsewhere(const Ledger& ledger, const std::string& place) {
  disk::FileSystem& disk = context_.disk;
  if (!KESTREL_TRY(records::has_name(disk, place))) return {};
  std::optional<Home> home = KESTREL_TRY(records::linked_home(disk, place, ledger.head->name));
  if (!home) home = records::read_origin(disk, place).home;
  const bool is_named = home && !home->is_of({});
  if (is_named && !home->is_of(ledger.head.id())) return {};
  const Earlier shown = history_.describe(records::shown_top(disk, place), &ledger);
  if (!is_named && !(shown.index && inspect::bears_stamps(disk, shown.top, shown.index->tree, shown.stamps))) return {};
  if (shown.top == place) KESTREL_TRY(context_.originals.check_way(ledger.head, place, false));
  const FormerFolder former(context_, disk::parent_of(place), KESTREL_TRY(lock_former(disk, place)));
  if (!former.lock) return {};
  KESTREL_TRY(Switch(former.context, ledger.head).take_away(shown));
  context_.outputs.notify(Remark{fmt::format(
      "version {} of {} is untrusted, so {} no longer shows it. Its files are kept in {}", ledger.head->number,
      ledger.head->name, bundle::shown(place), bundle::shown(paths::door(former.config.out, ledger.head->name)))});
  return {};
}

Status Quarantine::hide(SavedVersion& version, const Ledger& newest) {
  const Ledger& ledger = version.ledger();
  KESTREL_TRY(history_.settle_unless_full(newest));
  if (KESTREL_TRY(records::has_name(context_.disk, ledger.path))) {
    const Earlier shown = history_.shown(newest);
    if (!shown.head || shown.head->is_trusted()) return {};  // somebody else has put it there
    if (shown.top == ledger.path) KESTREL_TRY(context_.originals.check_way(ledger.head, ledger.path, false));
    KESTREL_TRY(Switch(context_, ledger.head).take_away(shown));
  }
  if (!ledger.home.empty()) return {};
  // OUT/NAME itself was the tree. A crash may have come between its move and this.
  for (const Home& home : KESTREL_TRY(records::list_homes(context_.disk, context_.config.out, ledger.head->name))) {
    if (home.is_of(ledger.head.id()) && KESTREL_TRY(records::has_files(context_.disk, home)))
      Account(context_, version).set_home(home.name());
  }
  return {};
}

}  // namespace kestrel::store
