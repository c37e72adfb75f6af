#include "app/host/detours.hpp"

#include <sys/socket.h>

#include <mutex>

namespace kestrel::host {
namespace {

constexpr Duration kRenewEvery = 2s, kKeepTime = 1min;
constexpr std::size_t kSocketsMax = 32;
constexpr std::uint16_t kDiscardPort = 9;

}  // namespace

void Detours::poll(Time now) {
  if (std::exchange(full_, false)) full_at_ = now;
  if (now < renewed_at_ + kRenewEvery && lately_full_ == (now < full_at_ + kKeepTime)) return;
  renewed_at_ = now;
  lately_full_ = now < full_at_ + kKeepTime;
  sources_.clear();
  if (!lately_full_ || sockets_.size() > kSocketsMax) sockets_.clear();
}

int Detours::towards(const link::Address& to) {
  // A group's socket serves one interface already, and has options that another would lack.
  if ((!full_ && !lately_full_) || to.is_multicast()) return socket_.fd.get();
  const auto [route, is_new] = sources_.try_emplace(to.ip);
  if (is_new) route->second = source_towards(to, socket_.family);
  if (!route->second) return socket_.fd.get();
  const auto [entry, is_first] = sockets_.try_emplace(*route->second);
  if (is_first) entry->second = open_from(entry->first);
  return entry->second ? entry->second.get() : socket_.fd.get();
}

// It is connected to a port that never sends, so all that arrives still goes to the peer's own socket. That one shares
// the port only for this moment, so a second peer is still refused it.
Fd Detours::open_from(const Ip& source) const {
  static std::mutex sharing;  // each sending thread has detours of its own
  const std::scoped_lock lock(sharing);
  Fd fd = open_udp(socket_.family);
  const SocketAddress own = SocketAddress::of(socket_.address, socket_.family);
  set_option(fd, SOL_SOCKET, SO_REUSEADDR, 1);
  set_option(socket_.fd, SOL_SOCKET, SO_REUSEADDR, 1);
  const bool bound = ::bind(fd.get(), &own.any, own.size()) == 0;
  set_option(socket_.fd, SOL_SOCKET, SO_REUSEADDR, 0);
  return bound && connect_to(fd, socket_.family, {source, kDiscardPort}) ? std::move(fd) : Fd();
}

}  // namespace kestrel::host
