// Asks the kernel by which way it would send.
#pragma once

#include <vector>

#include "app/host/fd.hpp"
#include "app/host/socket_address.hpp"

namespace kestrel::host {

// Of the ranges for documentation, which only a default route leads to. Nothing is sent there.
inline const std::array kAnywhere{link::Address::v4(0xc0000201, 0), link::Address{{0x20, 0x01, 0x0d, 0xb8}}};

struct Route {
  unsigned interface = 0;  // its index
  bool by_router = false;
  bool is_local = false;  // it leads to this machine
  std::size_t mark = 0;   // differs between networks
};

// Nothing if there is none. `from` is one of this machine's addresses, or a wildcard.
std::optional<Route> route_to(const link::Address& to, const link::Address& from = {});
std::optional<unsigned> interface_towards(const link::Address& to);
// Whether nothing but a default route of the main table leads there. A VPN may claim an address by a narrower route or
// by a table of its own, and need not have an interface.
bool takes_default_route(const link::Address& to);
// False only if no policy of IPsec applies to what the system would send there. Nothing is sent.
bool may_take_ipsec(const link::Address& to);

struct WayOut {
  std::string interface, router;
  bool is_default = false;  // otherwise it leads to one host, as to a VPN's server
  bool is_v4 = false;
};
// The default routes, and those by a router to one host unless DHCP made them. IPv4's come first, and the preferred of
// each family.
std::vector<WayOut> ways_out();

// It is readable from when an interface, address, route or rule has changed, until it is drained.
Fd watch_routes();
void drain(const Fd& watch);

// How many arrivals the kernel has dropped because it has no fitting route back to their sender (rp_filter).
std::uint64_t reverse_path_drops();

}  // namespace kestrel::host
