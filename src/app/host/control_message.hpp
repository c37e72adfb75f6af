// The ancillary data of sendmsg and recvmsg.
#pragma once

#include <sys/socket.h>

#include <array>
#include <cstring>

namespace kestrel::host {

// Room for an address, a time and a segment size.
struct alignas(cmsghdr) ControlBuffer {
  std::array<unsigned char, 128> bytes;
};

// `message.msg_control` must point at a ControlBuffer.
template <class T>
void append_control(msghdr& message, int level, int type, const T& value) {
  auto* header = reinterpret_cast<cmsghdr*>(static_cast<char*>(message.msg_control) + message.msg_controllen);
  std::memset(header, 0, CMSG_SPACE(sizeof value));
  header->cmsg_len = CMSG_LEN(sizeof value);
  header->cmsg_level = level;
  header->cmsg_type = type;
  std::memcpy(CMSG_DATA(header), &value, sizeof value);
  message.msg_controllen += CMSG_SPACE(sizeof value);
}

// Fills `value` and returns true, if `header` has this level and type.
template <class T>
bool read_control(const cmsghdr& header, int level, int type, T& value) {
  if (header.cmsg_level != level || header.cmsg_type != type || header.cmsg_len < CMSG_LEN(sizeof value)) return false;
  std::memcpy(&value, CMSG_DATA(&header), sizeof value);
  return true;
}

}  // namespace kestrel::host
