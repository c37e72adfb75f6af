#include "app/host/nat64.hpp"

#include "app/host/udp_socket.hpp"

namespace kestrel::host {
namespace {

constexpr std::uint32_t kSampleV4 = 0xc00000aa;  // 192.0.0.170

// Byte 8 is never used.
link::Address embed(const link::Address& v4, const link::Address& prefix, std::size_t prefix_bytes) {
  link::Address address{.port = v4.port};
  std::copy_n(prefix.ip.begin(), prefix_bytes, address.ip.begin());
  std::size_t at = prefix_bytes;
  for (const std::uint8_t byte : std::span(v4.ip).last(4)) {
    if (at == 8) ++at;
    address.ip.at(at++) = byte;
  }
  return address;
}

}  // namespace

bool needs_nat64(const link::Address& address) {
  if (!address.is_v4()) return false;
  const auto source = source_towards(address, AF_INET);
  if (!source) return true;
  const bool is_self_assigned = (*source)[12] == 169 && (*source)[13] == 254;
  return is_self_assigned && address.scope() == link::Address::Scope::world;
}

std::optional<link::Address> through_nat64(const link::Address& to, const link::Address& sample) {
  for (const std::size_t prefix_bytes : {12, 8, 7, 6, 5, 4}) {
    if (!sample.is_v4() && embed(link::Address::v4(kSampleV4, sample.port), sample, prefix_bytes) == sample)
      return embed(to, sample, prefix_bytes);
  }
  return std::nullopt;
}

Result<std::vector<link::Address>> look_up_for_this_network(const HostPort& place) {
  std::vector<link::Address> addresses = KESTREL_TRY(look_up(place));
  if (!std::ranges::all_of(addresses, needs_nat64)) return addresses;
  for (const link::Address& sample : look_up({"ipv4only.arpa", place.port}).value_or(std::vector<link::Address>{})) {
    for (link::Address& address : addresses) {
      if (address.is_v4()) address = through_nat64(address, sample).value_or(address);
    }
  }
  return addresses;
}

}  // namespace kestrel::host
