// Compares the machines of a mixed seed with the model.
#pragma once

#include "sim/faults/operators.hpp"

namespace kestrel::sim {

class Outcome {
 public:
  Outcome(Trial& trial, const Operators& operators) : trial_(trial), operators_(operators) {}

  // Each of these gives the first way in which the host is not as the model says, or "". The first goes by what its
  // peer has reported, and is cheap. The second reads its disk.
  [[nodiscard]] std::string unreported(const Host& host) const;
  [[nodiscard]] std::string misplaced(const Host& host) const;
  // Whether each version that one of the `hosts` may need is complete on one of the `holders`.
  [[nodiscard]] bool have_all_for(const std::vector<std::uint32_t>& holders,
                                  const std::vector<std::uint32_t>& hosts) const;
  // The size of a disk on which the manual says that the host can finish, from what it has installed now.
  [[nodiscard]] std::uint64_t room_needed(const Host& host) const;

 private:
  [[nodiscard]] std::vector<model::Version> due(const Host& host, const std::string& name) const;
  [[nodiscard]] std::optional<model::Version> reported(const Host& host, const std::string& name) const;
  [[nodiscard]] std::string find_trace(const Host& host, const std::string& name) const;
  [[nodiscard]] MemoryDisk& disk(const Host& host) const { return trial_.storage(host.index()).disk; }

  Trial& trial_;
  const Operators& operators_;
};

}  // namespace kestrel::sim
