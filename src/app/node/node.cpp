#include "app/node/node.hpp"

#include <fmt/format.h>

#include "app/node/fallback.hpp"
#include "app/node/gauges.hpp"
#include "app/node/holdings.hpp"
#include "app/node/news.hpp"
#include "app/node/paths.hpp"
#include "app/node/progress.hpp"
#include "app/node/repeat_relay.hpp"
#include "app/node/steering.hpp"
#include "fleet/census/census.hpp"
#include "net/link/hello.hpp"
#include "net/membership/membership.hpp"
#include "net/trust/bulletins.hpp"
#include "net/trust/gate.hpp"

namespace kestrel::node {
namespace {

constexpr Duration kReviewEvery = 250ms, kTradingLasts = 3s, kStarvedAfter = 2s;
constexpr Duration kAwaitRestartFor = 5s;

Config placed(Config config, const Placement& placement) {
  std::tie(config.link.site, config.only) = std::tie(placement.site, placement.only);
  return config;
}

site::Caps caps_of(const census::Limits& limits) {
  const auto cap = [](std::uint64_t bytes) { return bytes > 0 ? static_cast<double>(bytes) : rate::kUnlimited; };
  return {cap(limits.up), cap(limits.down), limits.exempt_site};
}

Swarm::Settings settings_of(const Config& config, const link::PeerId& id, const census::Limits& limits) {
  return {.publisher = config.publisher,
          .site = config.link.site.substr(0, link::kSiteBytesMax),
          .seed = Random::mix(config.seed + 1),
          .caps = caps_of(limits),
          .coding = {config.recode, config.coder, config.offload},
          .casts = config.casts,
          .link = config.link,
          .choice = {config.name, id, config.only},
          .relay_bytes = config.relay_bytes};
}

trust::Papers papers_of(const Config& config) {
  trust::Papers papers = config.papers;
  if (!papers.records) papers.records = trust::Records::none(config.publisher);
  return papers;
}

membership::Post post_of(const site::Site& site, Time now) {
  if (site.represents(now)) return membership::Post::gateway;
  return site.shares_link() || !site.may_fetch_outside(now) ? membership::Post::sheltered : membership::Post::alone;
}

}  // namespace

class Node::Parts final : trust::Inside, membership::Surroundings, Swarm::Surroundings {
 public:
  Parts(const Steering& steering, const Config& config, Ports& ports)
      : ports_(ports),
        steering_(steering),
        gate_(papers_of(config), config.link, ports, *this, Random::mix(config.seed + 4)),
        bulletins_(trust::Papers{.join = config.papers.join, .vouchers = {config.link.identity}}.keys()),
        membership_(endpoint_, *this, config.link.site, Random::mix(config.seed + 2)),
        swarm_(settings_of(config, endpoint_.id(), steering.limits), endpoint_, timers_, *this),
        progress_(swarm_, ports),
        holdings_(config.has_hook, config.dropped, config.only),
        relay_([this](Time now, link::ConnectionId to, ByteView message) { endpoint_.send(now, to, message); },
               std::bind_front(&Parts::is_stale, this)),
        census_(
            endpoint_, config.link,
            [this](Time now) {
              review_protests();  // or its last card might object to the very version that settles one
              census::PeerStatus status =
                  holdings_.describe(bundles(now), swarm_.catalogue().standing(), *gate_.records());
              status.only = swarm_.catalogue().choice().patterns();
              status.release = link::own_release();
              steering_.describe(status);
              status.passage.by_tcp = fallback_.way_in() != WayIn::udp;
              status.readings = readings();
              status.ticket = gate_.ticket();
              status.replacements = gate_.records()->basis().replacements;
              return status;
            },
            Random::mix(config.seed + 3), config.lineage),
        paths_(endpoint_, ports, swarm_, Random::mix(config.seed + 5)),
        spending_(endpoint_, ports, swarm_, Random::mix(config.seed + 16)) {
    census_.witnesses().set_role(config.witness_role);
    census_.witnesses().set_repeats({[this](const std::string& name) { return relay_.repeats().of(name); },
                                     [this](const bundle::Repeat& repeat) { relay_.add(repeat); }});
    if (config.witness_role.visits) withheld_.emplace();
    census_.looks().set_passes({[this] { progress_.look_again(); }, [this] { return progress_.is_looking(); }});
    census_.set_judge(std::bind_front(&trust::Gate::standing_of, &gate_));
    swarm_.set_records(kLongAgo, gate_.records(), gate_.standing());
    if (steering.limits.paused) steer(kLongAgo);
  }

