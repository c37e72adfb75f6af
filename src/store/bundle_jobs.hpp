// One bundle's job in each lane: its requests wait here, and nothing that it does can hold up another bundle.
#pragma once

#include "store/inbox.hpp"
#include "store/schedule.hpp"
#include "store/succession.hpp"

namespace kestrel::store {

struct Lanes {
  explicit Lanes(Outputs& outputs);

  Schedule& operator[](Lane lane) { return lane == Lane::serve ? serve : work; }

  Schedule serve, work;
  // Set for an orderly exit: each job of the work lane then saves what it has, and rests.
  std::atomic<std::optional<Pruning>> closing;
};

// Answers a request that cannot be carried out, if it is of a kind that is always answered.
void decline(Outputs& outputs, const Request& request);

class BundleJobs final : private Outputs {
 public:
  BundleJobs(std::string name, const Shared& shared, Lanes& lanes, Outputs& outputs);

  // Both from any thread. Versions that are found together are judged together.
  void add(std::vector<Ledger> versions);
  void submit(Request request);

 private:
  void notify(Notice notice) override { outputs_.notify(std::move(notice)); }
  void wake(Lane lane) override { lanes_[lane].wake(jobs_[static_cast<std::size_t>(lane)]); }

  Time serve(Time now);
  Time work(Time now);
  bool handle_request();
  void on_hang(Lane lane, bool hung);
  void decline_reads();
  void note_path(const std::string& path);

  const std::string name_;
  Lanes& lanes_;
  Outputs& outputs_;
  Server server_;
  const Context context_;
  Succession versions_;  // the work lane's own
  int requests_in_a_row_ = 0;

  std::array<Schedule::JobId, kLanes.size()> jobs_{};
  Inbox<std::vector<Ledger>> found_;
  Inbox<Request> reads_, work_;
  std::atomic<bool> reads_hung_ = false;
  std::mutex mutex_;
  bool work_hung_ = false;
  std::string path_;  // of its files, to name when they stop answering
};

}  // namespace kestrel::store
