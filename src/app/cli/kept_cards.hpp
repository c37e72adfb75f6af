// Keeps on disk what a peer would tell a watcher of others, so that no crash brings back a copy that was reported lost.
#pragma once

#include <future>

#include "app/cli/fleet_file.hpp"
#include "app/host/daemon.hpp"

namespace kestrel::cli {

// It has the format of a watcher's roster.
std::string kept_cards_path(const std::string& state, const Fleet& fleet);

// Make it before Daemon::run, and destroy it after that and before the Daemon.
class KeptCards {
 public:
  KeptCards(host::Daemon& daemon, const std::string& state, const Fleet& fleet);
  ~KeptCards();

 private:
  struct Snapshot {
    Bytes cards, lists;
  };

  static Snapshot take(census::Census& census, Time now);
  // On the worker's thread.
  Status write(const Snapshot& snapshot);
  // On the loop's thread. One save at a time takes in all the changes before it.
  void on_change();
  void save(census::Census& census, Time now);

  host::Daemon& daemon_;
  std::string path_, lists_path_;
  Bytes written_lists_;
  bool changed_ = false, saving_ = false;
  std::atomic<bool> failed_ = false;
  std::promise<void> stop_;
  std::future<void> stopped_ = stop_.get_future();
  host::Worker worker_;  // last: its thread uses the rest
};

}  // namespace kestrel::cli