 private:
  friend class Node;

  Bytes greeting() override { return swarm_.greeting(); }

  link::Reception screen(Time now, const link::Remote& caller) override { return membership_.screen(now, caller); }

  void on_deferred(Time now, const link::Address& address, Duration wait, ByteView advice) override {
    paths_.on_answer(now, address);
    fallback_.on_deferred(now, address, wait);
    membership_.on_deferred(now, address, wait, advice);
    census_.witnesses().on_deferred(now, address.by(0), wait);
  }

  void on_reached(const link::Address& address, const link::PeerId& peer) override {
    paths_.on_answer(received_at_, address);
    paths_.on_reached(address, peer);
    fallback_.on_reached(received_at_, address, peer);
    census_.witnesses().on_reached(address.by(0), peer);
  }

  void on_connected(Time now, link::ConnectionId connection, ByteView greeting) override {
    const bool stays = membership_.on_connected(now, connection);
    swarm_.on_connected(now, connection, greeting, stays);
    swarm_.search().add(connection);
    relay_.on_neighbour(connection, stays);
    if (stays || parting_) census_.on_connected(now, connection);
  }

  void on_message(Time now, link::ConnectionId connection, ByteView message) override {
    switch (link::channel_of(message[0])) {
      case link::Channel::data:
      case link::Channel::report:
      case link::Channel::site:
      case link::Channel::cast:
      case link::Channel::search:
        return swarm_.on_message(now, connection, message);
      case link::Channel::repeats:
        return relay_.on_message(now, connection, message);
      case link::Channel::membership:
        return membership_.on_message(now, connection, message);
      case link::Channel::census:
        return census_.on_message(now, connection, message);
      case link::Channel::spending:
        if (message[0] == Paths::kTryOtherAddresses) return paths_.try_other_addresses(now, connection);
        return spending_.on_message(now, connection, message);
      default:  // a later release's
        return;
    }
  }

  void on_closed(Time now, link::ConnectionId connection) override {
    census_.on_closed(now, connection);
    swarm_.on_closed(connection);
    swarm_.search().remove(connection);
    membership_.on_closed(now, connection);
    news_.remove(connection);
    relay_.on_neighbour(connection, false);
  }

  void on_caller(Time now, link::ConnectionId connection, ByteView message) override {
    census_.on_calling_card(now, connection, message);
  }

  Bytes calling_card(Time now) override { return census_.calling_card(now); }
  [[nodiscard]] std::string name_on_card(ByteView message) const override {
    return census::Census::name_on_calling_card(message);
  }

  [[nodiscard]] bool has_same_records(link::ConnectionId connection) const override { return gate_.agrees(connection); }

  std::optional<crypto::Secret> on_bulletin(Time now, ByteView bulletin) override {
    trust::BulletinReader::News news = bulletins_.read(bulletin, gate_.records());
    if (news.records) gate_.offer(now, std::move(*news.records));
    return news.key;
  }

  void poll_gate(Time now) {
    timers_.set(Timer::trust, gate_.poll(now));
    if (gate_.records() == swarm_.catalogue().records()) return;
    if (steering_.hear(*gate_.records())) steer(now);  // before the heads that waited for these
    if (swarm_.set_records(now, gate_.records(), gate_.standing())) news_.clear();
    census_.status_changed();
    ports_.emit(LogEvent{LogEvent::Level::info, "the operator has changed the fleet's members, keys or settings"});
  }

  void steer(Time now) {
    // It rests until it is started again, unless that is held up.
    const bool is_misplaced = steering_.placement() != steering_.started_with();
    misplaced_at_ = is_misplaced ? std::min(misplaced_at_, now) : kNever;
    awaits_restart_ = is_misplaced && now < misplaced_at_ + kAwaitRestartFor;
    swarm_.steer(now, caps_of(steering_.limits), steering_.limits.paused || awaits_restart_);
    census_.status_changed();
    timers_.set(Timer::standing, now);
  }

  void review_passage(Time now) {
    const census::Passage::Wait waited = steering_.passage().wait;
    const bool metered =
        swarm_.tolls().has_only_metered() || (fallback_.way_in() == WayIn::udp && paths_.uses_metered());
    steering_.review(now, spending_, metered, swarm_.assembler().wanting());
    swarm_.set_allowance(steering_.allowance_left());
    swarm_.set_rules(steering_.rules());
    if (steering_.passage().wait != waited) census_.status_changed();
  }

