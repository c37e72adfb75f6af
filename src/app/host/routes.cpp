#include "app/host/routes.hpp"

#include <linux/rtnetlink.h>
#include <net/if.h>
#include <netinet/in.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <cstring>
#include <fstream>
#include <sstream>

#include "app/host/system.hpp"

namespace kestrel::host {
namespace {

// See rtnetlink(7).
struct RouteHeader {
  nlmsghdr message;
  rtmsg route;
};

// The value of one in a list of attributes. Empty if it is not there.
ByteView find_attribute(ByteView list, unsigned type) {
  for (rtattr header{}; list.size() >= sizeof header;) {
    std::memcpy(&header, list.data(), sizeof header);
    const std::size_t size = std::clamp<std::size_t>(header.rta_len, sizeof header, list.size());
    if ((header.rta_type & NLA_TYPE_MASK) == type) return list.first(size).subspan(sizeof header);
    list = list.subspan(std::min<std::size_t>(RTA_ALIGN(size), list.size()));
  }
  return {};
}

std::optional<std::uint32_t> first_word(ByteView value) {
  std::uint32_t word = 0;
  if (value.size() < sizeof word) return std::nullopt;
  std::memcpy(&word, value.data(), sizeof word);
  return word;
}

struct RouteAnswer {
  RouteHeader header;
  std::array<std::uint8_t, 1024> attributes;

  [[nodiscard]] ByteView value(unsigned type) const {
    const std::size_t end = std::min(header.message.nlmsg_len - sizeof header, attributes.size());
    return find_attribute(ByteView(attributes).first(end), type);
  }
  [[nodiscard]] std::optional<std::uint32_t> attribute(unsigned type) const { return first_word(value(type)); }
};

std::optional<RouteAnswer> ask_route(const link::Address& to, const link::Address& from, unsigned flags) {
  struct {
    RouteHeader header;
    std::array<std::uint8_t, 2 * RTA_LENGTH(16)> attributes;
  } question{};
  std::size_t used = 0;
  const auto add = [&](std::uint16_t type, const link::Address& address) {
    const ByteView ip = ByteView(address.ip).last(to.is_v4() ? 4 : 16);
    const rtattr header{static_cast<std::uint16_t>(RTA_LENGTH(ip.size())), type};
    std::memcpy(&question.attributes.at(used), &header, sizeof header);
    std::ranges::copy(ip, &question.attributes.at(used + sizeof header));
    used += header.rta_len;
  };
  add(RTA_DST, to);
  if (!is_wildcard(from) && from.is_v4() == to.is_v4()) add(RTA_SRC, from);
  question.header.message = {.nlmsg_len = static_cast<std::uint32_t>(sizeof question.header + used),
                             .nlmsg_type = RTM_GETROUTE,
                             .nlmsg_flags = NLM_F_REQUEST};
  question.header.route.rtm_family = to.is_v4() ? AF_INET : AF_INET6;
  question.header.route.rtm_flags = flags;

  const Fd kernel(::socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, NETLINK_ROUTE));
  if (::send(kernel.get(), &question, question.header.message.nlmsg_len, 0) < 0) return std::nullopt;
  RouteAnswer answer{};
  const ssize_t size = ::recv(kernel.get(), &answer, sizeof answer, MSG_DONTWAIT);  // it was answered during the send
  if (size < ssize_t{sizeof answer.header} || answer.header.message.nlmsg_type != RTM_NEWROUTE) return std::nullopt;
  return answer;
}

// As to a DNS server. The address is written as /proc/net/route has it.
bool is_from_dhcp(const std::string& hex) {
  const auto to = link::Address::v4(ntohl(static_cast<std::uint32_t>(std::strtoul(hex.c_str(), nullptr, 16))), 0);
  const std::optional<RouteAnswer> answer = ask_route(to, {}, RTM_F_FIB_MATCH);
  return answer && answer->header.route.rtm_protocol == RTPROT_DHCP && answer->header.route.rtm_dst_len == 32;
}

}  // namespace

std::optional<Route> route_to(const link::Address& to, const link::Address& from) {
  if (to.zone() != 0) return Route{to.zone()};
  const std::optional<RouteAnswer> answer = ask_route(to, from, 0);
  const std::optional<std::uint32_t> interface = answer ? answer->attribute(RTA_OIF) : std::nullopt;
  if (!interface) return std::nullopt;
  return Route{*interface, answer->attribute(RTA_GATEWAY) || answer->attribute(RTA_VIA),
               answer->header.route.rtm_type == RTN_LOCAL,
               std::hash<std::string>{}(fmt::format("{} {} {} {}", as_text(ByteView(to.ip)), *interface,
                                                    answer->attribute(RTA_GATEWAY).value_or(0),
                                                    answer->attribute(RTA_PREFSRC).value_or(0)))};
}

std::optional<unsigned> interface_towards(const link::Address& to) {
  const std::optional<Route> route = route_to(to);
  return route ? std::optional(route->interface) : std::nullopt;
}

