#include "app/cli/completion_hook.hpp"

#include <thread>

#include "app/cli/hook_hold.hpp"
#include "app/cli/peer_word.hpp"
#include "app/cli/text.hpp"
#include "app/host/share_guard.hpp"
#include "app/host/system.hpp"
#include "app/host/waiter.hpp"
#include "app/host/write_watch.hpp"
#include "bundle/names.hpp"
#include "store/records/versions.hpp"

namespace kestrel::cli {
namespace {

// The command begins only once its process is on record, and with the limit on open files that this one was given.
constexpr std::string_view kLauncher = R"(read -r _ || exit; ulimit -Sn "$2"; exec /bin/sh -c "$1" </dev/null)";

class DiskSync final : public hooks::Sync {
 public:
  DiskSync(host::DiskSync sync, host::SyncLog& log) : sync_(std::move(sync)), log_(log) {}

  void begin(const std::string& run) override { sync_.begin(log_, run); }
  [[nodiscard]] Status result() const override { return sync_.wait(0s); }

 private:
  host::DiskSync sync_;
  host::SyncLog& log_;
};

void sleep_for(Duration pause) { std::this_thread::sleep_for(pause); }

// A share that hangs must not hold up the commands of other bundles. The look is then left behind, with its copy.
template <class Value, class Parameter, class Argument>
Result<Value> examine(const std::shared_ptr<verify::SteadyCopy>& copy,
                      Result<Value> (verify::SteadyCopy::*look)(disk::FileSystem&, Parameter),
                      const Argument& argument) {
  const auto found = std::make_shared<Result<Value>>();
  if (host::while_it_answers(copy->path(), [=](disk::FileSystem& disk) { *found = (*copy.*look)(disk, argument); }))
    return *found;
  return failure(Error::Kind::io, "{} does not answer: check its drive or share", bundle::shown(copy->path()));
}

}  // namespace

CompletionHook::CompletionHook(std::string command, std::string state, hooks::Hold& hold, Screen& screen)
    : command_(std::move(command)),
      state_(std::move(state)),
      hold_(hold),
      screen_(screen),
      sync_log_(hooks::Records(disk_, state_).syncs_path()) {
  driver_.post([this] { drive(); });
}

CompletionHook::~CompletionHook() {
  mailbox_.post([this] {
    runner_->finish();
    closing_ = true;
  });
}

void CompletionHook::attach(const bundle::Choice& choice, Report report) {
  mailbox_.post([this, choice, report = std::move(report)] {
    runner_->on_choice(choice);
    report_ = report;
    for (const auto& [name, last] : obstacles_) report_(last.first, last.second);
  });
}

void CompletionHook::wind_down(std::function<void()> then) {
  mailbox_.post([this, then = std::move(then)] {
    runner_->stop();
    on_stopped_ = then;
  });
}

void CompletionHook::on_complete(const node::CompleteEvent& event) {
  mailbox_.post([this, event] { runner_->on_complete(host::now(), event); });
}

void CompletionHook::on_damage(const bundle::SignedHead& head) {
  mailbox_.post([this, head] { runner_->on_damage(head); });
}

// They must not pile up while the state folder's disk hangs.
void CompletionHook::on_tick(const std::vector<node::BundleStatus>& bundles) {
  if (status_waits_.exchange(true)) return;
  mailbox_.post([this, bundles] {
    status_waits_ = false;
    runner_->on_status(bundles);
  });
}

// ---- On the driver's thread ----

void CompletionHook::drive() {
  earlier_syncs_ = host::DiskSync::take_over(sync_log_);
  hooks::Ports& ports = *this;
  runner_.emplace(command_, host::random_seed(), hooks::Records(disk_, state_), hold_, ports);
  host::Waiter waiter;
  waiter.add(mailbox_.fd());
  for (Time deadline = kNever; !closing_ || !runner_->has_stopped();) {
    waiter.wait(deadline);
    mailbox_.run();
    deadline = runner_->poll(host::now());
    if (on_stopped_ && runner_->has_stopped()) std::exchange(on_stopped_, {})();
  }
}

template <class Work, class Answer>
void CompletionHook::send_errand(Work work, Answer answer) {
  errands_.post([this, work, answer] {
    mailbox_.post([this, answer, result = work()] { (*runner_.*answer)(host::now(), result); });
  });
}

void CompletionHook::prove(const bundle::SignedHead& head, const std::string& path,
                           std::optional<std::uint64_t> marks) {
  copy_ = std::make_shared<verify::SteadyCopy>(
      state_, head, path, sleep_for, std::bind_front(tell_peer_of_flaws, state_, head.id()), host::watch_writes);
  const auto ledger = records::read_ledger(disk_, state_, to_hex(head.id()));
  if (ledger && !ledger->in_out()) copy_->refuse_extras();
  send_errand([this, marks] { return examine(copy_, &verify::SteadyCopy::prove, marks); }, &hooks::Runner::on_proven);
}

// The details go in the environment, so no name is ever read as part of a command.
Result<hooks::Process> CompletionHook::start(const bundle::SignedHead& head, const std::string& tree,
                                             std::uint32_t attempt) {
  const host::Fd log = log_relays_.open();
  child_.emplace(KESTREL_TRY(host::Child::start(
      {.arguments = {"/bin/sh", "-c", std::string(kLauncher), "sh", command_, std::to_string(host::given_file_limit())},
       .environment = {"KESTREL_NAME=" + head->name, fmt::format("KESTREL_VERSION={}", head->number),
                       "KESTREL_PATH=" + tree, "KESTREL_CONTENT_HASH=" + content_hash(*head),
                       fmt::format("KESTREL_ATTEMPT={}", attempt)},
       .awaits_line = true,
       .log_fd = log ? log.get() : STDERR_FILENO})));
  const auto id = static_cast<std::uint32_t>(child_->id());
  return hooks::Process{id, host::start_of_process(id).value_or(0)};
}

void CompletionHook::let_go() {
  const auto wait = [this] {
    mounts_.emplace(copy_->tree());
    child_->send_line();
    while (!child_->has_ended()) {
      mounts_->await_change();
      copy_->keep_watch();
    }
    mounts_->finish();
    const int code = child_->wait().code;
    log_relays_.settle();
    return code;
  };
  send_errand(wait, &hooks::Runner::on_exit);
}

void CompletionHook::check_unchanged() {
  const auto check = [this]() -> Status {
    const verify::Meanwhile meanwhile{mounts_->changed(), hold_.own_links()};
    const Status unchanged = examine(copy_, &verify::SteadyCopy::check_unchanged, meanwhile);
    if (!unchanged) return failure(Error::Kind::damaged, "{}", unchanged.error().message);
    if (!mounts_->has_missed_any()) return {};
    return failure(Error::Kind::busy, "the mounts changed and left no trace, so one may have covered the files");
  };
  send_errand(check, &hooks::Runner::on_checked);
}

std::unique_ptr<hooks::Sync> CompletionHook::watch_disks(const std::string& tree, bool resumes) {
  return std::make_unique<DiskSync>(host::DiskSync({disk_.resolve(state_).value_or(state_), tree}, resumes), sync_log_);
}

std::unique_ptr<hooks::Sync> CompletionHook::take_over_sync(const std::string& run) {
  auto earlier = earlier_syncs_.extract(run);
  return earlier ? std::make_unique<DiskSync>(std::move(earlier.mapped()), sync_log_) : nullptr;
}

bool CompletionHook::still_runs(const hooks::Attempts& attempts) const { return cli::still_runs(attempts); }

void CompletionHook::report(const bundle::SignedHead& head, census::Obstacle standing) {
  obstacles_.erase(head->name);
  if (standing != census::Obstacle::none) obstacles_.try_emplace(head->name, head, standing);
  report_(head, standing);
}

void CompletionHook::announce(const bundle::SignedHead& head, int code) {
  screen_.result(version_event("hook", *head, {{"exit_code", static_cast<std::uint64_t>(code)}}), "");
}

}  // namespace kestrel::cli
