#include "app/host/mailbox.hpp"

#include <sys/eventfd.h>

#include <system_error>

namespace kestrel::host {

Mailbox::Mailbox() : bell_(::eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)) {
  if (!bell_) throw std::system_error(errno, std::generic_category(), "eventfd");
}

void Mailbox::post(std::function<void()> task) {
  const std::scoped_lock lock(mutex_);
  if (tasks_.empty()) ::eventfd_write(bell_.get(), 1);
  tasks_.push_back(std::move(task));
}

void Mailbox::run() {
  std::unique_lock lock(mutex_);
  if (tasks_.empty()) return;
  eventfd_t rings = 0;
  ::eventfd_read(bell_.get(), &rings);
  const auto tasks = std::exchange(tasks_, {});
  lock.unlock();
  for (const auto& task : tasks) task();
}

}  // namespace kestrel::host
