// One bundle's job in each lane: its requests wait here, and nothing that it does can hold up another bundle.
#pragma once

#include "core/base/inbox.hpp"
#include "core/base/schedule.hpp"
#include "store/patching/patches.hpp"
#include "store/succession.hpp"

namespace kestrel::store {

// How long versions wait for what the disk cannot read, before the readable parts must do.
constexpr Duration kUnreadablePatience = 60s;

struct Lanes {
  explicit Lanes(Outputs& outputs);

  Schedule& operator[](Lane lane) { return lane == Lane::serve ? serve : work; }

  // Steps one lane, and returns when to come back.
  Time step(Lane lane, Time now);

  Schedule serve, work;
  Inbox<Schedule::JobId> to_wake;  // in the work lane, for callers that must not call a Schedule
  // Set for an orderly exit: each job of the work lane then saves what it has, and rests.
  std::atomic<std::optional<Pruning>> closing;
};

// Answers a request that cannot be carried out, if it is of a kind that is always answered.
void decline(Outputs& outputs, const Request& request);

class BundleJobs final : private Outputs {
 public:
  // A bundle finds its own patches on the disk. Requests about one must reach it from this call on.
  using OnPatch = std::function<void(const VersionId&, BundleJobs&)>;

  BundleJobs(std::string name, const Shared& shared, Lanes& lanes, Outputs& outputs, OnPatch on_patch);

  // Both from any thread. Versions that are found together are judged together.
  void add(std::vector<Ledger> versions);
  void submit(Request request);

 private:
  void notify(Notice notice) override;
  void wake(Lane lane) override { lanes_[lane].wake(jobs_[static_cast<std::size_t>(lane)]); }

  Time serve(Time now);
  Time work(Time now);
  // Returns false while it is not known where the files are.
  bool take_found(Time now);
  void set_unlocated(std::optional<std::string> reason);
  bool handle_request();
  void on_hang(Lane lane, bool hung);
  void tell_hang();
  void decline_reads();
  void note_target();
  void note_reach();
  Time record_hang();

  const std::string name_;
  Lanes& lanes_;
  Outputs& outputs_;
  OnPatch on_patch_;
  Server server_;
  inspect::Proofs proofs_;
  const Context context_;
  Succession versions_;  // the work lane's own
  Patches patches_;      // likewise
  int requests_in_a_row_ = 0;
  std::optional<Server::Doubt> failed_read_;  // the last one
  std::vector<Ledger> unlocated_;
  Time unlocated_since_ = kNever;

  std::array<Schedule::JobId, kLanes.size()> jobs_{};
  Schedule::JobId hang_job_;  // a job of its own, since the others cannot come back to it
  Inbox<std::vector<Ledger>> found_;
  Inbox<Request> reads_, work_;
  std::atomic<bool> reads_hung_ = false;
  std::mutex mutex_;
  bool work_hung_ = false;
  bool out_of_reach_ = false;               // its files. Only the work lane changes it
  std::string path_;                        // of its files, to name when they stop answering
  std::optional<bundle::SignedHead> head_;  // of the target
  std::optional<std::string> why_unlocated_;
  std::optional<std::string> hang_;  // the reason that was last given
};

}  // namespace kestrel::store
