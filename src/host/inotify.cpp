#include "host/inotify.hpp"

#include <fcntl.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/inotify.h>
#include <unistd.h>

#include <cstring>
#include <utility>

#include "base/time.hpp"
#include "disk/files.hpp"
#include "host/mounts.hpp"
#include "store/paths.hpp"

namespace kestrel::host {
namespace {

constexpr std::uint32_t kMoves = IN_MOVE_SELF | IN_DELETE_SELF;
constexpr std::uint32_t kChanges = IN_MODIFY | IN_ATTRIB | IN_CLOSE_WRITE | IN_CREATE | IN_DELETE | IN_MOVE;
constexpr std::size_t kNamesMax = 1 << 16;   // in one Watch's news
constexpr Duration kRestAfterEvents = 20ms;  // so that a busy tree wakes the thread seldom

std::set<std::string> list_mounts() {
  std::set<std::string> mounts;
  for (const Mount& mount : parse_mounts(read_mount_table()))
    mounts.insert(mount.point + '\0' + mount.device + mount.root);
  return mounts;
}

}  // namespace

class Inotify::TreeWatch final : public disk::Watch {
 public:
  TreeWatch(Inotify& owner, std::string top, std::function<void()> on_news)
      : owner_(owner), top_(std::move(top)), on_news_(std::move(on_news)) {
    const std::scoped_lock lock(owner_.mutex_);
    owner_.watches_.insert(this);
  }
  TreeWatch(const TreeWatch&) = delete;
  TreeWatch& operator=(const TreeWatch&) = delete;
  ~TreeWatch() override {
    const std::scoped_lock lock(owner_.mutex_);
    owner_.watches_.erase(this);
    for (const int number : numbers_) {
      const auto listeners = owner_.listeners_.find(number);
      if (listeners == owner_.listeners_.end()) continue;
      std::erase_if(listeners->second, [&](const Listener& listener) { return listener.watch == this; });
      if (!listeners->second.empty()) continue;
      ::inotify_rm_watch(owner_.events_.get(), number);
      owner_.listeners_.erase(listeners);
    }
  }

  Status add(const std::string& path, std::uint32_t tag, const std::string& prefix) override {
    return listen(path, {this, tag, prefix, false});
  }
  Status listen(const std::string& path, Listener listener) {
    // The slow part, which finds the inode, must not hold up other bundles.
    const Fd found(::open(path.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC));
    if (!found) return system_failure("watch", path);
    const std::uint32_t mask = IN_MASK_ADD | kMoves | (listener.above ? 0 : kChanges | IN_OPEN);
    const std::scoped_lock lock(owner_.mutex_);
    const int number =
        ::inotify_add_watch(owner_.events_.get(), fmt::format("/proc/self/fd/{}", found.get()).c_str(), mask);
    if (number < 0) return system_failure("watch", path);
    owner_.listeners_[number].push_back(std::move(listener));
    numbers_.push_back(number);
    return {};
  }

  News take() override {
    const std::scoped_lock lock(owner_.mutex_);
    told_ = true;  // of what this call itself finds
    owner_.drain();
    told_ = false;
    return std::exchange(news_, {});
  }
  [[nodiscard]] std::size_t count() const override {
    const std::scoped_lock lock(owner_.mutex_);
    return owner_.watches_.size();
  }

  // These require the owner's mutex.
  void hear(std::uint32_t tag, std::string_view name, bool changed) {
    if (news_.names.size() == kNamesMax) return fail();
    news_.names[{tag, std::string(name)}] |= changed;
    tell();
  }
  void fail() {
    news_.broken = true;
    tell();
  }
  [[nodiscard]] const std::string& top() const { return top_; }

 private:
  void tell() {
    if (!std::exchange(told_, true)) on_news_();
  }

