#include "app/hooks/runner.hpp"

#include <csignal>

#include "bundle/target.hpp"
#include "core/base/words.hpp"

namespace kestrel::hooks {
namespace {

using census::Obstacle;

constexpr Duration kLookEvery = 20ms, kTryAgainAfter = 1s;
constexpr int kSignalCodes = 128;

// Only these signals come with a stop. Any other code is the command's own failure, such as the 255 of ssh.
bool ended_by_a_stop(int code) {
  return std::ranges::count(std::array{SIGHUP, SIGINT, SIGKILL, SIGTERM}, code - kSignalCodes) > 0;
}

}  // namespace

// A command outlives a peer that is killed. Its exit code is lost, so that run cannot count.
Runner::Runner(std::string command, std::uint64_t process, Records records, Hold& hold, Ports& ports)
    : command_(std::move(command)), process_(process), records_(std::move(records)), hold_(hold), ports_(ports) {
  if (const Status noted = records_.note_command(command_); !noted)
    ports_.warn("--on-complete: " + noted.error().message);
  for (const auto& [name, attempts] : records_.all_attempts()) {
    if (!ports_.still_runs(attempts)) continue;
    ports_.warn(fmt::format("--on-complete for {} still runs from before this start, as process {}. Waiting for it",
                            name, attempts.child.id));
    strays_.push_back(attempts);
  }
  if (strays_.empty()) hold_.release();
}

// ---- News of the bundles ----

void Runner::on_complete(Time now, const node::CompleteEvent& event) {
  // A withdrawal that called off a job in mid-run may have been a thief's.
  const auto resume = [&](const Turn& turn) {
    if (turn.job && turn.job->head.id() == event.head.id() && !job_of(event.head->name)) jobs_.push_back(turn.job);
  };
  resume(turn_);
  std::ranges::for_each(successes_, resume);
  const std::shared_ptr<Job> last = job_of(event.head->name);
  trials_.erase(event.head->name);
  if (records_.passes_over(event.head, last ? &last->head : nullptr)) {
    trials_.emplace(event.head->name, node::CompleteEvent{event.head, event.path});
    if (last) return report(*last, last->succeeded ? Obstacle::none : Obstacle::hook_running);
    return ports_.report(event.head, Obstacle::none);
  }
  if (last && last->head.id() == event.head.id()) {  // it has been repaired or moved
    last->path = event.path;
    last->in_repair = false;
    if (last->flawed) last->due = now;
    if (last->succeeded) take_up(now, *last);
    return;
  }
  std::erase(jobs_, last);
  if (event.head->withdrawn) return;
  Job& job =
      *jobs_.emplace_back(std::make_shared<Job>(Job{.head = event.head, .path = event.path, .marks = event.marks}));
  take_up(now, job);
}

void Runner::take_up(Time now, Job& job) {
  const std::string home = records_.home_of(job.head);
  // The record may have become unreadable.
  const bool had_succeeded =
      std::exchange(job.succeeded, (job.succeeded && job.home == home) || records_.succeeded(job.head));
  if (job.succeeded) {
    job.home = home;
    records_.name_home_of_success(job.head);
    return report(job, Obstacle::none);
  }
  if (had_succeeded) report(job, Obstacle::hook_running);
  job.due = now;
}

void Runner::on_damage(const bundle::SignedHead& head) {
  if (turn_.job && turn_.job->head.id() == head.id()) turn_.job->disturbed = true;
}

void Runner::on_status(const std::vector<node::BundleStatus>& bundles) {
  for (const node::BundleStatus& newest : bundles) {
    const std::shared_ptr<Job> job = job_of(newest.head->name);
    if (!job) continue;
    job->in_repair = newest.head.id() == job->head.id() && newest.phase != census::Phase::complete;
    job->disturbed |= job->in_repair && newest.phase == census::Phase::disk_error;
    // The peer now tells of the flaw itself, and the command only waits for the repair.
    if (job->in_repair && job->flawed) report(*job, Obstacle::hook_running);
    if (!newest.head.is_trusted() || bundle::withdraws(newest.head, job->head)) std::erase(jobs_, job);
  }
}

void Runner::on_choice(const bundle::Choice& choice) {
  std::erase_if(jobs_, [&](const std::shared_ptr<Job>& job) { return !choice.asks_for(job->head->name); });
}

// ---- Whose turn it is ----

Time Runner::poll(Time now) {
  successes_.remove_if([&](Success& success) { return now >= success.look_at && settle(now, success); });
  const Time turn_at = strays_.empty() ? give_turns(now) : await_strays(now);
  std::set<std::string> waiting, refused;
  for (const std::shared_ptr<Job>& job : jobs_) {
    if (!job->had_turn && !job->succeeded && !job->in_repair) waiting.insert(job->head->name);
    if (job->flawed) refused.insert(job->head->name);
  }
  hold_.set_waiting(std::move(waiting), std::move(refused));
  Time next = turn_at;
  for (const Success& success : successes_) next = std::min(next, success.look_at);

  has_stopped_ = stopping_ && !turn_.job && (turn_at == kNever || !strays_.empty());
  if (!has_stopped_) return next;
  // A success that is not on record by then is left to the next start.
  stop_by_ = std::min(stop_by_, now + kSyncHoldsStop);
  if (!was_stopped_) note_own_exit();
  has_stopped_ = std::ranges::all_of(successes_, [&](const Success& success) {
    return success.synced || now >= std::max(stop_by_, success.since + kSyncHoldsTurn);
  });
  return next;
}

Time Runner::await_strays(Time now) {
  std::erase_if(strays_, [&](const Attempts& stray) { return !ports_.still_runs(stray); });
  if (!strays_.empty()) return now + kLookEvery;
  hold_.release();
  return now;
}

Time Runner::give_turns(Time now) {
  const auto due = [&](const std::shared_ptr<Job>& job) {
    return job->had_turn && (stopping_ || job->in_repair) ? kNever : job->due;
  };
  while (!turn_.job && !jobs_.empty()) {
    const std::shared_ptr<Job> first = std::ranges::min(jobs_, {}, due);
    Time at = due(first);
    // The next command may unmount a disk or reboot, so the last one's sync gets a head start.
    for (const Success& success : successes_) at = std::max(at, success.since + kSyncHoldsTurn);
    if (now < at) return at;
    begin_turn(now, first);
  }
  return kNever;
}

// ---- One turn ----

void Runner::begin_turn(Time now, const std::shared_ptr<Job>& job) {
  const bundle::SignedHead& head = job->head;
  job->due = kNever;
  job->had_turn = true;
  job->flawed = false;
  job->home = records_.home_of(head);
  // A bundle has one record, which an earlier version must not write from now on.
  successes_.remove_if([&](const Success& success) { return success.job->head->name == head->name; });

  Attempts& attempts = job->attempts = records_.attempts(head->name, crypto::hmac(head.id(), as_bytes(command_)));
  const bool restarted = attempts.count > 0 && attempts.process != process_;
  // A machine that only has scheduled runs may be switched off between them.
  const bool rested = attempts.process == 0 && records_.pause_since_attempts(head->name) > kOutlivedAfter;
  if (restarted && (attempts.cut_short || (attempts.boot != records_.boot_id() && !rested))) ++attempts.stops;
  // Failures that were long ago stopped nothing.
  if (job->failed_at != kNever && now - job->failed_at > kOutlivedAfter) attempts.stops = 0;

  if (std::unique_ptr<Sync> earlier = ports_.take_over_sync(attempts.run_name())) {
    successes_.push_back({{job, std::move(earlier)}, now, now});
  } else if (attempts.stops >= kStopsMax) {
    warn(*job, fmt::format(
                   "the machine or the peer stopped during or just after each of its last {} runs, so it is not run "
                   "again, and this machine does not count for a go. A command that reboots must exit with 0 first. To "
                   "try again, change the command or delete {}, and restart the peer",
                   kStopsMax, records_.attempts_path(head->name)));
    report(*job, Obstacle::hook_failed);
  } else if (may_begin(*job)) {
    turn_.job = job;
    // The peer notices a change only at its next look, so its word is not enough.
    ports_.prove(head, job->path, std::exchange(job->marks, std::nullopt));
  } else {
    job->due = now + kTryAgainAfter;
  }
}

// Takes the hold if it may. The peer tells of a withdrawal or a new key only in its next status, so the records are
// asked too.
bool Runner::may_begin(const Job& job) {
  return job_of(job.head->name).get() == &job && !records_.is_barred(job.head) && hold_.take(job.head);
}

void Runner::on_proven(Time now, const Result<std::string>& tree) {
  const std::shared_ptr<Job> job = turn_.job;
  if (!may_begin(*job)) {  // afresh, since the reading took time
    job->due = now + kTryAgainAfter;
  } else if (const auto trial = tree ? trials_.end() : trials_.find(job->head->name); trial != trials_.end()) {
    // Only a version that is still whole stands in for a trial.
    std::erase(jobs_, job);
    on_complete(now, trials_.extract(trial).mapped());
  } else if (!tree) {
    job->flawed = true;
    fail(now, *job, "it waits for a whole copy: " + tree.error().message);
  } else if (const Status launched = launch(*job, *tree); !launched) {
    fail(now, *job, launched.error().message);
  } else {
    return;
  }
  end_turn();
}

Status Runner::launch(Job& job, const std::string& tree) {
  Attempts& attempts = job.attempts;
  const std::string boot = records_.boot_id();
  turn_.sync = ports_.watch_disks(tree, attempts.process != process_ && attempts.boot == boot);
  attempts.child = KESTREL_TRY(ports_.start(job.head, tree, attempts.count + 1));
  job.disturbed = false;
  ++attempts.count;
  attempts.cut_short = true;
  attempts.process = process_;
  attempts.boot = boot;
  Status saved = records_.save_attempts(job.head->name, attempts);  // a run that is not counted could reboot for ever
  saved ? ports_.let_go() : ports_.abandon();
  return saved;
}

void Runner::on_exit(Time now, int code) {
  if (code == 0) return ports_.check_unchanged();
  const std::shared_ptr<Job> job = end_turn().job;
  save_ending(*job, ended_by_a_stop(code));
  ports_.announce(job->head, code);
  fail(now, *job, fmt::format("the command exited with {}", code));
}

void Runner::on_checked(Time now, const Status& unchanged) {
  Turn turn = end_turn();
  Job& job = *turn.job;
  if (!unchanged || job.disturbed) {
    save_ending(job, false);
    const std::string cause = unchanged ? "the copy was not whole all the while" : unchanged.error().message;
    return fail(now, job, "its run does not count: " + cause,
                !unchanged && unchanged.error().kind == Error::Kind::busy);
  }
  turn.sync->begin(turn.job->attempts.run_name());  // or a power cut could keep the record and lose the work
  successes_.push_back({std::move(turn), now, now});
}

Runner::Turn Runner::end_turn() {
  hold_.release();
  return std::exchange(turn_, {});
}

// ---- After it ----

void Runner::save_ending(Job& job, bool by_a_stop) {
  job.attempts.cut_short = by_a_stop || was_stopped_;
  if (const Status saved = records_.save_attempts(job.head->name, job.attempts); !saved)
    warn(job, saved.error().message);
}

// The peer has outlived these failures, even those by a signal.
void Runner::note_own_exit() {
  for (const std::shared_ptr<Job>& job : jobs_) {
    if (job->succeeded || job->attempts.process != process_ || std::ranges::count(successes_, job, &Turn::job) > 0)
      continue;
    job->attempts.process = 0;
    save_ending(*job, false);
  }
}

bool Runner::settle(Time now, Success& success) {
  Job& job = *success.job;
  const Status synced = success.sync->result();
  if (!synced && synced.error().kind != Error::Kind::busy) {
    save_ending(job, false);
    fail(now, job, "its run does not count: " + synced.error().message);
    return true;
  }
  const Status saved = synced ? records_.save_success(job.head, job.home) : synced;
  if (saved) {
    ports_.announce(job.head, 0);
    job.succeeded = true;
    take_up(now, job);
    return true;
  }
  success.synced = synced.has_value();
  success.look_at = now + (synced ? kTryAgainAfter : kLookEvery);
  if (synced) report(job, Obstacle::hook_failed);
  if ((synced || now >= success.since + kSyncHoldsStop) && !std::exchange(success.warned, true))
    warn(job, "it has succeeded, but does not count yet: " + saved.error().message);
  return false;
}

void Runner::fail(Time now, Job& job, std::string_view reason, bool may_be_sound) {
  job.failed_at = std::min(job.failed_at, now);
  job.pause = std::clamp(2 * job.pause, kFirstPause, kPauseMax);
  job.due = now + job.pause;
  report(job, may_be_sound && job.pause <= 2 * kFirstPause ? Obstacle::hook_running : Obstacle::hook_failed);
  if (job_of(job.head->name).get() != &job) return warn(job, reason);
  warn(job, fmt::format("{}. It will run again {}", reason,
                        stopping_ ? "at the next start" : "in " + duration_text(job.pause)));
}

std::shared_ptr<Runner::Job> Runner::job_of(const std::string& name) const {
  const auto found = std::ranges::find(jobs_, name, [](const auto& job) { return job->head->name; });
  return found == jobs_.end() ? nullptr : *found;
}

// The peer keeps one standing for each name.
void Runner::report(const Job& job, Obstacle standing) {
  const auto trial = trials_.find(job.head->name);
  if (job_of(job.head->name).get() == &job)
    ports_.report(trial == trials_.end() ? job.head : trial->second.head, standing);
}

void Runner::warn(const Job& job, std::string_view text) {
  ports_.warn(fmt::format("--on-complete for {} v{}: {}", job.head->name, job.head->number, text));
}

}  // namespace kestrel::hooks
