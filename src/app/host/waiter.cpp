#include "app/host/waiter.hpp"

#include "app/host/clock.hpp"

namespace kestrel::host {

Waiter::Slot Waiter::add(int fd) {
  watched_.push_back({.fd = fd, .events = POLLIN});
  return watched_.size() - 1;
}

void Waiter::wait(Time deadline) {
  const Duration sleep = sleep_towards(deadline);
  const timespec timeout{sleep / 1s, (sleep % 1s).count() * 1000};
  if (::ppoll(watched_.data(), watched_.size(), &timeout, nullptr) >= 0) return;
  for (pollfd& one : watched_) one.revents = 0;
}

}  // namespace kestrel::host
