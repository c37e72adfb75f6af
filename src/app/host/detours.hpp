// Keeps one stuck interface from silencing the others.
//
// A datagram counts against its socket's buffer until it has left the machine, so an interface that holds on to its
// datagrams can fill that buffer. From then on, each of this machine's addresses gets a socket of its own to send
// from, on the same port.
#pragma once

#include <map>

#include "app/host/udp_socket.hpp"

namespace kestrel::host {

class Detours {
 public:
  explicit Detours(const UdpSocket& socket) : socket_(socket) {}

  // A send has found its socket's buffer full.
  void on_full() { full_ = true; }
  // Cheap when nothing is due.
  void poll(Time now);
  // The socket to send from.
  [[nodiscard]] int towards(const link::Address& to);

 private:
  using Ip = decltype(link::Address::ip);

  [[nodiscard]] Fd open_from(const Ip& source) const;

  const UdpSocket& socket_;
  std::map<Ip, std::optional<Ip>> sources_;  // that the system's routes choose, by destination
  std::map<Ip, Fd> sockets_;                 // by source
  Time full_at_ = kLongAgo, renewed_at_ = kLongAgo;
  bool full_ = false, lately_full_ = false;
};

}  // namespace kestrel::host
