#include "app/host/output.hpp"

#include <fcntl.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <atomic>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "app/host/clock.hpp"
#include "app/host/fd.hpp"
#include "app/host/system.hpp"

namespace kestrel::host {
namespace {

constexpr std::size_t kOfferedBytesMax = 16 << 10;
constexpr std::size_t kWaitingBytesMax = 4 << 20;
constexpr Duration kDrainTimeMax = 2s;
constexpr Duration kRetryEvery = 200ms;

std::atomic<int> output_error = 0;  // NOLINT(cppcoreguidelines-avoid-non-const-global-variables): so is the stream

// Leaves in `text` what was not written. Returns an error number, or zero.
int write_from(int fd, std::string_view& text) {
  while (!text.empty()) {
    const ssize_t count = uninterrupted([&] { return ::write(fd, text.data(), text.size()); });
    if (count >= 0) {
      text.remove_prefix(static_cast<std::size_t>(count));
    } else if (errno == EAGAIN) {  // the parent process made the pipe non-blocking
      pollfd writable{.fd = fd, .events = POLLOUT};
      ::poll(&writable, 1, -1);
    } else {
      return errno;
    }
  }
  return 0;
}

// A reader that has gone has had all that it wanted.
void note_failure(int fd, int error) {
  if (int none = 0; fd == static_cast<int>(Stream::out) && error != EPIPE)
    output_error.compare_exchange_strong(none, error);
}

bool is_lack_of_room(int error) { return error == ENOSPC || error == EDQUOT; }

// A file's last block would take the start of a line, and the process may end before there is room for the rest.
int reserve(int fd, std::size_t bytes) {
  struct stat file {};
  if (::fstat(fd, &file) < 0 || !S_ISREG(file.st_mode) || file.st_blksize <= 0) return 0;
  const auto length = static_cast<off_t>(bytes);
  if (file.st_size % file.st_blksize + length <= file.st_blksize) return 0;
  if (::fallocate(fd, FALLOC_FL_KEEP_SIZE, file.st_size, length) == 0) return 0;
  if (is_lack_of_room(errno)) return errno;
  struct statvfs disk {};
  if (::fstatvfs(fd, &disk) < 0 || disk.f_blocks == 0) return 0;
  return (is_administrator() ? disk.f_bfree : disk.f_bavail) * disk.f_frsize < bytes ? ENOSPC : 0;
}

// Of a line that stays unfinished, where no room could be reserved. What another writer has put after it stays.
bool take_back(int fd, std::size_t bytes) {
  struct stat file {};
  if (bytes == 0 || ::fstat(fd, &file) < 0 || ::lseek(fd, 0, SEEK_CUR) != file.st_size) return false;
  const off_t whole = file.st_size - static_cast<off_t>(bytes);
  return ::ftruncate(fd, whole) == 0 && ::lseek(fd, whole, SEEK_SET) == whole;
}

// A process that was killed, or a power cut, may have left the start of an event at the end of the file. That is taken
// back. Returns whether the file still ends within a line.
bool drop_cut_event(int fd) {
  constexpr std::string_view kEventStart = R"({"event":)";
  constexpr off_t kEventBytesMax = 64 << 10;
  struct stat file {};
  if (::fstat(fd, &file) < 0 || !S_ISREG(file.st_mode)) return false;
  if ((::fcntl(fd, F_GETFL) & O_APPEND) == 0 && ::lseek(fd, 0, SEEK_CUR) != file.st_size) return false;
  const Fd readable(::open(fmt::format("/proc/self/fd/{}", fd).c_str(), O_RDONLY | O_CLOEXEC));
  std::string tail(static_cast<std::size_t>(std::min(file.st_size, kEventBytesMax)), '\0');
  if (::pread(readable.get(), tail.data(), tail.size(), file.st_size - std::ssize(tail)) != std::ssize(tail))
    return false;
  tail.erase(0, tail.rfind('\n') + 1);
  if (tail.empty()) return false;
  if (tail.ends_with('}') || !kEventStart.starts_with(tail.substr(0, kEventStart.size()))) return true;
  ::lseek(fd, file.st_size, SEEK_SET);
  return !take_back(fd, tail.size());
}

int unread_bytes(int fd) {
  int bytes = 0;
  ::ioctl(fd, FIONREAD, &bytes);
  return bytes;
}

}  // namespace

Status write_to(Stream stream, std::string_view text) {
  const int error = write_from(static_cast<int>(stream), text);
  if (error == 0) return {};
  note_failure(static_cast<int>(stream), error);
  return system_failure("write to", stream == Stream::out ? "standard output" : "standard error", error);
}

Status output_status() {
  if (output_error == 0) return {};
  return system_failure("write to", "standard output", output_error);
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
  int fd = -1;
  bool closing = false;
  bool no_room = false;  // for the first text
  bool lost = false;     // a text could not be written, and never will be

  std::size_t dropped = 0;  // texts after the first, of which the reader has yet to be told

  void push(std::string text) {
    bytes += text.size();
    texts.push_back(std::move(text));
    changed.notify_all();
  }

  // A log's last lines say how things ended.
  void drop_older_half() {
    auto end = texts.begin() + 1;
    for (; end != texts.end() && bytes > kWaitingBytesMax / 2; ++end, ++dropped) bytes -= end->size();
    texts.erase(texts.begin() + 1, end);
  }

  void run() {
    std::unique_lock lock(mutex);
    while (true) {
      changed.wait(lock, [&] { return closing || !texts.empty(); });
      if (texts.empty()) return;
      const std::string text = std::move(texts.front());
      for (std::string_view rest = text;;) {
        lock.unlock();
        int error = reserve(fd, rest.size());
        if (error == 0) error = write_from(fd, rest);
        lock.lock();
        no_room = is_lack_of_room(error);
        lost |= error != 0 && !no_room;
        if (!no_room) note_failure(fd, error);
        if (!no_room) break;
        if (!changed.wait_for(lock, kRetryEvery, [&] { return closing; })) continue;
        const std::string_view written(text.data(), text.size() - rest.size());
        take_back(fd, written.size() - (written.rfind('\n') + 1));
        note_failure(fd, error);
        no_room = false;
        return changed.notify_all();
      }
      bytes -= text.size();
      texts.pop_front();
      if (dropped > 0) {
        texts.push_front(fmt::format("warning: {} lines are missing here, since the log was read too slowly\n",
                                     std::exchange(dropped, 0)));
        bytes += texts.front().size();
      }
      if (texts.empty()) changed.notify_all();
    }
  }
};

BackgroundOutput::BackgroundOutput(Stream stream) : shared_(std::make_shared<Shared>()) {
  shared_->fd = static_cast<int>(stream);
  if (stream == Stream::out && drop_cut_event(shared_->fd)) write("\n");
  std::thread([shared = shared_] { shared->run(); }).detach();
}

BackgroundOutput::~BackgroundOutput() {
  drain();
  std::unique_lock lock(shared_->mutex);
  shared_->closing = true;
  shared_->changed.notify_all();
  shared_->changed.wait_for(lock, kDrainTimeMax, [&] { return !shared_->no_room; });
}

bool BackgroundOutput::drain() {
  std::unique_lock lock(shared_->mutex);
  return shared_->changed.wait_for(lock, kDrainTimeMax, [&] { return shared_->texts.empty(); }) && !shared_->lost;
}

// A pipe takes more only when a whole page has been read, so what it holds is watched too.
bool BackgroundOutput::drain_while_read(const std::function<Duration()>& patience) {
  std::unique_lock lock(shared_->mutex);
  std::pair<std::size_t, int> backlog;
  for (Time read_at = now(); !shared_->changed.wait_for(lock, kRetryEvery, [&] { return shared_->texts.empty(); });) {
    const std::pair latest(shared_->bytes, unread_bytes(shared_->fd));
    if (std::exchange(backlog, latest) != latest) read_at = now();
    if (shared_->no_room || now() - read_at > patience()) return false;
  }
  return !shared_->lost;
}

void BackgroundOutput::write(std::string text) {
  const std::lock_guard lock(shared_->mutex);
  if (shared_->bytes > kWaitingBytesMax && shared_->fd == static_cast<int>(Stream::out)) {
    shared_->lost = true;
    return;
  }
  if (shared_->bytes > kWaitingBytesMax) shared_->drop_older_half();
  shared_->push(std::move(text));
}

bool BackgroundOutput::offer(std::string text) {
  const std::lock_guard lock(shared_->mutex);
  if (shared_->bytes > kOfferedBytesMax) return false;
  shared_->push(std::move(text));
  return true;
}

}  // namespace kestrel::host
