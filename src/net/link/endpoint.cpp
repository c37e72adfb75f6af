#include "net/link/endpoint.hpp"

#include <stdexcept>

#include "net/link/connection.hpp"

namespace kestrel::link {
namespace {

constexpr std::size_t kConnectionsMax = 32768;  // half of the indexes, so that a free one is never far
constexpr DialOptions kDoubtDial{.gap_first = 250ms};
constexpr std::size_t kOtherWiresMax = 16;
constexpr Duration kOtherWiresGap = 1h;
constexpr std::size_t kAnyInitiationBytesMin = 500;  // in every version of the wire

bool is_open(const Connection& connection) { return connection.state() == Connection::State::open; }

}  // namespace

Endpoint::Endpoint(const EndpointConfig& config, Wire& wire, Listener& listener)
    : listener_(listener),
      sender_(std::make_unique<Sender>(wire)),
      handshaker_(std::make_unique<Handshaker>(config, *sender_)) {}

Endpoint::~Endpoint() = default;

const PeerId& Endpoint::id() const { return handshaker_->id(); }
const Counters& Endpoint::counters() const { return sender_->counters(); }
const Wire& Endpoint::wire() const { return sender_->wire(); }
UpCap& Endpoint::up_cap() { return sender_->cap(); }
bool Endpoint::is_own(const Address& address) const { return handshaker_->is_own(address); }
const Remote& Endpoint::remote(ConnectionId connection) const {
  return connections_.at(index_of(connection))->remote();
}

Carrier Endpoint::carrier(ConnectionId connection) const {
  return wire().carrier(connections_.at(index_of(connection))->local(), remote(connection).address);
}

Connection* Endpoint::find(ConnectionId id) const {
  const auto found = connections_.find(index_of(id));
  return found != connections_.end() && found->second->id() == id ? found->second.get() : nullptr;
}

std::vector<ConnectionId> Endpoint::connections_with(const PeerId& peer) const {
  std::vector<ConnectionId> found;
  for (auto [at, end] = announced_.equal_range(peer); at != end; ++at) found.push_back(at->second);
  return found;
}

std::vector<Connection*> Endpoint::connections_to(const PeerId& peer) const {
  std::vector<Connection*> found;
  for (const ConnectionId each : connections_with(peer)) found.push_back(find(each));
  return found;
}

ConnectionId Endpoint::fresh_id() {
  while (connections_.contains(index_of(ConnectionId{++last_id_}))) {
  }
  return ConnectionId{last_id_};
}

Connection* Endpoint::add(Time now, const Agreement& agreement) {
  if (connections_.size() >= kConnectionsMax || connections_.contains(index_of(agreement.id))) {
    handshaker_->end_answer(agreement.id);
    return nullptr;
  }
  auto& connection = connections_[index_of(agreement.id)];
  connection = std::make_unique<Connection>(now, agreement, *sender_, *handshaker_);
  connection->poll(now);  // a dialler confirms at once
  schedule(*connection);
  return connection.get();
}

void Endpoint::schedule(Connection& connection) {
  if (connection.arm()) timers_.emplace(connection.due(), connection.id());
}

void Endpoint::dial(Time now, const Address& address, const DialOptions& options) {
  sender_->set_time(now);
  if (listener_.is_worth_dialling(address)) handshaker_->dial(now, address, fresh_id(), options);
}

void Endpoint::stop_repeating_dials() { handshaker_->stop_repeating(); }

void Endpoint::set_credentials(Bytes credentials) { handshaker_->set_credentials(std::move(credentials)); }

void Endpoint::set_link_rate(double rate) { handshaker_->set_link_rate(rate); }

void Endpoint::send(Time now, ConnectionId connection, ByteView message) {
  if (message.empty() || message.size() > kDataBytesMax) throw std::length_error("a message must fit a datagram");
  if (Connection* found = find(connection)) {
    sender_->set_time(now);
    found->send(now, message);
    schedule(*found);
  }
}

void Endpoint::send(Time now, ConnectionId connection, Burst messages) {
  if (messages.bytes > kDataBytesMax) throw std::length_error("a message must fit a datagram");
  if (Connection* found = find(connection)) {
    found->send(now, std::move(messages));
    schedule(*found);
  }
}

void Endpoint::close(Time now, ConnectionId connection) {
  if (Connection* found = find(connection)) {
    found->close(now);
    schedule(*found);
  }
}

void Endpoint::set_stopping(ConnectionId connection) {
  if (Connection* found = find(connection)) found->set_stopping();
}

void Endpoint::set_exempt(Time now, ConnectionId connection, std::optional<Duration> rtt_limit) {
  if (Connection* found = find(connection)) {
    found->set_exempt(now, rtt_limit);
    schedule(*found);
  }
}

void Endpoint::check(Time now, ConnectionId connection) {
  if (Connection* found = find(connection)) {
    found->check(now);
    schedule(*found);
  }
}

void Endpoint::set_vigil(Time now, ConnectionId connection, Vigil vigil) {
  if (Connection* found = find(connection)) {
    found->set_vigil(now, vigil);
    schedule(*found);
  }
}

void Endpoint::start_afresh(ConnectionId connection, std::uint32_t round) {
  if (Connection* found = find(connection)) found->start_afresh(round);
}

Time Endpoint::due() const { return std::min(handshaker_->due(), timers_.empty() ? kNever : timers_.top().first); }

Time Endpoint::poll(Time now) {
  sender_->set_time(now);
  while (!timers_.empty() && timers_.top().first <= now) {
    const auto [at, id] = timers_.top();
    timers_.pop();
    Connection* connection = find(id);
    if (connection != nullptr && connection->disarm(at)) attend(now, *connection);
  }
  handshaker_->poll(now);
  return due();
}

void Endpoint::attend(Time now, Connection& connection) {
  if (connection.poll(now)) {
    handshaker_->dial(now, connection.remote().address, fresh_id(), kDoubtDial,
                      {.own = connection.id(), .theirs = connection.remote_id()});
  }
  if (!is_open(connection)) retire(now, connection);
  if (connection.state() == Connection::State::ended) {
    connections_.erase(index_of(connection.id()));
  } else {
    schedule(connection);
  }
}

void Endpoint::receive(Time now, const Address& from, ByteSpan datagram, const Local& at) {
  sender_->set_time(now);
  Counters& counters = sender_->counters();
  counters.bytes_received += Sender::ip_bytes(from, datagram);
  const auto kind = static_cast<Kind>(datagram.empty() || datagram.size() > kDatagramBytesMax ? 0 : datagram[0]);
  const bool used = (kind == Kind::sealed && receive_sealed(now, from, at, datagram)) ||
                    (kind == Kind::initiation && receive_initiation(now, from, at, datagram)) ||
                    (kind == Kind::reply && receive_reply(now, datagram)) ||
                    (kind == Kind::deferral && receive_deferral(now, datagram));
  if (used) return;
  ++counters.datagrams_dropped;
  notice_other_wire(now, from, datagram);
}

void Endpoint::notice_other_wire(Time now, const Address& from, ByteView datagram) {
  if (datagram.size() < kAnyInitiationBytesMin || datagram.size() > kDatagramBytesMax) return;
  const unsigned version = datagram[0] >> 4;
  if ((datagram[0] & 0xf) != 1 || version == 0 || version == kWireVersion || version >= 8) return;
  if (now >= named_at_ + kOtherWiresGap) {
    named_at_ = now;
    other_wires_.clear();
  }
  if (other_wires_.size() == kOtherWiresMax || std::ranges::count(other_wires_, from) != 0) return;
  other_wires_.push_back(from);
  listener_.on_other_wire(now, from, version);
}

bool Endpoint::receive_initiation(Time now, const Address& from, const Local& at, ByteView datagram) {
  auto knock = handshaker_->read_initiation(from, at, datagram);
  if (!knock) return false;
  if (handshaker_->is_spent(*knock)) return true;
  // From another address it needs a new connection, since a pong would go to the old one.
  Connection* doubted = find(knock->hello.doubted);
  if (doubted != nullptr && is_open(*doubted) && doubted->run() == knock->hello.run &&
      doubted->remote().address.as_sender() == from) {
    doubted->reassure();
    return true;
  }
  const Remote caller = knock->hello.describe(now, from);
  const Reception reception = listener_.screen(now, caller);
  if (reception.kind == Reception::Kind::ignore || handshaker_->repeat_answer(now, *knock)) return true;
  if (reception.kind == Reception::Kind::defer) {
    handshaker_->defer(*knock, reception.wait, reception.advice);
    return true;
  }
  Bytes greeting = listener_.may_greet(caller) ? listener_.greeting() : Bytes{};
  const auto agreement = handshaker_->answer(now, std::move(*knock), fresh_id(), std::move(greeting));
  return agreement && add(now, *agreement) != nullptr;
}

bool Endpoint::receive_reply(Time now, ByteView datagram) {
  const auto agreement = handshaker_->read_reply(now, datagram);
  if (!agreement) return false;
  listener_.on_reached(agreement->remote.address, agreement->remote.id);
  if (Connection* forgotten = find(agreement->doubted)) retire(now, *forgotten);
  for (Connection* other : connections_to(agreement->remote.id)) {
    if (other->run() != agreement->hello.run || !is_open(*other) || other->is_doubted()) continue;
    if (other->remote().path() != agreement->remote.path()) continue;
    if (other->is_narrow() && other->remote().address != agreement->remote.address) continue;
    // The same peer under another address, or it dialled first. If it has dropped that connection, a ping tells.
    other->check(now);
    schedule(*other);
    return true;
  }
  if (Connection* connection = add(now, *agreement)) admit(now, *connection, agreement->hello.greeting);
  return true;
}

bool Endpoint::receive_deferral(Time now, ByteSpan datagram) {
  const auto deferral = handshaker_->read_deferral(datagram);
  if (deferral) listener_.on_deferred(now, deferral->from, deferral->wait, deferral->advice);
  return deferral.has_value();
}

bool Endpoint::receive_sealed(Time now, const Address& from, const Local& at, ByteSpan datagram) {
  const auto found = connections_.find(Reader(datagram.subspan(1)).fixed<std::uint16_t>());
  if (found == connections_.end()) return false;
  Connection& connection = *found->second;
  const bool was_open = is_open(connection);
  const auto arrival = connection.receive(now, from, at, datagram);
  schedule(connection);
  if (!arrival) return false;
  if (!was_open && is_open(connection)) admit(now, connection, {});
  if (arrival->cloned) listener_.on_cloned(now, connection.remote());
  if (!is_open(connection) || arrival->message.empty()) return true;
  if (channel_of(arrival->message[0]) == Channel::data) ++sender_->counters().data_packets_received;
  listener_.on_message(now, connection.id(), arrival->message);
  return true;
}

// Announces a connection that has just opened, unless a better one leads to the same peer.
void Endpoint::admit(Time now, Connection& connection, ByteView greeting) {
  const Remote& remote = connection.remote();
  for (Connection* other : connections_to(remote.id)) {
    const bool same_run = other->run() == connection.run();
    if (same_run && other->remote().path() != remote.path()) continue;
    if (same_run && is_open(*other) && other->rank() > connection.rank()) return retire(now, connection);
    if (same_run || other->remote().address == remote.address) {
      retire(now, *other);
    } else {
      other->challenge_identity(now);
      schedule(*other);
    }
  }
  handshaker_->cancel_dial(remote.address);
  announced_.emplace(remote.id, connection.id());
  listener_.on_connected(now, connection.id(), greeting);
  if (remote.id == id()) listener_.on_cloned(now, remote);
}

// Closes a connection and, if the listener knows it, says so.
void Endpoint::retire(Time now, Connection& connection) {
  connection.close(now);
  schedule(connection);
  const auto [begin, end] = announced_.equal_range(connection.remote().id);
  const auto entry = std::find_if(begin, end, [&](const auto& pair) { return pair.second == connection.id(); });
  if (entry == end) return;
  announced_.erase(entry);
  listener_.on_closed(now, connection.id());
}

}  // namespace kestrel::link
