#include "swarm/cast/following.hpp"

namespace kestrel::cast {
namespace {

constexpr Duration kDistrustFirst = 30s, kDistrustMax = 1h;
constexpr Duration kHushOnLan = 200ms, kHushBeyond = 700ms;  // after each call
constexpr Duration kCrowdLasts = 2s, kDozingLasts = 30s;
constexpr std::size_t kMembersMax = 16;
constexpr double kFreshShare = 0.75;  // of the segments

bool is_fresh(const assemble::Assembly& assembly) {
  const assemble::SegmentTable& segments = assembly.segments;
  return (assembly.blobs || assembly.head->number == 1) && !assembly.fetches_lists &&
         segments.marks()[wire::Mark::held].count() == 0 &&
         (!assembly.blobs || segments.unopened().count() >= kFreshShare * segments.unopened().size());
}

}  // namespace

// ---- Inputs ----

void Following::deliver(Time now, Time at, const Invitation& invitation, const link::Address& from,
                        const Envelope& envelope, ByteView message) {
  auto member = members_.find(invitation.id);
  if (member == members_.end()) {
    const catalogue::Version* version = peer_.catalogue.find(invitation.version);
    if (version == nullptr || !may_lack(peer_.assembler.at(version->slot)) || members_.size() == kMembersMax) return;
    member = members_
                 .try_emplace(invitation.id, now, invitation, peer_.suite, peer_.assembler, version->slot, shedding_,
                              peer_.random, peer_.outputs)
                 .first;
    due_ = now;
    if (!trusts(now, version->slot)) member->second.poll(now, role(now, member->second));
  }
  member->second.receive(at, from, envelope, message);
  if (envelope.is_tick()) due_ = now;
  gather(now, member->second);
}

void Following::on_call(Time now, const assemble::Assembly* assembly, const link::Address& from,
                        const Envelope& envelope, const Call& call) {
  const Scope scope = scope_of(envelope.id);
  const Duration hush_time = scope == Scope::lan ? kHushOnLan : kHushBeyond;
  if (scope == Scope::lan && call.members >= kCrowd && call.stage != Call::Stage::asking) {
    crowd_at_ = now;
    crowded_cast_ = call.stage == Call::Stage::casting ? std::optional(envelope.id) : std::nullopt;
  }
  if (call.stage == Call::Stage::timing) hush(now, scope, hush_time);
  if (call.outlook.obstacle != Obstacle::none) side(scope).hush.end(now), crowd_at_ = kLongAgo, due_ = now;
  // A newcomer counts even before any of its handshakes has got through.
  if (scope == Scope::lan && peer_.catalogue.is_blank())
    answers_.on_call(now, from, envelope, call, {.fresh = true, .paused = call.stage == Call::Stage::timing});
  if (assembly == nullptr || !may_lack(*assembly) || !trusts(now, assembly->slot)) return;

  // Unicast could keep the key from coming.
  if (call.stage == Call::Stage::casting && !members_.contains(envelope.id))
    hush(now, scope, call.members >= kCrowd ? kCrowdLasts : 2 * hush_time);
  if (scope == Scope::lan && call.whole) versions_[assembly->slot].held_inside_at = now;
  Wishes& wishes = side(scope).wishes;
  wishes.on_call(now, assembly->slot, from, call);
  if (!assembly->wanting() || !peer_.speaks(now, scope) || !wishes.is_witness(now, assembly->slot)) return;
  answers_.on_call(now, from, envelope, call,
                   {.unicast = wishes.unicast(now, assembly->slot),
                    .fresh = is_fresh(*assembly),
                    .paused = call.stage == Call::Stage::timing,
                    .rival = wishes.rival(now, assembly->slot),
                    .dozing = scope == Scope::lan && now < dozing_at_ + kDozingLasts ? dozing_ : Dozing{}});
}

void Following::hush(Time now, Scope scope, Duration by) {
  Hush& hush = side(scope).hush;
  if (now >= hush.until()) due_ = now;
  hush.extend(now, by);
}

void Following::retry(Time now, bool planned) {
  if (planned) due_ = now;
  for (auto& [id, member] : members_) {
    member.collector().retry(now);
    gather(now, member);
  }
}

void Following::close(Time now, wire::Slot slot) {
  quit(now, slot);
  versions_.erase(slot);
}

void Following::quit(Time now, wire::Slot slot) {
  for (auto& [id, member] : members_) {
    if (member.slot() == slot) member.leave(now);
  }
  std::erase_if(members_, [&](const auto& entry) { return entry.second.slot() == slot; });
  for (Side& each : sides_) each.wishes.close(slot);
}

// Takes note of what the member's latest packets have done.
void Following::gather(Time now, Member& member) {
  Version& version = versions_[member.slot()];
  Collector& collector = member.collector();
  version.broadcast |= member.one_way();
  version.received += member.take_packets();
  version.recoded += collector.take_recoded_packets();
  useful_packets_[scope_of(member.invitation().id) == Scope::lan] += collector.take_useful_packets();
  changed_ |= collector.take_finished();
  if (!collector.take_spoilt() || now < version.distrusted_until) return;
  // Nothing shows who forged a packet, so all that can be done is to do without casts.
  version.distrust = std::clamp(4 * version.distrust, kDistrustFirst, kDistrustMax);
  version.distrusted_until = now + version.distrust;
  due_ = now;
}

// ---- Time ----

double Following::spared_by(Time now, const Member& member) const {
  const Invitation& cast = member.invitation();
  const auto is_other_holder = [&](const fetch::Parent& parent) {
    const fetch::Offer* offer = parent.offers.find(cast.version);
    return offer != nullptr && (offer->whole() || !parent.near) && parent.remote().id != cast.caster &&
           parent.remote().unanswered_since == kNever;
  };
  const double spared = scope_of(cast.id) == Scope::lan ? sides_.front().wishes.spared(now, member.slot()) : 0;
  return spared > 0 && member.has_whole_caster() && std::ranges::any_of(peer_.fetcher.parents(), is_other_holder)
             ? spared
             : rate::kUnlimited;
}

Member::Role Following::role(Time now, const Member& member) {
  const Scope scope = scope_of(member.invitation().id);
  Member::Supply supply = Member::Supply::none;
  for (const fetch::Parent& parent : peer_.fetcher.parents()) {
    if (member.has_whole_caster() || !member.caster()) break;
    const fetch::Offer* offer = parent.near ? parent.packed_offer(member.invitation().version) : nullptr;
    if (offer == nullptr || !offer->whole()) continue;
    const bool apart = peer_.outputs.network_of(parent.remote().address) != peer_.outputs.network_of(*member.caster());
    supply = std::max(supply, apart ? Member::Supply::elsewhere : Member::Supply::on_channel);
  }
  return {
      .unicast = side(scope).wishes.unicast(now, member.slot()).goodput,
      .cap = peer_.down_cap(scope),
      .reports = peer_.speaks(now, scope),
      .untouched = scope == Scope::routed || member.has_whole_caster() || !is_followed(member.slot(), Scope::routed),
      .trusts = trusts(now, member.slot()),
      .supply = supply,
      .airtime_spared = spared_by(now, member)};
}

Time Following::poll_members(Time now) {
  Time due = kNever;
  for (auto at = members_.begin(); at != members_.end();) {
    auto& [id, member] = *at;
    const bool silent = member.silent(now) && !member.ended();
    if (silent && member.follows()) side(scope_of(id)).wishes.on_silent(now, member.invitation().caster);
    if (silent || member.ended() || !may_lack(peer_.assembler.at(member.slot()))) {
      member.leave(now);
      at = members_.erase(at);
      continue;
    }
    due = std::min(due, member.poll(now, role(now, member)));
    if (scope_of(id) == Scope::lan && member.dozing().beacon > 0) dozing_ = member.dozing(), dozing_at_ = now;
    if (scope_of(id) == Scope::lan && member.follows() && member.dozing().beacon == 0)
      rate::smooth(lan_rate_, member.rate(), to_seconds(now - std::exchange(lan_rate_at_, now)), 2);
    const auto [sent, heard] = member.take_hearing();
    if (scope_of(id) == Scope::lan) hearing_.sent += sent, hearing_.heard += heard;
    ++at;
  }
  return due;
}

Duration Following::menders_for(Time now, const Member& member) const {
  if (scope_of(member.invitation().id) == Scope::lan || !peer_.site.may_fetch_outside(now)) return {};
  const Duration within = member.round_trip() / 2;
  const auto mends = [&](const fetch::Parent& one) { return !one.near && one.path().rtt_min() < within; };
  return std::ranges::any_of(peer_.fetcher.parents(), mends) ? within : 0s;
}

Time Following::hold_unicast(Time now) {
  Time due = kNever;
  const auto is_hushed = [&](Scope scope) {
    const Time until = side(scope).hush.until();
    if (now < until) due = std::min(due, until);
    return now < until;
  };
  const site::Sides<bool> hushed{.far = is_hushed(Scope::routed), .near = is_hushed(Scope::lan)};
  for (const assemble::Assembly& assembly : peer_.assembler.assemblies()) {
    const bool awaits = assembly.wanting() && trusts(now, assembly.slot) && !is_heard(assembly.slot) &&
                        side(Scope::lan).wishes.awaits(now, assembly.slot);
    if (awaits) due = std::min(due, now + kHushOnLan);
    Duration menders{};
    // From far away an index comes a round trip sooner by unicast.
    site::Sides<bool> on_cast{
        .far = (hushed.far && assembly.blobs) || hushed.near || ((awaits || gathering_) && !peer_.site.leads()),
        .near = hushed.near || awaits};
    for (const auto& [id, member] : members_) {
      if (!member.follows() || member.one_way()) continue;
      // Unicast would take the channel from a more urgent cast.
      if (peer_.assembler.at(member.slot()).standing.priority > assembly.standing.priority && member.presses(now))
        on_cast[scope_of(id) == Scope::lan] = true;
      if (member.slot() != assembly.slot) continue;
      menders = std::max(menders, menders_for(now, member));
      on_cast[scope_of(id) == Scope::lan] = true;
      on_cast.far |= member.has_whole_caster() ||
                     member.is_busy(now);  // a crowded channel makes some of its members seem far away
    }
    peer_.assembler.set_menders(assembly.slot, menders);
    if (on_cast.near == assembly.on_cast.near && on_cast.far == assembly.on_cast.far) continue;
    peer_.assembler.set_on_cast(assembly.slot, on_cast);
    changed_ = true;
  }
  return due;
}

Time Following::poll(Time now) {
  if (now >= due_ || changed_) {
    due_ = poll_members(now);
    due_ = std::min(due_, hold_unicast(now));
  }
  return std::min(due_, answers_.poll(now));
}

void Following::review(Time now) {
  for (const Scope scope : kScopes) {
    if (!peer_.is_on(scope)) continue;
    const bool near = scope == Scope::lan;
    const auto is_free = [&](const assemble::Assembly& one) { return one.wanting() && !one.on_cast[near]; };
    const auto& assemblies = peer_.assembler.assemblies();
    Wishes& wishes = side(scope).wishes;
    wishes.measure(now, std::ranges::any_of(assemblies, &assemble::Assembly::wanting) &&
                            std::ranges::none_of(assemblies, is_free));
    for (const assemble::Assembly& assembly : assemblies) {
      const wire::Slot slot = assembly.slot;
      if (!assembly.wanting() || !peer_.speaks(now, scope) || !trusts(now, slot)) {
        wishes.close(slot);
      } else if (is_followed(slot, scope) || feeds_inside(slot)) {
        wishes.on_member(now, slot);
      } else {
        const auto round_trip = wishes.consider(now, assembly);
        // By the time that a call could come, unicast would have filled the link for a round trip.
        if (round_trip && !near) hush(now, scope, 2 * *round_trip + 100ms);
      }
    }
  }
}

// ---- How it stands ----

bool Following::trusts(Time now, wire::Slot slot) const {
  const auto found = versions_.find(slot);
  return found == versions_.end() || now >= found->second.distrusted_until;
}

bool Following::is_heard(wire::Slot slot) const {
  return std::ranges::any_of(members_, [&](const auto& entry) { return entry.second.slot() == slot; });
}

bool Following::is_followed(wire::Slot slot, Scope scope) const {
  return std::ranges::any_of(members_, [&](const auto& entry) {
    return scope_of(entry.first) == scope && entry.second.slot() == slot && entry.second.follows();
  });
}

bool Following::hears_broadcast() const {
  return std::ranges::any_of(members_, [](const auto& one) { return one.second.one_way(); });
}

std::optional<CastId> Following::crowded_cast(Time now) const {
  return now < crowd_at_ + kCrowdLasts ? crowded_cast_ : std::nullopt;
}

bool Following::fills_channel(Time now) const {
  return now < std::max(sides_.front().hush.until(), crowd_at_ + kCrowdLasts) ||
         std::ranges::any_of(members_, [&](const auto& entry) { return feeds_inside(entry.second.slot()); });
}

bool Following::follows_inside() const {
  return std::ranges::any_of(members_,
                             [](const auto& one) { return scope_of(one.first) == Scope::lan && one.second.follows(); });
}

bool Following::feeds_inside(wire::Slot slot) const {
  return std::ranges::any_of(members_, [&](const auto& entry) {
    const auto& [id, member] = entry;
    return scope_of(id) == Scope::lan && member.slot() == slot && member.follows() && member.has_whole_caster();
  });
}

bool Following::is_held_inside(Time now, wire::Slot slot) const {
  const auto found = versions_.find(slot);
  return feeds_inside(slot) || (found != versions_.end() && now < sides_.front().hush.until() &&
                                now - found->second.held_inside_at < kCrowdLasts);
}

site::InCast Following::part_inside(Time now) const {
  using site::InCast;
  InCast part = now < sides_.front().hush.until() ? InCast::behind : InCast::none;
  for (const auto& [id, member] : members_) {
    if (scope_of(id) == Scope::lan && member.follows())
      part = std::max(part, member.is_busy(now) ? InCast::behind : InCast::follows);
  }
  return part;
}

void Following::add_to(Time now, wire::Slot slot, Tally& tally) const {
  if (const auto found = versions_.find(slot); found != versions_.end())
    tally.received = found->second.received, tally.recoded = found->second.recoded;
  if (is_followed(slot, Scope::lan) || is_followed(slot, Scope::routed)) tally.part = Part::member;
  constexpr double kPacketsMin = 100;  // to tell the loss by
  for (const auto& [id, member] : members_) {
    if (member.slot() == slot && member.follows() && member.hearing().sent >= kPacketsMin)
      tally.loss = member.hearing().share;
  }
  if (!trusts(now, slot)) tally.obstacle = Obstacle::spoilt;
  for (const Side& each : sides_) {
    if (tally.obstacle == Obstacle::none) tally.obstacle = each.wishes.obstacle(now, slot);
  }
}

}  // namespace kestrel::cast