bool takes_default_route(const link::Address& to) {
  const std::optional<RouteAnswer> answer = ask_route(to, {}, RTM_F_FIB_MATCH | RTM_F_LOOKUP_TABLE);
  return answer && to.zone() == 0 && answer->header.route.rtm_dst_len == 0 &&
         answer->header.route.rtm_table == RT_TABLE_MAIN;
}

// Only root may read the policies. But they apply to a socket that connects, and not to a question about a route. With
// a tunnel, the socket's MTU is less by ESP's header. While the tunnel is down, it is that of the loopback device.
bool may_take_ipsec(const link::Address& to) {
  constexpr std::uint32_t kMtuMax = 65535;
  const int family = to.is_v4() ? AF_INET : AF_INET6;
  const Fd probe(::socket(family, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  const SocketAddress address = SocketAddress::of(to, family);
  std::uint32_t mtu = 0;
  socklen_t size = sizeof mtu;
  if (::connect(probe.get(), &address.any, address.size()) != 0 ||
      ::getsockopt(probe.get(), to.is_v4() ? IPPROTO_IP : IPPROTO_IPV6, to.is_v4() ? IP_MTU : IPV6_MTU, &mtu, &size) !=
          0)
    return true;
  const std::optional<RouteAnswer> route = ask_route(to, {}, 0);
  if (!route) return true;
  if (const auto own = first_word(find_attribute(route->value(RTA_METRICS), RTAX_MTU))) return mtu != *own;
  ifreq device{};
  device.ifr_ifindex = static_cast<int>(route->attribute(RTA_OIF).value_or(0));
  if (::ioctl(probe.get(), SIOCGIFNAME, &device) != 0) return true;
  if (!to.is_v4()) {  // IPv6 has an MTU of its own on each device, which a router may lower
    const std::string name(std::data(device.ifr_name));
    if (const auto own = read_input(fmt::format("/proc/sys/net/ipv6/conf/{}/mtu", name), 16))
      return *own != fmt::format("{}\n", mtu);
  }
  return ::ioctl(probe.get(), SIOCGIFMTU, &device) != 0 ||
         mtu != std::min(static_cast<std::uint32_t>(device.ifr_mtu), kMtuMax);
}

// The kernel lists routes to one place by their metric. IPv6's list has those of every table, so only the ones with a
// router count.
std::vector<WayOut> ways_out() {
  std::vector<WayOut> ways;
  const auto read = [&](const char* path, std::size_t name, std::size_t router, std::size_t mask, const char* of_host) {
    const auto is_zero = [](const std::string& hex) { return hex.find_first_not_of('0') == std::string::npos; };
    std::ifstream file(path);
    for (std::string line; std::getline(file, line);) {
      std::istringstream in(line);
      const std::vector<std::string> words(std::istream_iterator<std::string>(in), {});
      if (words.size() < 10 || (is_zero(words[router]) && (name != 0 || words[mask] == of_host))) continue;
      if (is_zero(words[mask]) || (words[mask] == of_host && (name != 0 || !is_from_dhcp(words[1]))))
        ways.push_back({words[name], words[router], is_zero(words[mask]), name == 0});
    }
  };
  read("/proc/thread-self/net/route", 0, 2, 7, "FFFFFFFF");
  read("/proc/thread-self/net/ipv6_route", 9, 4, 1, "80");
  return ways;
}

Fd watch_routes() {
  Fd kernel(::socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC | SOCK_NONBLOCK, NETLINK_ROUTE));
  union {
    sockaddr_nl netlink;
    sockaddr any;
  } own{.netlink = {.nl_family = AF_NETLINK}};
  for (const int group : {RTNLGRP_LINK, RTNLGRP_IPV4_IFADDR, RTNLGRP_IPV4_ROUTE, RTNLGRP_IPV4_RULE, RTNLGRP_IPV6_IFADDR,
                          RTNLGRP_IPV6_ROUTE, RTNLGRP_IPV6_RULE})
    own.netlink.nl_groups |= 1U << (group - 1);
  return ::bind(kernel.get(), &own.any, sizeof own.netlink) == 0 ? std::move(kernel) : Fd();
}

void drain(const Fd& watch) {
  for (char ignored = 0; ::recv(watch.get(), &ignored, 1, 0) >= 0 || errno == ENOBUFS;) continue;
}

// The file has pairs of lines: the counters' names, and then their values.
std::uint64_t reverse_path_drops() {
  std::ifstream file("/proc/thread-self/net/netstat");
  for (std::string names, values; std::getline(file, names) && std::getline(file, values);) {
    std::istringstream name_list(names), value_list(values);
    for (std::string name, value; name_list >> name && value_list >> value;) {
      if (name == "IPReversePathFilter") return std::strtoull(value.c_str(), nullptr, 10);
    }
  }
  return 0;
}

}  // namespace kestrel::host
