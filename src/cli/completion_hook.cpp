#include "cli/completion_hook.hpp"

#include "cli/text.hpp"
#include "host/boot.hpp"
#include "host/child.hpp"
#include "host/clock.hpp"
#include "host/system.hpp"

namespace kestrel::cli {
namespace {

constexpr Duration kFirstPause = 2s, kPauseMax = 15min;
constexpr Duration kOutlivedAfter = 10min;  // `shutdown -r` waits a minute
constexpr Duration kSyncHoldsTurn = 1s, kSyncHoldsStop = 30s;
constexpr std::uint32_t kStopsMax = 3;
constexpr int kSignalCodes = 128;  // a shell's exit codes above this stand for signals

}  // namespace

CompletionHook::CompletionHook(std::string command, const std::string& state, Screen& screen, Report report)
    : command_(std::move(command)),
      screen_(screen),
      report_(std::move(report)),
      records_(disk_, state),
      process_(host::random_seed()) {}

CompletionHook::~CompletionHook() {
  stopping_ = true;
  worker_.post([this] { settle_all(); });
}

void CompletionHook::on_complete(const node::CompleteEvent& event) {
  const std::scoped_lock lock(mutex_);
  if (job_of(event.head) != nullptr) return;  // it has only been repaired
  jobs_.erase(event.head->name);
  if (event.head->withdrawn) return;
  jobs_.emplace(event.head->name, Job{event});
  worker_.post([this, head = event.head] { take_turn(head); });
}

void CompletionHook::on_tick(Time now, const std::vector<node::BundleStatus>& bundles) {
  const std::scoped_lock lock(mutex_);
  for (const node::BundleStatus& newest : bundles) {
    const auto named = jobs_.find(newest.head->name);
    if (named == jobs_.end() || now < named->second.retry_at) continue;
    Job& job = named->second;
    const bool damaged = newest.head.id() == job.event.head.id() && newest.phase != node::Phase::complete;
    if (damaged || newest.head->withdrawn) continue;
    job.retry_at = kNever;
    worker_.post([this, head = job.event.head] {
      if (!stopping_) take_turn(head);
    });
  }
}

CompletionHook::Job* CompletionHook::job_of(const bundle::SignedHead& head) {
  const auto named = jobs_.find(head->name);
  return named != jobs_.end() && named->second.event.head.id() == head.id() ? &named->second : nullptr;
}

void CompletionHook::take_turn(const bundle::SignedHead& head) {
  std::unique_lock lock(mutex_);
  if (job_of(head) == nullptr) return;
  Job job = *job_of(head);
  lock.unlock();

  const bool outlived = job.failed_at != kNever && host::now() - job.failed_at > kOutlivedAfter;
  const Result<Outcome> outcome = job.sync ? settle(job, 0s) : attempt(job, outlived);
  if (outcome == Outcome::syncing) {
    lock.lock();
    job.retry_at = host::now();
    if (Job* same = job_of(head)) *same = job;
    return;
  }
  report_(head, outcome == Outcome::done ? census::Obstacle::none : census::Obstacle::hook_failed);
  if (outcome) return;

  const Duration pause = std::clamp(2 * job.pause, kFirstPause, kPauseMax);
  screen_.warn(fmt::format("--on-complete for {}: {}. It will run again {}", version_text(*head),
                           outcome.error().message, stopping_ ? "at the next start" : "in " + duration_text(pause)));
  lock.lock();
  if (Job* same = job_of(head)) {
    same->failed_at = std::min(same->failed_at, host::now());
    same->retry_at = host::now() + pause;
    same->pause = pause;
  }
}

Result<CompletionHook::Outcome> CompletionHook::attempt(Job& job, bool outlived) {
  const bundle::SignedHead& head = job.event.head;
  if (records_.succeeded(head)) return Outcome::done;

  HookAttempts attempts = records_.attempts(head->name, crypto::hmac(head.id(), as_bytes(command_)));
  const bool restarted = attempts.count > 0 && attempts.process != process_;
  if (restarted && (attempts.cut_short || attempts.boot != host::boot_id())) ++attempts.stops;
  if (outlived) attempts.stops = 0;
  if (attempts.stops >= kStopsMax) {
    screen_.warn(fmt::format(
        "--on-complete for {}: the machine or the peer stopped during or just after each of its last {} runs, so it is "
        "not run again, and this machine does not count for a go. A command that reboots must exit with 0 first. To "
        "try again, change the command or delete {}, and restart the peer",
        version_text(*head), kStopsMax, records_.attempts_path(head->name)));
    return Outcome::given_up;
  }
  attempts = {attempts.subject, attempts.count + 1, attempts.stops, true, process_, host::boot_id()};
  KESTREL_TRY(records_.save_attempts(head->name, attempts));  // a run that is not counted could reboot for ever

  const int code = KESTREL_TRY(run(job.event, attempts.count));
  if (code == 0) {
    job.sync.emplace();  // or a power cut could keep the record and lose the work
    job.warn_at = host::now() + kSyncHoldsStop;
    return settle(job, kSyncHoldsTurn);
  }
  attempts.cut_short = code > kSignalCodes || stopping_;
  announce(head, code, records_.save_attempts(head->name, attempts));
  return failure(Error::Kind::io, "the command exited with {}", code);
}

CompletionHook::Outcome CompletionHook::settle(Job& job, Duration patience) {
  const bundle::SignedHead& head = job.event.head;
  if (const Status synced = job.sync->wait(patience); !synced) {
    if (host::now() >= job.warn_at) {
      job.warn_at = kNever;
      screen_.warn(
          fmt::format("--on-complete for {} does not count yet: {}", version_text(*head), synced.error().message));
    }
    return Outcome::syncing;
  }
  announce(head, 0, records_.save_success(head));
  return Outcome::done;
}

// Nothing else uses the jobs by now. One that is still not synced runs again at the next start.
void CompletionHook::settle_all() {
  const Time deadline = host::now() + kSyncHoldsStop;
  for (auto& [name, job] : jobs_) {
    if (job.sync && !records_.succeeded(job.event.head)) settle(job, deadline - host::now());
  }
}

void CompletionHook::announce(const bundle::SignedHead& head, int code, const Status& saved) {
  if (!saved) screen_.warn(fmt::format("--on-complete for {}: {}", version_text(*head), saved.error().message));
  screen_.result(version_event("hook", *head, {{"exit_code", static_cast<std::uint64_t>(code)}}), "");
}

// The details go in the environment, so no name is ever read as part of a command.
Result<int> CompletionHook::run(const node::CompleteEvent& event, std::uint32_t attempt) {
  const bundle::Head& head = *event.head;
  host::Child child = KESTREL_TRY(
      host::Child::start({.arguments = {"/bin/sh", "-c", command_},
                          .environment = {"KESTREL_NAME=" + head.name, fmt::format("KESTREL_VERSION={}", head.number),
                                          "KESTREL_PATH=" + event.path, "KESTREL_CONTENT_HASH=" + content_hash(head),
                                          fmt::format("KESTREL_ATTEMPT={}", attempt)}}));
  return child.wait().code;
}

}  // namespace kestrel::cli
