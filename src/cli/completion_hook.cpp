#include "cli/completion_hook.hpp"

#include <csignal>
#include <thread>

#include "bundle/names.hpp"
#include "bundle/target.hpp"
#include "cli/peer_word.hpp"
#include "cli/text.hpp"
#include "host/boot.hpp"
#include "host/child.hpp"
#include "host/share_guard.hpp"
#include "host/system.hpp"
#include "store/ledger.hpp"
#include "store/paths.hpp"

namespace kestrel::cli {
namespace {

using release::SteadyCopy;

constexpr Duration kFirstPause = 2s, kPauseMax = 15min;
constexpr Duration kOutlivedAfter = 10min;  // `shutdown -r` waits a minute
constexpr Duration kSyncHoldsTurn = 1s, kSyncHoldsStop = 30s;
constexpr Duration kStrayCheckEvery = 100ms;
constexpr std::uint32_t kStopsMax = 3;
constexpr int kSignalCodes = 128;  // a shell's exit codes above this stand for signals

// The command begins only once its process is on record, and with the limit on open files that this one was given.
constexpr std::string_view kLauncher = R"(read -r _ || exit; ulimit -Sn "$2"; exec /bin/sh -c "$1" </dev/null)";

// Only these signals come with a stop. Any other code is the command's own failure, such as the 255 of ssh.
bool ended_by_a_stop(int code) {
  return std::ranges::count(std::array{SIGHUP, SIGINT, SIGKILL, SIGTERM}, code - kSignalCodes) > 0;
}

void sleep_for(Duration pause) { std::this_thread::sleep_for(pause); }

// A share that hangs must not hold up the commands of other bundles. The look is then left behind, with its own state.
Status examine(SteadyCopy& copy, Status (SteadyCopy::*look)(disk::FileSystem&, const std::string&),
               const std::string& top) {
  const auto own = std::make_shared<std::pair<SteadyCopy, Status>>(copy, Status{});
  const auto task = [own, look, top](disk::FileSystem& disk) { own->second = (own->first.*look)(disk, top); };
  if (!host::while_it_answers(top, task))
    return failure(Error::Kind::io, "{} does not answer: check its drive or share", bundle::shown(top));
  copy = std::move(own->first);
  return own->second;
}

}  // namespace

CompletionHook::CompletionHook(std::string command, const std::string& state, HookHold& hold, Screen& screen,
                               Report report)
    : command_(std::move(command)),
      state_(state),
      hold_(hold),
      screen_(screen),
      report_(std::move(report)),
      records_(disk_, state),
      sync_log_(records_.syncs_path()),
      process_(host::random_seed()) {
  worker_.post([this] {
    earlier_syncs_ = host::DiskSync::take_over(sync_log_);
    await_stray_run();
  });
}

CompletionHook::~CompletionHook() {
  wind_down([] {});
}

void CompletionHook::wind_down(std::function<void()> then) {
  stopping_ = true;
  worker_.post([this, then = std::move(then)] {
    settle_all();
    then();
  });
}

// ---- On the loop's thread ----

void CompletionHook::on_complete(const node::CompleteEvent& event) {
  const std::scoped_lock lock(mutex_);
  const auto named = jobs_.find(event.head->name);
  if (named == jobs_.end() || named->second->head.id() != event.head.id()) return add_job(event.head, event.path);
  Job& job = *named->second;  // it has been repaired or moved
  job.path = event.path;
  if (job.flawed && job.retry_at != kNever) job.retry_at = kLongAgo;
}

void CompletionHook::on_tick(Time now, const std::vector<node::BundleStatus>& bundles) {
  const std::scoped_lock lock(mutex_);
  for (const node::BundleStatus& newest : bundles) {
    const auto last = jobs_.find(newest.head->name);
    if (newest.sound && (last == jobs_.end() || newest.sound->supersedes(last->second->head)))
      add_job(*newest.sound, "");
    const auto named = jobs_.find(newest.head->name);
    if (named == jobs_.end()) continue;
    if (bundle::withdraws(newest.head, named->second->head)) {
      jobs_.erase(named);
      continue;
    }
    const std::shared_ptr<Job>& job = named->second;
    const bool is_newest = newest.head.id() == job->head.id();
    const bool damaged = is_newest && newest.phase != node::Phase::complete;
    // The peer now tells of the flaw itself, and the command only waits for the repair.
    if (damaged && job->flawed && job->retry_at != kNever) report_(job->head, census::Obstacle::hook_running);
    if (damaged || now < job->retry_at || (!is_newest && !bundle::may_precede(job->head, newest.head))) continue;
    job->retry_at = kNever;
    worker_.post([this, job] {
      if (!stopping_) take_turn(*job);
    });
  }
}

void CompletionHook::add_job(const bundle::SignedHead& head, const std::string& path) {
  jobs_.erase(head->name);
  if (head->withdrawn) return;
  const release::OnFlaws on_flaws = std::bind_front(tell_peer_of_flaws, state_, head.id());
  const auto job = std::make_shared<Job>(Job{.head = head, .path = path, .copy = {state_, head, sleep_for, on_flaws}});
  jobs_.emplace(head->name, job);
  worker_.post([this, job] { take_turn(*job); });
}

bool CompletionHook::is_current(const Job& job) const {
  const auto named = jobs_.find(job.head->name);
  return named != jobs_.end() && named->second.get() == &job;
}

// ---- On the worker's thread ----

// A command outlives a peer that is killed. Its exit code is lost, so that run cannot count.
void CompletionHook::await_stray_run() {
  if (const Status noted = records_.note_command(); !noted) screen_.warn("--on-complete: " + noted.error().message);
  for (const auto& [name, attempts] : records_.all_attempts()) {
    if (!attempts.still_runs()) continue;
    screen_.warn(fmt::format("--on-complete for {} still runs from before this start, as process {}. Waiting for it",
                             name, attempts.child));
    while (attempts.still_runs() && !stopping_) sleep_for(kStrayCheckEvery);
    stray_runs_ |= attempts.still_runs();
  }
  if (!stray_runs_) hold_.release();
}

// The peer tells of a withdrawal only at its next tick, so the records are asked too.
bool CompletionHook::is_called_off(const Job& job) {
  if (const std::scoped_lock lock(mutex_); !is_current(job)) return true;
  const auto own = store::read_ledger(disk_, state_, to_hex(job.head.id()));
  const auto withdraws_it = [&](const disk::Entry& folder) {
    const auto it = store::read_ledger(disk_, state_, folder.name);
    return it && it->publisher == own->publisher && it->head->name == job.head->name &&
           bundle::withdraws(it->head, job.head);
  };
  const auto versions = disk_.list(store::paths::versions(state_));
  return own && versions && std::ranges::any_of(*versions, withdraws_it);
}

void CompletionHook::take_turn(Job& job) {
  std::unique_lock lock(mutex_);
  if (stray_runs_ || !is_current(job)) return;
  job.flawed = false;
  lock.unlock();

  const Result<Outcome> outcome = job.sync ? settle(job, 0s) : attempt(job);
  if (outcome != Outcome::syncing && outcome != Outcome::kept_out) {
    report_(job.head, outcome == Outcome::done ? census::Obstacle::none : census::Obstacle::hook_failed);
  }
  if (outcome == Outcome::done || outcome == Outcome::given_up) return;
  if (!outcome) {
    job.failed_at = std::min(job.failed_at, host::now());
    job.pause = std::clamp(2 * job.pause, kFirstPause, kPauseMax);
    warn(job.head, fmt::format("{}. It will run again {}", outcome.error().message,
                               stopping_ ? "at the next start" : "in " + duration_text(job.pause)));
  }
  lock.lock();
  job.retry_at = host::now() + (outcome ? 0s : job.pause);
}

Result<CompletionHook::Outcome> CompletionHook::attempt(Job& job) {
  const bundle::SignedHead& head = job.head;
  if (records_.succeeded(head)) return Outcome::done;

  HookAttempts& attempts = job.attempts = records_.attempts(head->name, crypto::hmac(head.id(), as_bytes(command_)));
  const bool restarted = attempts.count > 0 && attempts.process != process_;
  if (restarted && (attempts.cut_short || attempts.boot != host::boot_id())) ++attempts.stops;
  // Failures that were long ago stopped nothing.
  if (job.failed_at != kNever && host::now() - job.failed_at > kOutlivedAfter) attempts.stops = 0;
  if (auto earlier = earlier_syncs_.extract(attempts.run_name())) return await_sync(job, std::move(earlier.mapped()));
  if (attempts.stops >= kStopsMax) {
    warn(head, fmt::format(
                   "the machine or the peer stopped during or just after each of its last {} runs, so it is not run "
                   "again, and this machine does not count for a go. A command that reboots must exit with 0 first. To "
                   "try again, change the command or delete {}, and restart the peer",
                   kStopsMax, records_.attempts_path(head->name)));
    return Outcome::given_up;
  }

  std::optional<host::DiskSync> sync;
  if (!hold_.take(head)) return Outcome::kept_out;
  Result<int> code = run_on_whole_copy(job, sync);
  if (!hold_.release() && code == 0) {
    code = failure(Error::Kind::busy, "its run does not count: it took so long that its files were replaced meanwhile");
  }
  if (code == 0) {
    sync->begin(sync_log_, attempts.run_name());  // or a power cut could keep the record and lose the work
    return await_sync(job, std::move(*sync));
  }
  if (!sync && is_called_off(job)) return Outcome::kept_out;
  if (!sync) return tl::unexpected(code.error());  // it never began
  attempts.cut_short = ended_by_a_stop(code.value_or(0)) || stopping_;
  if (const Status saved = records_.save_attempts(head->name, attempts); !saved) warn(head, saved.error().message);
  announce(head, KESTREL_TRY(Result<int>(code)));
  return failure(Error::Kind::io, "the command exited with {}", *code);
}

// The peer notices a change only at its next look, so its word is not enough.
Result<int> CompletionHook::run_on_whole_copy(Job& job, std::optional<host::DiskSync>& sync) {
  std::unique_lock lock(mutex_);
  std::string path = job.path;
  lock.unlock();
  if (path.empty()) path = KESTREL_TRY(store::read_ledger(disk_, state_, to_hex(job.head.id()))).path;
  if (const Status whole = examine(job.copy, &SteadyCopy::prove, path); !whole) {
    lock.lock();
    job.flawed = true;
    return failure(Error::Kind::damaged, "it waits for a whole copy: {}", whole.error().message);
  }

  const bool resumes = job.attempts.process != process_ && job.attempts.boot == host::boot_id();
  host::DiskSync watching({disk_.resolve(state_).value_or(state_), path}, resumes);
  // Afresh, since the reading took time.
  if (!hold_.take(job.head)) return failure(Error::Kind::busy, "its files were replaced while they were being read");
  if (is_called_off(job)) return failure(Error::Kind::busy, "it has been withdrawn or replaced");
  const int code = KESTREL_TRY(run(job, path));
  sync = std::move(watching);
  const Status steady = code == 0 ? examine(job.copy, &SteadyCopy::check_unchanged, path) : Status{};
  if (!steady) return failure(Error::Kind::damaged, "its run does not count: {}", steady.error().message);
  return code;
}

// The details go in the environment, so no name is ever read as part of a command.
Result<int> CompletionHook::run(Job& job, const std::string& path) {
  const bundle::Head& head = *job.head;
  const std::uint32_t attempt = job.attempts.count + 1;
  host::Child child = KESTREL_TRY(host::Child::start(
      {.arguments = {"/bin/sh", "-c", std::string(kLauncher), "sh", command_, std::to_string(host::given_file_limit())},
       .environment = {"KESTREL_NAME=" + head.name, fmt::format("KESTREL_VERSION={}", head.number),
                       "KESTREL_PATH=" + path, "KESTREL_CONTENT_HASH=" + content_hash(head),
                       fmt::format("KESTREL_ATTEMPT={}", attempt)},
       .awaits_line = true}));
  job.attempts = {.subject = job.attempts.subject,
                  .count = attempt,
                  .stops = job.attempts.stops,
                  .cut_short = true,
                  .process = process_,
                  .boot = host::boot_id(),
                  .child = static_cast<std::uint32_t>(child.id()),
                  .child_start = host::start_of_process(static_cast<std::uint32_t>(child.id())).value_or(0)};
  KESTREL_TRY(records_.save_attempts(head.name, job.attempts));  // a run that is not counted could reboot for ever
  child.send_line();
  return child.wait().code;
}

Result<CompletionHook::Outcome> CompletionHook::await_sync(Job& job, host::DiskSync sync) {
  job.sync = std::move(sync);
  job.warn_at = host::now() + kSyncHoldsStop;
  return settle(job, kSyncHoldsTurn);
}

Result<CompletionHook::Outcome> CompletionHook::settle(Job& job, Duration patience) {
  const Status synced = job.sync->wait(patience);
  if (!synced && synced.error().kind != Error::Kind::busy) {
    job.sync.reset();
    job.attempts.cut_short = stopping_;
    std::ignore = records_.save_attempts(job.head->name, job.attempts);  // that disk may be this one
    return failure(Error::Kind::io, "its run does not count: {}", synced.error().message);
  }
  const Status saved = synced ? records_.save_success(job.head) : synced;
  if (saved) {
    job.sync.reset();
    announce(job.head, 0);
    return Outcome::done;
  }
  if (job.warn_at != kNever && (synced || host::now() >= job.warn_at)) {
    job.warn_at = kNever;
    warn(job.head, "it has succeeded, but does not count yet: " + saved.error().message);
  }
  return synced ? Outcome::unrecorded : Outcome::syncing;
}

// One that is still not recorded is left to the next start.
void CompletionHook::settle_all() {
  settle_by_ = std::min(settle_by_, host::now() + kSyncHoldsStop);
  std::unique_lock lock(mutex_);
  const auto jobs = jobs_;
  lock.unlock();
  for (const auto& [name, job] : jobs) {
    if (!job->sync) continue;
    const Result<Outcome> settled = settle(*job, std::max<Duration>(settle_by_ - host::now(), kSyncHoldsTurn));
    if (!settled) warn(job->head, settled.error().message);
    if (settled == Outcome::done) report_(job->head, census::Obstacle::none);
  }
}

void CompletionHook::announce(const bundle::SignedHead& head, int code) {
  screen_.result(version_event("hook", *head, {{"exit_code", static_cast<std::uint64_t>(code)}}), "");
}

void CompletionHook::warn(const bundle::SignedHead& head, std::string_view text) {
  screen_.warn(fmt::format("--on-complete for {}: {}", version_text(*head), text));
}

}  // namespace kestrel::cli
