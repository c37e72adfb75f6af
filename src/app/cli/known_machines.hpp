// The machines that a command has heard of, and which of them the operator means.
#pragma once

#include "core/base/result.hpp"
#include "net/trust/acquaintances.hpp"

namespace kestrel::cli {

using Machines = std::vector<trust::Acquaintance>;

// "laptop-7 (1a2b3c4d5e6f7a8b)".
std::string machine_text(const trust::Acquaintance& machine);
bool is_named_among(const trust::Acquaintance& machine, const std::vector<std::string>& words);
trust::Keys ids_of(const Machines& machines);
std::vector<std::string> hex_ids(const trust::Keys& ids);

class KnownMachines {
 public:
  // Adds those that only the records name. `residents` are in the fleet's view, unlike the peer of a push.
  KnownMachines(trust::Acquaintances heard_of, trust::SharedRecords records, std::set<trust::Key> answering = {},
                std::set<trust::Key> residents = {});

  [[nodiscard]] trust::Standing standing(const trust::Acquaintance& machine) const;
  // For each name, or id, or start of an id. Of several that fit, those with the standing `done` are passed over.
  // A member that is answering never is, since the other one with its name may then be an impostor.
  [[nodiscard]] Result<Machines> find(const std::vector<std::string>& words,
                                      std::optional<trust::Standing> done = {}) const;
  // The same, but a name that only pushes have had stands for all of them, since each state folder has an identity.
  [[nodiscard]] Result<Machines> find_with_pushes(const std::vector<std::string>& words) const;
  // Those that are admitted and not yet listed, in the order in which they were first met.
  [[nodiscard]] Machines newcomers() const;
  // Also those that were once listed, and that another policy has left out. That may have been a thief's.
  [[nodiscard]] Machines newcomers_and_lapsed() const;
  [[nodiscard]] const Machines& all() const { return all_.all(); }

 private:
  [[nodiscard]] Machines fitting_to(const std::string& word) const;
  [[nodiscard]] Result<trust::Acquaintance> find_one(const std::string& word,
                                                     std::optional<trust::Standing> done) const;

  trust::Acquaintances all_;
  trust::SharedRecords records_;
  std::set<trust::Key> answering_, residents_;
};

}  // namespace kestrel::cli
