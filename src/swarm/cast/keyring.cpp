#include "swarm/cast/keyring.hpp"

namespace kestrel::cast {
namespace {

constexpr std::size_t kCastsMax = 64, kKeptMax = 32768, kAskersMax = 64;
constexpr Duration kForgetAfter = 5s, kKeepFor = 8s, kOverdueAfter = 1500ms;
constexpr Duration kAskGapMin = 100ms, kAskGapUrged = 250ms, kAskGapMax = 4s, kAskSpacing = 5ms;
constexpr std::uint64_t kAskedAtRandom = 2;

}  // namespace

Keyring::Cast* Keyring::entry(Time now, CastId id) {
  if (const auto known = casts_.find(id); known != casts_.end()) return &known->second;
  if (casts_.size() == kCastsMax) return nullptr;
  return &casts_.try_emplace(id, Cast{.heard_at = now, .since = now}).first->second;
}

bool Keyring::open(Time now, Time at, Cast& cast, const link::Address& from, ByteSpan datagram,
                   const Deliver& deliver) {
  const Envelope envelope = *Envelope::of(datagram);
  const ByteView message = cast.key->cipher.open(envelope, datagram);
  if (message.empty()) return false;
  cast.heard_at = now;
  cast.proven = true;
  for (const link::ConnectionId asker : std::exchange(cast.askers, {})) outputs_.tell(now, asker, cast.key->invitation);
  deliver(at, cast.key->invitation, from, envelope, message);
  return true;
}

bool Keyring::receive(Time now, const link::Address& from, const Envelope& envelope, ByteSpan datagram,
                      const Deliver& deliver) {
  Cast* cast = entry(now, envelope.id);
  if (cast == nullptr) return false;
  if (cast->proven) return open(now, now, *cast, from, datagram, deliver);
  Kept kept{now, from, to_bytes(datagram)};
  if (cast->key && open(now, now, *cast, from, datagram, deliver)) return true;
  cast->heard_at = now;
  if (kept_ == kKeptMax && cast->kept.empty()) return false;
  kept_ == kKeptMax ? cast->kept.pop_front() : void(++kept_);
  cast->kept.push_back(std::move(kept));
  return true;
}

void Keyring::on_invitation(Time now, const Invitation& invitation, const Deliver& deliver) {
  Cast* cast = entry(now, invitation.id);
  if (cast == nullptr || cast->proven) return;
  cast->key = {invitation, {suite_, invitation}};
  constexpr int kTriesMax = 8;
  for (int tries = 0; const Kept& kept : cast->kept) {
    Bytes copy = kept.datagram;
    if (!open(now, kept.at, *cast, kept.from, copy, deliver) && !cast->proven && ++tries == kTriesMax) break;
  }
  if (cast->proven) kept_ -= std::exchange(cast->kept, {}).size();
}

void Keyring::on_query(Time now, link::ConnectionId from, CastId id) {
  const auto found = casts_.find(id);
  if (found == casts_.end()) return;
  Cast& cast = found->second;
  if (cast.proven) return outputs_.tell(now, from, cast.key->invitation);
  if (cast.askers.size() < kAskersMax && std::ranges::count(cast.askers, from) == 0) cast.askers.push_back(from);
}

bool Keyring::is_overdue(Time now, CastId id) const {
  const auto found = casts_.find(id);
  return found != casts_.end() && !found->second.proven && now - found->second.since > kOverdueAfter;
}

void Keyring::urge(Time now, CastId id) {
  if (const auto found = casts_.find(id); found != casts_.end())
    found->second.ask_at = std::min(found->second.ask_at, now + kAskGapUrged);
}

// It asks the caster if that is a neighbour, and a few others.
void Keyring::ask(Time now, CastId id, Cast& cast) {
  const bool on_lan = scope_of(id) == Scope::lan;
  const auto is_caster = [&](const fetch::Parent& p) { return p.remote().address.ip == cast.kept.back().from.ip; };
  // A crowded channel can make any neighbour on it seem far away.
  const bool near_only = on_lan && cast.ask_gap == 0s;
  const auto may_know = [&](const fetch::Parent& p) { return !near_only || p.near || is_caster(p); };
  auto left = static_cast<std::uint64_t>(std::ranges::count_if(neighbours_, may_know));
  for (std::uint64_t wanted = kAskedAtRandom; const fetch::Parent& neighbour : neighbours_) {
    if (!may_know(neighbour)) continue;
    const bool drawn = random_.below(left--) < wanted;
    wanted -= drawn ? 1 : 0;
    if (drawn || is_caster(neighbour)) outputs_.tell(now, neighbour.connection(), Query{id});
  }
  cast.ask_gap = std::clamp(cast.ask_gap * 5 / 4, kAskGapMin, kAskGapMax);
  cast.ask_at = now + cast.ask_gap;
  asked_at_ = now;
}

Time Keyring::poll(Time now) {
  Time due = kNever;
  for (auto& [id, cast] : casts_) {
    for (; !cast.kept.empty() && (cast.proven || now - cast.kept.front().at > kKeepFor); cast.kept.pop_front()) --kept_;
    due = std::min(due, now + 1s);
    if (cast.kept.empty()) continue;
    if (now >= std::max(cast.ask_at, asked_at_ + kAskSpacing)) ask(now, id, cast);
    due = std::min(due, std::max(cast.ask_at, asked_at_ + kAskSpacing));
  }
  std::erase_if(casts_, [&](const auto& e) { return now - e.second.heard_at > kForgetAfter && e.second.kept.empty(); });
  return due;
}

}  // namespace kestrel::cast