  Inotify& owner_;
  std::string top_;
  std::function<void()> on_news_;
  std::vector<int> numbers_;
  News news_;
  bool told_ = false;
};

Result<std::unique_ptr<Inotify>> Inotify::open() {
  Fd events(::inotify_init1(IN_NONBLOCK | IN_CLOEXEC)), stop(events ? ::eventfd(0, EFD_CLOEXEC) : -1);
  if (!stop) return system_failure("watch", "files", errno == EMFILE ? ENOSPC : errno);
  return std::make_unique<Inotify>(std::move(events), std::move(stop));
}

Inotify::Inotify(Fd events, Fd stop)
    : events_(std::move(events)),
      stop_(std::move(stop)),
      mount_table_(::open("/proc/self/mountinfo", O_RDONLY | O_CLOEXEC)),
      mounts_(list_mounts()),
      thread_([this] { run(); }) {}

Inotify::~Inotify() {
  ::eventfd_write(stop_.get(), 1);
  thread_.join();
}

Result<std::unique_ptr<disk::Watch>> Inotify::watch(const std::string& top, std::function<void()> on_news) {
  auto watch = std::make_unique<TreeWatch>(*this, top, std::move(on_news));
  for (std::string folder = disk::parent_of(top); folder != "/" && folder != "."; folder = disk::parent_of(folder)) {
    const Status added = watch->listen(folder, {watch.get(), 0, "", true});
    // This user may pass through folders that it cannot read.
    if (!added && added.error().kind != Error::Kind::denied) return tl::unexpected(added.error());
  }
  return watch;
}

void Inotify::run() {
  ::pthread_setname_np(::pthread_self(), "kestrel-notify");
  std::array waits{pollfd{stop_.get(), POLLIN, 0}, pollfd{events_.get(), POLLIN, 0},
                   pollfd{mount_table_.get(), POLLPRI, 0}};
  const auto& [stop, events, mounts] = waits;
  while (stop.revents == 0) {
    if (::poll(waits.data(), waits.size(), -1) <= 0) continue;
    std::unique_lock lock(mutex_);
    if (events.revents != 0) drain();
    if (mounts.revents != 0) compare_mounts();
    lock.unlock();
    if (stop.revents == 0) std::this_thread::sleep_for(kRestAfterEvents);
  }
}

void Inotify::drain() {
  std::array<char, 16 << 10> buffer;  // NOLINT(cppcoreguidelines-pro-type-member-init): read fills it
  for (ssize_t size = 0; (size = ::read(events_.get(), buffer.data(), buffer.size())) > 0;) {
    inotify_event event{};
    for (std::size_t at = 0; at < static_cast<std::size_t>(size); at += sizeof event + event.len) {
      std::memcpy(&event, &buffer[at], sizeof event);
      if ((event.mask & IN_Q_OVERFLOW) != 0) std::ranges::for_each(watches_, &TreeWatch::fail);
      const auto listeners = listeners_.find(event.wd);
      if (listeners == listeners_.end() || event.mask == (IN_OPEN | IN_ISDIR)) continue;
      const std::string_view name = event.len > 0 ? &buffer[at + sizeof event] : "";
      for (const auto& [watch, tag, prefix, above] : listeners->second) {
        if ((event.mask & (kMoves | IN_UNMOUNT | IN_IGNORED)) != 0) {
          watch->fail();
        } else if (!above && name.starts_with(prefix)) {
          watch->hear(tag, name, (event.mask & kChanges) != 0);
        }
      }
      if ((event.mask & IN_IGNORED) != 0) listeners_.erase(listeners);
    }
  }
}

void Inotify::compare_mounts() {
  std::set<std::string> mounts = list_mounts();
  std::vector<std::string> changed;
  std::ranges::set_symmetric_difference(mounts, mounts_, std::back_inserter(changed));
  mounts_ = std::move(mounts);
  for (const std::string& mount : changed) {
    const std::string point = mount.substr(0, mount.find('\0'));
    for (TreeWatch* watch : watches_) {
      if (store::paths::within(watch->top(), point) || store::paths::within(point, watch->top())) watch->fail();
    }
  }
}

}  // namespace kestrel::host
