// Drives a hooks::Runner off the peer's loop, with real processes and disks.
#pragma once

#include <atomic>

#include "app/cli/screen.hpp"
#include "app/hooks/runner.hpp"
#include "app/host/child.hpp"
#include "app/host/disk_sync.hpp"
#include "app/host/log_relay.hpp"
#include "app/host/mailbox.hpp"
#include "app/host/mount_watch.hpp"
#include "app/host/posix_file_system.hpp"
#include "app/host/worker.hpp"
#include "store/verify/steady_copy.hpp"

namespace kestrel::cli {

class CompletionHook final : private hooks::Ports {
 public:
  // Told of each change in a version's standing, on another thread.
  using Report = std::function<void(const bundle::SignedHead& head, census::Obstacle standing)>;

  CompletionHook(std::string command, std::string state, hooks::Hold& hold, Screen& screen);
  // Winds down, and waits for that.
  ~CompletionHook() override;
  // Call before the others, and again for each new Node. That is told first of the commands that have yet to succeed.
  void attach(const bundle::Choice& choice, Report report);
  // Calls `then`, on another thread, once the Runner has stopped.
  void wind_down(std::function<void()> then);

  void on_complete(const node::CompleteEvent& event);
  void on_damage(const bundle::SignedHead& head);
  void on_tick(const std::vector<node::BundleStatus>& bundles);

 private:
  void drive();
  // Does the work on the errands' thread, and gives its result to the Runner.
  template <class Work, class Answer>
  void send_errand(Work work, Answer answer);

  void prove(const bundle::SignedHead& head, const std::string& path, std::optional<std::uint64_t> marks) override;
  Result<hooks::Process> start(const bundle::SignedHead& head, const std::string& tree, std::uint32_t attempt) override;
  void let_go() override;
  void abandon() override { child_.reset(); }
  void check_unchanged() override;
  std::unique_ptr<hooks::Sync> watch_disks(const std::string& tree, bool resumes) override;
  std::unique_ptr<hooks::Sync> take_over_sync(const std::string& run) override;
  [[nodiscard]] bool still_runs(const hooks::Attempts& attempts) const override;
  void report(const bundle::SignedHead& head, census::Obstacle standing) override;
  void announce(const bundle::SignedHead& head, int code) override;
  void warn(const std::string& message) override { screen_.warn(message); }

  const std::string command_, state_;
  hooks::Hold& hold_;
  Screen& screen_;
  host::Mailbox mailbox_;
  std::atomic<bool> status_waits_ = false;  // in the mailbox

  // The driver's own.
  host::PosixFileSystem disk_;
  Report report_;
  std::map<std::string, std::pair<bundle::SignedHead, census::Obstacle>> obstacles_;  // by bundle
  host::SyncLog sync_log_;
  std::map<std::string, host::DiskSync> earlier_syncs_;
  std::optional<hooks::Runner> runner_;
  std::function<void()> on_stopped_;
  bool closing_ = false;
  // The driver's too, but for the time of an errand.
  std::shared_ptr<verify::SteadyCopy> copy_;
  host::LogRelays log_relays_;
  std::optional<host::Child> child_;
  std::optional<host::MountWatch> mounts_;

  host::Worker errands_, driver_;  // last: their threads use the rest
};

}  // namespace kestrel::cli
