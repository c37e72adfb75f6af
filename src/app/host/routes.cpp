#include "app/host/routes.hpp"

#include <linux/rtnetlink.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <cstring>
#include <fstream>
#include <sstream>

namespace kestrel::host {
namespace {

// See rtnetlink(7).
struct RouteHeader {
  nlmsghdr message;
  rtmsg route;
};
struct RouteAnswer {
  RouteHeader header;
  std::array<std::uint8_t, 1024> attributes;

  // Its first four bytes.
  [[nodiscard]] std::optional<std::uint32_t> attribute(unsigned type) const {
    struct {
      rtattr header;
      std::uint32_t value;
    } found{};
    const std::size_t end = std::min(header.message.nlmsg_len - sizeof header, attributes.size());
    for (std::size_t at = 0; at + sizeof found <= end;) {
      std::memcpy(&found, &attributes.at(at), sizeof found);
      if (found.header.rta_type == type) return found.value;
      at += std::max<std::size_t>(RTA_ALIGN(found.header.rta_len), sizeof(rtattr));
    }
    return std::nullopt;
  }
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
        ways.push_back({words[name], words[router], is_zero(words[mask])});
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
