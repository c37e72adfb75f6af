#include "net/link/handshaker.hpp"

#include <cassert>
#include <utility>

#include "core/crypto/hash.hpp"

namespace kestrel::link {
namespace {

constexpr std::size_t kReplyHeaderBytes = 1 + sizeof(Hello::ticket);
constexpr std::size_t kDeferralHeaderBytes = kReplyHeaderBytes + sizeof(std::uint64_t);
constexpr Duration kRepeatGapMin = 1ms;  // copies that waited in the socket together get one reply
constexpr double kCopiesShare = 0.25, kCopiesRateMin = 1200, kCopiesBurst = 9;  // of the link; bytes a second; copies
// A peer that has heard nothing yet has nothing else to send, and its first contacts may not be there for long.
constexpr double kBlindCopiesRate = 6000, kUnknownRateMax = 1;
constexpr Duration kDeferralMax = 10min;
constexpr std::size_t kOwnAddressesMax = 32;

std::uint8_t path_note(const Address& to) {
  constexpr unsigned kPaths = UINT8_MAX >> kPathShift;
  return static_cast<std::uint8_t>(to.uplink() == 0 ? 0 : (1 + to.uplink() % kPaths) << kPathShift);
}

}  // namespace

Handshaker::Handshaker(const EndpointConfig& config, Sender& sender)
    : sender_(sender),
      suite_(config.cryptography.suite(config)),
      deferral_key_(crypto::hmac(config.fleet_secret, as_bytes("kestrel link 3 deferral"))),
      own_{.id = crypto::public_key(config.identity),
           .certificate = suite_->certificate(),
           .run = fresh_token(),
           .release = own_release(),
           .capabilities = (crypto::has_aes_instructions() ? kHasAes : 0) | (config.is_onlooker ? kOnlooker : 0),
           .site = config.site.substr(0, kSiteBytesMax)},
      random_(fresh_token()) {}

bool Handshaker::is_own(const Address& address) const { return std::ranges::count(own_addresses_, address) != 0; }

void Handshaker::dial(Time now, const Address& to, ConnectionId id, const DialOptions& options, Doubt doubt) {
  const bool last_call = (options.note & kLastCall) != 0;
  const auto is_under_way = [&](const Dial& dial) {
    return dial.to == to && dial.sends_copies(now) && (dial.last_call || !last_call);
  };
  if (dials_.size() >= kDialsMax || std::ranges::any_of(dials_, is_under_way)) return;
  Hello hello = own_;
  hello.connection = id;
  hello.ticket = fresh_token();
  hello.doubted = doubt.theirs;
  hello.note = options.note | path_note(to);
  Bytes payload = hello.encode();
  payload.resize(kInitiationBytes - 1 - kExchangeOverheadBytes);
  Dial dial{.to = to,
            .from = {.spare_port = options.spare_port},
            .id = id,
            .doubted = doubt.own,
            .ticket = hello.ticket,
            .exchange = suite_->begin(true),
            .datagram = {static_cast<std::uint8_t>(Kind::initiation)},
            .started_at = now,
            .gap = options.gap_first,
            .gap_max = options.gap_max,
            .last_call = last_call};
  if (!dial.exchange->write(suite_->fresh(), payload, dial.datagram)) return;
  send_copy(now, dials_.emplace_back(std::move(dial)), true);
}

// On a thin link the copies would make the very queue that delays their replies. So a repeat may be left out, unless
// an answer depends on it.
void Handshaker::send_copy(Time now, Dial& dial, bool first) {
  const double rate =
      link_rate_ > kUnknownRateMax ? std::max(kCopiesRateMin, kCopiesShare * link_rate_) : kBlindCopiesRate;
  const double paid = rate * to_seconds(std::max<Duration>(now - std::exchange(copied_at_, now), 1us));
  copies_owed_ = std::clamp(copies_owed_ - paid / kInitiationBytes, 0.0, 2 * kCopiesBurst);
  const bool sends = first || dial.last_call || copies_owed_ < kCopiesBurst;
  if (sends) sender_.send(dial.from, dial.to, dial.datagram);
  copies_owed_ += sends ? 1 : 0;
  // The jitter spreads out peers that started together.
  const Duration gap = from_seconds(to_seconds(dial.gap) * (0.75 + random_.uniform() / 2));
  dial.next_at = dial.sends_copies(now + gap) ? now + gap : dial.ends_at();
  if (sends) dial.gap = std::min(dial.gap * 2, dial.gap_max);
  due_ = std::min(due_, dial.next_at);
}

void Handshaker::stop_repeating() {
  for (Dial& dial : dials_) {
    if (!dial.last_call) dial.next_at = dial.ends_at();
  }
}

void Handshaker::cancel_dial(const Address& to) {
  std::erase_if(dials_, [&](const Dial& dial) { return dial.to == to; });
}

void Handshaker::poll(Time now) {
  if (now < due_) return;
  std::erase_if(dials_, [&](const Dial& dial) { return now >= dial.ends_at(); });
  if (dials_.empty()) dials_.shrink_to_fit();
  due_ = kNever;
  for (Dial& dial : dials_) {
    if (now >= dial.next_at) send_copy(now, dial, false);
    due_ = std::min(due_, dial.next_at);
  }
}

std::optional<Agreement> Handshaker::read_reply(Time now, ByteView datagram) {
  // The ticket went out encrypted, so a stranger cannot make this end do a key agreement.
  Reader in(datagram.subspan(1));
  const auto dial = std::ranges::find(dials_, in.fixed<std::uint64_t>(), &Dial::ticket);
  // A reply that waited in the socket through a long sleep is too late, though no poll has ended its dial yet.
  if (dial == dials_.end() || now >= dial->ends_at()) return std::nullopt;
  const auto payload = dial->exchange->read(in.rest());
  if (!payload) return std::nullopt;
  const Dial ended = std::move(*dial);
  dials_.erase(dial);
  std::erase(own_addresses_, ended.to);
  auto hello = Hello::parse(*payload);
  if (!hello || !ended.exchange->is_certified(hello->id, hello->certificate)) return std::nullopt;
  Agreement agreement = agree(now, ended.id, ended.to, std::move(*hello), *ended.exchange);
  agreement.local = ended.from;
  if (ended.from.spare_port) agreement.remote.seen_as.reset();
  agreement.remote.note = path_note(ended.to);
  if (ended.to.uplink() != 0) agreement.remote.seen_as.reset();
  agreement.remote.dialled = true;
  agreement.remote.rtt = now - ended.started_at;
  agreement.doubted = ended.doubted;
  return agreement;
}

std::unique_ptr<Seal> Handshaker::deferral_seal(ByteView ticket) const {
  return suite_->seal(crypto::Cipher::chacha20_poly1305, crypto::hmac(deferral_key_, ticket));
}

void Handshaker::defer(const Knock& knock, Duration wait, ByteView advice) {
  assert(advice.size() <= kAdviceBytesMax);
  Bytes plain, datagram{static_cast<std::uint8_t>(Kind::deferral)};
  Writer(plain).varint(static_cast<std::uint64_t>(std::min(wait, kDeferralMax) / 1ms));
  Writer(plain).raw(advice);
  const std::uint64_t nonce = random_.next();
  Writer(datagram).fixed(knock.hello.ticket);
  Writer(datagram).fixed(nonce);
  datagram.resize(kDeferralHeaderBytes + plain.size() + crypto::kTagBytes);
  const ByteSpan all(datagram);
  deferral_seal(all.first(kReplyHeaderBytes))->seal(nonce, {}, plain, all.subspan(kDeferralHeaderBytes));
  sender_.send(knock.at, knock.from, datagram);
}

std::optional<Deferral> Handshaker::read_deferral(ByteSpan datagram) {
  Reader in(datagram.subspan(1));
  const auto dial = std::ranges::find(dials_, in.fixed<std::uint64_t>(), &Dial::ticket);
  const auto nonce = in.fixed<std::uint64_t>();
  if (dial == dials_.end() || dial->deferred || in.left() < crypto::kTagBytes) return std::nullopt;
  const ByteSpan sealed = datagram.subspan(kDeferralHeaderBytes);
  if (!deferral_seal(datagram.first(kReplyHeaderBytes))->open(nonce, {}, sealed)) return std::nullopt;
  Reader plain(sealed.first(sealed.size() - crypto::kTagBytes));
  const Deferral deferral{dial->to, 1ms * plain.varint32(kDeferralMax / 1ms), plain.rest()};
  if (!plain.ok()) return std::nullopt;
  // It goes on listening, since another copy may have been answered.
  dial->next_at = dial->ends_at();
  dial->deferred = true;
  return deferral;
}

std::optional<Knock> Handshaker::read_initiation(const Address& from, const Local& at, ByteView datagram) {
  if (datagram.size() < kInitiationBytes) return std::nullopt;
  auto exchange = suite_->begin(false);
  const auto payload = exchange->read(datagram.subspan(1));
  if (!payload) {
    ++sender_.counters().foreign_initiations;
    return std::nullopt;
  }
  auto hello = Hello::parse(*payload);
  if (!hello) return std::nullopt;
  return Knock{from, at, datagram.size(), std::move(*hello), std::move(exchange)};
}

bool Handshaker::is_spent(const Knock& knock) {
  const std::uint64_t ticket = knock.hello.ticket;
  if (knock.hello.run == own_.run) {
    // The dial goes on, because an eavesdropper can send a peer its own initiation.
    const auto dial = std::ranges::find(dials_, ticket, &Dial::ticket);
    if (dial == dials_.end() || is_own(dial->to)) return true;
    if (own_addresses_.size() == kOwnAddressesMax) own_addresses_.erase(own_addresses_.begin());
    own_addresses_.push_back(dial->to);
    return true;
  }
  return tickets_.contains(ticket) && !answers_.contains(ticket);
}

bool Handshaker::repeat_answer(Time now, const Knock& knock) {
  const auto answer = answers_.find(knock.hello.ticket);
  if (answer == answers_.end()) return false;
  // A confirmation proves an address only because the reply went nowhere else.
  Answer& sent = answer->second;
  if (sent.to != knock.from || now < sent.sent_at + kRepeatGapMin) return true;
  sent.sent_at = now;
  sender_.send(knock.at, knock.from, sent.datagram);
  return true;
}

std::optional<Agreement> Handshaker::answer(Time now, Knock knock, ConnectionId id, Bytes greeting) {
  if (answers_.size() >= kAnswersMax) return std::nullopt;
  const std::uint64_t ticket = knock.hello.ticket;
  remember(ticket);
  if (!knock.exchange->is_certified(knock.hello.id, knock.hello.certificate)) return std::nullopt;

  Hello hello = own_;
  hello.connection = id;
  hello.seen_as = knock.from;
  hello.greeting = std::move(greeting);
  if (kReplyHeaderBytes + kExchangeOverheadBytes + hello.encode().size() > knock.bytes) hello.greeting.clear();
  Bytes datagram{static_cast<std::uint8_t>(Kind::reply)};
  Writer(datagram).fixed(ticket);
  if (!knock.exchange->write(suite_->fresh(), hello.encode(), datagram)) return std::nullopt;
  sender_.send(knock.at, knock.from, datagram);
  answers_.emplace(ticket, Answer{knock.from, std::move(datagram), now});
  answer_tickets_.emplace(id, ticket);
  Agreement agreement = agree(now, id, knock.from, std::move(knock.hello), *knock.exchange);
  agreement.local = knock.at;
  return agreement;
}

void Handshaker::end_answer(ConnectionId id) {
  if (const auto ticket = answer_tickets_.extract(id)) answers_.erase(ticket.mapped());
}

void Handshaker::remember(std::uint64_t ticket) {
  tickets_.insert(ticket);
  tickets_in_order_.push_back(ticket);
  if (tickets_in_order_.size() <= kTicketsMax) return;
  tickets_.erase(tickets_in_order_.front());
  tickets_in_order_.pop_front();
}

Agreement Handshaker::agree(Time now, ConnectionId id, const Address& address, Hello hello,
                            const Exchange& exchange) const {
  Agreement agreement{.id = id, .hello = std::move(hello), .keys = exchange.keys()};
  agreement.remote = agreement.hello.describe(now, address);
  agreement.remote.salt = agreement.keys.salt;
  const bool aes = (own_.capabilities & agreement.hello.capabilities & kHasAes) != 0;
  agreement.cipher = aes ? crypto::Cipher::aes256_ocb : crypto::Cipher::chacha20_poly1305;
  return agreement;
}

}  // namespace kestrel::link
