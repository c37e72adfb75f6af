#include "host/machine_mark.hpp"

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <filesystem>
#include <set>

#include "census/status.hpp"
#include "crypto/hash.hpp"
#include "host/boot.hpp"
#include "host/fd.hpp"
#include "host/mounts.hpp"
#include "host/patience.hpp"
#include "host/socket_address.hpp"
#include "host/system.hpp"

namespace kestrel::host {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kAttributeBytesMax = 4096;
constexpr Duration kFolderPatience = 3s;

struct NetworkCard {
  enum class Kind : std::uint8_t { built_in, other_hardware, software, bridge };  // the best first

  Kind kind = Kind::bridge;
  std::string address;

  auto operator<=>(const NetworkCard&) const = default;
};

// Plugged-in cards and made-up addresses come and go, and software may have one address on all clones. So they serve
// only where there is nothing better.
NetworkCard network_card() {
  std::set<NetworkCard> cards;
  std::error_code error;
  for (fs::directory_iterator card("/sys/class/net", error); card != fs::end(card); card.increment(error)) {
    const auto read = [&](const char* name) {
      return read_input(card->path() / name, kAttributeBytesMax).value_or("");
    };
    const std::string device = fs::canonical(card->path() / "device", error);
    const bool built_in =
        !device.empty() && device.find("/usb") == std::string::npos && read("addr_assign_type") == "0\n";
    using Kind = NetworkCard::Kind;
    Kind kind = built_in ? Kind::built_in : Kind::other_hardware;
    if (device.empty()) kind = fs::exists(card->path() / "bridge", error) ? Kind::bridge : Kind::software;
    // Loopback and tunnels have an address of zeros, or none.
    const std::string address = read("address");
    if (address.find_first_not_of("0:\n") != std::string::npos) cards.insert({kind, address});
  }
  return cards.empty() ? NetworkCard{} : *cards.begin();
}

std::string place_of(const std::string& out) {
  std::error_code error;
  const std::string path = fs::absolute(out, error).lexically_normal();
  const std::vector<Mount> mounts = parse_mounts(read_mount_table());
  const Mount* mount = holder_of(mounts, path);
  if (mount == nullptr) return "place " + path;
  // A container's device number passes to the next one, but its layers do not.
  return fmt::format("place {}\n{}\n{}", path, mount->type == "overlay" ? mount->options : mount->device, mount->root);
}

// An inode's number passes to the next folder, so it tells nothing without the time of birth.
std::string folder_at(const std::string& out) {
  struct statx found {};
  if (::statx(AT_FDCWD, out.c_str(), 0, STATX_INO | STATX_BTIME, &found) != 0) return "";
  if ((found.stx_mask & STATX_BTIME) == 0 || found.stx_btime.tv_sec == 0) return "";
  return fmt::format("folder {}:{} {} {}.{}", found.stx_dev_major, found.stx_dev_minor, found.stx_ino,
                     found.stx_btime.tv_sec, found.stx_btime.tv_nsec);
}

// Each network namespace has ports of its own, and may show the machine's cards all the same.
std::string port_at(const link::Address& listen) {
  const Fd socket(::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  std::uint64_t cookie = 0;
  socklen_t size = sizeof cookie;
  if (::getsockopt(socket.get(), SOL_SOCKET, SO_NETNS_COOKIE, &cookie, &size) != 0) return "";
  return listen.port != 0 && is_wildcard(listen) ? fmt::format("port {} {}", cookie, listen.port) : "";
}

}  // namespace

std::vector<std::uint64_t> machine_marks(const std::string& out, const link::Address& listen, ByteView key) {
  const NetworkCard card = network_card();
  const auto mark_of = [&](const std::string& fact) {
    Bytes facts = to_bytes(key);
    for (const std::string& each : {card.address, fact}) Writer(facts).sized(as_bytes(each));
    return Reader(crypto::sha256(facts)).fixed<std::uint64_t>() >> (64 - census::kMachineMarkBits);
  };
  std::vector<std::uint64_t> marks;
  for (const std::string& fact : {place_of(out), within(kFolderPatience, [out] { return folder_at(out); }).value_or(""),
                                  card.kind == NetworkCard::Kind::built_in ? port_at(listen) : ""}) {
    if (!fact.empty()) marks.push_back(mark_of(fact));
  }
  if (card.kind == NetworkCard::Kind::built_in) {
    const std::uint64_t boot = 1 + mark_of("boot " + boot_id()) % (UINT64_MAX >> census::kMachineMarkBits);
    marks.push_back(boot << census::kMachineMarkBits | mark_of("card"));
  }
  return marks;
}

}  // namespace kestrel::host
