// This machine's network interfaces.
#pragma once

#include "app/host/socket_address.hpp"

namespace kestrel::host {

// One that is up. It need not have an address.
struct Interface {
  struct Subnet {
    link::Address own, netmask;
  };

  unsigned index = 0;  // a new one if the interface is made anew, as when a modem is replugged
  std::string name;
  bool loopback = false, broadcasts = false, multicasts = false;
  std::vector<Subnet> subnets;

  [[nodiscard]] bool has(const link::Address& address) const;
};

// Nothing if the system will not say.
std::optional<std::vector<Interface>> list_interfaces();

// Whether one is an Ethernet port with a carrier, and none is on Wi-Fi. A virtual or tethered one is neither.
bool is_cabled(std::span<const Interface> interfaces, const std::string& sysfs = "/sys/class/net");

}  // namespace kestrel::host
