#include "store/quarantine.hpp"

#include "bundle/forebears.hpp"
#include "bundle/names.hpp"
#include "records/leftovers.hpp"
#include "store/installing/switch.hpp"
#include "store/shared/account.hpp"
#include "trust/records.hpp"

namespace kestrel::store {

Time Quarantine::step(Time now, const Ledger& newest, const trust::Records& trust) {
  constexpr Duration kTryAgainAfter = 1s;
  if (now < due_) return due_;
  due_ = kNever;
  for (const auto& version : history_.versions()) {
    const Ledger& ledger = version->ledger();
    if (!ledger.in_out() || ledger.head.validity(trust) != trust::Validity::retired) continue;
    if (ledger.path != paths::installed(context_.config.out, ledger.head)) continue;
    if (history_.recorded_at_name(newest) != &ledger || bundle::is_forebear(ledger.head, trust)) continue;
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

Status Quarantine::hide(SavedVersion& version, const Ledger& newest) {
  const Ledger& ledger = version.ledger();
  KESTREL_TRY(history_.settle_unless_full(newest));
  if (KESTREL_TRY(exists(context_.disk, ledger.path))) {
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
