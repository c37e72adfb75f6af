#include "sim/engine/network.hpp"

namespace kestrel::sim {

namespace {

constexpr std::uint16_t kPort = 7400;
constexpr std::uint32_t kFirstIp = 10 << 24 | 1;
constexpr std::uint32_t kHostsMax = 1 << 20;  // a new address is this much higher than the last
constexpr Duration kHostDelayMin = 100us;
constexpr Duration kNatMemory = 30s;

Duration from_ms(double ms) { return from_seconds(ms / 1e3); }

void configure(Network::Access& access, const LinkSpec& spec) {
  access.spec = spec;
  access.up.set(spec.up_mbit, spec.queue_ms);
  access.down.set(spec.down_mbit, spec.queue_ms);
  access.loss.set(spec.loss_percent / 100, spec.burst);
}

}  // namespace

void Network::Mailbox::post(DatagramPtr datagram) {
  const std::scoped_lock guard(mutex_);
  next_ = std::min(next_, datagram->at);
  entries_.emplace_back(std::move(datagram));
}

void Network::Mailbox::empty_into(DatagramHeap& heap) {
  const std::scoped_lock guard(mutex_);
  for (DatagramHeap::Entry& entry : entries_) heap.push(std::move(entry));
  entries_.clear();
  next_ = kNever;
}

Network::Network(const Scenario& scenario)
    : scenario_(scenario),
      ports_(scenario.hosts.size()),
      sites_(scenario.sites.size()),
      site_random_(Random::mix(scenario.seed)) {
  for (std::uint32_t host = 0; host < ports_.size(); ++host) {
    ports_[host].random = Random(site_random_.next());
    ports_[host].ip = kFirstIp + host;
    ports_[host].site = scenario.hosts[host].site;
    set_host_link(host, scenario.hosts[host].link);
  }
  for (std::uint32_t site = 0; site < sites_.size(); ++site) set_site_link(site, scenario.sites[site].link);
}

void Network::set_host_link(std::uint32_t host, const LinkSpec& spec) {
  configure(ports_[host], spec);
  ports_[host].delay = {std::max(kHostDelayMin, from_ms(spec.delay_ms)), from_ms(spec.jitter_ms)};
  ports_[host].stalls = {from_ms(spec.stall_ms), scenario_.seed * kHostsMax + host};
}

void Network::set_site_link(std::uint32_t site, const LinkSpec& spec) {
  configure(sites_[site], spec);
  sites_[site].medium.set(spec.medium_mbit, spec.queue_ms);
  sites_[site].outbound_loss.set(spec.loss_percent / 100, spec.burst);
}

void Network::readdress(std::uint32_t host) {
  ports_[host].ip += kHostsMax;
  ports_[host].sent_to.clear();
}

Duration Network::lookahead() const {
  Duration least = 1s;
  for (const Port& port : ports_) least = std::min(least, 2 * port.delay.fixed);
  return least;
}

link::Address Network::address_of(std::uint32_t ip) { return link::Address::v4(ip, kPort); }

void Network::send(Time now, std::uint32_t from, const link::Address& to, DatagramPtr datagram) {
  Port& sender = ports_[from];
  datagram->at = now;
  datagram->from = from;
  datagram->from_ip = sender.ip;
  for (const std::uint8_t byte : std::span(to.ip).last(4)) datagram->to_ip = datagram->to_ip << 8 | byte;
  datagram->to = (datagram->to_ip - kFirstIp) % kHostsMax;
  if (sender.mischief.cuts > 0 || !sender.up.pass(*datagram)) return;
  if (datagram->to >= ports_.size() || to.port != kPort) return;
  if (scenario_.chain && (datagram->to > from + 1 || from > datagram->to + 1)) return;
  if (reaches && !reaches(from, datagram->to)) return;
  if (scenario_.sites[sender.site].nat) sender.sent_to[datagram->to_ip] = now;

  const Port& receiver = ports_[datagram->to];
  datagram->at = sender.stalls.release(datagram->at);
  datagram->flight = sender.delay.draw(sender.random) + receiver.delay.draw(sender.random);
  if (sender.site != receiver.site) {
    for (const std::uint32_t site : {sender.site, receiver.site}) {
      const LinkSpec& spec = sites_[site].spec;
      datagram->flight += netem::Delay{from_ms(spec.delay_ms), from_ms(spec.jitter_ms)}.draw(sender.random);
    }
  }
  misbehave(sender, *datagram);
  launch(sender, std::move(datagram));
}

void Network::misbehave(Port& sender, Datagram& datagram) {
  const auto happens = [&](double chance) { return chance > 0 && sender.random.chance(chance); };
  const auto repeat = [&](Duration within) {
    auto copy = std::make_unique<Datagram>(datagram);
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
  datagram->order = ++sender.sent * kHostsMax + datagram->from;
  if (sender.site == ports_[datagram->to].site && sites_[sender.site].spec.medium_mbit == 0) {
    return fly(std::move(datagram));
  }
  site_mailbox_.post(std::move(datagram));
}

void Network::fly(DatagramPtr datagram) {
  datagram->at = ports_[datagram->to].stalls.release(datagram->at + datagram->flight);
  Mailbox& mailbox = ports_[datagram->to].mailbox;
  mailbox.post(std::move(datagram));
}

Time Network::next_site_event() const { return std::ranges::min_element(stages_, {}, &DatagramHeap::next)->next(); }

void Network::end_window(Time end) {
  site_mailbox_.empty_into(stages_[kNearMedium]);
  while (true) {
    const auto earliest = std::ranges::min_element(stages_, {}, &DatagramHeap::next);
    if (earliest->next() >= end) return;
    cross(static_cast<Stage>(earliest - stages_.begin()), earliest->pop());
  }
}

void Network::cross(Stage stage, DatagramPtr datagram) {
  Site& near = sites_[ports_[datagram->from].site];
  Site& far = sites_[ports_[datagram->to].site];
  const std::array<MeteredQueue*, kStages> queues{&near.medium, &near.up, &far.down, &far.medium};
  const Time entered = datagram->at;
  for (int at = stage; at < (&near == &far ? kSiteUp : kStages); ++at) {
    if (datagram->at > entered && queues[at]->bits_per_second() > 0)
      return stages_[at].push(DatagramHeap::Entry(std::move(datagram)));
    if (!queues[at]->pass(*datagram)) return;
    netem::Loss& loss = near.loss.share() > far.loss.share() ? near.outbound_loss : far.loss;
    if (at == kSiteDown && !far.down.survives(*datagram, loss, site_random_)) return;
  }
  fly(std::move(datagram));
}

bool Network::admits(const Port& receiver, const Datagram& datagram) const {
  if (receiver.mischief.cuts > 0 || datagram.to_ip != receiver.ip) return false;
  if (!scenario_.sites[receiver.site].nat || ports_[datagram.from].site == receiver.site || datagram.mark) return true;
  const auto opened = receiver.sent_to.find(datagram.from_ip);
  return opened != receiver.sent_to.end() && datagram.at - opened->second < kNatMemory;
}

void Network::begin_window(std::uint32_t host, Time end) {
  Port& port = ports_[host];
  // Other cores wrote these, so each is asked for well before it is read.
  for (const DatagramPtr& datagram : port.delivering) prefetch(datagram.get());
  port.mailbox.empty_into(port.arriving);
  thread_local std::vector<DatagramPtr> due;
  while (port.arriving.next() < end) prefetch(due.emplace_back(port.arriving.pop()).get());

  for (DatagramPtr& datagram : due) {
    if (!admits(port, *datagram) || !port.down.pass(*datagram) ||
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
