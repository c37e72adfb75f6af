// Gathers what this machine has with which to be let in, from its fleet file and its state folder.
#pragma once

#include "app/cli/fleet_file.hpp"
#include "net/trust/papers.hpp"
#include "net/trust/records.hpp"
#include "store/sticks/label.hpp"

namespace kestrel::cli {

trust::Papers read_papers(const Fleet& fleet, const std::string& state);
// Records that this user may not read would pass for none.
Status check_may_read_trust(const Fleet& fleet, const std::string& state);
// A command has an identity of its own, for which the machine's vouches if this user may read that.
trust::Papers command_papers(const Fleet& fleet, const std::string& state);
sticks::FleetKeys stick_keys(const Fleet& fleet, const std::string& state);
std::optional<crypto::Secret> machine_identity(const std::string& state);

struct OwnStanding {
  trust::Key id;
  trust::Standing standing;
};
// By the records on its disk. Nothing if the machine has no identity yet.
std::optional<OwnStanding> own_standing(const Fleet& fleet, const std::string& state);

}  // namespace kestrel::cli
