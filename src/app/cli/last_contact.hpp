// When this machine was last in touch with the fleet. The peer keeps it in the state folder, for `kestrel status`.
#pragma once

#include "app/host/posix_file_system.hpp"
#include "app/host/worker.hpp"
#include "app/node/events.hpp"

namespace kestrel::cli {

struct LastContact {
  bool in_touch = false;     // when this was written
  std::uint64_t unix_s = 0;  // zero if it never was

  static LastContact parse(ByteView record);
  // A missing or damaged record says never.
  static LastContact read(disk::FileSystem& disk, const std::string& state);
  // "since 2027-01-06 12:40 UTC, 3 h 10 min ago", by this machine's own clock.
  [[nodiscard]] std::string since_text() const;
};

class ContactKeeper {
 public:
  // The state folder must be locked.
  explicit ContactKeeper(std::string state);
  ~ContactKeeper();

  const LastContact& on_tick(Time now, const node::NodeStatus& peer);

 private:
  void save();

  std::string state_;
  host::PosixFileSystem disk_;
  LastContact last_;
  Time saved_at_ = kLongAgo;
  host::Worker worker_;  // last: its thread uses the rest
};

}  // namespace kestrel::cli
