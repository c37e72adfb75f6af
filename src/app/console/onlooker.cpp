#include "app/console/onlooker.hpp"

#include "app/host/clock.hpp"
#include "app/host/waiter.hpp"

namespace kestrel::console {
namespace {

constexpr std::size_t kTurnDatagramsMax = 512;

}  // namespace

Onlooker::Onlooker(host::UdpSocket socket, const crypto::Secret& fleet_secret, const trust::Papers& papers,
                   const std::vector<host::HostPort>& contacts, const host::Warn& warn)
    : config_{.fleet_secret = fleet_secret,
              .identity = host::random_secret(),
              .entropy = host::random_secret(),
              .draw_secret = host::random_secret,
              .is_onlooker = true},
      seeds_(host::random_seed()),
      network_(std::move(socket), {}, seeds_.next(), warn),
      resolver_(contacts, mailbox_, warn),
      gate_(papers, config_, *this, *this, seeds_.next()),
      membership_(endpoint_, *this, "", seeds_.next()),
      census_(endpoint_, config_, nullptr, seeds_.next()),
      now_(host::now()) {
  census_.set_judge(std::bind_front(&trust::Gate::standing_of, &gate_));
}

Onlooker::~Onlooker() {
  membership_.leave(now_);
  endpoint_.poll(now_);
  network_.flush(now_);
}

bool Onlooker::run_until(Time until, host::StopSignals& signals, bool live) {
  now_ = host::now();
  census_.watch(now_, live);
  resolver_.poll(now_, membership_.contacts() == 0);

  host::Waiter waiter;
  waiter.add(network_.socket().fd.get());
  waiter.add(mailbox_->fd());
  const host::Waiter::Slot signal = waiter.add(signals.fd());
  while (now_ < until) {
    waiter.wait(std::min(take_turn(), until));
    now_ = host::now();
    if (waiter.ready(signal) && signals.take()) return false;
  }
  return true;
}

Time Onlooker::take_turn() {
  network_.receive(kTurnDatagramsMax, [this](Time /*arrived_at*/, const link::Address& from, ByteSpan datagram,
                                             const link::Local& /*at*/) { endpoint_.receive(now_, from, datagram); });
  mailbox_->run();
  if (resolver_.take_change()) membership_.set_contacts(now_, resolver_.addresses());
  const Time gate_due = gate_.poll(now_);
  endpoint_.poll(now_);
  return std::min({gate_due, membership_.poll(now_), census_.poll(now_), endpoint_.due(), network_.flush(now_)});
}

void Onlooker::send(const link::Address& to, ByteView datagram) { network_.send(now_, to, datagram); }

void Onlooker::on_deferred(Time now, const link::Address& address, Duration wait, ByteView advice) {
  membership_.on_deferred(now, address, wait, advice);
}

void Onlooker::on_reached(const link::Address& address, const link::PeerId& peer) {
  if (std::ranges::count(resolver_.addresses(), address) > 0) first_contacts_[address] = peer;
}

std::vector<host::HostPort> Onlooker::silent_contacts() const {
  std::vector<link::Address> answering;
  answering.reserve(first_contacts_.size());
  for (const auto& [address, peer] : first_contacts_) answering.push_back(address);
  return resolver_.besides(answering);
}

void Onlooker::canvass() {
  for (const auto& [address, peer] : first_contacts_) {
    for (const link::ConnectionId connection : endpoint_.connections_with(peer)) gate_.canvass().ask(connection);
  }
}

void Onlooker::on_connected(Time now, link::ConnectionId connection, ByteView /*greeting*/) {
  if (membership_.on_connected(now, connection)) census_.on_connected(now, connection);
}

void Onlooker::on_message(Time now, link::ConnectionId connection, ByteView message) {
  const link::Channel channel = link::channel_of(message[0]);
  if (channel == link::Channel::membership) membership_.on_message(now, connection, message);
  if (channel == link::Channel::census) census_.on_message(now, connection, message);
}

void Onlooker::on_closed(Time now, link::ConnectionId connection) {
  census_.on_closed(now, connection);
  membership_.on_closed(now, connection);
}

}  // namespace kestrel::console
