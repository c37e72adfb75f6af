#include "store/removal.hpp"

#include "store/installer.hpp"
#include "store/paths.hpp"
#include "store/wishes.hpp"

namespace kestrel::store {

namespace {

// Any problem ends `complete`, but the path stays. An earlier release left that empty.
bool has_been_carried_out(const Ledger& ledger) {
  return ledger.place == Place::staged && (ledger.complete || !ledger.path.empty());
}

}  // namespace

// Once it has been carried out, the name OUT/NAME alone is no reason to remove anything.
Removal::Removal(const Context& context, Account& account, History& history, Eviction& eviction,
                 std::shared_ptr<const bundle::Index> empty)
    : context_(context),
      account_(account),
      history_(history),
      eviction_(eviction),
      empty_(std::move(empty)),
      phase_(has_been_carried_out(account.ledger()) ? Phase::pruning : Phase::uninstalling) {
  if (phase_ == Phase::pruning) note_carried_out();
  context.outputs.notify(Indexed{account.id()});
  context.outputs.notify(only_served(account.id(), *empty_, account.ledger().held));
}

// The path also tells `status` where to look for what was set aside.
void Removal::note_carried_out() {
  account_.set_place(Place::staged, paths::installed(context_.config.out, account_.ledger().head));
}

Status Removal::uninstall_bundle() {
  const Ledger& ledger = account_.ledger();
  KESTREL_TRY(history_.settle_unless_full());
  KESTREL_TRY(history_.drop_unfinished(ledger, nullptr, 0));
  const std::string target = paths::installed(context_.config.out, ledger.head);
  const bool listed = KESTREL_TRY(is_listed(context_.disk, target));
  const bool is_twin = !listed && KESTREL_TRY(exists(context_.disk, target));
  // It may be of a version that this machine has never heard of.
  if (listed && std::ranges::count(context_.config.seed_from, target) > 0) return tl::unexpected(cannot_remove(target));
  if (!is_twin && context_.originals.check_way(ledger.head, target, false)) {
    // A full disk must not hold it up.
    if (const auto old = history_.earlier(ledger))
      std::ignore = Wishes(context_, ledger.head->name).note(old->is_private);
    KESTREL_TRY(uninstall(context_, ledger.head));
  }
  history_.restart_pruning();
  phase_ = Phase::pruning;
  return {};
}

Status Removal::recover() {
  if (phase_ == Phase::uninstalling) return uninstall_bundle();
  KESTREL_TRY(eviction_.step(now_, account_.ledger()));
  return {};
}

void Removal::withdraw_completion() {
  if (phase_ == Phase::complete) context_.outputs.notify(Lost{account_.id()});
  phase_ = std::min(phase_, Phase::pruning);
  account_.set_complete(false);
}

Result<Time> Removal::step(Time now) {
  now_ = now;
  if (phase_ == Phase::uninstalling) {
    KESTREL_TRY(uninstall_bundle());
    return now;
  }
  Result<Time> look_at = eviction_.step(now, account_.ledger());
  if (!look_at) withdraw_completion();
  if (!look_at || *look_at <= now || phase_ == Phase::complete) return look_at;
  // A file that has a writer, or cannot be removed, is pruned later.
  if (history_.prune_step(now, account_.ledger(), empty_, false).value_or(kNever) <= now) return now;
  note_carried_out();
  account_.set_complete(true);
  KESTREL_TRY(account_.save());
  phase_ = Phase::complete;
  context_.outputs.notify(Completed{account_.id()});
  return now;
}

}  // namespace kestrel::store
