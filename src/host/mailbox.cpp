#include "host/mailbox.hpp"

#include <sys/eventfd.h>

#include <system_error>

namespace kestrel::host {

Mailbox::Mailbox() : bell_(::eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)) {
  if (!bell_) throw std::system_error(errno, std::generic_category(), "eventfd");
}

void Mailbox::post(std::function<void()> task) {
  std::unique_lock lock(mutex_);
  const bool first = tasks_.empty();
  tasks_.push_back(std::move(task));
  lock.unlock();
  if (first) ::eventfd_write(bell_.get(), 1);
}

void Mailbox::run() {
  eventfd_t rings = 0;
  ::eventfd_read(bell_.get(), &rings);  // before taking the tasks, so that a later one rings again
  std::unique_lock lock(mutex_);
  const auto tasks = std::exchange(tasks_, {});
  lock.unlock();
  for (const auto& task : tasks) task();
}

}  // namespace kestrel::host
