#include "sim/engine/host.hpp"

#include <utility>

#include "sim/engine/number_trap.hpp"
#include "sim/hollow_coder.hpp"
#include "sim/null_cipher.hpp"

namespace kestrel::sim {

namespace {
constexpr std::size_t kSocketDatagrams = 2048, kBatchDatagrams = 64;
constexpr Duration kTimerSlack = 50us;  // as on Linux. It also keeps a deadline in the past from stopping time
constexpr std::uint32_t kLanGroup = 0xefff0001, kRoutedGroup = 0xef4a0001;
// Others see a host's second uplink at its usual address with one byte changed, which makes that an IPv6 one.
constexpr std::uint8_t kSecondMarkAt = 10, kSecondMark = 0xfe;

double useful_packets(const node::Node& node, Time now) {
  double packets = 0;
  for (const node::BundleStatus& bundle : node.status(now).bundles) packets += bundle.packets.innovative;
  return packets;
}

}  // namespace

Tally& Tally::operator+=(const Tally& other) {
  packets.received += other.packets.received;
  packets.innovative += other.packets.innovative;
  packets.recoded += other.packets.recoded;
  packets.sent += other.packets.sent;
  data_bytes_sent += other.data_bytes_sent;
  control_bytes_sent += other.control_bytes_sent;
  segments_failed += other.segments_failed;
  peers_shunned += other.peers_shunned;
  polls += other.polls;
  socket_drops += other.socket_drops;
  return *this;
}

Host::Host(const Scenario& scenario, std::uint32_t index, Network& network, std::unique_ptr<Storage> storage)
    : scenario_(scenario),
      index_(index),
      network_(network),
      storage_(std::move(storage)),
      random_(Random::mix(Random::mix(scenario.seed + 1) + index)),
      slowness_(spec().cpu_percent > 0 ? 100 / spec().cpu_percent : 0) {
  const SiteSpec& site = scenario.sites[spec().site];
  config.link.fleet_secret = crypto::sha256(as_bytes("simulated fleet"));
  config.link.site = site.labelled ? site.name : "";
  if (!scenario.payloads) config.coder = std::make_shared<HollowCoder>();
  if (!scenario.payloads) config.link.cryptography = kNullCipher;
  config.publisher = Content::publisher();
  config.name = spec().name;
  config.up_bits_per_second = spec().up_cap_mbit * 1e6;
  config.down_bits_per_second = spec().down_cap_mbit * 1e6;
  config.caps_exempt_site = spec().caps_exempt_site;
  config.recode = scenario.recode;
  config.casts = {
      .lan = scenario.casts, .broadcast_bits_per_second = spec().broadcast_mbit * 1e6, .port = Addresses::kPort};
  config.only = spec().only;
  if (spec().role == Role::relay) config.only = bundle::relay_patterns();
  config.relay_bytes = std::llround(spec().relay_mb * 1e6);
  if (scenario.casts && scenario.multicast == Multicast::routed)
    config.casts.group = link::Address::v4(kRoutedGroup, Addresses::kPort);
  clock_.set_ppm(now_, spec().clock_ppm);
}

Time Host::next_turn() const {
  if (!node_) return kNever;
  return std::max(free_at_, socket_.empty() ? std::min(poll_at_, storage_->next()) : now_);
}

Time Host::next_local() const {
  Time next = node_ ? next_turn() : start_at_;
  for (const Flow& flow : flows) next = std::min(next, flow.next());
  return next;
}

Time Host::next() const { return std::min(next_local(), network_.next_event(index_)); }

void Host::run(Time begin, Time end) {
  const NumberTrap trap;
  network_.begin_window(index_, end);
  now_ = begin;
  while (true) {
    const Time next = std::min(next_local(), network_.next_delivery(index_));
    if (next >= end) return;
    now_ = std::max(now_, next);
    if (!node_ && start_at_ <= now_) start();
    while (DatagramPtr datagram = network_.receive(now_, index_)) deliver(std::move(datagram));
    for (Flow& flow : flows) {
      if (flow.next() <= now_) flow.on_timeout(now_);
    }
    if (next_turn() <= now_) take_turn();
  }
}

void Host::start() {
  for (Tap* tap : taps) tap->on_boot(*this);
  const std::optional<crypto::Secret> identity = storage_->boot(now_, draw_secret());
  start_at_ = identity ? kNever : now_ + reboot_time;
  if (!identity) return;
  config.link.identity = *identity;
  config.link.entropy = draw_secret();
  config.seed = random_.next();
  clock_.set(now_, Time{Duration{random_.below(Duration{100h}.count())}});
  node_ = std::make_unique<node::Node>(config, static_cast<node::Ports&>(*this));
  ++config.lineage.starts;
  node_->census().set_lineage_listener([this](const census::Lineage& lineage) {
    config.lineage = lineage;
    ++config.lineage.starts;  // for the next run
  });
  placement_ = config.placement(crypto::public_key(*identity));
  node_->restore_spending(clock(), saved_spending_);
  node_->add_saved(clock(), saved_addresses_);
  node_->set_own_addresses({network_.address(index_)});
  node_->set_cabled(spec().link.wired);
  used_uplink_ = 0;
  node_->set_uplinks(uplinks_);
  contacts_changed_ = true;
  poll_at_ = now_;
  for (Tap* tap : taps) tap->on_start(now_, *this);
}

void Host::kill(Time now, bool power_cut) {
  start_at_ = kNever;
  if (node_) {
    for (Tap* tap : taps) tap->on_stop(now, *this);
    tally_ = tally();
    saved_spending_ = node_->save_spending(clock());
    if (auto addresses = node_->worth_saving(); !addresses.empty()) saved_addresses_ = std::move(addresses);
  }
  node_.reset();
  listening_ = false;
  socket_.clear();
  streams_.drop_all();
  free_at_ = now;
  storage_->halt(power_cut);
}

void Host::jump_clock(Duration by) {
  clock_.set(now_, clock() + by);
  poll_at_ = now_;
}

void Host::set_clock_ppm(Time now, double ppm) {
  now_ = now;
  clock_.set_ppm(now_, ppm);
  poll_at_ = now_;
}

void Host::set_contacts(std::vector<link::Address> contacts, bool unresolved) {
  unresolved_ = unresolved;
  contacts_ = std::move(contacts);
  contacts_changed_ = true;
  poll_at_ = now_;
}

void Host::set_uplinks(std::vector<node::Uplink> uplinks) {
  uplinks_ = std::move(uplinks);
  if (node_) node_->set_uplinks(uplinks_);
}

void Host::deliver(DatagramPtr datagram) {
  if (datagram->mark) {
    const auto own = std::ranges::find(flows, datagram->mark->flow, &Flow::index);
    if (own == flows.end()) return Flow::acknowledge(now_, *datagram, network_);
    return own->on_acknowledged(now_, *datagram->mark);
  }
  if (!node_ || (datagram->destination.ip == kLanGroup && !listening_)) return;
  if (socket_.size() < kSocketDatagrams) return socket_.push_back(std::move(datagram));
  ++tally_.socket_drops;
}

void Host::give_contacts() {
  std::vector<link::Address> all = contacts_;
  if (dials_streams)
    std::ranges::transform(contacts_, std::back_inserter(all), std::bind_front(&Streams::to, &streams_));
  node_->set_contacts(clock(), all, unresolved_);
}

void Host::hand_over(Datagram& datagram) {
  if (!uplinks_.empty() && !dead_only_outwards &&
      dead_uplinks.contains((datagram.to_second ? uplinks_.back() : uplinks_.front()).way))
    return;
  link::Address from = datagram.source.address();
  if (datagram.from_second) from.ip[kSecondMarkAt] = kSecondMark;
  const ByteSpan bytes = whole_bytes(datagram);
  if (!datagram.by_tcp || !Streams::is_segment(bytes)) return node_->receive(clock(), from, bytes);
  if (const auto arrival = streams_.receive(now_, from, bytes))
    node_->receive(clock(), arrival->from, arrival->datagram);
}

void Host::take_turn() {
  bool stirred = poll_at_ <= now_ || !socket_.empty();
  if (std::exchange(contacts_changed_, false)) give_contacts();
  // A cast also brings what is meant for others, and that is dropped once it has been read.
  const bool on_cast = slowness_ > 0 && !socket_.empty() && socket_.front()->destination.is_multicast();
  const double useful_before = on_cast ? useful_packets(*node_, clock()) : 0;
  double read = 0, intake_us = 0;
  for (std::size_t i = 0; i < kBatchDatagrams && !socket_.empty(); ++i, socket_.pop_front()) {
    ++read;
    Datagram& datagram = *socket_.front();
    hand_over(datagram);
    intake_us += scenario_.intake_cpu_ms_per_mb * datagram.wire_bytes / 1e3;
    recycle(std::move(socket_.front()));
    --datagrams_to_milestone_;
  }
  if (on_cast) intake_us *= std::clamp((useful_packets(*node_, clock()) - useful_before) / read, 0.0, 1.0);
  owed_us_ += slowness_ * (read * scenario_.datagram_cpu_us + intake_us);
  if (storage_->next() <= now_) {
    notices_.clear();
    storage_->step(now_, notices_);
    for (store::Notice& notice : notices_) {
      if (!std::ranges::all_of(taps, [&](Tap* tap) { return tap->on_notice(now_, *this, notice); })) continue;
      const auto* opened = std::get_if<store::Opened>(&notice);
      if (opened != nullptr && opened->head.id() == expected_) reached.heard = std::min(reached.heard, now_);
      node_->notify(clock(), notice);
      stirred = true;
    }
    if (storage_->crashed()) {
      kill(now_);
      return start_at(now_ + reboot_time);
    }
  }
  if (!stirred) return;
  ++tally_.polls;
  const Time due = node_->poll(clock());
  poll_at_ = due == kNever ? kNever : std::max(clock_.when(due), now_ + kTimerSlack);
  poll_at_ = std::min(poll_at_, streams_.poll(now_));
  const Duration spent{static_cast<Duration::rep>(owed_us_)};
  owed_us_ -= spent.count();
  free_at_ = now_ + spent;
  node_->add_busy_time(clock(), spent);
  if (datagrams_to_milestone_ <= 0 && reached.last_percent == kNever) note_milestones();
}

void Host::send(const link::Address& to, ByteView datagram) {
  to.is_stream() ? streams_.send(now_, to, datagram) : send(to, datagram, 1);
}

link::Carrier Host::carrier(const link::Local& /*from*/, const link::Address& to) const {
  if (uplinks_.empty()) return {};
  const bool names_one = std::ranges::count(uplinks_, to.way, &node::Uplink::way) > 0 && to.way != 0;
  const link::Way way = to.is_stream() ? uplinks_.front().way : names_one ? to.way : used_uplink_;
  return {.metered = std::ranges::count(uplinks_, node::Uplink{way, true}) > 0, .route = route};
}

void Host::multicast(cast::Scope scope, const link::Address& /*towards*/, ByteView datagram) {
  const bool lan = scope == cast::Scope::lan;
  send(link::Address::v4(lan ? kLanGroup : kRoutedGroup, Addresses::kPort), datagram, lan ? 1 : 32);
}

void Host::send(const link::Address& to, ByteView datagram, std::uint8_t hop_limit) {
  const std::uint32_t zeros = scenario_.payloads ? 0 : scenario_.bundle.geometry.symbol_bytes;
  DatagramPtr outgoing = make_datagram(datagram, datagram.size() + netem::kHeaderBytes, zeros);
  outgoing->hop_limit = hop_limit;
  outgoing->to_second = to.ip[kSecondMarkAt] == kSecondMark;
  link::Address plain = to;
  if (outgoing->to_second) plain.ip[kSecondMarkAt] = 0xff;
  outgoing->from_second = false;
  outgoing->by_tcp = Streams::is_segment(datagram);
  if (!uplinks_.empty() && !to.is_multicast()) {
    const link::Way way = outgoing->by_tcp ? uplinks_.front().way : to.way != 0 ? to.way : used_uplink_;
    bytes_by_uplink[way] += datagram.size();
    if (dead_uplinks.contains(way)) return;
    outgoing->from_second = way != uplinks_.front().way;
  }
  owed_us_ += slowness_ * scenario_.datagram_cpu_us;
  if (!std::ranges::all_of(taps, [&](Tap* tap) { return tap->on_send(now_, *this, to, outgoing->bytes); })) return;
  network_.send(now_, index_, plain, std::move(outgoing));
}

void Host::submit(store::Request request) {
  for (Tap* tap : taps) tap->on_request(now_, *this, request);
  storage_->submit(now_, std::move(request));
}

void Host::emit(node::Event event) {
  for (Tap* tap : taps) tap->on_event(now_, *this, event);
  const auto* complete = std::get_if<node::CompleteEvent>(&event);
  if (complete != nullptr && complete->head.id() == expected_) reached.completed = std::min(reached.completed, now_);
}

node::NodeStatus Host::status() const { return node_ ? node_->status(clock()) : node::NodeStatus{}; }

void Host::watch(Time now) {
  post(now, [](node::Node& node, Time own) { node.census().watch(own); });
}

void Host::post(Time now, const std::function<void(node::Node&, Time)>& task) {
  if (!node_) return;
  now_ = now;
  task(*node_, clock());
  poll_at_ = now_;
}

census::View Host::view() const { return node_ ? node_->census().view(clock()) : census::View{}; }

Tally Host::tally() const {
  Tally sum = tally_;
  const node::NodeStatus now = status();
  for (const node::BundleStatus& bundle : now.bundles) sum += {.packets = bundle.packets};
  return sum += {{}, now.data_bytes_sent, now.control_bytes_sent, now.segments_failed, now.peers_shunned};
}

void Host::expect(const Release& release) {
  expected_ = release.head.id();
  expected_packets_ = std::max(1.0, 1.0 * release.fresh_bytes / release.head->geometry.symbol_bytes);
  innovative_before_ = tally_.packets.innovative;
  datagrams_to_milestone_ = 0;
  reached = {};
}

double Host::share() const {
  if (reached.completed != kNever) return 1;
  std::uint64_t innovative = tally_.packets.innovative - innovative_before_;
  for (const node::BundleStatus& bundle : status().bundles) {
    if (bundle.head.id() == expected_) innovative += bundle.packets.innovative;
  }
  return std::min(1.0, innovative / expected_packets_);
}

// A datagram adds at most one packet, so the status need not be read again before enough of them have come.
void Host::note_milestones() {
  const double done = share();
  if (done >= 0.01) reached.first_percent = std::min(reached.first_percent, now_);
  if (done >= 0.99) reached.last_percent = now_;
  datagrams_to_milestone_ = ((done < 0.01 ? 0.01 : 0.99) - done) * expected_packets_;
}

crypto::Secret Host::draw_secret() {
  crypto::Secret secret;
  for (std::uint8_t& byte : secret) byte = random_.next();
  return secret;
}

}  // namespace kestrel::sim
