#include "cast/casts.hpp"

#include "base/overloaded.hpp"

namespace kestrel::cast {
namespace {

constexpr Duration kReviewEvery = 50ms;
constexpr Duration kDistrustFirst = 30s, kDistrustMax = 1h;
constexpr Duration kCallOnLan = 150ms, kCallBeyond = 700ms;  // for which each call hushes
constexpr Duration kHushOnLanMax = 4s, kHushBeyondMax = 4s;
constexpr Duration kUnderWayLasts = 1500ms;  // over the round trips between a version's index and its data
constexpr Counter kAnnouncementsAwaited = 32;
constexpr std::size_t kCastersMax = 8, kMembersMax = 16, kWitnessesMax = 3;

// In a simulation, keys derive from the entropy, and must not be those of the handshakes.
std::unique_ptr<link::Suite> suite_for(link::EndpointConfig config) {
  config.entropy = crypto::hmac(config.entropy, as_bytes("kestrel cast 1 keys"));
  return config.cryptography.suite(config);
}

}  // namespace

Casts::Casts(const Settings& settings, const site::Caps& caps, const link::EndpointConfig& link,
             const link::PeerId& own_id, const View& view, assemble::Assembler& assembler, std::uint64_t seed,
             Outputs& outputs)
    : settings_(settings),
      caps_(caps),
      own_id_(own_id),
      fleet_secret_(link.fleet_secret),
      view_(view),
      assembler_(assembler),
      outputs_(outputs),
      random_(seed),
      suite_(suite_for(link)),
      keyring_(*suite_, view.fetcher.parents(), random_, outputs),
      sides_{Side{{Scope::lan, view.fetcher.parents(), view.site, random_, outputs}, Hush(kHushOnLanMax)},
             Side{{Scope::routed, view.fetcher.parents(), view.site, random_, outputs}, Hush(kHushBeyondMax)}} {
  if (!settings.group || settings.broadcast_bits_per_second == 0) return;
  broadcaster_.emplace(
      Broadcast::Medium{*settings.group, std::min(settings.broadcast_bits_per_second / 8, caps.up), fleet_secret_},
      view.catalogue, assembler, *suite_, [this](wire::Slot slot) { return invite(Scope::routed, slot); }, outputs);
}

// ---- Inputs ----

Caster* Casts::find_caster(CastId id) {
  const auto found = std::ranges::find(casters_, id, [](const Caster& c) { return c.invitation().id; });
  return found == casters_.end() ? nullptr : &*found;
}

const Invitation* Casts::own_invitation(CastId id) {
  const Broadcast* pass = broadcaster_ ? broadcaster_->pass() : nullptr;
  if (pass != nullptr && pass->invitation().id == id) return &pass->invitation();
  const Caster* caster = find_caster(id);
  return caster == nullptr ? nullptr : &caster->invitation();
}

Keyring::Deliver Casts::deliverer(Time now) {
  return [this, now](Time at, const Invitation& invitation, const link::Address& from, const Envelope& envelope,
                     ByteView message) { deliver(now, at, invitation, from, envelope, message); };
}

bool Casts::receive(Time now, const link::Address& from, ByteSpan datagram) {
  const auto envelope = Envelope::of(datagram);
  if (!envelope || !is_on(scope_of(envelope->id))) return false;
  Caster* own = find_caster(envelope->id);
  if (envelope->kind == link::Kind::cast_report) return own != nullptr && own->on_report(now, *envelope, datagram);
  if (own_invitation(envelope->id) != nullptr) return true;
  if (envelope->kind == link::Kind::cast_announcement) return on_announcement(now, from, *envelope, datagram);
  if (!envelope->is_tick() && !may_lack() && keyring_.has_key(envelope->id)) return true;
  if (!keyring_.knows(envelope->id)) keyring_due_ = now;
  const Scope scope = scope_of(envelope->id);
  const bool awaits_key = scope == Scope::lan && !keyring_.has_key(envelope->id);
  if (envelope->kind == link::Kind::cast_call || awaits_key)
    hush(now, scope, scope == Scope::lan ? kCallOnLan : kCallBeyond);
  return keyring_.receive(now, from, *envelope, datagram, deliverer(now));
}

bool Casts::on_announcement(Time now, const link::Address& from, const Envelope& envelope, ByteSpan datagram) {
  if (keyring_.has_key(envelope.id)) return true;
  const auto heard =
      Announcement::parse(announcement_cipher(*suite_, fleet_secret_, envelope.member).open(envelope, datagram));
  if (!heard || heard->invitation.id != envelope.id) return false;
  outputs_.on_announced(now, from, heard->head);
  // The Keyring keeps the first packets while the store opens a version that is new.
  if (view_.catalogue.find(heard->invitation.version) != nullptr ||
      envelope.counter % kAnnouncementsAwaited == kAnnouncementsAwaited - 1)
    keyring_.on_invitation(now, heard->invitation, deliverer(now));
  return true;
}

void Casts::hush(Time now, Scope scope, Duration by) {
  Hush& hush = side(scope).hush;
  if (now >= hush.until()) members_due_ = now;
  hush.extend(now, by);
}

void Casts::deliver(Time now, Time at, const Invitation& invitation, const link::Address& from,
                    const Envelope& envelope, ByteView message) {
  const bool is_tick = envelope.is_tick();
  const std::optional<Tick> tick = is_tick ? Tick::parse(message) : std::nullopt;
  if (tick) on_rival(now, invitation, *tick);
  auto member = members_.find(invitation.id);
  if (member == members_.end()) {
    const catalogue::Version* version = view_.catalogue.find(invitation.version);
    if (version == nullptr || !may_lack(assembler_.at(version->slot)) || members_.size() == kMembersMax) return;
    if (tick && tick->stage == Tick::Stage::ended) return;
    member = members_.try_emplace(invitation.id, now, invitation, *suite_, assembler_, version->slot, random_, outputs_)
                 .first;
    members_due_ = now;
    if (!role(now, member->second).trusts) member->second.poll(now, role(now, member->second));
  }
  member->second.receive(at, from, envelope, message);
  if (is_tick) members_due_ = now;
  gather(now, member->second);
}

bool Casts::on_message(Time now, link::ConnectionId connection, ByteView message) {
  const auto notice = parse_notice(message);
  if (!notice) return false;
  std::visit(Overloaded{
                 [&](const Wish& wish) { on_wish(now, connection, wish); },
                 [&](const Query& query) {
                   const Invitation* own = own_invitation(query.id);
                   own != nullptr ? outputs_.tell(now, connection, *own) : keyring_.on_query(now, connection, query.id);
                 },
                 [&](const Invitation& invitation) {
                   if (!is_on(scope_of(invitation.id)) || own_invitation(invitation.id) != nullptr) return;
                   keyring_.on_invitation(now, invitation, deliverer(now));
                   keyring_due_ = now;
                 },
             },
             *notice);
  return true;
}

void Casts::remove(link::ConnectionId connection) {
  for (Side& each : sides_) each.demand.remove(connection);
}

void Casts::close(Time now, wire::Slot slot) {
  for (auto& [id, member] : members_) {
    if (member.slot() == slot) member.leave(now);
  }
  std::erase_if(members_, [&](const auto& entry) { return entry.second.slot() == slot; });
  std::erase_if(casters_, [&](Caster& caster) {
    if (caster.slot() != slot) return false;
    caster.stop(now);
    caster.poll(now);
    return true;
  });
  for (Side& each : sides_) each.wishes.close(slot), each.demand.close(slot);
  if (broadcaster_) broadcaster_->close(slot);
  versions_.erase(slot);
}

void Casts::leave(Time now) {
  for (const catalogue::Version& version : view_.catalogue.versions()) close(now, version.slot);
  settings_ = {.lan = false};
  broadcaster_.reset();
}

void Casts::notify(Time now, const store::Notice& notice) {
  if (const auto* read = std::get_if<store::BlobRead>(&notice)) {
    for (Caster& caster : casters_) caster.on_read(*read);
    if (broadcaster_ && broadcaster_->pass() != nullptr) broadcaster_->pass()->on_read(*read);
    return;
  }
  if (std::holds_alternative<store::Stored>(notice) || std::holds_alternative<store::Progress>(notice)) return;
  if (const auto* opened = std::get_if<store::Opened>(&notice)) {
    if (const catalogue::Version* version = view_.catalogue.find(opened->head.id()))
      versions_[version->slot].active_at = now;
  }
  if (std::holds_alternative<store::Planned>(notice)) members_due_ = now;
  for (auto& [id, member] : members_) {
    member.collector().retry(now);
    gather(now, member);
  }
}

// ---- As a holder ----

bool Casts::is_eligible(Time now, Scope scope, wire::Slot slot) const {
  const assemble::Assembly& assembly = assembler_.at(slot);
  if (assembly.holds_all()) return scope == Scope::lan || !broadcaster_;
  return scope == Scope::lan && assembly.wanting() && view_.site.policy(now).gateway &&
         view_.catalogue.versions().at(slot).stage != wire::Stage::head && !assembly.on_cast.near;
}

std::uint32_t Casts::priority_under_way(Time now) const {
  std::uint32_t highest = 0;
  for (const assemble::Assembly& assembly : assembler_.assemblies()) {
    if (assembly.head->priority <= highest) continue;
    const auto version = versions_.find(assembly.slot);
    const Time active_at = version == versions_.end() ? kLongAgo : version->second.active_at;
    if (now - kUnderWayLasts < std::max(assembly.gained_at, active_at)) highest = assembly.head->priority;
  }
  return highest;
}

Invitation Casts::invite(Scope scope, wire::Slot slot) {
  CastId id = 0;
  do {
    id = static_cast<CastId>(random_.next() << 1 | static_cast<unsigned>(scope));
  } while (keyring_.knows(id) || own_invitation(id) != nullptr);
  return {id, suite_->fresh(), assembler_.at(slot).head.id(), own_id_};
}

void Casts::on_wish(Time now, link::ConnectionId connection, const Wish& wish) {
  const catalogue::Version* version = view_.catalogue.find(wish.version);
  const bool on_side = view_.site.is_near(connection) == (wish.scope == Scope::lan);
  if (version == nullptr || !is_on(wish.scope) || !on_side) return;
  if (!is_eligible(now, wish.scope, version->slot)) return;
  for (Caster& caster : casters_) {
    if (caster.slot() != version->slot || scope_of(caster.invitation().id) != wish.scope || caster.ended()) continue;
    caster.on_wish(connection);
    return outputs_.tell(now, connection, caster.invitation());
  }
  Demand& demand = side(wish.scope).demand;
  demand.on_wish(now, version->slot, connection, wish.bar);
  auto wishers = demand.wishers(now, version->slot);
  if (!wishers.empty() && casters_.size() < kCastersMax) start(now, wish.scope, version->slot, std::move(wishers));
}

void Casts::start(Time now, Scope scope, wire::Slot slot, std::vector<link::ConnectionId> wishers) {
  Caster::Settings settings{.invitation = invite(scope, slot),
                            .slot = slot,
                            .wishers = wishers.size(),
                            .round_trip = 0s,
                            .port = settings_.port,
                            .cap = caps_.apply(scope == Scope::lan) ? caps_.up : rate::kUnlimited};
  std::ranges::rotate(wishers, wishers.begin() + static_cast<std::ptrdiff_t>(random_.below(wishers.size())));
  for (const link::ConnectionId connection : wishers) {
    for (int copy = 0; copy < 2; ++copy) outputs_.tell(now, connection, settings.invitation);
    if (settings.witnesses.size() == kWitnessesMax) continue;
    const fetch::Parent& wisher = view_.fetcher.parents().at(connection);
    settings.witnesses.push_back(wisher.remote().address);
    settings.round_trip = std::max(settings.round_trip, wisher.path().rtt());
  }
  if (scope == Scope::lan) outputs_.listen(listening_ = settings.witnesses.front());  // for rivals
  Caster& caster = casters_.emplace_back(now, settings, *suite_, assembler_, outputs_);
  for (const Caster& other : casters_) {
    const bool yields = assembler_.at(other.slot()).head->priority < assembler_.at(slot).head->priority;
    if (yields && other.running() && scope_of(other.invitation().id) == scope) caster.take_over_from(other);
  }
}

// Of two casts of one version, the one that runs goes on, or else the one that has it all, or else the higher id.
void Casts::on_rival(Time now, const Invitation& rival, const Tick& tick) {
  const catalogue::Version* version = view_.catalogue.find(rival.version);
  if (version == nullptr || tick.stage == Tick::Stage::ended) return;
  side(scope_of(rival.id)).demand.on_rival(now, version->slot);
  if (!tick.idle && !tick.one_way) versions_[version->slot].active_at = now;
  const auto rank = [](const Invitation& invitation, const Tick& state) {
    return std::tuple(state.one_way, state.stage == Tick::Stage::running, state.whole, invitation.caster);
  };
  for (Caster& caster : casters_) {
    const Invitation& own = caster.invitation();
    const bool same = own.version == rival.version && scope_of(own.id) == scope_of(rival.id);
    if (same && rank(rival, tick) > rank(own, caster.tick())) caster.stop(now);
  }
}

Time Casts::poll_casters(Time now) {
  Time due = broadcaster_ ? broadcaster_->poll(now) : kNever;
  if (Broadcast* pass = broadcaster_ ? broadcaster_->pass() : nullptr)
    versions_[pass->slot()].sent += pass->take_packets();
  const std::uint32_t urgent = casters_.empty() ? 0 : priority_under_way(now);
  casters_.remove_if([&](Caster& caster) {
    const Scope scope = scope_of(caster.invitation().id);
    caster.set_eligible(now, is_eligible(now, scope, caster.slot()));
    const auto probes = [&](const Caster& other) { return other.on_lan() && !other.running() && !other.ended(); };
    const bool in_the_way = caster.on_lan() && std::ranges::any_of(casters_, probes);  // of another's trains
    caster.set_yielding(in_the_way || assembler_.at(caster.slot()).head->priority < urgent);
    const std::uint64_t sent_before = caster.packets_sent();
    const Time next = caster.poll(now);
    versions_[caster.slot()].sent += caster.packets_sent() - sent_before;
    if (caster.packets_sent() > sent_before) versions_[caster.slot()].active_at = now;
    if (caster.take_end()) side(scope).demand.on_ended(now, caster);
    due = std::min(due, next);
    return next == kNever;
  });
  return due;
}

// ---- As a member ----

bool Casts::may_lack() const {
  return std::ranges::any_of(assembler_.assemblies(), [](const assemble::Assembly& one) { return may_lack(one); });
}

bool Casts::is_sheltered(Time now) const { return view_.site.shares_link() && !view_.site.may_fetch_outside(now); }

Member::Role Casts::role(Time now, const Member& member) {
  const Scope scope = scope_of(member.invitation().id);
  const bool near = scope == Scope::lan;
  return {.unicast = side(scope).wishes.unicast(now),
          .cap = caps_.apply(near) ? caps_.down : rate::kUnlimited,
          .reports = near || !is_sheltered(now),
          .untouched = !near || !is_followed(member.slot(), Scope::routed),
          .trusts = now >= versions_[member.slot()].distrusted_until};
}

// Takes note of what the member's latest packets have done.
void Casts::gather(Time now, Member& member) {
  Version& version = versions_[member.slot()];
  Collector& collector = member.collector();
  version.received += member.take_packets();
  useful_packets_[scope_of(member.invitation().id) == Scope::lan] += collector.take_useful_packets();
  changed_ |= collector.take_finished();
  if (!collector.take_spoilt() || now < version.distrusted_until) return;
  // Nothing shows who forged a packet, so all that can be done is to do without casts.
  version.distrust = std::clamp(4 * version.distrust, kDistrustFirst, kDistrustMax);
  version.distrusted_until = now + version.distrust;
  members_due_ = now;
}

Time Casts::poll_members(Time now) {
  Time due = kNever;
  for (auto at = members_.begin(); at != members_.end();) {
    auto& [id, member] = *at;
    const bool silent = member.silent(now) && !member.ended();
    if (silent && member.follows()) side(scope_of(id)).wishes.on_silent(now, member.invitation().caster);
    if (silent || member.ended() || !may_lack(assembler_.at(member.slot()))) {
      member.leave(now);
      at = members_.erase(at);
      continue;
    }
    due = std::min(due, member.poll(now, role(now, member)));
    const auto [sent, heard] = member.take_hearing();
    if (scope_of(id) == Scope::lan) hearing_.sent += sent, hearing_.heard += heard;
    ++at;
  }
  const auto is_hushed = [&](Scope scope) {
    const Time until = side(scope).hush.until();
    if (now < until) due = std::min(due, until);
    return now < until;
  };
  const site::Sides<bool> hushed{.far = is_hushed(Scope::routed), .near = is_hushed(Scope::lan)};
  for (const assemble::Assembly& assembly : assembler_.assemblies()) {
    // From far away an index comes a round trip sooner by unicast.
    site::Sides<bool> on_cast{.far = (hushed.far && assembly.blobs) || (hushed.near && !view_.site.represents(now)),
                              .near = hushed.near};
    for (const auto& [id, member] : members_) {
      if (!member.follows() || member.one_way()) continue;
      // Unicast would take the channel from a more urgent cast.
      if (const assemble::Assembly& its = assembler_.at(member.slot());
          its.head->priority > assembly.head->priority && now - kUnderWayLasts < its.gained_at)
        on_cast[scope_of(id) == Scope::lan] = true;
      if (member.slot() != assembly.slot) continue;
      on_cast[scope_of(id) == Scope::lan] = true;
      on_cast.far |= member.has_whole_caster();  // a crowded channel makes some of its members seem far away
      side(scope_of(id)).wishes.on_followed(now, assembly.slot);
    }
    if (on_cast.near == assembly.on_cast.near && on_cast.far == assembly.on_cast.far) continue;
    assembler_.set_on_cast(assembly.slot, on_cast);
    changed_ = true;
  }
  return due;
}

void Casts::review(Time now) {
  reviewed_at_ = now;
  for (const Scope scope : kScopes) {
    const bool near = scope == Scope::lan;
    if (!is_on(scope)) continue;
    if (near && now < side(scope).hush.until()) {
      side(scope).wishes.skip(now, view_.fetcher.useful_packets().near);
      continue;
    }
    Wishes& wishes = side(scope).wishes;
    wishes.measure(now, view_.fetcher.useful_packets()[near]);
    for (const assemble::Assembly& assembly : assembler_.assemblies()) {
      const bool wishes_cast = assembly.wanting() && !is_followed(assembly.slot, scope) &&
                               !feeds_inside(assembly.slot) && (near || !is_sheltered(now)) &&
                               now >= versions_[assembly.slot].distrusted_until;
      if (!wishes_cast) wishes.close(assembly.slot);
      const auto round_trip = wishes_cast ? wishes.consider(now, assembly) : std::nullopt;
      // By the time that a call could come, unicast would have filled the link for a round trip.
      if (round_trip && !near) hush(now, scope, 2 * *round_trip + 100ms);
    }
  }
  tune();
}

// A peer that neither lacks nor casts anything stays out of the group, and is not woken by it.
void Casts::tune() {
  std::optional<link::Address> towards;
  const bool listens = settings_.lan && (may_lack() || !casters_.empty());
  std::uint64_t seen = 0;
  const bool any_near = std::ranges::any_of(view_.fetcher.parents(), &fetch::Parent::near);
  for (const fetch::Parent& parent : view_.fetcher.parents()) {
    if (listens && may_share_lan(parent, any_near) && random_.below(++seen) == 0) towards = parent.remote().address;
  }
  if (towards || (listening_ && !listens)) outputs_.listen(listening_ = towards);
}

Time Casts::poll(Time now) {
  if (now >= keyring_due_) keyring_due_ = keyring_.poll(now);
  if (now >= members_due_ || changed_) members_due_ = poll_members(now);
  const Time casters_due = poll_casters(now);
  const bool reviews = listening_ || ((settings_.lan || settings_.group) && assembler_.lacking());
  // With nothing to do it wakes nobody, and looks whenever the peer is awake.
  if (reviews && now >= reviewed_at_ + kReviewEvery) review(now);
  return std::min({keyring_due_, members_due_, casters_due});
}

bool Casts::is_followed(wire::Slot slot, Scope scope) const {
  return std::ranges::any_of(members_, [&](const auto& entry) {
    return scope_of(entry.first) == scope && entry.second.slot() == slot && entry.second.follows();
  });
}

bool Casts::holds_back() const {
  return std::ranges::any_of(assembler_.assemblies(),
                             [](const auto& one) { return one.on_cast.near || one.on_cast.far; });
}

bool Casts::fills_channel(Time now) const {
  return now < sides_.front().hush.until() ||
         std::ranges::any_of(members_, [&](const auto& entry) { return feeds_inside(entry.second.slot()); });
}

bool Casts::feeds_inside(wire::Slot slot) const {
  return std::ranges::any_of(members_, [&](const auto& entry) {
    const auto& [id, member] = entry;
    return scope_of(id) == Scope::lan && member.slot() == slot && member.follows() && member.has_whole_caster();
  });
}

site::InCast Casts::part_inside(Time now) const {
  using site::InCast;
  if (std::ranges::any_of(casters_, [](const Caster& one) { return one.on_lan() && !one.ended(); }))
    return InCast::casts;
  InCast part = InCast::none;
  for (const auto& [id, member] : members_) {
    if (scope_of(id) == Scope::lan && member.follows())
      part = std::max(part, member.is_busy(now) ? InCast::behind : InCast::follows);
  }
  return part;
}

Casts::Tally Casts::tally(wire::Slot slot) const {
  Tally tally;
  if (const auto found = versions_.find(slot); found != versions_.end())
    tally.received = found->second.received, tally.sent = found->second.sent;
  for (const auto& [id, member] : members_) {
    if (member.slot() == slot && member.follows()) tally.part = Part::member;
  }
  for (const Caster& caster : casters_) {
    if (caster.slot() != slot || !caster.running()) continue;
    tally.part = Part::caster;
    tally.members += static_cast<std::uint32_t>(caster.members());
  }
  if (broadcaster_ && broadcaster_->pass() != nullptr && broadcaster_->pass()->slot() == slot)
    tally.part = Part::caster;
  return tally;
}

}  // namespace kestrel::cast
