#include "host/output.hpp"

#include <poll.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "host/fd.hpp"
#include "host/system.hpp"

namespace kestrel::host {
namespace {

constexpr std::size_t kOfferedBytesMax = 16 << 10;
constexpr std::size_t kWaitingBytesMax = 4 << 20;
constexpr Duration kDrainTimeMax = 2s;

}  // namespace

Status write_to(Stream stream, std::string_view text) {
  const int fd = static_cast<int>(stream);
  while (!text.empty()) {
    const ssize_t count = uninterrupted([&] { return ::write(fd, text.data(), text.size()); });
    if (count >= 0) {
      text.remove_prefix(static_cast<std::size_t>(count));
    } else if (errno == EAGAIN) {  // the parent process made the pipe non-blocking
      pollfd writable{.fd = fd, .events = POLLOUT};
      ::poll(&writable, 1, -1);
    } else {
      return system_failure("write to", stream == Stream::out ? "standard output" : "standard error");
    }
  }
  return {};
}

std::optional<TerminalSize> terminal_size(Stream stream) {
  winsize size{};
  if (::ioctl(static_cast<int>(stream), TIOCGWINSZ, &size) < 0 || environment("TERM") == "dumb") return std::nullopt;
  if (size.ws_col == 0 || size.ws_row == 0) return TerminalSize{80, 24};  // a serial line does not know
  return TerminalSize{size.ws_col, size.ws_row};
}

// Outlives its owner if the thread is stuck in a write.
struct BackgroundOutput::Shared {
  std::mutex mutex;
  std::condition_variable changed;
  std::deque<std::string> texts;  // the first stays until it is written
  std::size_t bytes = 0;
  bool closing = false;

  bool push(std::string text, std::size_t bytes_max) {
    const std::lock_guard lock(mutex);
    if (bytes > bytes_max) return false;
    bytes += text.size();
    texts.push_back(std::move(text));
    changed.notify_all();
    return true;
  }

  void run(Stream stream) {
    std::unique_lock lock(mutex);
    while (true) {
      changed.wait(lock, [&] { return closing || !texts.empty(); });
      if (texts.empty()) return;
      const std::string text = std::move(texts.front());
      lock.unlock();
      std::ignore = write_to(stream, text);  // with nobody to tell, the peer's work goes on
      lock.lock();
      bytes -= text.size();
      texts.pop_front();
      if (texts.empty()) changed.notify_all();
    }
  }
};

BackgroundOutput::BackgroundOutput(Stream stream) : shared_(std::make_shared<Shared>()) {
  std::thread([shared = shared_, stream] { shared->run(stream); }).detach();
}

BackgroundOutput::~BackgroundOutput() {
  drain();
  const std::lock_guard lock(shared_->mutex);
  shared_->closing = true;
  shared_->changed.notify_all();
}

bool BackgroundOutput::drain() {
  std::unique_lock lock(shared_->mutex);
  return shared_->changed.wait_for(lock, kDrainTimeMax, [&] { return shared_->texts.empty(); });
}

void BackgroundOutput::write(std::string text) { shared_->push(std::move(text), kWaitingBytesMax); }

bool BackgroundOutput::offer(std::string text) { return shared_->push(std::move(text), kOfferedBytesMax); }

}  // namespace kestrel::host
