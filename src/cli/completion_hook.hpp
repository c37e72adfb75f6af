// Runs the --on-complete command for each installed version until it succeeds, one at a time and off the peer's loop.
#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "cli/hook_records.hpp"
#include "cli/screen.hpp"
#include "host/disk_sync.hpp"
#include "host/posix_file_system.hpp"
#include "host/worker.hpp"
#include "node/events.hpp"

namespace kestrel::cli {

// A version is done once its command has exited with 0 and what it wrote is on the disk. Any other run is repeated,
// after a pause or at the next start. A command that takes the machine down looks just like one that a power cut ends,
// so after a few such runs in a row it is left failed. A version that is replaced while it waits is skipped, since its
// path now holds other files.
class CompletionHook {
 public:
  // Told of each run's outcome, on another thread.
  using Report = std::function<void(const bundle::SignedHead& head, census::Obstacle outcome)>;

  CompletionHook(std::string command, const std::string& state, Screen& screen, Report report);
  // Waits for the command that runs, for the versions that have not had their first turn, and for a while for the
  // disks.
  ~CompletionHook();

  void on_complete(const node::CompleteEvent& event);
  // Starts the repeats that are due.
  void on_tick(Time now, const std::vector<node::BundleStatus>& bundles);

 private:
  struct Job {
    node::CompleteEvent event;
    Time failed_at = kNever;  // first, in this process
    Time retry_at = kNever;
    Duration pause{};
    std::optional<host::DiskSync> sync;  // its command has exited with 0, and only this is left
    Time warn_at = kNever;               // that the disks are slow
  };
  // Of a turn that needs no repeat of the command. One that does is an Error.
  enum class Outcome : std::uint8_t { done, given_up, syncing };

  void take_turn(const bundle::SignedHead& head);
  // With `outlived`, the earlier failures were long ago, and so stopped nothing.
  Result<Outcome> attempt(Job& job, bool outlived);
  Outcome settle(Job& job, Duration patience);
  void settle_all();
  void announce(const bundle::SignedHead& head, int code, const Status& saved);
  Result<int> run(const node::CompleteEvent& event, std::uint32_t attempt);
  // Null if another version has taken its place. Requires the mutex.
  Job* job_of(const bundle::SignedHead& head);

  std::string command_;
  Screen& screen_;
  Report report_;
  host::PosixFileSystem disk_;
  HookRecords records_;
  std::uint64_t process_;
  std::atomic<bool> stopping_ = false;
  std::mutex mutex_;
  std::map<std::string, Job> jobs_;  // by name
  host::Worker worker_;              // last: its thread uses the rest
};

}  // namespace kestrel::cli
