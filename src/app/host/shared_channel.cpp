#include "app/host/shared_channel.hpp"

#include <fcntl.h>
#include <sys/mman.h>

#include "app/host/fd.hpp"

namespace kestrel::host {

Result<SharedChannel> SharedChannel::open(const std::string& path, double bits_per_second, Duration depth) {
  static_assert(Nanoseconds::is_always_lock_free, "so that a process which is killed blocks no other");
  if (bits_per_second <= 0) return failure(Error::Kind::bad_input, "a shared channel needs a rate");
  const Fd file(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC | O_NOFOLLOW, 0600));
  const off_t size = file ? ::lseek(file.get(), 0, SEEK_END) : -1;
  if (size > off_t{sizeof(Nanoseconds)}) return failure(Error::Kind::bad_input, "{} is not a channel's file", path);
  if (size < 0 || ::ftruncate(file.get(), sizeof(Nanoseconds)) < 0) return system_failure("open", path);
  void* memory = ::mmap(nullptr, sizeof(Nanoseconds), PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (memory == MAP_FAILED) return system_failure("map", path);
  SharedChannel channel;
  channel.busy_until_.reset(static_cast<Nanoseconds*>(memory), [](void* at) { ::munmap(at, sizeof(Nanoseconds)); });
  channel.bits_per_second_ = bits_per_second;
  channel.depth_ = depth;
  return channel;
}

std::optional<Time> SharedChannel::pass(Time now, std::uint32_t bytes) {
  using std::chrono::nanoseconds;
  const std::int64_t now_ns = nanoseconds(now.time_since_epoch()).count();
  const auto airtime_ns = static_cast<std::int64_t>(8e9 * bytes / bits_per_second_);
  for (std::int64_t busy = busy_until_->load();;) {
    if (nanoseconds(busy - now_ns) > depth_) return std::nullopt;
    const std::int64_t out = std::max(busy, now_ns) + airtime_ns;
    if (busy_until_->compare_exchange_weak(busy, out)) return Time(std::chrono::ceil<Duration>(nanoseconds(out)));
  }
}

}  // namespace kestrel::host
