// Syncs of the whole output file system, for several writers.
//
// Such a sync reports a failed write only once, to whoever calls next, and does not say whose write it was. So each
// failure is passed on to every writer. Thread-safe.
#pragma once

#include <mutex>
#include <utility>

#include "core/disk/file_system.hpp"

namespace kestrel::disk {

class WholeSync {
 public:
  explicit WholeSync(FileSystem& disk) : disk_(disk) {}

  [[nodiscard]] std::uint64_t failures() const {
    const std::scoped_lock lock(mutex_);
    return failures_;
  }

  Status sync(const std::string& folder) {
    // A failure must be on record before the next sync can succeed. They all wait for the same disk anyway.
    const std::scoped_lock one_at_a_time(sync_mutex_);
    Status synced = disk_.sync_all(folder);
    if (synced) return {};
    const std::scoped_lock lock(mutex_);
    ++failures_;
    latest_ = synced.error();
    return synced;
  }

  // Fails if any sync has since failures() was `failures_seen`, and brings that up to date.
  Status sync(const std::string& folder, std::uint64_t& failures_seen) {
    std::ignore = sync(folder);
    const std::scoped_lock lock(mutex_);
    if (std::exchange(failures_seen, failures_) == failures_) return {};
    return tl::unexpected(latest_);
  }

 private:
  FileSystem& disk_;
  std::mutex sync_mutex_;
  mutable std::mutex mutex_;
  std::uint64_t failures_ = 0;
  Error latest_;
};

}  // namespace kestrel::disk
