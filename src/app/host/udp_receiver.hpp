// Reads datagrams in batches, each with the time at which the kernel received it.
#pragma once

#include <memory>
#include <utility>

#include "app/host/udp_socket.hpp"

namespace kestrel::host {

class UdpReceiver {
 public:
  UdpReceiver(const UdpSocket& socket, bool is_spare);
  ~UdpReceiver();

  // Delivers what waits at all of them, in order of time. Each stops soon after `datagrams_max`. All stop where `wants`
  // declines, and the rest waits for the next call, though the sockets may no longer show it. Returns the count.
  static std::size_t receive(std::span<UdpReceiver* const> all, std::size_t datagrams_max, const Deliver& deliver,
                             const std::function<bool(const UdpSocket&, Time arrived_at)>& wants = {});
  // Times never go back.
  std::size_t receive(std::size_t datagrams_max, const Deliver& deliver) {
    return receive(std::array{this}, datagrams_max, deliver);
  }
  // Whether anything has come since the last call.
  bool take_heard() { return std::exchange(heard_, false); }

 private:
  struct Batch;
  // When its next message arrived, or kNever.
  Time peek(std::size_t datagrams_max, Time began_at);
  void read_batch();
  std::size_t deliver_next(const Deliver& deliver);

  const UdpSocket& socket_;
  bool is_spare_;
  std::unique_ptr<Batch> batch_;
  std::size_t slots_, filled_ = 0, next_ = 0;  // of the batch
  std::size_t delivered_ = 0;                  // in this call
  bool dry_ = false, heard_ = false;
  Time latest_ = kLongAgo;
};

}  // namespace kestrel::host
