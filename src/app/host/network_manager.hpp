// What NetworkManager says of each interface. Its word outlasts a failed question, and lapses with the network.
#pragma once

#include <map>

#include "app/host/child.hpp"

namespace kestrel::host {

class NetworkManager {
 public:
  struct Word {
    bool metered = false;
    bool is_dialled = false;  // by a modem or over Ethernet, so it is no VPN even if it is PPP
    bool awaited = true;      // the first on this network

    bool operator==(const Word&) const = default;
  };

  // For each interface to ask about, a text that changes when it joins another network.
  void set_networks(Time now, const std::map<std::string, std::string>& networks);
  // Cheap when nothing is due. Returns whether any word has changed.
  bool poll(Time now);
  [[nodiscard]] Word word_on(const std::string& interface) const;

 private:
  struct Entry {
    std::string network;
    Time since = kLongAgo;
    Word word;
  };

  bool take_answer(Time now, int code);

  std::map<std::string, Entry> entries_;  // by interface
  std::optional<Child> question_;
  std::vector<std::string> lines_;  // of its answer so far
  Time asked_at_ = kLongAgo, unsettled_at_ = kLongAgo;
  bool is_installed_ = true, is_failing_ = false;
};

}  // namespace kestrel::host