  // Whether it should look for holders.
  [[nodiscard]] bool seeks() const { return swarm_.assembler().wanting() && swarm_.rules().serves_outside; }

  void on_cloned(Time now, const link::Remote& remote) override {
    census_.on_cloned(now, remote.id);
    warn(
        fmt::format("{} has the identity of another running peer. On each of the two machines, stop the peer, "
                    "delete `identity` from its state folder, and start it again",
                    remote.address.text()));
  }

  void on_other_wire(Time /*now*/, const link::Address& address, unsigned version) override {
    warn(fmt::format(
        "{} seems to speak version {} of Kestrel's wire, and this program speaks {}, so they cannot "
        "connect: upgrade {}",
        address.text(), version, link::kWireVersion, version < link::kWireVersion ? "that machine" : "this one"));
  }

  void on_neighbour(Time now, link::ConnectionId connection, bool is_neighbour) override {
    is_neighbour ? swarm_.on_connected(now, connection, {}, true) : swarm_.on_closed(connection);
    relay_.on_neighbour(connection, is_neighbour);
  }

  void on_staying(Time now, link::ConnectionId connection) override { census_.on_connected(now, connection); }

  void on_dormant(Time now, link::ConnectionId connection, bool is_dormant) override {
    census_.on_dormant(now, connection, is_dormant);
    relay_.on_neighbour(connection, !is_dormant);
    if (!is_dormant) timers_.set(Timer::upkeep, now);  // reports have been waiting
  }

  [[nodiscard]] bool carries_status(link::ConnectionId connection) const override { return census_.uses(connection); }

  membership::Enclosures::News news(link::ConnectionId to, std::uint64_t first, std::size_t bytes_max) override {
    return news_.from(to, first, bytes_max);
  }

  bool on_news(Time now, link::ConnectionId connection, ByteView news) override {
    bool any_new = false;
    for (const ByteView head : news_.read(connection, news))
      any_new |= swarm_.on_news(now, endpoint_.remote(connection), head);
    return any_new;
  }

  void submit(store::Request request) override { ports_.submit(std::move(request)); }

  void count_cast(const link::Address& to, ByteView datagram) {
    (link::Kind{datagram[0]} == link::Kind::cast_data ? cast_.data_bytes_sent : cast_.control_bytes_sent) +=
        link::Sender::ip_bytes(to, datagram);
  }

  void unicast(const link::Address& to, ByteView datagram) override {
    count_cast(to, datagram);
    ports_.send(to, datagram);
  }

  void multicast(cast::Scope scope, const link::Address& towards, ByteView datagram) override {
    count_cast(towards, datagram);
    ports_.multicast(scope, towards, datagram);
  }

  void multicast_data(cast::Scope scope, const link::Address& towards, const link::Burst& datagrams) override {
    cast_.data_bytes_sent += datagrams.count * (datagrams.bytes + towards.header_bytes());
    ports_.multicast_data(scope, towards, datagrams);
  }

  void listen(bool on) override { ports_.listen(on); }
  cast::NetworkId network_of(const link::Address& address) override { return ports_.network_of(address); }

  void accuse(Time /*now*/, const link::PeerId& peer, const link::Address& address, std::string reason) override {
    ports_.emit(CulpritEvent{peer, address, std::move(reason)});
  }

  void seek(Time now, const link::PeerId& peer, const link::Address& address) override {
    membership_.seek(now, peer, address);
  }

  void warn(std::string message) override { ports_.emit(LogEvent{LogEvent::Level::warning, std::move(message)}); }

  [[nodiscard]] std::vector<BundleStatus> bundles(Time now) const {
    std::vector<BundleStatus> all = progress_.statuses(now);
    for (BundleStatus& bundle : all) {
      if (bundle.phase == Phase::complete || !bundle.head.is_trusted())
        bundle.obstacle = holdings_.obstacle(bundle.head, swarm_.catalogue().standing());
      if (bundle.phase == Phase::no_peers && membership_.awaits_turn()) bundle.phase = Phase::waiting;
    }
    return all;
  }

  [[nodiscard]] census::Readings readings() const {
    census::Readings readings = gauges_.readings();
    if (readings.bottleneck != census::Bottleneck::unknown || !swarm_.assembler().wanting()) return readings;
    if (membership_.awaits_turn()) readings.bottleneck = census::Bottleneck::turn;
    return readings;
  }

