#include "sim/engine/network.hpp"

namespace kestrel::sim {

namespace {
constexpr Duration kHostDelayMin = 100us;
}

Network::Network(const Scenario& scenario)
    : scenario_(scenario),
      random_(Random::mix(scenario.seed)),
      ports_(scenario.hosts.size()),
      chain_places_(scenario.chain_places()),
      addresses_(scenario, Random::mix(scenario.seed + 4)),
      sites_(scenario, Random::mix(scenario.seed + 5), [this](DatagramPtr datagram) { fly(std::move(datagram)); }) {
  for (std::uint32_t host = 0; host < ports_.size(); ++host) {
    ports_[host].prepare(random_.next(), scenario.hosts[host].recording);
    set_host_link(host, scenario.hosts[host].link);
  }
}

void Network::set_host_link(std::uint32_t host, const LinkSpec& spec) {
  ports_[host].configure(spec);
  ports_[host].delay = {std::max(kHostDelayMin, from_ms(spec.delay_ms)), from_ms(spec.jitter_ms)};
  ports_[host].stalls = {from_ms(spec.stall_ms), scenario_.seed * Addresses::kOwnersMax + host};
  sites_.set_wired(host, spec.wired);
}

void Network::start_clock(Time now) {
  for (Port& port : ports_) port.start_clock(now);
  sites_.start_clock(now);
}

Duration Network::lookahead() const {
  Duration least = 1s;
  for (const Port& port : ports_) least = std::min(least, 2 * port.delay.fixed);
  return least;
}

void Network::send(Time now, std::uint32_t from, const link::Address& to, DatagramPtr datagram) {
  datagram->destination = Endpoint::of(to);
  if (!leaves_host(now, from, *datagram)) return;
  if (!addresses_.resolve(now, *datagram)) return;
  if (datagram->destination.is_multicast() ? scenario_.multicast != Multicast::none : joins(from, datagram->to)) {
    depart(std::move(datagram));
  }
}

void Network::send_direct(Time now, std::uint32_t from, std::uint32_t to, DatagramPtr datagram) {
  datagram->to = to;
  if (leaves_host(now, from, *datagram) && joins(from, to)) depart(std::move(datagram));
}

bool Network::leaves_host(Time now, std::uint32_t from, Datagram& datagram) {
  datagram.at = now;
  datagram.from = from;
  return ports_[from].mischief.cuts == 0 && ports_[from].up.pass(datagram);
}

bool Network::joins(std::uint32_t from, std::uint32_t to) const {
  const auto [earlier, later] = std::minmax(chain_places_[from], chain_places_[to]);
  return later - earlier <= 1 && (!reaches || reaches(from, to));
}

bool Network::is_filtered(const Datagram& datagram) const {
  const bool from = ports_[datagram.from].no_udp, to = ports_[datagram.to].no_udp;
  if ((!from && !to) || datagram.by_tcp) return false;
  return from != to || scenario_.hosts[datagram.from].site != scenario_.hosts[datagram.to].site;
}

void Network::depart(DatagramPtr datagram) {
  Port& sender = ports_[datagram->from];
  datagram->at = sender.stalls.release(datagram->at);
  datagram->flight = sender.delay.draw(sender.random);
  if (!datagram->destination.is_multicast()) datagram->flight += ports_[datagram->to].delay.draw(sender.random);
  misbehave(sender, *datagram);
  launch(sender, std::move(datagram));
}

void Network::misbehave(Port& sender, Datagram& datagram) {
  const auto happens = [&](double chance) { return chance > 0 && sender.random.chance(chance); };
  const auto repeat = [&](Duration within) {
    DatagramPtr copy = copy_of(datagram);
    copy->flight += netem::Delay{.jitter = within}.draw(sender.random);
    launch(sender, std::move(copy));
  };
  if (happens(sender.mischief.duplicate)) repeat(5ms);
  if (happens(sender.mischief.replay)) repeat(30s);
  if (happens(sender.mischief.reorder)) datagram.flight += netem::Delay{.jitter = 500ms}.draw(sender.random);
  if (happens(sender.mischief.garble) && !datagram.bytes.empty()) {
    Bytes& bytes = datagram.bytes;
    bytes[sender.random.below(bytes.size())] ^= 1 << sender.random.below(8);
    if (sender.random.chance(0.1)) bytes.resize(sender.random.below(bytes.size() + 1));
  }
}

void Network::launch(Port& sender, DatagramPtr datagram) {
  datagram->order = ++sender.sent * Addresses::kOwnersMax + datagram->from;
  sites_.shares_nothing(*datagram) ? fly(std::move(datagram)) : sites_.post(std::move(datagram));
}

void Network::fly(DatagramPtr datagram) {
  Port& receiver = ports_[datagram->to];
  if (datagram->destination.is_multicast()) {  // its receiver is known only now, between windows
    if (!joins(datagram->from, datagram->to)) return;
    datagram->flight += receiver.delay.draw(random_);
  }
  datagram->at = receiver.stalls.release(datagram->at + datagram->flight);
  receiver.mailbox.post(std::move(datagram));
}

void Network::begin_window(std::uint32_t host, Time end) {
  Port& port = ports_[host];
  // Other cores wrote these, so each is asked for well before it is read.
  for (const DatagramPtr& datagram : port.delivering) prefetch(datagram.get());
  port.mailbox.empty_into(port.arriving);
  thread_local std::vector<DatagramPtr> due;
  while (port.arriving.next() < end) prefetch(due.emplace_back(port.arriving.pop()).get());

  for (DatagramPtr& datagram : due) {
    const bool admitted = port.mischief.cuts == 0 && (datagram->mark || addresses_.admits(*datagram));
    if (!admitted || is_filtered(*datagram) || !port.down.pass(*datagram) ||
        !port.down.survives(*datagram, port.loss, port.random)) {
      recycle(std::move(datagram));
      continue;
    }
    if (!port.delivering.empty()) datagram->at = std::max(datagram->at, port.delivering.back()->at);
    port.delays.add(datagram->queued);
    port.delivering.push_back(std::move(datagram));
  }
  due.clear();
}

Time Network::next_delivery(std::uint32_t host) const {
  return ports_[host].delivering.empty() ? kNever : ports_[host].delivering.front()->at;
}

Time Network::next_event(std::uint32_t host) const {
  return std::min({next_delivery(host), ports_[host].arriving.next(), ports_[host].mailbox.next()});
}

DatagramPtr Network::receive(Time now, std::uint32_t host) {
  if (next_delivery(host) > now) return nullptr;
  std::deque<DatagramPtr>& delivering = ports_[host].delivering;
  DatagramPtr datagram = std::move(delivering.front());
  delivering.pop_front();
  if (!delivering.empty()) prefetch(delivering.front()->bytes.data());
  return datagram;
}

}  // namespace kestrel::sim
