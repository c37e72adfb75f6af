#include "host/interfaces.hpp"

#include <ifaddrs.h>
#include <net/if.h>

#include <cstring>

namespace kestrel::host {
namespace {

std::optional<link::Address> ip_of(const sockaddr* raw) {
  if (raw == nullptr || (raw->sa_family != AF_INET && raw->sa_family != AF_INET6)) return std::nullopt;
  SocketAddress address;
  std::memcpy(&address.v6, raw, raw->sa_family == AF_INET ? sizeof address.v4 : sizeof address.v6);
  return address.address();
}

}  // namespace

std::optional<std::vector<Interface>> list_interfaces() {
  ifaddrs* first = nullptr;
  if (::getifaddrs(&first) < 0) return std::nullopt;
  const std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> owner(first, ::freeifaddrs);
  std::vector<Interface> interfaces;
  for (const ifaddrs* entry = first; entry != nullptr; entry = entry->ifa_next) {
    constexpr unsigned kWanted = IFF_UP | IFF_RUNNING;
    const auto address = ip_of(entry->ifa_addr), netmask = ip_of(entry->ifa_netmask);
    if ((entry->ifa_flags & kWanted) != kWanted || !address || !netmask) continue;
    interfaces.push_back(
        {*address, *netmask, ::if_nametoindex(entry->ifa_name), (entry->ifa_flags & IFF_BROADCAST) != 0});
  }
  return interfaces;
}

}  // namespace kestrel::host
