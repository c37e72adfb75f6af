#include "app/host/turn_reader.hpp"

#include "app/host/clock.hpp"

namespace kestrel::host {

std::size_t TurnReader::read(Time started_at, const Deliver& deliver) {
  const Deliver in_order = [&](Time arrived_at, const link::Address& from, ByteSpan datagram, const link::Local& at) {
    deliver(advance(arrived_at), from, datagram, at);
  };
  // A backlog that it does not soon catch up with counts as a queue, so that this peer asks for less.
  if (behind_since_ <= started_at - kCatchUpMax) advance(started_at);
  // Even if the wait found the socket empty: the process may have been stopped since.
  const std::size_t received = network_.receive(kDatagramsMax, in_order);
  const bool behind = received >= kDatagramsMax;
  behind_since_ = behind ? std::min(behind_since_, started_at) : kNever;
  const Time read_until = behind ? now_ : std::min({host::now(), started_at + kUnreadMax, network_.unread_from()});
  network_.release(read_until, in_order);
  advance(read_until);
  return received;
}

}  // namespace kestrel::host
