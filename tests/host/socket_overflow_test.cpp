#include <gtest/gtest.h>

#include "host/clock.hpp"
#include "host/network.hpp"

namespace kestrel::host {
namespace {

TEST(UdpSocket, CountsWhatItsFullBufferDrops) {
  const link::Address loopback = literal_address({"127.0.0.1", 0}).value();
  const UdpSocket unread = UdpSocket::open(loopback).value();
  ASSERT_TRUE(set_option(unread.fd, SOL_SOCKET, SO_RCVBUF, 4096));
  EXPECT_EQ(unread.overflows(), 0);

  Network sender(UdpSocket::open(loopback).value(), {}, 1, [](const std::string&) {});
  for (int i = 0; i < 100; ++i) {
    sender.send(now(), unread.address, Bytes(1000));
    sender.flush(now());
  }
  EXPECT_GT(unread.overflows(), 50);
  EXPECT_LT(unread.overflows(), 100);
}

}  // namespace
}  // namespace kestrel::host