  // Tells membership which neighbours matter, and whether it should look for others.
  void review(Time now) {
    if (awaits_restart_ && now >= misplaced_at_ + kAwaitRestartFor) steer(now);
    spending_.review(now, steering_.needs_date(), steering_.passage().allowance && swarm_.assembler().wanting());
    const census::Touch& touch = census_.touch();
    swarm_.review_tolls(now, touch.has_nearer() ? touch.nearer() : touch.connected_contacts());
    review_passage(now);
    gauges_.review(now);
    if (fallback_.has_streams() || paths_.has_choice()) fallback_.review(now);
    paths_.review(now, fallback_.blocked_since(), fallback_.way_in() != WayIn::udp, fallback_.unreached());
    for (const auto& neighbour : swarm_.neighbours()) {
      const link::ConnectionId connection = neighbour->connection();
      const fetch::Parent& parent = swarm_.fetcher().parents().at(connection);
      const Time traded_at = std::max(parent.delivered_at, swarm_.uploader().sent_at(connection));
      const bool trading = now - traded_at < kTradingLasts + 2 * neighbour->remote().rtt ||
                           swarm_.site().is_candidate(neighbour->remote().id) ||
                           swarm_.site().is_among_nearest(connection);
      const double spare =
          parent.active() && now >= parent.busy_until ? std::min(parent.promised_rate, parent.inflow.through()) : 0;
      membership_.set_standing(now, connection,
                               {.near = swarm_.site().is_near(connection), .trading = trading, .spare = spare});
      swarm_.uploader().set_dependent(connection, membership_.is_dependent(connection));
    }
    swarm_.uploader().set_queue(membership_.has_queue());
    fed_at_ = std::max(fed_at_, swarm_.assembler().gained_at());
    // New neighbours cannot help a peer that waits for its own disk, and they cost time that a busy one lacks.
    const bool awaits_others = std::ranges::any_of(swarm_.assembler().assemblies(), [](const assemble::Assembly& it) {
      return it.wanting() && !it.awaits_store() && (it.blobs || !it.pages.empty());
    });
    if (!awaits_others || fed_at_ == kLongAgo) fed_at_ = now;
    using membership::Need;
    membership_.set_need(!seeks()                        ? Need::none
                         : now - fed_at_ > kStarvedAfter ? Need::starved
                                                         : Need::more,
                         swarm_.fetcher().unopened_bytes());
    // Rate control cannot tell: it takes the queues of thin parents for its own, if all have one.
    const fetch::Downlink& downlink = swarm_.fetcher().downlink();
    const bool hungry = seeks() && awaits_others &&
                        downlink.through() < std::min(downlink.link_rate().by_spacing(), downlink.cap()) / 2;
    membership_.set_hunger(now, hungry ? std::optional(downlink.through()) : std::nullopt);
    membership_.set_upload(now, upload());
    for (const link::Address& contact : census_.witnesses().contacts_to_seek(now)) {
      endpoint_.dial(now, contact, {.gap_first = 200ms, .gap_max = 200ms, .note = link::kLastCall});
    }
    if (std::exchange(newest_count_, swarm_.catalogue().newest_count()) != swarm_.catalogue().newest_count()) {
      for (const bundle::SignedHead& head : swarm_.catalogue().standing().all()) news_.add(head);
      if (!swarm_.catalogue().passed().empty()) census_.status_changed();
    }
    membership_.set_news_end(news_.end());
    review_protests();
    relay_.erase_stale();
    const bool has_repeat = relay_.take_news();
    membership_.set_activity(now, {.busy = has_repeat || seeks() || census_.is_busy(now),
                                   .is_first_contact = touch.is_named(),
                                   .hops = touch.is_anchored() ? std::optional(touch.hops()) : std::nullopt});
  }

  void review_protests() {
    const auto objected = holdings_.protested();
    for (const bundle::Repeat& repeat : holdings_.review_protests(swarm_.catalogue().standing(), relay_.repeats()))
      relay_.add(repeat);
    if (holdings_.protested() != objected) census_.status_changed();
  }

  void take_rivalries() {
    for (const bundle::Rivalry& rivalry : swarm_.take_rivalries()) {
      holdings_.add_protest(records::Protest::of(gate_.records()->fleet(), rivalry));
      review_protests();
    }
  }

