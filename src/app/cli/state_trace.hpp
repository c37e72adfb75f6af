// A state folder that has been wiped looks like a new one. So those that have had a head are noted apart from them.
#pragma once

#include "app/cli/fleet_file.hpp"
#include "app/host/posix_file_system.hpp"

namespace kestrel::cli {

class StateTrace {
 public:
  StateTrace(const std::string& state, const Fleet& fleet);

  // When this was made, the folder had no head, though it has had one.
  [[nodiscard]] bool was_wiped() const { return was_wiped_; }
  void note_heads();

 private:
  host::PosixFileSystem disk_;
  std::string path_;
  bool is_noted_, was_wiped_;
};

}  // namespace kestrel::cli
