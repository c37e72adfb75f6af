// Reads datagrams in batches, each with the time at which the kernel received it.
#pragma once

#include <memory>

#include "app/host/udp_socket.hpp"

namespace kestrel::host {

class UdpReceiver {
 public:
  UdpReceiver(const UdpSocket& socket, bool is_spare);
  ~UdpReceiver();

  // Delivers what is waiting, but stops soon after `datagrams_max`. Returns the count. Times never go back.
  std::size_t receive(std::size_t datagrams_max, const Deliver& deliver);

 private:
  struct Batch;
  // `calendar` is the date at `now`, as the kernel's stamps count it.
  std::size_t unpack(std::size_t slot, Time now, Duration calendar, const Deliver& deliver);

  const UdpSocket& socket_;
  bool is_spare_;
  std::unique_ptr<Batch> batch_;
  Time latest_ = kLongAgo;
};

}  // namespace kestrel::host
