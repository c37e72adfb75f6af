// One inotify instance and its thread, shared by all of a process's Watches, since a user may have only 128 instances.
#pragma once

#include <map>
#include <mutex>
#include <set>
#include <thread>

#include "disk/file_system.hpp"
#include "host/fd.hpp"

namespace kestrel::host {

class Inotify {
 public:
  static Result<std::unique_ptr<Inotify>> open();
  Inotify(Fd events, Fd stop);
  // Its Watches must have ended.
  ~Inotify();

  // It also breaks when a folder above `top` moves, or a mount above or beneath it changes.
  Result<std::unique_ptr<disk::Watch>> watch(const std::string& top, std::function<void()> on_news);

 private:
  class TreeWatch;
  struct Listener {
    TreeWatch* watch;
    std::uint32_t tag;
    std::string prefix;
    bool above;  // a folder above the top, of which only moves matter
  };

  void run();
  // Both require the mutex.
  void drain();
  void compare_mounts();

  Fd events_, stop_, mount_table_;
  mutable std::mutex mutex_;
  std::set<TreeWatch*> watches_;
  std::map<int, std::vector<Listener>> listeners_;  // by the kernel's number for an inode's watch
  std::set<std::string> mounts_;                    // each as its point, a zero byte, and what is mounted
  std::thread thread_;
};

}  // namespace kestrel::host
