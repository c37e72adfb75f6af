// This machine's network interfaces.
#pragma once

#include "app/host/socket_address.hpp"

namespace kestrel::host {

// One that is up. It need not have an address.
struct Interface {
  struct Subnet {
    link::Address own, netmask;
  };
  enum class Kind : std::uint8_t {
    plain,
    doubtful,  // a tap device or PPP, which VPNs and real links both use
    tunnel,
  };

  unsigned index = 0;  // a new one if the interface is made anew, as when a modem is replugged
  std::string name;
  bool loopback = false, broadcasts = false, multicasts = false;
  std::vector<Subnet> subnets;
  bool running = true;  // the kernel may say so only a second after it has begun to carry packets

  // It asks the driver, which may wake the device.
  [[nodiscard]] Kind kind() const;
  [[nodiscard]] bool has(const link::Address& address) const;
};

// Nothing if the system will not say.
std::optional<std::vector<Interface>> list_interfaces(bool only_running = true);

// Whether that is this machine, or in the range of a plain interface by which the system would send there.
bool is_on_own_lan(const link::Address& address);

// Whether one is an Ethernet port with a carrier, and none is on Wi-Fi. A virtual or tethered one is neither.
bool is_cabled(std::span<const Interface> interfaces, const std::string& sysfs = "/sys/class/net");

}  // namespace kestrel::host
