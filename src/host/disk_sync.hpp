// Makes durable what other programs have written to this machine's disks.
#pragma once

#include <future>
#include <map>

#include "base/result.hpp"
#include "base/time.hpp"

namespace kestrel::host {

// sync(2) would wait for a share whose server has gone, and no process can end while one of its threads does. So each
// local file system is synced by itself. A share needs none, since closing a file sends its writes to the server.
class DiskSync {
 public:
  // Begins to sync all that has been written so far. Each disk has a thread, which nobody joins.
  DiskSync();
  // Fails with `busy`, naming a disk, if it has not finished within that time.
  [[nodiscard]] Status wait(Duration patience) const;

 private:
  std::map<std::string, std::shared_future<void>> syncs_;  // by mount point
};

}  // namespace kestrel::host
