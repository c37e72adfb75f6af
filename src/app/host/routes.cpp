#include "app/host/routes.hpp"

#include <linux/rtnetlink.h>
#include <sys/socket.h>

#include <cstring>
#include <fstream>
#include <sstream>

#include "app/host/fd.hpp"

namespace kestrel::host {
namespace {

// See rtnetlink(7).
struct RouteHeader {
  nlmsghdr message;
  rtmsg route;
};
struct RouteQuestion {
  RouteHeader header;
  rtattr destination;
  std::array<std::uint8_t, 16> ip;
};
struct RouteAnswer {
  RouteHeader header;
  std::array<std::uint8_t, 1024> attributes;
};

}  // namespace

std::optional<unsigned> interface_towards(const link::Address& to) {
  if (to.zone() != 0) return to.zone();
  const ByteView ip = ByteView(to.ip).last(to.is_v4() ? 4 : 16);
  RouteQuestion question{};
  question.header.message = {.nlmsg_len = static_cast<std::uint32_t>(offsetof(RouteQuestion, ip) + ip.size()),
                             .nlmsg_type = RTM_GETROUTE,
                             .nlmsg_flags = NLM_F_REQUEST};
  question.header.route.rtm_family = to.is_v4() ? AF_INET : AF_INET6;
  question.destination = {static_cast<std::uint16_t>(sizeof(rtattr) + ip.size()), RTA_DST};
  std::ranges::copy(ip, question.ip.begin());

  const Fd kernel(::socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, NETLINK_ROUTE));
  if (::send(kernel.get(), &question, question.header.message.nlmsg_len, 0) < 0) return std::nullopt;
  RouteAnswer answer{};
  const ssize_t size = ::recv(kernel.get(), &answer, sizeof answer, MSG_DONTWAIT);  // it was answered during the send
  if (size < ssize_t{sizeof answer.header} || answer.header.message.nlmsg_type != RTM_NEWROUTE) return std::nullopt;

  const std::size_t end = static_cast<std::size_t>(size) - sizeof answer.header;
  struct {
    rtattr header;
    std::uint32_t value;
  } attribute{};
  for (std::size_t at = 0; at + sizeof attribute <= end;) {
    std::memcpy(&attribute, &answer.attributes.at(at), sizeof attribute);
    if (attribute.header.rta_type == RTA_OIF) return attribute.value;
    at += std::max<std::size_t>(RTA_ALIGN(attribute.header.rta_len), sizeof(rtattr));
  }
  return std::nullopt;
}

// IPv6's list has the routes of every table, so only those with a router count.
std::set<std::string> interfaces_with_default_routes() {
  std::set<std::string> names;
  const auto read = [&](const char* path, std::size_t name, auto is_default) {
    std::ifstream file(path);
    for (std::string line; std::getline(file, line);) {
      std::istringstream in(line);
      const std::vector<std::string> words(std::istream_iterator<std::string>(in), {});
      if (words.size() >= 10 && is_default(words)) names.insert(words[name]);
    }
  };
  const auto is_zero = [](const std::string& hex) { return hex.find_first_not_of('0') == std::string::npos; };
  read("/proc/thread-self/net/route", 0, [&](const auto& words) { return is_zero(words[7]); });
  read("/proc/thread-self/net/ipv6_route", 9,
       [&](const auto& words) { return is_zero(words[1]) && !is_zero(words[4]); });
  return names;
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
