// This machine's network interfaces.
#pragma once

#include "host/socket_address.hpp"

namespace kestrel::host {

// One address of one that is up.
struct Interface {
  link::Address address, netmask;
  unsigned index = 0;
  bool broadcasts = false;
};

// Nothing if the system will not say.
std::optional<std::vector<Interface>> list_interfaces();

}  // namespace kestrel::host
