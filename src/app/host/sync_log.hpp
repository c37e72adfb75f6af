// What the syncs after each run of a program have shown since the machine started. See docs/internals/formats/fleet.md.
//
// The system reports a lost write only once. So a sync is made by a process of its own, which outlives one that is
// killed, and notes its result here.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "app/host/fd.hpp"
#include "core/base/bytes.hpp"

namespace kestrel::host {

class SyncLog {
 public:
  // Of one disk, after one run.
  struct Entry {
    std::string run, point;
    std::uint64_t at = 0;  // of the byte that has its result
    // Locks that byte, in this process and its children, for as long as a result may come. Null if there is no log.
    std::shared_ptr<Fd> file;

    // Safe after a fork.
    void set(bool synced) const;
    // Whether it has ended well. Nothing while another process is at it, unless this `waits`.
    [[nodiscard]] std::optional<bool> result(bool waits) const;
  };

  // The entries of whole runs, and the length of the log up to the last of those. That is 0 if it is of another boot.
  static std::pair<std::vector<Entry>, std::size_t> parse(ByteView log, const std::string& boot);

  explicit SyncLog(std::string path) : path_(std::move(path)) {}

  // The entries of earlier processes. Comes first.
  std::vector<Entry> load();
  // One for each disk. If they cannot be noted, the log is removed, since it could not tell of their losses.
  std::vector<Entry> add(const std::string& run, const std::vector<std::string>& points);

 private:
  [[nodiscard]] std::shared_ptr<Fd> open() const;

  std::string path_;
  std::size_t bytes_ = 0;
};

}  // namespace kestrel::host
