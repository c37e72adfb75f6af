#include "app/cli/cast_options.hpp"

namespace kestrel::cli {
namespace {

// Empty if routers can carry that group to all who join it.
std::string_view objection_to(const link::Address& group) {
  if (!group.is_multicast() || group.port == 0) return "that is no multicast group";
  const ByteView v4 = ByteView(group.ip).last(4);
  const bool for_one_source = group.is_v4() ? v4[0] == 232 : group.ip[1] >> 4 == 3 && group.ip[3] == 0;
  if (for_one_source) return "that group is source-specific, and a peer listens to any source";
  const bool for_one_link = group.is_v4() ? v4[0] == 224 && v4[1] == 0 && v4[2] == 0 : (group.ip[1] & 0x0f) <= 2;
  return for_one_link ? "no router forwards that group" : "";
}

Result<link::Address> parse_group(std::string_view text) {
  const std::string typed = KESTREL_TRY(parse_text(text));
  const link::Address group =
      host::literal_address(KESTREL_TRY(host::parse_host_port(typed, host::kSharedPort))).value_or(link::Address{});
  const std::string_view objection = objection_to(group);
  if (objection.empty()) return group;
  return failure(Error::Kind::bad_input,
                 "{}: give a multicast address that your network routes, such as 239.1.2.3 or ff18::1", objection);
}

}  // namespace

void CastOptions::describe(Options& options) {
  cast::Settings& casts = config_.node.casts;
  options.flag("no-multicast", no_multicast_, "Never send or take one packet for many, even where that is faster");
  options.value("multicast", "GROUP", casts.group, parse_group,
                "Also cast to, and listen on, a multicast group that your network routes beyond the LAN");
  options.value("multicast-interface", "NAME", config_.multicast_interface, parse_interface,
                "Use only this interface for that group (default: send as the routes say, and listen on all)");
  options.value("broadcast", "RATE", casts.broadcast_bits_per_second, parse_rate,
                "With --multicast: keep casting at this rate, for sites that cannot answer. Whoever gets the fleet's "
                "secret can read recordings of it");
}

Status CastOptions::apply() {
  cast::Settings& casts = config_.node.casts;
  casts.lan = !no_multicast_;
  if (!casts.group) {
    if (casts.broadcast_bits_per_second == 0 && config_.multicast_interface.empty()) return {};
    return failure(Error::Kind::bad_input, "{} needs a group: add --multicast GROUP",
                   config_.multicast_interface.empty() ? "--broadcast" : "--multicast-interface");
  }
  if (no_multicast_)
    return failure(Error::Kind::bad_input, "--multicast and --no-multicast contradict each other: leave one out");
  if (config_.listen.ip == link::Address{}.ip || config_.listen.is_v4() == casts.group->is_v4()) return {};
  return failure(Error::Kind::bad_input,
                 "--multicast and --listen must both be IPv4 or both IPv6. Or give --listen only a port");
}

}  // namespace kestrel::cli
