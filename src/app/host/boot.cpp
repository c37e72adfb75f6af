#include "app/host/boot.hpp"

#include <sys/eventfd.h>
#include <sys/stat.h>

#include <algorithm>
#include <fstream>

#include "app/host/fd.hpp"
#include "app/host/system.hpp"

namespace kestrel::host {
namespace {

// What the clock read at the start. The kernel makes one inode for all event counters before it runs any program.
std::int64_t first_date_s() {
  constexpr std::int64_t kUnsetBeforeS = 3600;
  const Fd counter(::eventfd(0, EFD_CLOEXEC));
  struct stat made {};
  if (::fstat(counter.get(), &made) == 0 && made.st_ctime >= kUnsetBeforeS) return made.st_ctime;
  // On ARM it has not read the hardware's clock by then. The first program mounts /proc.
  return ::stat("/proc", &made) == 0 ? made.st_ctime : 0;
}

}  // namespace

std::string boot_id() { return read_input("/proc/sys/kernel/random/boot_id", 64).value_or(""); }

std::int64_t boot_date_s() {
  std::ifstream figures("/proc/stat");
  for (std::string word; figures >> word && word != "btime";) {
  }
  std::int64_t date_s = 0;
  figures >> date_s;
  return std::min(date_s, first_date_s());  // btime moves with each step of the clock
}

}  // namespace kestrel::host
