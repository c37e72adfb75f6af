// What the commands that join the fleet for a while have in common: their options, and whom they ask.
#pragma once

#include "app/cli/command.hpp"
#include "app/cli/fleet_file.hpp"
#include "app/cli/screen.hpp"
#include "app/console/onlooker.hpp"

namespace kestrel::cli {

// Not in the state folder: this machine may have none, or it may be the service's.
std::string cached_roster_path(const Fleet& fleet);

class Onlooking {
 public:
  void describe(Options& options);

  // In this order. The census begins with the cards that this machine has saved. `screen` must outlive the result.
  Status gather_contacts(const Fleet& fleet);
  Result<std::unique_ptr<console::Onlooker>> join(const Fleet& fleet, const trust::Papers& papers,
                                                  Screen& screen) const;

  [[nodiscard]] std::string why_unanswered(console::Onlooker& onlooker) const;

  std::string fleet_path, state;

 private:
  [[nodiscard]] link::Address own_address() const;

  std::vector<host::HostPort> contacts_;
  std::optional<link::Address> listen_;
};

}  // namespace kestrel::cli
