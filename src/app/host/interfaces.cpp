#include "app/host/interfaces.hpp"

#include <ifaddrs.h>
#include <linux/ethtool.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <net/if_arp.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <memory>

#include "app/host/routes.hpp"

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

// A modem that takes bare IP packets looks like a tunnel, but for its numbered place on a bus. Some tunnels give their
// own name for that.
Interface::Kind Interface::kind() const {
  constexpr std::array<std::string_view, 6> kOfEthernet{"tun", "vxlan", "geneve", "gretap", "ip6gretap", "l2tpeth"};
  const Fd socket(::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  ifreq hardware{}, question{};
  ethtool_drvinfo driver{.cmd = ETHTOOL_GDRVINFO};
  for (ifreq* each : {&hardware, &question}) name.copy(std::data(each->ifr_name), IFNAMSIZ - 1);
  question.ifr_data = reinterpret_cast<char*>(&driver);
  if (::ioctl(socket.get(), SIOCGIFHWADDR, &hardware) < 0) return Kind::doubtful;
  ::ioctl(socket.get(), SIOCETHTOOL, &question);
  const std::string_view driver_name = std::data(driver.driver), bus = std::data(driver.bus_info);
  switch (hardware.ifr_hwaddr.sa_family) {
    case ARPHRD_LOOPBACK:
      return Kind::plain;
    case ARPHRD_PPP:
      return Kind::doubtful;
    case ARPHRD_ETHER:
      return std::ranges::count(kOfEthernet, driver_name) > 0 ? Kind::doubtful : Kind::plain;
    default:
      return bus.find_first_of("0123456789") == std::string_view::npos ? Kind::tunnel : Kind::plain;
  }
}

std::optional<std::vector<Interface>> list_interfaces(bool only_running) {
  ifaddrs* first = nullptr;
  if (::getifaddrs(&first) < 0) return std::nullopt;
  const std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> owner(first, ::freeifaddrs);
  std::vector<Interface> interfaces;
  for (const ifaddrs* entry = first; entry != nullptr; entry = entry->ifa_next) {
    const auto is = [&](unsigned flags) { return (entry->ifa_flags & flags) == flags; };
    if (!is(IFF_UP) || (only_running && !is(IFF_RUNNING))) continue;
    const std::string_view label = entry->ifa_name;  // a further address may be labelled eth0:1
    const std::string name(label.substr(0, label.find(':')));
    auto found = std::ranges::find(interfaces, name, &Interface::name);
    if (found == interfaces.end()) {
      const unsigned index = ::if_nametoindex(name.c_str());
      if (index == 0) continue;  // it has gone meanwhile
      found = interfaces.insert(
          found, {index, name, is(IFF_LOOPBACK), is(IFF_BROADCAST), is(IFF_MULTICAST), {}, is(IFF_RUNNING)});
    }
    const auto address = ip_of(entry->ifa_addr), netmask = ip_of(entry->ifa_netmask);
    if (address && netmask) found->subnets.push_back({*address, *netmask});
  }
  return interfaces;
}

bool is_on_own_lan(const link::Address& address) {
  const std::optional<Route> route = route_to(address);
  if (!route || route->is_local || route->by_router) return route && route->is_local;
  const auto has_it = [&](const Interface::Subnet& subnet) {
    for (std::size_t i = address.is_v4() ? 12 : 0; i < address.ip.size(); ++i) {
      if (((address.ip[i] ^ subnet.own.ip[i]) & subnet.netmask.ip[i]) != 0) return false;
    }
    return address.is_v4() == subnet.own.is_v4();
  };
  return std::ranges::any_of(list_interfaces().value_or(std::vector<Interface>{}), [&](const Interface& it) {
    return it.index == route->interface && it.kind() == Interface::Kind::plain && it.broadcasts &&
           std::ranges::any_of(it.subnets, has_it);
  });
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
