// Totals may fall only after a `discarded` event. If the reader of standard output is too far behind to get one in
// time, the event goes to the state folder, and the next start prints it again.
#pragma once

#include "app/cli/screen.hpp"
#include "app/host/posix_file_system.hpp"
#include "app/host/spare_note.hpp"

namespace kestrel::cli {

// The `discarded` events in the file that UnheardLosses keeps, each marked as repeated.
std::vector<JsonFields> parse_unheard(std::string_view text);

// Thread-safe.
class UnheardLosses {
 public:
  UnheardLosses(const std::string& state, Screen& screen);

  // The events that an earlier process left. The state folder must be locked.
  std::vector<JsonFields> left_over();
  // This event has been handed to the screen.
  void add(const JsonFields& event);
  // Returns once those so far have been written, to standard output or else to the disk.
  void settle();

 private:
  // For when the state folder's disk is full.
  host::SpareNote spare_note();

  std::string path_;
  Screen& screen_;
  host::PosixFileSystem disk_;
  std::mutex settling_;  // held for seconds, so add() does not take it
  std::mutex mutex_;
  std::string lines_;
};

}  // namespace kestrel::cli
