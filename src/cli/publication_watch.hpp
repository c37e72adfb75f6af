// Keeps a running peer and the records of this machine's publications in step, off the peer's loop.
#pragma once

#include <atomic>

#include "cli/screen.hpp"
#include "host/posix_file_system.hpp"
#include "host/worker.hpp"
#include "node/events.hpp"

namespace kestrel::cli {

class PublicationWatch {
 public:
  // Gets all the records each time that they are read: first in the constructor, and then on another thread.
  using Deliver = std::function<void(store::PublicationRecords)>;

  PublicationWatch(std::string state, const crypto::PublicKey& publisher, Screen& screen, Deliver deliver);

  // Returns false while the peer may call a publication ignored only because it has not read of a later one.
  bool on_tick(const node::NodeStatus& peer);

 private:
  std::vector<store::Publication> with_inferred(std::vector<store::Publication> recorded);
  bool has_folder_changed();
  void reread(const std::vector<bundle::SignedHead>& overriding, const std::vector<bundle::SignedHead>& successors);

  std::string state_;
  crypto::PublicKey publisher_;
  Screen& screen_;
  Deliver deliver_;
  std::vector<bundle::VersionId> heads_;      // at the last tick, sorted
  std::vector<bundle::Repeat> repeats_;       // at the last tick
  std::vector<bundle::VersionId> warned_of_;  // for the worker alone
  std::vector<store::Publication> inferred_;  // likewise
  disk::Stat folder_;                         // likewise
  Time read_until_ = kLongAgo;                // likewise
  std::atomic<bool> any_ignored_ = false;     // by the records as last read
  host::PosixFileSystem disk_;
  std::atomic<unsigned> queued_ = 0;
  host::Worker worker_;  // last: its thread uses the rest
};

}  // namespace kestrel::cli
