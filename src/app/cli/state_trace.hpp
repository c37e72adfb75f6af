// A state folder that has been wiped looks like a new one, and a restored one has forgotten the keys that were replaced
// since. So both are noted apart from it.
#pragma once

#include "app/cli/fleet_file.hpp"
#include "app/host/posix_file_system.hpp"

namespace kestrel::cli {

class StateTrace {
 public:
  StateTrace(const std::string& state, const Fleet& fleet);

  // When this was made, the folder had no head, though it has had one.
  [[nodiscard]] bool was_wiped() const { return was_wiped_; }
  // Unless that is because a key's replacement has dropped them all. A relay box keeps no such head.
  [[nodiscard]] bool had_only_dropped() const { return had_only_dropped_; }
  void note_heads(bool has_any);
  // Gives the state folder the replacements that it has had, and lacks. No peer may be running there.
  Status restore_replacements();
  // These records with them. Root's commands go by the service's trace too.
  [[nodiscard]] trust::SharedRecords with_replacements(trust::SharedRecords records);
  // It may run beside note_heads().
  void note_replacements(const trust::SharedRecords& records);

 private:
  trust::SharedRecords with_rules_at(const std::string& path, trust::SharedRecords records);

  host::PosixFileSystem disk_;
  std::string state_, path_, rules_path_;
  trust::SharedRecords noted_;                 // before this start
  std::uint32_t in_trace_ = 0, in_spare_ = 0;  // the replacements that this start has written
  std::optional<Bytes> note_;
  bool has_had_any_ = false, had_only_dropped_ = false, was_wiped_ = false;
};

}  // namespace kestrel::cli
