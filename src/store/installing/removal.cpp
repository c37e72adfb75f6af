#include "store/installing/removal.hpp"

#include "store/records/paths.hpp"

namespace kestrel::store {

Removal::Removal(const Context& context, Account& account, History& history, Eviction& eviction,
                 std::shared_ptr<const bundle::Index> empty)
    : context_(context), account_(account), history_(history), eviction_(eviction), empty_(std::move(empty)) {
  context.outputs.notify(Indexed{account.id()});
  context.outputs.notify(only_served(account.id(), *empty_, account.ledger().held));
}

Status Removal::recover() {
  constexpr int kStepsMax = 64;  // a mere look at what is left must not pass for a recovery
  for (int step = 0; step < kStepsMax && KESTREL_TRY(clear_step(now_)) <= now_; ++step) continue;
  return {};
}

void Removal::withdraw_completion() {
  if (std::exchange(complete_, false)) context_.outputs.notify(Lost{account_.id()});
  account_.set_complete(false);
}

// A later time than `now` says that nothing is left.
Result<Time> Removal::clear_step(Time now) {
  const Ledger& ledger = account_.ledger();
  if (!begun_) {
    KESTREL_TRY(history_.settle_unless_full(ledger));
    KESTREL_TRY(history_.drop_unfinished(ledger, true));
    begun_ = true;
  }
  const Time look_at = KESTREL_TRY(eviction_.step(now, ledger));
  if (look_at <= now) return now;
  if (!recorded_) {
    // The path also tells `status` and `verify` where to look.
    account_.set_place(Place::staged, paths::installed(context_.config.out, ledger.head));
    KESTREL_TRY(account_.save());
    recorded_ = true;
  }
  if (KESTREL_TRY(history_.prune_step(now, ledger, empty_, true)) <= now) return now;
  KESTREL_TRY(eviction_.check_nothing_left(ledger));
  return look_at;
}

Result<Time> Removal::step(Time now) {
  now_ = now;
  Result<Time> look_at = clear_step(now);
  if (!look_at) withdraw_completion();
  if (!look_at || *look_at <= now || complete_) return look_at;
  account_.set_complete(true);
  KESTREL_TRY(account_.save());
  complete_ = true;
  context_.outputs.notify(Completed{account_.id()});
  return now;
}

}  // namespace kestrel::store
