#include "sim/engine/addresses.hpp"

#include <map>

namespace kestrel::sim {

namespace {

constexpr std::uint32_t kFirstPrivateIp = 10U << 24 | 1, kFirstPublicIp = 20U << 24 | 1;
constexpr std::uint32_t kFirstInsideIp = 192U << 24 | 168 << 16 | 2, kInsideIps = 65'000;

bool is_inside(std::uint32_t ip) { return ip - kFirstInsideIp < kInsideIps; }

}  // namespace

Addresses::Addresses(const Scenario& scenario, std::uint64_t seed) : seats_(scenario.hosts.size()) {
  std::map<std::uint32_t, std::uint32_t> nat_of_site;
  for (std::uint32_t host = 0; host < seats_.size(); ++host) {
    const HostSpec& spec = scenario.hosts[host];
    Seat& seat = seats_[host];
    seat.alone = spec.nat.kind != NatKind::none;
    const NatSpec& nat = seat.alone ? spec.nat : scenario.sites[spec.site].nat;
    if (nat.kind == NatKind::none) continue;
    seat.nat = seat.alone ? nats_.size() : nat_of_site.emplace(spec.site, nats_.size()).first->second;
    if (seat.nat == nats_.size()) nats_.push_back({nat});
    nats_[*seat.nat].hosts.push_back(host);
  }
  first_ip_ = nats_.empty() ? kFirstPrivateIp : kFirstPublicIp;
  std::uint32_t ip = first_ip_;
  for (Seat& seat : seats_) seat.ip = ip++;
  Random seeds(seed);
  for (Nat& nat : nats_) {
    nat.ip = ip++;
    for (std::uint32_t rank = 0; rank < nat.hosts.size(); ++rank) {
      seats_[nat.hosts[rank]].ip = kFirstInsideIp + rank;
      seats_[nat.hosts[rank]].table = std::make_unique<NatTable>(nat.spec, rank, nat.hosts.size(), seeds.next());
    }
  }
}

void Addresses::readdress(std::uint32_t host) {
  Seat& seat = seats_[host];
  if (!seat.nat) {
    seat.ip += kOwnersMax;
    return;
  }
  const std::uint32_t hosts = nats_[*seat.nat].hosts.size();
  seat.ip = kFirstInsideIp + (seat.ip - kFirstInsideIp + hosts) % (kInsideIps / hosts * hosts);
  seat.alone ? rebind(host) : forget(host);
}

void Addresses::forget(std::uint32_t host) {
  if (seats_[host].nat) seats_[host].table->forget();
}

void Addresses::forget_all(std::uint32_t host) {
  if (!seats_[host].nat) return;
  for (const std::uint32_t each : nats_[*seats_[host].nat].hosts) forget(each);
}

void Addresses::rebind(std::uint32_t host) {
  if (seats_[host].nat) nats_[*seats_[host].nat].ip += kOwnersMax;
  forget_all(host);
}

bool Addresses::resolve(Time now, Datagram& datagram) {
  const Seat& sender = seats_[datagram.from];
  const Endpoint& to = datagram.destination;
  datagram.source = of(datagram.from);
  if (to.is_multicast()) {
    if (sender.nat) datagram.hop_limit = 1;
    return !sender.alone;
  }
  if (!sender.nat) return find_outside(datagram);
  const Nat& nat = nats_[*sender.nat];
  if (is_inside(to.ip)) {
    datagram.to = nat.hosts[(to.ip - kFirstInsideIp) % nat.hosts.size()];
    return seats_[datagram.to].ip == to.ip;
  }
  datagram.source = {nat.ip, sender.table->send(now, to)};
  return (to.ip != nat.ip || nat.spec.hairpin) && find_outside(datagram);
}

bool Addresses::find_outside(Datagram& datagram) const {
  const Endpoint& to = datagram.destination;
  const std::uint32_t owner = (to.ip - first_ip_) % kOwnersMax;
  if (owner < seats_.size()) {
    datagram.to = owner;
    return !seats_[owner].nat && seats_[owner].ip == to.ip;
  }
  if (owner - seats_.size() >= nats_.size()) return false;
  const Nat& nat = nats_[owner - seats_.size()];
  datagram.to = nat.hosts[NatTable::rank_of(to.port, nat.hosts.size())];
  return nat.ip == to.ip;
}

bool Addresses::admits(const Datagram& datagram) const {
  const Seat& receiver = seats_[datagram.to];
  const Endpoint& to = datagram.destination;
  if (to.is_multicast()) return !receiver.alone;
  if (to.ip == receiver.ip) return to.port == kPort;
  return receiver.nat && to.ip == nats_[*receiver.nat].ip &&
         receiver.table->admits(datagram.at, datagram.source, to.port);
}

}  // namespace kestrel::sim
