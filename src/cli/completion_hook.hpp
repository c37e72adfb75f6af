// Runs the --on-complete command for each installed version until it succeeds, one at a time and off the peer's loop.
#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "cli/hook_hold.hpp"
#include "cli/hook_records.hpp"
#include "cli/screen.hpp"
#include "host/disk_sync.hpp"
#include "host/posix_file_system.hpp"
#include "host/worker.hpp"
#include "node/events.hpp"
#include "release/steady_copy.hpp"

namespace kestrel::cli {

// A version is done once its command has run on a whole copy from start to end, has exited with 0, and what it wrote is
// on the disk. Any other run is repeated, after a pause or at the next start. A command that takes the machine down
// looks just like one that a power cut ends, so after a few such runs in a row it is left failed. A version that is
// replaced while it waits is skipped, since its path now holds other files.
class CompletionHook {
 public:
  // Told of each change in a version's standing, on any thread.
  using Report = std::function<void(const bundle::SignedHead& head, census::Obstacle outcome)>;

  CompletionHook(std::string command, const std::string& state, HookHold& hold, Screen& screen, Report report);
  // Winds down, and waits for that.
  ~CompletionHook();
  // Starts no more repeats. Calls `then`, on another thread, after the command that runs, the versions that have not
  // had their first turn, and a while for the disks.
  void wind_down(std::function<void()> then);

  void on_complete(const node::CompleteEvent& event);
  // Starts the repeats that are due, and the turns of installed versions that a newer one has yet to replace.
  void on_tick(Time now, const std::vector<node::BundleStatus>& bundles);

 private:
  struct Job {
    const bundle::SignedHead head;

    // These require the mutex.
    std::string path;        // empty if only the ledger knows it
    Time retry_at = kNever;  // while it waits for its turn, has it, or needs no other
    bool flawed = false;     // its last turn found the copy wrong, and ran nothing

    // The worker's own.
    release::SteadyCopy copy;
    Time failed_at = kNever;  // first, in this process
    Duration pause{};
    HookAttempts attempts;
    std::optional<host::DiskSync> sync;  // its command has exited with 0, and only this and the record are left
    Time warn_at = kNever;               // that those are held up
  };
  // Of a turn that needs no repeat of the command. One that does is an Error.
  enum class Outcome : std::uint8_t { done, given_up, syncing, unrecorded, kept_out };

  // These two require the mutex.
  void add_job(const bundle::SignedHead& head, const std::string& path);
  [[nodiscard]] bool is_current(const Job& job) const;

  void await_stray_run();
  bool is_called_off(const Job& job);
  void take_turn(Job& job);
  Result<Outcome> attempt(Job& job);
  // Returns the exit code.
  Result<int> run_on_whole_copy(Job& job, std::optional<host::DiskSync>& sync);
  Result<int> run(Job& job, const std::string& path);
  Result<Outcome> await_sync(Job& job, host::DiskSync sync);
  Result<Outcome> settle(Job& job, Duration patience);
  void settle_all();
  void announce(const bundle::SignedHead& head, int code);
  void warn(const bundle::SignedHead& head, std::string_view text);

  std::string command_, state_;
  HookHold& hold_;
  Screen& screen_;
  Report report_;
  host::PosixFileSystem disk_;
  HookRecords records_;
  host::SyncLog sync_log_;                               // the worker's own
  std::map<std::string, host::DiskSync> earlier_syncs_;  // the worker's own: of earlier peers' runs that exited with 0
  std::uint64_t process_;
  std::atomic<bool> stopping_ = false;
  bool stray_runs_ = false;  // the worker's own: an earlier peer's command has not ended
  Time settle_by_ = kNever;  // the worker's own: how long a stop waits for the disks
  std::mutex mutex_;
  std::map<std::string, std::shared_ptr<Job>> jobs_;  // by name
  host::Worker worker_;                               // last: its thread uses the rest
};

}  // namespace kestrel::cli
