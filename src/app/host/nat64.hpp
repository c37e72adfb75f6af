// Reaches IPv4 addresses from a network that has only IPv6, through its NAT64.
#pragma once

#include "app/host/socket_address.hpp"

namespace kestrel::host {

// Whether it is an IPv4 address to which this machine has no route, or only one from an address that no router passes.
[[nodiscard]] bool needs_nat64(const link::Address& address);
// The IPv4 address `to`, written into the prefix as RFC 6052 says. `sample` is what the network's DNS gives for
// ipv4only.arpa, which shows the prefix and its length (RFC 7050). Nothing if it shows none.
std::optional<link::Address> through_nat64(const link::Address& to, const link::Address& sample);
// As look_up, but with those that need NAT64 translated if the network has one.
Result<std::vector<link::Address>> look_up_for_this_network(const HostPort& place);

}  // namespace kestrel::host
