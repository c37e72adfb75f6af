// Keeps SQLite from using a database that a program has opened already. SQLite takes a lock before it looks for a log,
// and a fence holds that lock. Unlike a lease, it never runs out.
#pragma once

#include <optional>

#include "app/host/fd.hpp"
#include "core/disk/file_system.hpp"

namespace kestrel::host {

// The type of a lease or lock that keeps those programs out.
int lock_type(disk::Bars bars);
// Whether a fence of another handle keeps out at least those programs.
bool is_fenced(int fd, disk::Bars bars);

// Once it is raised, its calls are safe after a fork. It stands until every process that has it has let go.
class Fence {
 public:
  // Where the file gives a lease, programs wait in their call to open for now, and so get no error. The fence is for
  // writers only if this process cannot open the file for writing.
  static std::optional<Fence> raise(const disk::Heir::Successor& database);

  // From now on programs get past their call to open, and SQLite finds the database locked. If an earlier fence
  // still stands there, this one goes.
  void end_switch();
  // Whether another fence at this file belongs to a switch that is under way.
  [[nodiscard]] bool sees_switch() const;
  // Whether a program that it keeps out has the file open.
  [[nodiscard]] bool is_needed() const;
  [[nodiscard]] int fd() const { return fd_.get(); }

 private:
  Fence(Fd fd, disk::Bars bars) : fd_(std::move(fd)), bars_(bars) {}

  Fd fd_;
  disk::Bars bars_;
};

}  // namespace kestrel::host
