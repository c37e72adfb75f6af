#include "app/host/interfaces.hpp"

#include <ifaddrs.h>
#include <net/if.h>

#include <algorithm>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <memory>

namespace kestrel::host {
namespace {

std::optional<link::Address> ip_of(const sockaddr* raw) {
  if (raw == nullptr || (raw->sa_family != AF_INET && raw->sa_family != AF_INET6)) return std::nullopt;
  SocketAddress address;
  std::memcpy(&address.v6, raw, raw->sa_family == AF_INET ? sizeof address.v4 : sizeof address.v6);
  return address.address();
}

}  // namespace

bool Interface::has(const link::Address& address) const {
  return std::ranges::any_of(subnets, [&](const Subnet& subnet) { return subnet.own.ip == address.ip; });
}

std::optional<std::vector<Interface>> list_interfaces() {
  ifaddrs* first = nullptr;
  if (::getifaddrs(&first) < 0) return std::nullopt;
  const std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> owner(first, ::freeifaddrs);
  std::vector<Interface> interfaces;
  for (const ifaddrs* entry = first; entry != nullptr; entry = entry->ifa_next) {
    const auto is = [&](unsigned flags) { return (entry->ifa_flags & flags) == flags; };
    if (!is(IFF_UP | IFF_RUNNING)) continue;
    const std::string_view label = entry->ifa_name;  // a further address may be labelled eth0:1
    const std::string name(label.substr(0, label.find(':')));
    auto found = std::ranges::find(interfaces, name, &Interface::name);
    if (found == interfaces.end()) {
      const unsigned index = ::if_nametoindex(name.c_str());
      if (index == 0) continue;  // it has gone meanwhile
      found = interfaces.insert(found, {index, name, is(IFF_LOOPBACK), is(IFF_BROADCAST), is(IFF_MULTICAST)});
    }
    const auto address = ip_of(entry->ifa_addr), netmask = ip_of(entry->ifa_netmask);
    if (address && netmask) found->subnets.push_back({*address, *netmask});
  }
  return interfaces;
}

bool is_cabled(std::span<const Interface> interfaces, const std::string& sysfs) {
  bool cabled = false;
  for (const Interface& interface : interfaces) {
    const std::filesystem::path folder = std::filesystem::path(sysfs) / interface.name;
    std::error_code ignored;
    if (std::filesystem::exists(folder / "phy80211", ignored)) return false;
    int mbit = 0;
    if (std::filesystem::exists(folder / "device", ignored)) std::ifstream(folder / "speed") >> mbit;
    cabled |= mbit > 0;
  }
  return cabled;
}

}  // namespace kestrel::host
