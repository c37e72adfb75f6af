#include "link/handshaker.hpp"

namespace kestrel::link {
namespace {

constexpr std::size_t kReplyHeaderBytes = 1 + sizeof(Hello::ticket);
constexpr std::size_t kOwnAddressesMax = 32;

}  // namespace

Handshaker::Handshaker(const EndpointConfig& config, Sender& sender)
    : sender_(sender),
      suite_(config.cryptography.suite(config)),
      own_{.id = crypto::public_key(config.identity),
           .certificate = suite_->certificate(),
           .run = fresh_token(),
           .has_aes = crypto::has_aes_instructions(),
           .site = config.site.substr(0, kSiteBytesMax)},
      random_(fresh_token()) {}

bool Handshaker::is_own(const Address& address) const { return std::ranges::count(own_addresses_, address) != 0; }

void Handshaker::dial(Time now, const Address& to, ConnectionId id, const DialOptions& options, Doubt doubt) {
  if (dials_.size() >= kDialsMax || std::ranges::count(dials_, to, &Dial::to) != 0) return;
  Hello hello = own_;
  hello.connection = id;
  hello.ticket = fresh_token();
  hello.doubted = doubt.theirs;
  hello.note = options.note;
  Bytes payload = hello.encode(true);
  payload.resize(kInitiationBytes - 1 - kExchangeOverheadBytes);
  Dial dial{.to = to,
            .id = id,
            .doubted = doubt.own,
            .ticket = hello.ticket,
            .exchange = suite_->begin(true),
            .datagram = {static_cast<std::uint8_t>(Kind::initiation)},
            .started_at = now,
            .gap = options.gap_first,
            .gap_max = options.gap_max};
  if (!dial.exchange->write(suite_->fresh(), payload, dial.datagram)) return;
  send_copy(now, dials_.emplace_back(std::move(dial)));
}

void Handshaker::send_copy(Time now, Dial& dial) {
  sender_.send(dial.to, dial.datagram);
  // The jitter spreads out peers that started together.
  const Duration gap = from_seconds(to_seconds(dial.gap) * (0.75 + random_.uniform() / 2));
  dial.next_at = std::min(now + gap, dial.started_at + kDialTime);
  dial.gap = std::min(dial.gap * 2, dial.gap_max);
  due_ = std::min(due_, dial.next_at);
}

void Handshaker::cancel_dial(const Address& to) {
  std::erase_if(dials_, [&](const Dial& dial) { return dial.to == to; });
}

void Handshaker::poll(Time now) {
  if (now < due_) return;
  std::erase_if(dials_, [&](const Dial& dial) { return now >= dial.started_at + kDialTime; });
  if (dials_.empty()) dials_.shrink_to_fit();
  due_ = kNever;
  for (Dial& dial : dials_) {
    if (now >= dial.next_at) send_copy(now, dial);
    due_ = std::min(due_, dial.next_at);
  }
}

std::optional<Agreement> Handshaker::read_reply(Time now, ByteView datagram) {
  // The ticket went out encrypted, so a stranger cannot make this end do a key agreement.
  Reader in(datagram.subspan(1));
  const auto dial = std::ranges::find(dials_, in.fixed<std::uint64_t>(), &Dial::ticket);
  if (dial == dials_.end()) return std::nullopt;
  const auto payload = dial->exchange->read(in.rest());
  if (!payload) return std::nullopt;
  const Dial ended = std::move(*dial);
  dials_.erase(dial);
  std::erase(own_addresses_, ended.to);
  auto hello = Hello::parse(*payload, false);
  if (!hello || !ended.exchange->is_certified(hello->id, hello->certificate)) return std::nullopt;
  Agreement agreement = agree(now, ended.id, ended.to, std::move(*hello), *ended.exchange);
  agreement.remote.dialled = true;
  agreement.remote.rtt = now - ended.started_at;
  agreement.doubted = ended.doubted;
  return agreement;
}

std::optional<Knock> Handshaker::read_initiation(const Address& from, ByteView datagram) {
  if (datagram.size() != kInitiationBytes) return std::nullopt;
  auto exchange = suite_->begin(false);
  const auto payload = exchange->read(datagram.subspan(1));
  if (!payload) {
    ++sender_.counters().foreign_initiations;
    return std::nullopt;
  }
  auto hello = Hello::parse(*payload, true);
  if (!hello) return std::nullopt;
  return Knock{from, std::move(*hello), std::move(exchange)};
}

bool Handshaker::handle_known(const Knock& knock) {
  const std::uint64_t ticket = knock.hello.ticket;
  if (knock.hello.run == own_.run) {
    // The dial goes on, because an eavesdropper can send a peer its own initiation.
    const auto dial = std::ranges::find(dials_, ticket, &Dial::ticket);
    if (dial == dials_.end() || is_own(dial->to)) return true;
    if (own_addresses_.size() == kOwnAddressesMax) own_addresses_.erase(own_addresses_.begin());
    own_addresses_.push_back(dial->to);
    return true;
  }
  const auto answer = answers_.find(ticket);
  if (answer == answers_.end()) return tickets_.contains(ticket);
  // A confirmation proves an address only because the reply went nowhere else.
  if (answer->second.to == knock.from) sender_.send(knock.from, answer->second.datagram);
  return true;
}

std::optional<Agreement> Handshaker::answer(Time now, Knock knock, ConnectionId id, Bytes greeting) {
  if (answers_.size() >= kAnswersMax) return std::nullopt;
  const std::uint64_t ticket = knock.hello.ticket;
  remember(ticket);
  if (!knock.exchange->is_certified(knock.hello.id, knock.hello.certificate)) return std::nullopt;

  Hello hello = own_;
  hello.connection = id;
  const std::size_t room = kInitiationBytes - kReplyHeaderBytes - kExchangeOverheadBytes - hello.encode(false).size();
  if (greeting.size() < room && greeting.size() <= kGreetingBytesMax) hello.greeting = std::move(greeting);
  Bytes datagram{static_cast<std::uint8_t>(Kind::reply)};
  Writer(datagram).fixed(ticket);
  if (!knock.exchange->write(suite_->fresh(), hello.encode(false), datagram)) return std::nullopt;
  sender_.send(knock.from, datagram);
  answers_.emplace(ticket, Answer{knock.from, std::move(datagram)});
  answer_tickets_.emplace(id, ticket);
  return agree(now, id, knock.from, std::move(knock.hello), *knock.exchange);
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
  const Hello& theirs = agreement.hello;
  agreement.remote = {.id = theirs.id,
                      .address = address,
                      .site = theirs.site,
                      .salt = agreement.keys.salt,
                      .heard_at = now,
                      .note = theirs.note};
  agreement.cipher = own_.has_aes && theirs.has_aes ? crypto::Cipher::aes256_gcm : crypto::Cipher::chacha20_poly1305;
  return agreement;
}

}  // namespace kestrel::link
