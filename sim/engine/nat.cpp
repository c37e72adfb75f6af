#include "sim/engine/nat.hpp"

#include <cassert>

namespace kestrel::sim {

namespace {

constexpr std::uint32_t kFirstPort = 1024, kPortsEnd = 1 << 16;

std::uint64_t key_of(const Endpoint& endpoint) { return std::uint64_t{endpoint.ip} << 16 | endpoint.port; }

}  // namespace

NatTable::NatTable(const NatSpec& spec, std::uint32_t rank, std::uint32_t hosts, std::uint64_t seed)
    : kind_(spec.kind), memory_(from_seconds(spec.memory_s)), rank_(rank), hosts_(hosts), random_(seed) {
  assert(rank < hosts && hosts <= kNatHostsMax);
}

std::uint16_t NatTable::send(Time now, const Endpoint& to) {
  if (now - swept_at_ > memory_) {
    std::erase_if(by_destination_, [&](const auto& entry) { return !lives(entry.second, now); });
    swept_at_ = now;
  }
  Mapping& mapping = by_destination_[key_of(to)];
  if (kind_ == NatKind::ordinary) mapping = {use(shared_, now), now};
  return use(mapping, now);
}

std::uint16_t NatTable::use(Mapping& mapping, Time now) {
  if (!lives(mapping, now)) {
    const std::uint32_t first_turn = kFirstPort / hosts_ + 1;
    mapping.port = (first_turn + random_.below(kPortsEnd / hosts_ - first_turn)) * hosts_ + rank_;
  }
  mapping.used_at = now;
  return mapping.port;
}

bool NatTable::admits(Time now, const Endpoint& from, std::uint16_t port) const {
  const auto found = by_destination_.find(key_of(from));
  return found != by_destination_.end() && found->second.port == port && lives(found->second, now);
}

void NatTable::forget() {
  shared_ = {};
  by_destination_.clear();
}

}  // namespace kestrel::sim