  [[nodiscard]] bool is_stale(const bundle::Repeat& repeat) const {
    const std::span known = swarm_.catalogue().standing().of(repeat.bundle);
    return !known.empty() && known.front()->number > repeat.number;
  }

  // It neither fetches, serves nor looks for neighbours any more.
  Time poll_parting(Time now) {
    for (const link::Address& contact : census_.keepers().take_contacts_to_dial(now)) {
      endpoint_.dial(now, contact, {.gap_first = 100ms});
    }
    return std::min(census_.poll(now), endpoint_.due());
  }

  [[nodiscard]] membership::Upload upload() const {
    const serve::Admission& admission = swarm_.uploader().admission();
    membership::Upload upload{.children = admission.children(),
                              .full = admission.children() > 0 && admission.is_sought_after(false),
                              .saturated = admission.children() > 0 && admission.saturated(false),
                              .delivered = swarm_.uploader().delivered(),
                              .arrived_bytes = swarm_.uploader().arrived_bytes()};
    for (const assemble::Assembly& assembly : swarm_.assembler().assemblies()) {
      if (assembly.standing.inside_only) continue;
      upload.offers |= assembly.segments.marks()[wire::Mark::held].count() > 0 || !assembly.lacking();
      if (assembly.head->patch || !swarm_.is_origin(assembly)) continue;
      const catalogue::Version& version = swarm_.catalogue().versions().at(assembly.slot);
      if (&swarm_.catalogue().latest_of(version) != &version) continue;
      upload.source_bytes += assembly.head->total_bytes;
      upload.source_edition = assembly.slot + 1;
    }
    return upload;
  }

