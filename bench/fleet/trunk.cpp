#include "trunk.hpp"

#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <netinet/in.h>
#include <netinet/ip.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <cstring>
#include <thread>

namespace {

constexpr unsigned kSegmentsUdp = 0x60;  // TUN_F_USO4 and TUN_F_USO6, which older headers lack
constexpr int kBufferBytes = 32 << 20;

// As the device gives and takes it. The prefix says how to cut the packet into datagrams.
struct [[gnu::packed]] Frame {
  std::array<char, 10> prefix;
  iphdr ip;
  std::array<char, 1 << 16> rest;
};

int make_device(const std::string& name) {
  ifreq request{};
  name.copy(std::data(request.ifr_name), IFNAMSIZ - 1);
  request.ifr_flags = IFF_TUN | IFF_NO_PI | IFF_VNET_HDR;
  const int fd = ::open("/dev/net/tun", O_RDWR);
  return ::ioctl(fd, TUNSETIFF, &request) == 0 && ::ioctl(fd, TUNSETOFFLOAD, TUN_F_CSUM | kSegmentsUdp) == 0 ? fd : -1;
}

int listen_on(const std::string& device, const sockaddr_in& address) {
  const int fd = ::socket(AF_INET, SOCK_DGRAM, 0);
  for (const int buffer : {SO_RCVBUFFORCE, SO_SNDBUFFORCE})
    ::setsockopt(fd, SOL_SOCKET, buffer, &kBufferBytes, sizeof kBufferBytes);
  const bool is_bound = ::setsockopt(fd, SOL_SOCKET, SO_BINDTODEVICE, device.data(), device.size()) == 0 &&
                        ::bind(fd, reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0;
  return is_bound ? fd : -1;
}

}  // namespace

// A frame that is refused is lost, as on any network.
void run_trunk(const std::string& name, const std::string& device, std::uint16_t port) {
  sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(port)};
  const int outside = listen_on(device, address), inside = outside < 0 ? -1 : make_device(name);
  if (inside < 0) return std::perror("thin-disk: cannot make the trunk");
  std::thread([=] {
    static Frame frame;
    for (ssize_t bytes = 0; (bytes = ::read(outside, &frame, sizeof frame)) >= 0;)
      std::ignore = ::write(inside, &frame, bytes);
  }).detach();
  static Frame frame;
  for (ssize_t bytes = 0; (bytes = ::read(inside, &frame, sizeof frame)) >= 0;) {
    address.sin_addr.s_addr = frame.ip.daddr;
    if (frame.ip.version == IPVERSION)
      ::sendto(outside, &frame, bytes, 0, reinterpret_cast<const sockaddr*>(&address), sizeof address);
  }
}
