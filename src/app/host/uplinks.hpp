// This machine's uplinks, which are its interfaces with a default route, and by which of them each datagram leaves.
#pragma once

#include <map>
#include <set>

#include "app/host/child.hpp"
#include "app/host/interfaces.hpp"
#include "app/node/events.hpp"

namespace kestrel::host {

class Uplinks {
 public:
  // Those that `metered` names are that, whatever NetworkManager says. A peer that listens at one address has one.
  Uplinks(const std::vector<std::string>& metered, const link::Address& listen)
      : named_(metered.begin(), metered.end()), listen_(listen) {}

  // Cheap when nothing is due. Returns whether all() has changed.
  bool poll(Time now);
  // The system's choice is first. If there is no choice, it is empty, or has the way 0 if that is metered.
  [[nodiscard]] const std::vector<node::Uplink>& all() const { return all_; }
  // For what the system would send by any uplink, unless its address names one.
  void use(link::Way way) { used_ = way; }
  // The address with the way that it is to take. Nothing if that uplink must not be tried for it.
  std::optional<link::Address> steer(const link::Local& from, const link::Address& to);
  // For a person. Empty while it uses the system's choice.
  [[nodiscard]] std::string note() const;

 private:
  void look();
  void ask_network_manager(Time now);
  [[nodiscard]] bool is_beyond(const link::Address& to) const;

  std::set<std::string> named_;
  std::optional<std::set<std::string>> routes_;  // the interfaces that had default ones at the last look
  link::Address listen_;
  bool has_choice_ = false;
  std::vector<Interface> interfaces_;                      // in the order of all_, if there is a choice
  std::optional<std::map<std::string, bool>> is_metered_;  // by NetworkManager's word, once it has been asked
  std::map<std::string, bool> asked_about_;                // each as not metered
  std::vector<node::Uplink> all_;
  link::Way used_ = 0;
  std::map<decltype(link::Address::ip), bool> beyond_;  // until the next look
  std::optional<Child> question_;
  Time looked_at_ = kLongAgo, asked_at_ = kLongAgo;
};

}  // namespace kestrel::host
