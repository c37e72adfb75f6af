#include "store/removal.hpp"

#include "store/installer.hpp"
#include "store/paths.hpp"

namespace kestrel::store {

// Once it has been carried out, whatever takes the name OUT/NAME is the user's own.
Removal::Removal(const Context& context, Account& account, History& history, std::shared_ptr<const bundle::Index> empty)
    : context_(context),
      account_(account),
      history_(history),
      empty_(std::move(empty)),
      phase_(account.ledger().place == Place::staged && account.ledger().complete ? Phase::pruning
                                                                                  : Phase::uninstalling) {
  context.outputs.notify(Indexed{account.id()});
  context.outputs.notify(only_served(account.id(), *empty_, account.ledger().held));
}

Status Removal::uninstall_bundle() {
  const Ledger& ledger = account_.ledger();
  const auto unless_full = [](Status status) {
    return status || status.error().kind == Error::Kind::no_space ? Status{} : std::move(status);
  };
  KESTREL_TRY(unless_full(history_.settle()));
  KESTREL_TRY(history_.drop_unfinished(ledger, nullptr, 0));
  // Files that a seed or another bundle is served from stay where they are.
  const std::string target = paths::installed(context_.config.out, ledger.head);
  if (!context_.originals.in_the_way(target, false)) KESTREL_TRY(uninstall(context_, ledger.head));
  history_.restart_pruning();
  phase_ = Phase::pruning;
  return {};
}

Result<Time> Removal::step(Time now) {
  if (phase_ == Phase::complete) return kNever;
  if (phase_ == Phase::uninstalling) {
    KESTREL_TRY(uninstall_bundle());
    return now;
  }
  // A file that has a writer, or cannot be removed, is pruned later.
  if (history_.prune_step(now, account_.ledger(), empty_, false).value_or(kNever) <= now) return now;
  account_.set_place(Place::staged, "");
  account_.set_complete(true);
  KESTREL_TRY(account_.save());
  phase_ = Phase::complete;
  context_.outputs.notify(Completed{account_.id()});
  return now;
}

}  // namespace kestrel::store
