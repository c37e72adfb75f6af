#include "store/download.hpp"

#include <numeric>

#include "bundle/names.hpp"
#include "store/paths.hpp"

namespace kestrel::store {

Download::Download(const Context& context, Account& account, std::shared_ptr<Location> location,
                   std::vector<bundle::LocalCopy> copies)
    : context_(context),
      account_(account),
      ledger_(account.ledger()),
      location_(std::move(location)),
      scrubber_(context.disk, *location_),
      stager_(context, account, *location_, scrubber_, std::move(copies)),
      installer_(context, account, *location_) {}

void Download::withdraw_completion() {
  if (phase_ == Phase::complete) {
    context_.outputs.notify(Lost{account_.id()});
    phase_ = Phase::verifying;
  }
  account_.set_complete(false);
}

Result<Time> Download::advance(Time now) {
  if (phase_ == Phase::planning) {
    if (KESTREL_TRY(stager_.plan_step())) phase_ = Phase::preparing;
    return now;
  }
  if (phase_ == Phase::preparing) {
    KESTREL_TRY(prepare());
    return now;
  }
  if (phase_ != Phase::complete && stager_.whole()) {
    KESTREL_TRY(finish());
    return now;
  }
  Time next = KESTREL_TRY(stager_.commit_step(now));
  const auto take_turn = [&](const auto& task) -> Status {
    if (next <= now) return {};
    const Result<Time> due = task();
    if (!due) withdraw_completion();  // it may have found a fault that it cannot mend, such as in a read-only folder
    next = std::min(next, KESTREL_TRY(Result<Time>(due)));
    return {};
  };
  KESTREL_TRY(take_turn([&] { return stager_.copy_local(now); }));
  KESTREL_TRY(take_turn([&] { return watch(now); }));
  KESTREL_TRY(take_turn([&] { return stager_.check_suspect(now); }));
  KESTREL_TRY(take_turn([&] { return completed() ? scrubber_.scrub(now) : kNever; }));
  return next;
}

Status Download::prepare() {
  KESTREL_TRY(stager_.prepare());
  if (phase_ == Phase::preparing) phase_ = ledger_.place == Place::staged ? Phase::staging : Phase::verifying;
  return {};
}

Status Download::recover() {
  if (phase_ == Phase::planning) return {};
  KESTREL_TRY(follow_removal());
  if (phase_ == Phase::installing) KESTREL_TRY(undo_install());
  KESTREL_TRY(commit());
  KESTREL_TRY(prepare());
  while (!KESTREL_TRY(stager_.files().survey_step())) continue;
  return {};
}

Result<Time> Download::watch(Time now) {
  // More findings would only put the suspects' checks off.
  if (scrubber_.surveyed_once() && scrubber_.proof().has_suspects()) return kNever;
  if (now < scrubber_.survey_at()) return scrubber_.survey_at();
  TreeWriter& files = stager_.files();
  if (!files.survey().under_way()) KESTREL_TRY(follow_removal());
  if (KESTREL_TRY(files.survey_step())) scrubber_.end_survey(now + files.survey().pause());
  return now;
}

Status Download::follow_removal() {
  if (ledger_.place != Place::installed || KESTREL_TRY(exists(context_.disk, location_->top))) return {};
  KESTREL_TRY(settle_switch(context_, ledger_.head, true));
  std::vector<std::uint32_t> all(held().size());
  std::iota(all.begin(), all.end(), 0);
  stager_.lose(all, fmt::format("{} has been removed", bundle::shown(location_->top)));
  std::unique_lock gate(location_->gate);
  location_->top = paths::staged(context_.config.out, ledger_.head);
  gate.unlock();
  account_.set_place(Place::staged, ledger_.path);
  account_.set_top_inode(0);
  account_.set_complete(false);
  phase_ = Phase::preparing;
  stager_.mark_unsaved();
  return stager_.files().prepare();
}

// ---- The end ----

Status Download::finish() {
  KESTREL_TRY(follow_removal());
  if (ledger_.place == Place::staged) KESTREL_TRY(stager_.files().prepare());
  // The commit below must not tell `status` of a copy that is about to fail the last look again.
  if (ledger_.place == Place::installed && !ledger_.complete) KESTREL_TRY(last_look());
  // This commit also tells a restart that an install may follow. Any later one that is still staged says otherwise.
  stager_.mark_unsaved();
  account_.set_complete(held().all());
  const Status committed = commit();
  if (ledger_.place == Place::staged) account_.set_complete(false);
  KESTREL_TRY(committed);

  // Nothing slow may come between this last look and the switch.
  KESTREL_TRY(last_look());
  if (stager_.files().dirty() || !stager_.whole()) return {};
  if (ledger_.place == Place::staged) KESTREL_TRY(install());
  if (!stager_.whole()) return {};

  phase_ = Phase::complete;
  account_.set_complete(true);
  context_.outputs.notify(Completed{account_.id(), location_->top});
  stager_.stop_reusing();
  return commit();
}

Status Download::last_look() {
  Status surveyed = stager_.files().survey_run();
  if (!surveyed) withdraw_completion();
  return surveyed;
}

Status Download::install() {
  Status switched = installer_.install();
  stager_.files().follow_move();
  if (ledger_.place == Place::installed) {
    stager_.mark_unsaved();
    phase_ = switched ? Phase::verifying : Phase::installing;
  }
  return switched;
}

Status Download::undo_install() {
  Status undone = installer_.undo();
  if (ledger_.place == Place::staged) phase_ = Phase::staging;
  return undone;
}

}  // namespace kestrel::store
