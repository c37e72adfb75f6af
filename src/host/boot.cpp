#include "host/boot.hpp"

#include <fstream>

#include "host/system.hpp"

namespace kestrel::host {

std::string boot_id() { return read_input("/proc/sys/kernel/random/boot_id", 64).value_or(""); }

std::int64_t boot_date_s() {
  std::ifstream figures("/proc/stat");
  for (std::string word; figures >> word && word != "btime";) {
  }
  std::int64_t date_s = 0;
  figures >> date_s;
  return date_s;
}

}  // namespace kestrel::host
