// Keeps a running peer's trust records and acquaintances on its disk, and takes up what commands have signed there.
#pragma once

#include <atomic>

#include "app/cli/fleet_file.hpp"
#include "app/cli/screen.hpp"
#include "app/cli/state_trace.hpp"
#include "app/host/daemon.hpp"
#include "net/trust/acquaintances.hpp"

namespace kestrel::cli {

trust::Acquaintances read_acquaintances(const std::string& state, const Fleet& fleet);
// Of the machines whose cards a peer or a command has saved here.
std::set<std::string> read_site_labels(const std::string& state, const Fleet& fleet);

// Empty unless the peer trades with nobody because of its trust records.
std::string why_shut_out(const node::NodeStatus& peer);
// Empty unless it shuts machines out on the word of a replaced key alone.
std::string upheld_text(const node::NodeStatus& peer);

// Make it before Daemon::run, and destroy it after that and before the Daemon.
class TrustService {
 public:
  TrustService(host::Daemon& daemon, const std::string& state, const Fleet& fleet, StateTrace& trace, Screen& screen);
  ~TrustService();

  // On the loop's thread: at each tick, and when the records may have changed.
  void review(const node::NodeStatus& peer);

 private:
  void announce(const node::NodeStatus& peer, std::span<const trust::Acquaintance> met);
  void queue_work();
  // On the worker's thread.
  void save(const trust::SharedRecords& records);
  void take_up(const std::string& path, disk::Stat& last);

  host::Daemon& daemon_;
  StateTrace& trace_;
  Screen& screen_;
  std::string state_, heard_path_, signed_path_, met_path_;
  trust::Acquaintances met_;
  node::NodeStatus last_;  // only what concerns trust
  std::atomic<std::uint64_t> saved_edition_;
  std::atomic<unsigned> queued_ = 0;

  // The worker's.
  host::PosixFileSystem disk_;
  trust::Summary saved_;
  disk::Stat heard_stat_, signed_stat_, damaged_stat_;
  Time read_at_ = kLongAgo;
  bool save_failed_ = false;
  host::Worker worker_;  // last: its thread uses the rest
};

}  // namespace kestrel::cli
