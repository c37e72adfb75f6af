#include "swarm/cast/casts.hpp"

#include "core/base/overloaded.hpp"

namespace kestrel::cast {
namespace {

constexpr Duration kReviewEvery = 25ms;
constexpr Duration kWordSpreads = 700ms;  // to the caster that a new gateway displaces, and from there to its members
constexpr Counter kAnnouncementsAwaited = 32;
constexpr std::size_t kAnnouncementKeysMax = 16;

// In a simulation, keys derive from the entropy, and must not be those of the handshakes.
std::unique_ptr<link::Suite> suite_for(link::EndpointConfig config) {
  config.entropy = crypto::hmac(config.entropy, as_bytes("kestrel cast 1 keys"));
  return config.cryptography.suite(config);
}

// The neighbours stand for the crowd. A member without AES instructions can still follow, at more cost.
crypto::Cipher cheapest_cipher(const fetch::Fetcher& fetcher) {
  const auto has_aes = [](const fetch::Parent& other) { return (other.remote().capabilities & link::kHasAes) != 0; };
  return crypto::has_aes_instructions() && std::ranges::all_of(fetcher.parents(), has_aes)
             ? crypto::Cipher::aes256_ocb
             : crypto::Cipher::chacha20_poly1305;
}

// A broadcast never ends, so it must leave a part of --up to the peer's connections.
double broadcast_rate(const Settings& settings, const site::Caps& caps) {
  constexpr double kShareOfCapMax = 0.75;
  return std::min(settings.broadcast_bits_per_second / 8, kShareOfCapMax * caps.up);
}

}  // namespace

Casts::Casts(const Settings& settings, const site::Caps& caps, const link::EndpointConfig& link,
             const link::PeerId& own_id, const View& view, assemble::Assembler& assembler, std::uint64_t seed,
             Outputs& outputs)
    : settings_(settings),
      own_id_(own_id),
      fleet_secret_(link.fleet_secret),
      random_(seed),
      suite_(suite_for(link)),
      calls_(*suite_, link.fleet_secret),
      peer_{settings_, own_id_,   caps,    view.up_cap, view.catalogue, view.fetcher,
            view.site, assembler, *suite_, calls_,      random_,        outputs},
      keyring_(*suite_, view.fetcher.parents(), random_, outputs),
      sending_(peer_,
               [this](Scope scope, wire::Slot slot) { return invite(scope, slot, cheapest_cipher(peer_.fetcher)); }) {
  if (!settings.group || settings.broadcast_bits_per_second == 0) return;
  broadcaster_.emplace(
      Broadcast::Medium{*settings.group, broadcast_rate(settings, caps), fleet_secret_}, view.catalogue, assembler,
      *suite_, [this](wire::Slot slot) { return invite(Scope::routed, slot, crypto::Cipher::chacha20_poly1305); },
      outputs);
}

Invitation Casts::invite(Scope scope, wire::Slot slot, crypto::Cipher cipher) {
  CastId id = 0;
  do {
    id = static_cast<CastId>(random_.next() << 1 | static_cast<unsigned>(scope));
  } while (keyring_.knows(id) || own_invitation(id) != nullptr);
  return {id, suite_->fresh(), peer_.assembler.at(slot).head.id(), own_id_, cipher};
}

const Invitation* Casts::own_invitation(CastId id) {
  const Broadcast* pass = broadcaster_ ? broadcaster_->pass() : nullptr;
  if (pass != nullptr && pass->invitation().id == id) return &pass->invitation();
  const Bid* bid = sending_.find(id);
  return bid == nullptr ? nullptr : bid->invitation();
}

// ---- Datagrams ----

Keyring::Deliver Casts::deliverer(Time now) {
  return [this, now](Time at, const Invitation& invitation, const link::Address& from, const Envelope& envelope,
                     ByteView message) {
    const std::optional<Tick> tick = envelope.is_tick() ? Tick::parse(message) : std::nullopt;
    const bool runs = tick && tick->stage == Tick::Stage::running && !tick->one_way;
    if (const catalogue::Version* version = runs ? peer_.catalogue.find(invitation.version) : nullptr)
      sending_.on_tick(version->slot, invitation.id, tick->end);
    following_.deliver(now, at, invitation, from, envelope, message);
  };
}

bool Casts::receive(Time now, const link::Address& from, ByteSpan datagram) {
  const auto envelope = Envelope::of(datagram);
  if (!envelope || !peer_.is_on(scope_of(envelope->id))) return false;
  if (envelope->is_of_probe()) return envelope->member == calls_.own() || on_probing(now, from, *envelope, datagram);
  if (envelope->kind == link::Kind::cast_report) {
    Bid* bid = sending_.find(envelope->id);
    return bid != nullptr && bid->caster() != nullptr && bid->caster()->on_report(now, from, *envelope, datagram);
  }
  if (own_invitation(envelope->id) != nullptr || (broadcaster_ && broadcaster_->news_id() == envelope->id)) return true;
  if (envelope->kind == link::Kind::cast_bulletin) return on_bulletin(now, *envelope, datagram);
  if (envelope->kind == link::Kind::cast_announcement) return on_announcement(now, from, *envelope, datagram);
  if (!envelope->is_tick() && !lacks_any() && keyring_.has_key(envelope->id)) return true;
  if (!keyring_.knows(envelope->id)) keyring_due_ = now;
  return keyring_.receive(now, from, *envelope, datagram, deliverer(now));
}

bool Casts::on_probing(Time now, const link::Address& from, const Envelope& envelope, ByteSpan datagram) {
  const ByteView message = calls_.open(envelope, datagram);
  if (envelope.kind == link::Kind::cast_probe) {
    const auto packet = TrainPacket::parse(message);
    if (packet) following_.on_train(now, envelope, *packet);
    return packet.has_value();
  }
  if (envelope.kind == link::Kind::cast_answer) {
    const auto answer = Answer::parse(message);
    Bid* bid = sending_.find(envelope.id);
    if (answer && answer->caller == calls_.own() && bid != nullptr) bid->on_answer(now, envelope.member, from, *answer);
    return answer.has_value();
  }
  const auto call = Call::parse(message);
  if (!call || call->outlook.scope != scope_of(envelope.id)) return false;
  on_call(now, from, envelope, *call);
  return true;
}

void Casts::on_call(Time now, const link::Address& from, const Envelope& envelope, const Call& call) {
  if (call.outlook.scope == Scope::lan) {
    peer_.outputs.on_heard(now, {from.ip, call.port}, call.word);
    presence_.on_call(now, envelope.member, call);
  }
  if (call.stage == Call::Stage::present) return;
  const catalogue::Version* version = peer_.catalogue.find(call.outlook.version);
  if (version != nullptr) sending_.on_rival(now, from, version->slot, envelope.member, call);
  if (call.stage == Call::Stage::casting) keyring_.urge(now, envelope.id), keyring_due_ = now;
  if (call.outlook.scope == Scope::lan) tuner_.on_outlook(now, call.outlook);
  following_.on_call(now, version == nullptr ? nullptr : &peer_.assembler.at(version->slot), from, envelope, call);
}

bool Casts::on_bulletin(Time now, const Envelope& envelope, ByteSpan datagram) {
  const ByteView bulletin = announcement_cipher(*suite_, fleet_secret_, envelope.member).open(envelope, datagram);
  const std::optional<crypto::Secret> key = peer_.outputs.on_bulletin(now, bulletin);
  if (key && std::ranges::count(announcement_keys_, *key) == 0) {
    if (announcement_keys_.size() == kAnnouncementKeysMax) announcement_keys_.erase(announcement_keys_.begin() + 1);
    announcement_keys_.push_back(*key);
  }
  return !bulletin.empty();
}

Bytes Casts::open_announcement(const Envelope& envelope, ByteView datagram) const {
  for (const crypto::Secret& key : announcement_keys_) {
    Bytes copy = to_bytes(datagram);
    const ByteView message = announcement_cipher(*suite_, key, envelope.member).open(envelope, copy);
    if (!message.empty()) return to_bytes(message);
  }
  return {};
}

bool Casts::on_announcement(Time now, const link::Address& from, const Envelope& envelope, ByteSpan datagram) {
  const Bytes message = open_announcement(envelope, datagram);
  const auto heard = Announcement::parse(message);
  if (!heard || heard->invitation.id != envelope.id) return keyring_.has_key(envelope.id);
  peer_.outputs.on_announced(now, from, heard->head, heard->invitation.version != bundle::VersionId{});
  if (keyring_.has_key(envelope.id)) return true;
  if (peer_.catalogue.is_early(heard->head)) return true;  // it could not tell whom to pass the key on to
  // The Keyring keeps the first packets while the store opens a version that is new.
  if (peer_.catalogue.find(heard->invitation.version) != nullptr ||
      envelope.counter % kAnnouncementsAwaited == kAnnouncementsAwaited - 1)
    keyring_.on_invitation(now, heard->invitation, deliverer(now));
  return true;
}

// ---- Other inputs ----

void Casts::on_outlook(Time now, link::ConnectionId connection, const Outlook& outlook) {
  const catalogue::Version* version = peer_.catalogue.find(outlook.version);
  if (version == nullptr) return;
  if (outlook.scope == Scope::lan) tuner_.on_outlook(now, outlook);
  // One that is not listening has no reason to expect a call.
  const bool expects_call = outlook.obstacle == Obstacle::none || outlook.obstacle == Obstacle::unheard;
  if (!expects_call || outlook.scope == Scope::routed || tuner_.listening())
    following_.on_outlook(now, version->slot, connection, outlook);
}

void Casts::on_query(Time now, link::ConnectionId connection, CastId id) {
  const Invitation* own = own_invitation(id);
  own != nullptr ? peer_.outputs.tell(now, connection, *own) : keyring_.on_query(now, connection, id);
}

// In a crowd, a newcomer may be turned away before it can ask for the key.
void Casts::add(Time now, link::ConnectionId connection) {
  if (const auto id = following_.crowded_cast(now)) on_query(now, connection, *id);
  if (const auto id = sending_.crowded_cast()) on_query(now, connection, *id);
}

bool Casts::on_message(Time now, link::ConnectionId connection, ByteView message) {
  const auto notice = parse_notice(message);
  if (!notice) return false;
  std::visit(Overloaded{
                 [&](const Wish& wish) { sending_.on_wish(now, connection, wish); },
                 [&](const Outlook& outlook) { on_outlook(now, connection, outlook); },
                 [&](const Query& query) { on_query(now, connection, query.id); },
                 [&](const Invitation& invitation) {
                   if (!peer_.is_on(scope_of(invitation.id)) || own_invitation(invitation.id) != nullptr) return;
                   keyring_.on_invitation(now, invitation, deliverer(now));
                   keyring_due_ = now;
                 },
             },
             *notice);
  return true;
}

void Casts::close(Time now, wire::Slot slot) {
  following_.close(now, slot);
  sending_.close(now, slot);
  if (broadcaster_) broadcaster_->close(slot);
}

// A cast's pace and its members were settled under the caps before.
void Casts::set_caps(Time now, const site::Caps& caps) {
  sending_.weigh_caps(now, caps);
  for (const catalogue::Version& version : peer_.catalogue.versions()) {
    following_.quit(now, version.slot);
    sending_.quit(now, version.slot);
    if (broadcaster_) broadcaster_->close(version.slot);
  }
  peer_.caps = caps;
  if (broadcaster_) broadcaster_->set_rate(broadcast_rate(settings_, caps));
}

void Casts::renew_keys(Time now, bool admitted) {
  // A call makes its hearers wait for a key, which only passes between members with the same records.
  if (const trust::Summary& records = peer_.catalogue.records()->summary(); records.bytes > 0)
    calls_.set_secret(admitted ? crypto::hmac(fleet_secret_, records.hash) : suite_->fresh());
  for (const catalogue::Version& version : peer_.catalogue.versions()) sending_.quit(now, version.slot);
  if (broadcaster_) broadcaster_->renew_keys();
}

void Casts::leave(Time now) {
  for (const catalogue::Version& version : peer_.catalogue.versions()) close(now, version.slot);
  settings_ = {.lan = false};
  broadcaster_.reset();
}

void Casts::notify(Time now, const store::Notice& notice) {
  if (const auto* read = std::get_if<store::BlobRead>(&notice)) {
    sending_.on_read(*read);
    if (broadcaster_ && broadcaster_->pass() != nullptr) broadcaster_->pass()->on_read(*read);
    return;
  }
  if (std::holds_alternative<store::Stored>(notice) || std::holds_alternative<store::Logged>(notice) ||
      std::holds_alternative<store::GroupsRead>(notice) || std::holds_alternative<store::Progress>(notice))
    return;
  if (const auto* opened = std::get_if<store::Opened>(&notice)) {
    if (const catalogue::Version* version = peer_.catalogue.find(opened->head.id()))
      sending_.on_opened(now, version->slot);
  }
  following_.retry(now, std::holds_alternative<store::Planned>(notice));
}

// ---- Time ----

Time Casts::poll(Time now) {
  polled_at_ = now;
  if (now >= keyring_due_) keyring_due_ = keyring_.poll(now);
  // With nothing to do it wakes nobody, and looks whenever the peer is awake.
  if (now >= reviewed_at_ + kReviewEvery) {
    reviewed_at_ = now;
    following_.review(now);
    presence_.review(now);
    sending_.set_former_rate(following_.former_rate(now));
    following_.set_gathering(now, presence_.is_gathering(now), presence_.is_jammed(now));
    leads_since_ = peer_.site.is_leader(own_id_) ? std::min(leads_since_, now) : kNever;
    if (following_.follows_inside() ? leads_since_ < now - kWordSpreads
                                    : leads_since_ <= now && following_.awaits_inside(now))
      sending_.volunteer(now);
    // A gateway on the radio fills the channel with what it fetches.
    if (sending_.is_crowded_out(now)) following_.hush(now, Scope::lan, 4 * kReviewEvery);
    tuner_.review(now, lacks_any() || peer_.catalogue.is_blank(), sending_.active() > 0);
  }
  const Time following_due = following_.poll(now);
  const Time broadcast_due = broadcaster_ ? broadcaster_->poll(now) : kNever;
  if (Broadcast* pass = broadcaster_ ? broadcaster_->pass() : nullptr)
    sending_.count_sent(pass->slot(), pass->take_packets());
  const Time review_due = presence_.is_greeting() ? reviewed_at_ + kReviewEvery : kNever;
  return std::min({review_due, keyring_due_, following_due, broadcast_due, sending_.poll(now)});
}

// ---- How it stands ----

Duration Casts::menders_within() const {
  Duration longest{};
  for (const assemble::Assembly& one : peer_.assembler.assemblies()) longest = std::max(longest, one.menders_within);
  return longest;
}

bool Casts::holds_back() const {
  return std::ranges::any_of(peer_.assembler.assemblies(),
                             [](const auto& one) { return one.on_cast.near || one.on_cast.far; });
}

site::InCast Casts::part_inside(Time now) const {
  if (sending_.casts_inside()) return site::InCast::casts;
  return std::max(following_.part_inside(now), presence_.is_gathering(now) || following_.awaits_inside(now)
                                                   ? site::InCast::follows
                                                   : site::InCast::none);
}

Tally Casts::tally(wire::Slot slot) const {
  Tally tally;
  if (tuner_.is_capped(polled_at_) && peer_.assembler.at(slot).wanting()) tally.obstacle = Obstacle::capped;
  following_.add_to(polled_at_, slot, tally);
  sending_.add_to(polled_at_, slot, tally);
  if (broadcaster_ && broadcaster_->pass() != nullptr && broadcaster_->pass()->slot() == slot)
    tally.part = Part::caster;
  if (tally.part != Part::none) tally.obstacle = Obstacle::none;
  return tally;
}

}  // namespace kestrel::cast
