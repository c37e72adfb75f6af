#include "host/network.hpp"

namespace kestrel::host {

Network::Network(UdpSocket socket, const Impairment& impairment, std::uint64_t seed, Warn warn)
    : warn_(std::move(warn)), own_(std::move(socket), false, warn_) {
  if (impairment.changes_anything()) lines_ = Lines{{impairment.up(), seed}, {impairment.down(), ~seed}};
}

std::size_t Network::read_sockets(std::size_t datagrams_max, const Deliver& deliver) {
  const std::size_t at_own = own_.receiver.receive(datagrams_max, deliver);
  const std::size_t at_spare = spare_ ? spare_->receiver.receive(datagrams_max, deliver) : 0;
  spare_heard_ = spare_heard_ || at_spare > 0;
  return at_own + at_spare;
}

std::size_t Network::receive(std::size_t datagrams_max, const Deliver& deliver) {
  if (!lines_) return read_sockets(datagrams_max, deliver);
  return read_sockets(datagrams_max, [this](Time at, const link::Address& from, ByteSpan bytes, const link::Local& to) {
    lines_->down.enter(at, from, bytes, to);
  });
}

void Network::release(Time now, const Deliver& deliver) {
  if (lines_) lines_->down.release(now, deliver);
}

void Network::send(Time now, const link::Address& to, ByteView datagram, const link::Local& from) {
  if (lines_) {
    lines_->up.enter(now, to, datagram, from);
  } else {
    transmit(now, to, datagram, from);
  }
}

void Network::transmit(Time now, const link::Address& to, ByteView datagram, const link::Local& from) {
  if (!from.spare_port) return own_.sender.send(to, datagram, from);
  if (!spare_) {
    Result<UdpSocket> opened = UdpSocket::open({own_.socket.address.ip, 0});
    if (!opened) return;  // like any other loss
    spare_.emplace(std::move(*opened), true, warn_);
    spare_closes_at_ = now + kSpareSilenceMax;
  }
  spare_->sender.send(to, datagram, from);
}

Time Network::flush(Time now) {
  if (lines_) {
    lines_->up.release(now, [&](Time, const link::Address& to, ByteSpan bytes, const link::Local& from) {
      transmit(now, to, bytes, from);
    });
  }
  own_.sender.flush(now);
  if (spare_) {
    spare_->sender.flush(now);
    if (std::exchange(spare_heard_, false)) spare_closes_at_ = now + kSpareSilenceMax;
    if (now >= spare_closes_at_) spare_.reset();
  }
  return lines_ ? std::min(lines_->up.next_due(), lines_->down.next_due()) : kNever;
}

}  // namespace kestrel::host
