#include "host/machine_mark.hpp"

#include <filesystem>
#include <set>

#include "crypto/hash.hpp"
#include "host/mounts.hpp"
#include "host/system.hpp"

namespace kestrel::host {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kAttributeBytesMax = 4096;

// Plugged-in cards and made-up addresses come and go, so they serve only where there is nothing else.
std::string network_address() {
  std::set<std::pair<bool, std::string>> addresses;
  std::error_code error;
  for (fs::directory_iterator card("/sys/class/net", error); card != fs::end(card); card.increment(error)) {
    const auto read = [&](const char* name) {
      return read_input(card->path() / name, kAttributeBytesMax).value_or("");
    };
    const std::string device = fs::canonical(card->path() / "device", error);
    const bool built_in =
        !device.empty() && device.find("/usb") == std::string::npos && read("addr_assign_type") == "0\n";
    // Loopback and tunnels have an address of zeros, or none.
    const std::string address = read("address");
    if (address.find_first_not_of("0:\n") != std::string::npos) addresses.emplace(!built_in, address);
  }
  return addresses.empty() ? "" : addresses.begin()->second;
}

}  // namespace

std::uint64_t machine_mark(const std::string& out, ByteView key) {
  std::error_code error;
  const std::string path = fs::absolute(out, error).lexically_normal();
  const std::vector<Mount> mounts = parse_mounts(read_mount_table());
  Bytes facts = to_bytes(key);
  Writer writer(facts);
  for (const std::string& fact : {network_address(), path}) writer.sized(as_bytes(fact));
  if (const Mount* mount = holder_of(mounts, path)) {
    // A container's device number passes to the next one, but its layers do not.
    const std::string disk = mount->type == "overlay" ? mount->options : mount->device;
    for (const std::string& fact : {disk, mount->root}) writer.sized(as_bytes(fact));
  }
  return Reader(crypto::sha256(facts)).fixed<std::uint64_t>();
}

}  // namespace kestrel::host
