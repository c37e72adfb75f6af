// Asks the kernel by which way it would send.
#pragma once

#include <set>

#include "app/host/socket_address.hpp"

namespace kestrel::host {

// The index of the interface. Nothing if there is no route.
std::optional<unsigned> interface_towards(const link::Address& to);

// By name.
std::set<std::string> interfaces_with_default_routes();

// How many arrivals the kernel has dropped because it has no fitting route back to their sender (rp_filter).
std::uint64_t reverse_path_drops();

}  // namespace kestrel::host
