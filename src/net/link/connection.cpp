#include "net/link/connection.hpp"

#include <utility>

namespace kestrel::link {
namespace {

// Every timer of a connection.
constexpr Duration kConfirmTime = 2 * kDialTime + kRoundTripMax;  // for the dialler to show that it got the reply
constexpr Duration kDiallerIdleTime = 20s;    // before a ping; NATs forget a quiet port after 30 s or more
constexpr Duration kResponderIdleTime = 24s;  // longer, so that only one end pings
constexpr Duration kOwedTime = 3s;            // from sending, with nothing heard, to a ping
constexpr Duration kConfirmGapMin = 30ms;     // between the pings that confirm a handshake
constexpr Duration kPingGapMin = 400ms;
constexpr Duration kPingGapMax = 1s;
constexpr Duration kDoubtTime = 2s;  // from the first unanswered ping to a dial, in case the other end restarted
constexpr Duration kDoubtGap = kDialTime + 1s;
constexpr Duration kSilenceMax = 80s;
constexpr Duration kKeepaliveSlack = 3s, kQuietSilenceMax = 115s;
constexpr Duration kWakingTime = 30s;     // for a dormant connection to show that its other end is still there
constexpr Duration kQuietDoubtTime = 8s;  // and only once, since a dial costs as much as minutes of keepalives
constexpr Duration kChallengeTime = 3s;
constexpr Duration kValidationGap = 50ms;
constexpr Duration kGoodbyeGap = 40ms;  // each gap is four times the last
constexpr std::uint8_t kGoodbyes = 4;
constexpr unsigned kValidationRepeats = 13;

constexpr std::size_t kPingBytes = kOverheadBytes + 1 + sizeof(std::uint64_t);

}  // namespace

Connection::Connection(Time now, const Agreement& agreement, Sender& sender, Handshaker& handshaker)
    : session_(handshaker.suite(), agreement.cipher, agreement.keys, index_of(agreement.hello.connection)),
      sender_(sender),
      handshaker_(handshaker),
      remote_(agreement.remote),
      local_(agreement.local),
      id_(agreement.id),
      remote_id_(agreement.hello.connection),
      run_(agreement.hello.run),
      first_salt_(remote_.salt),
      signal_at_(remote_.dialled ? now : kNever),
      ends_at_(now + kConfirmTime),
      size_check_(sender.wire().datagram_bytes_max(remote_.address)),
      state_(remote_.dialled ? State::open : State::unconfirmed) {
  if (size_check_.limit() < kDatagramBytesMax) remote_.narrow = true;  // most paths are alike both ways
}

bool Connection::transmit(const Local& from, const Address& to, ByteView message, Channel channel) {
  std::array<std::uint8_t, kDatagramBytesMax> buffer;  // NOLINT(*-member-init): sealing writes all that is sent
  return sender_.send(from, to, session_.seal(message, buffer), channel, exemption_.holds());
}

bool Connection::transmit_in_slices(ByteView message) {
  const std::size_t count = Slices::count(message.size(), size_check_.limit() - kOverheadBytes);
  for (std::size_t index = 0; index < count; ++index) {
    Bytes slice = compose(Signal::slice);
    Slices::write(Writer(slice), message, index, count);
    if (!transmit(local_, remote_.address, slice, channel_of(message[0]))) return false;
  }
  return true;
}

Bytes Connection::compose(Signal kind, std::uint64_t token, std::size_t datagram_bytes) {
  Bytes message;
  message.reserve(kPingBytes);
  message.push_back(first_byte(Channel::link, static_cast<std::uint8_t>(kind)));
  if (kind == Signal::ping || kind == Signal::pong) Writer(message).fixed(token);
  if (kind == Signal::goodbye && stopping_) message.push_back(1);
  if (kind == Signal::filler) message.resize(datagram_bytes - kOverheadBytes);
  return message;
}

bool Connection::signal(Signal kind, std::uint64_t token, std::size_t datagram_bytes) {
  return transmit(local_, remote_.address, compose(kind, token, datagram_bytes));
}

void Connection::signal_both_ways(Signal kind) {
  signal(kind);
  if (local_ != Local{}) transmit({}, remote_.address, compose(kind));
}

void Connection::send(Time now, ByteView message) {
  if (state_ != State::open) return;
  if (session_.worn_out()) return close(now);
  const bool left = fits(message.size()) ? transmit(local_, remote_.address, message, channel_of(message[0]))
                                         : transmit_in_slices(message);
  if (left) on_sent(now, message.size(), 1);
}

void Connection::send(Time now, Burst messages) {
  if (state_ != State::open) return;
  if (session_.worn_out()) return close(now);
  if (!fits(messages.bytes)) return messages.for_each([&](ByteView message) { send(now, message); });
  on_sent(now, messages.bytes, messages.count);
  sender_.send(local_, remote_.address, session_.seal(std::move(messages)));
}

void Connection::on_sent(Time now, std::size_t message_bytes, std::size_t count) {
  if (remote_.vigil == Vigil::dormant) return;
  size_check_.on_sent(now, message_bytes + kOverheadBytes, count);
  if (remote_.vigil == Vigil::active) signal_at_ = std::min(signal_at_, now + kOwedTime);
}

std::optional<Connection::Arrival> Connection::receive(Time now, const Address& from, const Local& at,
                                                       ByteSpan datagram) {
  const auto opened = session_.open(datagram);
  if (session_.worn_out()) close(now);
  if (!opened) return std::nullopt;
  Arrival arrival;
  if (state_ == State::closing || state_ == State::ended) return arrival;
  // What waited in the socket through a long sleep is no sign of life: the other end has given up by now.
  if (now >= ends_at_) return arrival;
  arrival.cloned = std::exchange(challenged_, false);
  on_heard(now);
  size_witness_.on_arrival(datagram.size());
  if (const auto token = validation_token(opened->message)) {
    local_ = remote_.dialled ? Local{.spare_port = at.spare_port} : at;  // the other end is moving here
    transmit(at, from, compose(Signal::pong, *token));  // not to the known address, because both ends may have moved
    return arrival;
  }
  arrival.message = channel_of(opened->message[0]) == Channel::link ? on_signal(now, *opened) : opened->message;
  // An address that has not proved itself gets no more bytes than came from it.
  if (from == remote_.address.as_sender() || !opened->newest) return arrival;
  // But a keepalive is too small to pay for a ping, and the next is long in coming. So it buys a few, now and then.
  const bool repeats = remote_.is_quiet() && now >= repeated_at_ + kKeepaliveGap / 2;
  if (repeats || datagram.size() >= kPingBytes) validate(now, from, at);
  if (repeats) {
    repeated_at_ = now;
    move_->repeats = kValidationRepeats;
  }
  return arrival;
}

std::optional<std::uint64_t> Connection::validation_token(ByteView message) {
  Reader in(message);
  if (static_cast<Signal>(in.u8()) != Signal::ping) return std::nullopt;
  const auto token = in.fixed<std::uint64_t>();
  return token != 0 ? std::optional(token) : std::nullopt;
}

void Connection::on_heard(Time now) {
  if (state_ == State::unconfirmed) {
    state_ = State::open;
    remote_.rtt = now - remote_.heard_at;
    handshaker_.end_answer(id_);
  }
  if (std::exchange(doubting_, false)) handshaker_.cancel_dial(remote_.address);
  ever_heard_ = true;
  waking_ = false;
  remote_.heard_at = now;
  remote_.unanswered_since = kNever;
  expect_from(now);
}

void Connection::expect_from(Time since) {
  ends_at_ = since + (remote_.is_quiet() ? kQuietSilenceMax : kSilenceMax);
  switch (remote_.vigil) {
    case Vigil::active:
      signal_at_ = since + (remote_.dialled ? kDiallerIdleTime : kResponderIdleTime);
      break;
    case Vigil::quiet:
      signal_at_ = since + 3 * kKeepaliveGap + kKeepaliveSlack;
      break;
    case Vigil::sole:
      signal_at_ = since + kKeepaliveGap + 1s;
      break;
    case Vigil::passive:
      signal_at_ = kNever;
      break;
    case Vigil::dormant:
      signal_at_ = ends_at_ = kNever;
      break;
  }
}

ByteView Connection::on_signal(Time now, const Session::Opened& opened) {
  const ByteView message = opened.message;
  Reader in(message);
  const auto kind = static_cast<Signal>(in.u8());
  const auto token = Reader(in).fixed<std::uint64_t>();
  if (kind == Signal::goodbye) {
    remote_.stopped = message.size() > 1 && message[1] == 1;
    state_ = State::ended;
    signal_at_ = remote_.heard_at;
  } else if (kind == Signal::ping) {
    signal(Signal::pong, token);
  } else if (kind == Signal::pong && token == 0) {
    remote_.answered_at = now;
    exemption_.on_answer(now);
  } else if (kind == Signal::pong && move_ && token == move_->token) {
    remote_.address = move_->to.is_stream() ? move_->to : move_->to.by(remote_.address.uplink());
    move_.reset();
  } else if (kind == Signal::size_question) {
    answer_size(in);
  } else if (kind == Signal::size_answer) {
    const std::uint8_t round = in.u8();
    size_check_.on_answer(now, round, in.fixed<std::uint16_t>());
  } else if (kind == Signal::slice) {
    if (!slices_) slices_ = std::make_unique<Slices>();
    return slices_->add(opened.counter, in);
  }
  return {};
}

void Connection::validate(Time now, const Address& from, const Local& at) {
  if (move_ && now < move_->asked_at + kValidationGap) return;
  if (!move_ || move_->to != from) move_ = std::make_unique<Move>(Move{from, handshaker_.fresh_token()});
  move_->at = at;
  ask_new_address(now);
}

Time Connection::validation_due() const {
  return move_ && move_->repeats > 0 ? move_->asked_at + kPingGapMin + remote_.rtt : kNever;
}

void Connection::ask_new_address(Time now) {
  move_->asked_at = now;
  transmit(move_->at, move_->to, compose(Signal::ping, move_->token));
}

void Connection::close(Time now) {
  if (state_ != State::open) return;
  state_ = State::closing;
  signal_at_ = now;
}

void Connection::check(Time now) { signal_at_ = std::min(signal_at_, now); }

void Connection::challenge_identity(Time now) {
  challenged_ = true;
  ends_at_ = std::min(ends_at_, now + kChallengeTime + remote_.rtt);
  check(now);
}

void Connection::reassure() { signal_both_ways(Signal::pong); }

void Connection::set_vigil(Time now, Vigil vigil) {
  if (state_ != State::open || remote_.vigil == vigil) return;
  const Vigil before = std::exchange(remote_.vigil, vigil);
  const bool was_resting = keepalive_at_ != kNever || before == Vigil::dormant;
  // The first comes soon, as the last ping may have been a while ago.
  keepalive_at_ =
      remote_.is_quiet() ? std::min(keepalive_at_, std::max(now, remote_.heard_at + kKeepaliveGap / 2)) : kNever;
  if (challenged_) return;
  if (vigil == Vigil::passive || vigil == Vigil::dormant) remote_.unanswered_since = kNever;
  if (vigil == Vigil::dormant) size_check_.rest();
  if (vigil == Vigil::dormant) waking_ = false;
  if (remote_.unanswered_since != kNever || waking_ || now >= ends_at_) return;  // it is in doubt already
  if (was_resting) remote_.woken_at = now;
  expect_from(std::max(remote_.heard_at, remote_.woken_at));
  if (before != Vigil::dormant) return;
  waking_ = true;
  ends_at_ = now + kWakingTime + remote_.rtt;
  if (vigil != Vigil::passive) check(now + kPingGapMin + remote_.rtt);
}

void Connection::start_afresh(std::uint32_t round) {
  session_.drop_earlier();
  remote_.salt = Random::mix(first_salt_ + round);
}

Time Connection::due() const {
  if (state_ == State::closing || state_ == State::ended) return signal_at_;
  return std::min({signal_at_, ends_at_, keepalive_at_, validation_due(), size_check_.due(), exemption_.due()});
}

bool Connection::poll(Time now) {
  if (state_ == State::closing && now >= signal_at_) say_goodbye(now);
  if (state_ == State::closing || state_ == State::ended) return false;
  if (now >= ends_at_) {
    handshaker_.end_answer(id_);
    state_ = State::ended;
    return false;
  }
  if (now >= size_check_.due()) ask_size(now);
  if (now >= exemption_.due()) {
    if (remote_.vigil != Vigil::passive && remote_.vigil != Vigil::dormant) signal(Signal::ping);
    exemption_.on_asking(now);
  }
  if (now >= validation_due()) {
    --move_->repeats;
    ask_new_address(now);
  }
  if (now >= keepalive_at_) {
    keepalive_at_ = now + kKeepaliveGap;
    signal(Signal::filler, 0, kOverheadBytes + 1);
  }
  if (now < signal_at_) return false;
  ping(now);
  if (now < doubt_at_) return false;
  doubt_at_ = remote_.vigil == Vigil::quiet || waking_ ? kNever : now + kDoubtGap;
  doubting_ = true;
  return true;
}

void Connection::ask_size(Time now) {
  const SizeCheck::Question question =
      size_check_.ask(now, remote_.rtt, sender_.wire().datagram_bytes_max(remote_.address));
  if (question.filler_bytes > 0) {
    if (!signal(Signal::filler, 0, question.filler_bytes)) return;  // or the path would get the blame
    // The kernel sends a short datagram in one piece with the long ones before it, and a router may drop that whole.
    signal(Signal::filler, 0, kPingBytes);
  }
  Bytes message = compose(Signal::size_question);
  message.push_back(question.round);
  Writer(message).fixed(static_cast<std::uint16_t>(size_check_.limit()));
  transmit(local_, remote_.address, message);
}

void Connection::answer_size(Reader& question) {
  const std::uint8_t round = question.u8();
  inbound_limit_ = question.fixed<std::uint16_t>();
  const std::uint16_t largest = size_witness_.largest_for(round);
  if (inbound_limit_ < kDatagramBytesMax || largest > kNarrowDatagramBytes)
    remote_.narrow = inbound_limit_ < kDatagramBytesMax;
  remote_.loses_long = largest <= (remote_.narrow ? kSureBytes : kNarrowDatagramBytes) && inbound_limit_ > kSureBytes;
  Bytes message = compose(Signal::size_answer);
  message.push_back(round);
  Writer(message).fixed(largest);
  transmit(local_, remote_.address, message);
}

void Connection::ping(Time now) {
  if (remote_.unanswered_since == kNever) {
    remote_.unanswered_since = now;
    doubt_at_ = now + (remote_.vigil == Vigil::quiet ? kQuietDoubtTime : kDoubtTime) + remote_.rtt;
  }
  if (local_.spare_port) {
    signal_both_ways(Signal::ping);  // the spare is only for as long as the peer's own port does not work
  } else {
    signal(Signal::ping);
  }
  const Duration gap_min = ever_heard_ && !challenged_ ? kPingGapMin : kConfirmGapMin;
  signal_at_ = now + std::clamp((now - remote_.unanswered_since) / 2, gap_min, kPingGapMax) +
               (remote_.is_quiet() ? remote_.rtt : 0s);
}

void Connection::say_goodbye(Time now) {
  signal(Signal::goodbye);
  signal_at_ = now + kGoodbyeGap * (1 << (2 * goodbyes_));
  if (++goodbyes_ == kGoodbyes) state_ = State::ended;
}

bool Connection::arm() {
  if (due() >= armed_at_) return false;
  armed_at_ = due();
  return true;
}

bool Connection::disarm(Time at) {
  if (at != armed_at_) return false;
  armed_at_ = kNever;
  return true;
}

}  // namespace kestrel::link