  Ports& ports_;
  Steering steering_;
  Timers timers_;
  trust::Gate gate_;
  trust::BulletinReader bulletins_;
  link::Endpoint& endpoint_ = gate_.endpoint();
  membership::Membership membership_;
  Swarm swarm_;
  Progress progress_;
  Gauges gauges_{swarm_};
  Holdings holdings_;
  RepeatRelay relay_;
  News news_;
  std::uint64_t newest_count_ = 0;  // the catalogue's, when the news was last brought up to date
  census::Census census_;
  Fallback fallback_{endpoint_, membership_, swarm_, census_.touch()};
  Paths paths_;
  Spending spending_;
  link::Counters cast_;  // of the datagrams that belong to no connection
  Time fed_at_ = kLongAgo, received_at_ = kLongAgo;
  Time misplaced_at_ = kNever;
  std::optional<std::vector<store::Notice>> withheld_;  // see tell_stored_heads
  bool parting_ = false, awaits_restart_ = false;
};

Node::Node(const Config& config, Ports& ports) {
  const Steering steering(config);
  parts_ = std::make_unique<Parts>(steering, placed(config, steering.started_with()), ports);
}
Node::~Node() = default;

void Node::set_contacts(Time now, const std::vector<link::Address>& contacts, bool unresolved) {
  std::vector<link::Address> plain = contacts;
  std::erase_if(plain, [](const link::Address& contact) { return contact.way != 0; });
  parts_->census_.witnesses().set_contacts(plain, unresolved,
                                           std::ranges::count(contacts, 0, &link::Address::port) > 0);
  if (!plain.empty()) parts_->swarm_.aim_casts(plain.front());
  parts_->paths_.set_contacts(contacts);
  parts_->fallback_.set_contacts(now, contacts);
}
std::vector<link::Address> Node::worth_saving() const { return parts_->membership_.worth_saving(); }
void Node::add_saved(Time now, const std::vector<link::Address>& addresses) {
  parts_->membership_.add_saved(now, addresses);
  parts_->paths_.set_saved(worth_saving());
}
void Node::add_nearby(const link::Address& address) {
  parts_->membership_.add_nearby(address);
  parts_->paths_.add_nearby(address);
  parts_->swarm_.add_nearby(address);
}
void Node::set_own_addresses(std::vector<link::Address> addresses) {
  parts_->membership_.set_own_addresses(std::move(addresses));
}
void Node::set_cabled(bool cabled) { parts_->swarm_.set_cabled(cabled); }
void Node::set_uplinks(std::vector<Uplink> uplinks) { parts_->paths_.set_uplinks(std::move(uplinks)); }
census::Census& Node::census() { return parts_->census_; }
trust::Gate& Node::gate() { return parts_->gate_; }

void Node::set_hook(const bundle::SignedHead& head, census::Obstacle outcome) {
  parts_->holdings_.set_hook(head, outcome);
  parts_->census_.status_changed();
}

const census::Limits& Node::limits() const { return parts_->steering_.limits; }

void Node::set_limits(Time now, const census::Limits& limits) {
  if (std::exchange(parts_->steering_.limits, limits) != limits) parts_->steer(now);
}

Bytes Node::save_spending(Time now) const { return parts_->spending_.save(now); }
void Node::restore_spending(Time now, ByteView saved) { parts_->spending_.restore(now, saved); }
void Node::add_spending(Time now, std::uint64_t bytes) { parts_->spending_.add(now, bytes); }

bool Node::pass_outside(const link::Local& at, const link::Address& reader, std::uint64_t bytes) {
  return parts_->swarm_.tolls().pass(parts_->ports_.carrier(at, reader), bytes);
}

void Node::set_free_bytes(std::optional<double> bytes) { parts_->gauges_.set_free_bytes(bytes); }

void Node::add_repeat(const bundle::Repeat& repeat) { parts_->relay_.add(repeat); }

void Node::set_publications(const records::PublicationRecords& records) {
  parts_->holdings_.set_publications(records.own);
  for (const records::Protest& protest : records.protests) parts_->holdings_.add_protest(protest);
  for (const bundle::Repeat& repeat : records.heard) add_repeat(repeat);
  for (const records::Publication& own : records.own) {
    if (const auto repeat = own.repeat()) add_repeat(*repeat);
  }
  parts_->census_.status_changed();
}

void Node::receive(Time now, const link::Address& from, ByteSpan datagram, const link::Local& at) {
  parts_->received_at_ = now;
  parts_->swarm_.on_datagram(now, datagram.size() + from.header_bytes(), link::is_of_cast(datagram));
  if (!link::is_of_cast(datagram)) return parts_->endpoint_.receive(now, from, datagram, at);
  parts_->cast_.bytes_received += link::Sender::ip_bytes(from, datagram);
  parts_->swarm_.on_cast_datagram(now, from, datagram);
}

void Node::tell_stored_heads(Time now) {
  if (const auto notices = std::exchange(parts_->withheld_, std::nullopt)) {
    for (const store::Notice& notice : *notices) notify(now, notice);
  }
}

void Node::notify(Time now, const store::Notice& notice) {
  if (parts_->withheld_) return parts_->withheld_->push_back(notice);
  if (const auto* opened = std::get_if<store::Opened>(&notice)) parts_->gate_.require(now, opened->head->basis);
  if (const auto* passed = std::get_if<store::Passed>(&notice)) {
    for (const bundle::SignedHead& head : passed->heads) parts_->gate_.require(now, head->basis);
  }
  if (const auto* looked = std::get_if<store::Looked>(&notice)) {
    if (!parts_->progress_.on_looked(looked->version)) return;
    parts_->census_.status_changed();
    return parts_->timers_.set(Timer::census, now);
  }
  if (const auto* left = std::get_if<store::Leftovers>(&notice)) parts_->holdings_.set_leftovers(left->name, left->any);
  if (const auto* loss = std::get_if<store::Discarded>(&notice); loss != nullptr && loss->left_out)
    return parts_->ports_.emit(DiscardedEvent{*loss->left_out, loss->bytes, loss->reason});
  if (const auto* lost = std::get_if<store::Lost>(&notice); lost != nullptr && lost->fetch)
    parts_->holdings_.doubt_hook(lost->version);
  if (!parts_->swarm_.notify(now, notice) || !parts_->progress_.notify(now, notice)) return;
  parts_->census_.status_changed();
  parts_->timers_.set(Timer::standing, now);
}

Time Node::poll(Time now) {
  Parts& parts = *parts_;
  Timers& timers = parts.timers_;
  if (parts.withheld_ && !parts.swarm_.catalogue().standing().empty()) tell_stored_heads(now);
  parts.poll_gate(now);
  parts.endpoint_.poll(now);
  if (parts.parting_) return parts.poll_parting(now);
  if (timers.repeat(Timer::standing, now, kReviewEvery)) parts.review(now);
  if (const std::uint64_t bytes = parts.swarm_.tolls().take_bytes(); bytes > 0) {
    parts.spending_.add(now, bytes);
    parts.review_passage(now);
  }
  parts.swarm_.poll(now);
  timers.set(Timer::link, parts.endpoint_.due());
  if (parts.swarm_.is_lulled(now) &&
      now < timers.earliest({Timer::membership, Timer::census, Timer::repeats, Timer::progress}))
    return timers.next_wake();
  parts.membership_.set_link_rate(parts.swarm_.fetcher().downlink().usable_rate());
  parts.take_rivalries();
  parts.membership_.set_on_cast(parts.swarm_.casts().fills_channel(now), parts.swarm_.casts().awaits_key(now));
  parts.membership_.set_supply(now, parts.swarm_.fetcher().upstream().supplied, parts.swarm_.site().is_short(now));
  parts.membership_.set_post(now, post_of(parts.swarm_.site(), now));
  timers.set(Timer::membership, parts.membership_.poll(now));
  timers.set(Timer::census, parts.census_.poll(now));
  timers.set(Timer::repeats, parts.relay_.poll(now));
  timers.set(Timer::progress, parts.progress_.poll(now));
  timers.set(Timer::link, parts.endpoint_.due());
  return timers.next_wake();
}

void Node::look_again() {
  if (!parts_->census_.witnesses().role().visits) parts_->progress_.look_again();
}

bool Node::is_looking() const { return parts_->progress_.is_looking(); }

void Node::part(Time now) {
  parts_->parting_ = true;
  parts_->swarm_.leave(now);
  parts_->census_.part(now);
}

bool Node::has_parted(Time now) const { return parts_->census_.keepers().has_parted(now); }

void Node::leave(Time now) {
  if (!std::exchange(parts_->parting_, false)) parts_->swarm_.leave(now);
  parts_->membership_.leave(now);
}

void Node::add_busy_time(Time now, Duration busy) {
  parts_->swarm_.add_busy_time(now, busy, [&] { return parts_->ports_.buffer_drops(); });
}

Time Node::next_beat() const { return parts_->swarm_.next_beat(); }

Duration Node::sleep_max() const { return parts_->swarm_.sleep_max(); }

NodeStatus Node::status(Time now) const {
  const Swarm& swarm = parts_->swarm_;
  const catalogue::Catalogue& catalogue = swarm.catalogue();
  const fetch::Downlink& downlink = swarm.fetcher().downlink();
  const link::Counters& counters = parts_->endpoint_.counters();
  std::vector<bundle::SignedHead> passed;
  std::ranges::transform(catalogue.passed(), std::back_inserter(passed), [](const auto& it) { return it.second; });
  const bool awaits_look = std::ranges::any_of(passed, std::bind_front(&Holdings::awaits_look, &parts_->holdings_));
  return {.id = parts_->endpoint_.id(),
          .bundles = parts_->bundles(now),
          .neighbours = static_cast<std::uint32_t>(parts_->membership_.contacts()),
          .parents = swarm.fetcher().active_parents(),
          .children = swarm.uploader().admission().children(),
          .heard_at = parts_->census_.heard_at(),
          .currency = parts_->census_.witnesses().currency(now),
          .loss = downlink.bytes_received() > 0 ? downlink.loss().share : 0,
          .data_bytes_sent = counters.data_bytes_sent + parts_->cast_.data_bytes_sent,
          .control_bytes_sent = counters.control_bytes_sent + parts_->cast_.control_bytes_sent,
          .bytes_received = counters.bytes_received + parts_->cast_.bytes_received,
          .datagrams_dropped = counters.datagrams_dropped + swarm.malformed(),
          .foreign_initiations = counters.foreign_initiations,
          .segments_failed = swarm.assembler().failures(),
          .peers_shunned = swarm.reputation().convictions(),
          .buffer_drops = parts_->ports_.buffer_drops(),
          .buffer_bytes = swarm.assembler().used_bytes() + swarm.uploader().held_bytes(),
          .way_in = parts_->fallback_.way_in(),
          .paused = parts_->steering_.limits.paused,
          .passage = parts_->steering_.passage(),
          .placement = parts_->steering_.placement(),
          .repeats = parts_->relay_.repeats().of(""),
          .passes_heads = !catalogue.passed().empty(),
          .passed = std::move(passed),
          .awaits_look = awaits_look,
          .cloned = parts_->census_.is_cloned(),
          .protests = parts_->holdings_.protests(),
          .unmatched = catalogue.choice().unmatched(catalogue.standing().names()),
          .trust = parts_->gate_.records(),
          .standing = parts_->gate_.standing(),
          .lacks_trust_records = parts_->gate_.lacks_records()};
}

}  // namespace kestrel::node
