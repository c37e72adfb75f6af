// Makes durable what another program writes to this machine's disks, or says that a disk has lost some of it.
#pragma once

#include <future>
#include <map>
#include <set>
#include <vector>

#include "app/host/sync_log.hpp"
#include "core/base/time.hpp"

namespace kestrel::host {

// sync(2) would wait for a share whose server has gone, and no process can end while one of its threads does. So each
// local file system is synced by itself. A share needs none, since closing a file sends its writes to the server.
//
// syncfs(2) tells a descriptor of each failed write since it was opened, and of an earlier one only if nobody has been
// told yet. But an open descriptor keeps the program from unmounting that disk. So only the disks that this process
// syncs for its own ends are opened beforehand.
class DiskSync {
 public:
  // Before the program starts. `own_paths` lie on the disks that this process is using. If it `resumes`
  // the work of another process, any disk that says that it has shut down may have lost that work.
  DiskSync(const std::vector<std::string>& own_paths, bool resumes);

  // Takes in which disks have failed earlier processes. Returns the syncs that those began, by run, or none if any has
  // failed or was killed: it may have used up the report of another run's lost write.
  static std::map<std::string, DiskSync> take_over(SyncLog& log);

  // Begins to sync all that has been written so far. Each disk has a process and a thread, which nobody joins.
  void begin(SyncLog& log, const std::string& run);
  // Fails, and names a disk: with `busy` if it has not finished within that time, and otherwise if it has lost a write.
  [[nodiscard]] Status wait(Duration patience) const;

 private:
  DiskSync();

  std::set<std::string> closed_;                             // devices that took no writes even before
  std::map<std::string, Fd> opened_;                         // by device
  std::map<std::string, std::shared_future<Status>> syncs_;  // by mount point
  std::string broken_;  // the mount point of one of the closed, which has lost the work of an earlier run
  unsigned losses_before_;
};

}  // namespace kestrel::host
