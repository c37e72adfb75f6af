#include "swarm/cast/sending.hpp"

namespace kestrel::cast {
namespace {

constexpr std::size_t kActiveMax = 8;
constexpr Duration kLinger = 1s;       // since a gateway may be out of office for a moment
constexpr Duration kSuccession = 30s;  // in which a site finds another gateway, and that begins to cast

}  // namespace

bool Sending::is_eligible(Scope scope, wire::Slot slot) const {
  const assemble::Assembly& assembly = peer_.assembler.at(slot);
  if (assembly.segments.hidden() || (scope == Scope::lan && stands_back_until_ != kLongAgo)) return false;
  if (scope != Scope::lan && assembly.standing.inside_only) return false;
  if (assembly.holds_all()) return scope == Scope::lan || peer_.settings.broadcast_bits_per_second == 0;
  return scope == Scope::lan && assembly.fetched && (peer_.site.leads() || !assembly.lacking());
}

Bid& Sending::bid_for(Scope scope, const fetch::Parent& member, wire::Slot slot) {
  const Place place = place_of(scope, member.remote().address);
  return bids_.try_emplace({place, slot}, scope, slot, peer_, channels_[place], invite_).first->second.bid;
}

void Sending::on_wish(Time now, link::ConnectionId connection, const Wish& wish) {
  const catalogue::Version* version = peer_.catalogue.find(wish.version);
  if (version == nullptr || !peer_.is_on(wish.scope) || !is_eligible(wish.scope, version->slot)) return;
  if (wish.scope == Scope::routed && peer_.site.is_near(connection)) return;
  bid_for(wish.scope, peer_.fetcher.parents().at(connection), version->slot)
      .on_wish(now, connection, wish, active() < kActiveMax);
}

void Sending::volunteer(Time now) {
  const auto mate = std::ranges::find_if(peer_.fetcher.parents(), &fetch::Parent::near);
  if (mate == peer_.fetcher.parents().end() || active() > 0 || now < stands_back_until_ || !peer_.site.represents(now))
    return;
  const auto wanted = std::ranges::find_if(peer_.assembler.assemblies(), &assemble::Assembly::wanting);
  if (wanted == peer_.assembler.assemblies().end()) return;
  bid_for(Scope::lan, *mate, wanted->slot).volunteer(now, *mate);
}

void Sending::on_rival(Time now, const link::Address& from, wire::Slot slot, MemberId rival, const Call& call) {
  const Place place = place_of(call.outlook.scope, from);
  if (call.stage == Call::Stage::casting && place.scope == Scope::lan) channels_[place].cast_at = now;
  if (const auto found = bids_.find({place, slot}); found != bids_.end()) found->second.bid.on_rival(now, rival, call);
}

void Sending::on_read(const store::BlobRead& read) {
  for (auto& [key, entry] : bids_) {
    if (Caster* caster = entry.bid.caster()) caster->on_read(read);
  }
}

void Sending::remove(link::ConnectionId connection) {
  for (auto& [key, entry] : bids_) entry.bid.remove(connection);
}

void Sending::close(Time now, wire::Slot slot) {
  quit(now, slot);
  versions_.erase(slot);
}

void Sending::quit(Time now, wire::Slot slot) {
  for (auto& [key, entry] : bids_) {
    if (key.second == slot) entry.bid.stop(now), entry.bid.poll(now);
  }
  std::erase_if(bids_, [&](const auto& one) { return one.first.second == slot; });
}

void Sending::on_opened(Time now, wire::Slot slot) {
  for (auto& [key, entry] : bids_) {
    if (priority_of(key.second) < priority_of(slot)) entry.of_others.grant(now, Precedence::kLongest);
  }
}

void Sending::on_tick(wire::Slot slot, CastId id, Counter end) {
  Version& version = versions_[slot];
  if (std::exchange(version.heard_cast, id) != id) version.heard_end = end;
  if (end > version.heard_end) version.heard += end - std::exchange(version.heard_end, end);
}

std::uint64_t Sending::packets_above(std::uint32_t priority) const {
  std::uint64_t packets = 0;
  for (const assemble::Assembly& assembly : peer_.assembler.assemblies()) {
    if (assembly.standing.priority <= priority) continue;
    const auto found = versions_.find(assembly.slot);
    const Version version = found == versions_.end() ? Version{} : found->second;
    packets += version.sent + std::max(version.heard, assembly.useful_packets);
  }
  return packets;
}

bool Sending::is_outranked(Time now, Entry& entry, const Caster& caster) const {
  const std::uint64_t packets = packets_above(priority_of(caster.slot()));
  const std::uint64_t before = std::exchange(entry.packets_above, packets);
  if (packets > before) entry.of_others.earn(now, packets - before, caster.goodput());
  return entry.of_others.lasts_until(now);
}

// Two casts would each take the other for a full channel, and both would end late.
bool Sending::waits_its_turn(Place place, const Caster& caster) const {
  return std::ranges::any_of(bids_, [&](const auto& one) {
    const Caster* other = one.second.bid.running();
    if (other == nullptr || other == &caster || one.first.first != place || !other->is_busy()) return false;
    if (peer_.assembler.at(other->slot()).head->name != peer_.assembler.at(caster.slot()).head->name) return false;
    return other->slot() > caster.slot() ? 2 * other->members() >= caster.members()
                                         : other->members() > 2 * caster.members();
  });
}

void Sending::inherit_pace(Place place, Caster& caster) const {
  if (place.scope == Scope::lan) caster.succeed(former_rate_);
  for (const auto& [key, entry] : bids_) {
    const Caster* other = entry.bid.running();
    if (other != nullptr && key.first == place && priority_of(other->slot()) < priority_of(caster.slot()))
      caster.take_over_from(*other);
  }
}

void Sending::weigh_caps(Time now, const site::Caps& caps) {
  if (now >= stands_back_until_) rate_given_up_ = 0;
  for (const auto& [key, entry] : bids_) {
    if (const Caster* caster = entry.bid.running(); caster != nullptr && key.first.scope == Scope::lan)
      rate_given_up_ = std::max(rate_given_up_, caster->goodput());
  }
  const double cap =
      std::min(caps.apply(true) ? caps.up : rate::kUnlimited, peer_.assembler.lacking() ? caps.down : rate::kUnlimited);
  stands_back_until_ = cap < rate_given_up_ / 2 ? now + kSuccession : kLongAgo;
}

Time Sending::poll(Time now) {
  if (now >= stands_back_until_) stands_back_until_ = kLongAgo;
  if (active() == 0) return kNever;
  Time due = kNever;
  for (auto& [key, entry] : bids_) {
    const auto [place, slot] = key;
    const Scope scope = place.scope;
    Bid& bid = entry.bid;
    if (bid.invitation() == nullptr) continue;
    if (is_eligible(scope, slot)) entry.eligible_at = now;
    if (now - entry.eligible_at > (bid.running() != nullptr ? kLinger : 0s)) bid.stop(now);
    const bool trains_due = std::ranges::any_of(
        bids_, [here = place](const auto& one) { return one.first.first == here && one.second.bid.is_timing(); });
    if (const Time ready_at = peer_.may_send_at(now, scope); ready_at > now && entry.bid.running() != nullptr) {
      due = std::min(due, ready_at);
      continue;
    }
    const bool was_casting = bid.caster() != nullptr;
    const std::uint64_t sent_before = was_casting ? bid.caster()->packets_sent() : 0;
    if (was_casting)
      bid.caster()->set_yielding(is_outranked(now, entry, *bid.caster()) || (scope == Scope::lan && trains_due) ||
                                 waits_its_turn(place, *bid.caster()));
    due = std::min(due, bid.poll(now));
    Caster* caster = bid.caster();
    if (caster == nullptr) continue;
    if (!was_casting) inherit_pace(place, *caster);
    count_sent(slot, caster->packets_sent() - sent_before);
  }
  return due;
}

Bid* Sending::find(CastId id) {
  for (auto& [key, entry] : bids_) {
    if (const Invitation* own = entry.bid.invitation(); own != nullptr && own->id == id) return &entry.bid;
  }
  return nullptr;
}

std::size_t Sending::active() const {
  return std::ranges::count_if(bids_, [](const auto& one) { return one.second.bid.invitation() != nullptr; });
}

bool Sending::casts_inside() const {
  return std::ranges::any_of(bids_, [](const auto& one) {
    return one.first.first.scope == Scope::lan && (one.second.bid.running() != nullptr || one.second.bid.is_timing());
  });
}

std::optional<site::Casting> Sending::casting() const {
  for (const auto& [key, entry] : bids_) {
    if (const Caster* caster = entry.bid.running(); caster != nullptr && key.first.scope == Scope::lan)
      return site::Casting{caster->loss_gap(),     caster->is_deaf(),  caster->is_busy(),
                           caster->packets_sent(), caster->survival(), caster->uplink()};
  }
  return std::nullopt;
}

std::optional<CastId> Sending::crowded_cast() const {
  for (const auto& [key, entry] : bids_) {
    const Caster* caster = entry.bid.running();
    if (caster != nullptr && caster->members() >= kCrowd) return caster->invitation().id;
  }
  return std::nullopt;
}

bool Sending::is_crowded_out(Time now) const {
  return std::ranges::any_of(bids_, [&](const auto& one) { return one.second.bid.is_crowded_out(now); });
}

void Sending::add_to(Time now, wire::Slot slot, Tally& tally) const {
  if (const auto found = versions_.find(slot); found != versions_.end()) tally.sent = found->second.sent;
  for (const auto& [key, entry] : bids_) {
    if (key.second != slot) continue;
    if (tally.obstacle == Obstacle::none) tally.obstacle = entry.bid.obstacle(now);
    if (const Caster* caster = entry.bid.running()) {
      tally.part = Part::caster;
      tally.members += static_cast<std::uint32_t>(caster->members());
    }
  }
}

}  // namespace kestrel::cast
