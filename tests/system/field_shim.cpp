// Preloaded into a peer to give it a worse machine than the test's. The environment chooses how:
// SHIM_SMALL_BUFFERS caps socket buffers as a stock kernel does for a user, and SHIM_WILD_DATE makes the date jump
// by ten years, forwards and back, every second. SHIM_DIE_IN_SYNC and SHIM_SLOW_SYNC name a file. While it exists, a
// sync of a file system kills the process before it has kept anything, or waits.
// SHIM_BAD_MEMORY flips a bit in one of every 2,000 data packets, before it is sealed. SHIM_DATE_AHEAD adds ten years.
// SHIM_OVPN names an interface, which then describes itself as OpenVPN's kernel driver does.
#include <dlfcn.h>
#include <linux/ethtool.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <net/if_arp.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cerrno>
#include <csignal>
#include <cstdlib>
#include <cstring>
#include <ctime>

namespace {

const pid_t kPeer = ::getpid();  // a child of it may make the sync

template <class Function>
Function* real(const char* name) {
  return reinterpret_cast<Function*>(::dlsym(RTLD_NEXT, name));
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): the C library's names are reserved ones
extern "C" int setsockopt(int fd, int level, int name, const void* value, socklen_t size) noexcept {
  static const int stock_limit = 212'992;
  if (level == SOL_SOCKET && std::getenv("SHIM_SMALL_BUFFERS") != nullptr) {
    if (name == SO_RCVBUFFORCE || name == SO_SNDBUFFORCE) return errno = EPERM, -1;
    if (name == SO_RCVBUF || name == SO_SNDBUF) value = &stock_limit;
  }
  return real<decltype(setsockopt)>("setsockopt")(fd, level, name, value, size);
}

extern "C" int clock_gettime(clockid_t clock, timespec* time) noexcept {
  constexpr time_t kTenYears = 315'360'000;
  static auto* const next = real<decltype(clock_gettime)>("clock_gettime");
  const int result = next(clock, time);
  if (clock == CLOCK_REALTIME && std::getenv("SHIM_WILD_DATE") != nullptr)
    time->tv_sec += (time->tv_sec % 3 - 1) * kTenYears;
  if (clock == CLOCK_REALTIME && std::getenv("SHIM_DATE_AHEAD") != nullptr) time->tv_sec += kTenYears;
  return result;
}

extern "C" int ioctl(int fd, unsigned long request, ifreq* about) {
  static auto* const next = real<decltype(ioctl)>("ioctl");
  const int result = next(fd, request, about);
  const char* const name = std::getenv("SHIM_OVPN");
  if (name == nullptr || (request != SIOCGIFHWADDR && request != SIOCETHTOOL)) return result;
  if (std::strcmp(std::data(about->ifr_name), name) != 0) return result;
  const ethtool_drvinfo driver{.driver = "ovpn", .bus_info = "ovpn"};
  if (request == SIOCGIFHWADDR) about->ifr_hwaddr.sa_family = ARPHRD_NONE;
  if (request == SIOCETHTOOL) std::memcpy(about->ifr_data, &driver, sizeof driver);
  return result;
}

extern "C" int syncfs(int fd) noexcept {
  const auto exists = [](const char* variable) {
    const char* const path = std::getenv(variable);
    return path != nullptr && ::access(path, F_OK) == 0;
  };
  if (exists("SHIM_DIE_IN_SYNC")) {
    for (const pid_t process : {kPeer, ::getpid()}) ::kill(process, SIGKILL);
  }
  while (exists("SHIM_SLOW_SYNC")) ::usleep(20'000);
  return real<decltype(syncfs)>("syncfs")(fd);
}

extern "C" unsigned gcry_cipher_encrypt(void* handle, void* out, std::size_t room, const void* in, std::size_t size) {
  static auto* const next = real<decltype(gcry_cipher_encrypt)>("gcry_cipher_encrypt");
  static const bool flips = std::getenv("SHIM_BAD_MEMORY") != nullptr;
  static std::atomic<int> packets = 0;
  if (!flips || size <= 1376 || size > 1500 || ++packets % 2000 != 0) return next(handle, out, room, in, size);
  std::array<unsigned char, 1500> copy{};
  std::memcpy(copy.data(), in, size);
  copy.at(size - 9) ^= 4;
  return next(handle, out, room, copy.data(), size);
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
