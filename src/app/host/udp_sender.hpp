// Sends datagrams in batches. A run of equal ones to one address passes through the kernel as one (UDP GSO).
#pragma once

#include <atomic>
#include <set>

#include "app/host/control_message.hpp"
#include "app/host/detours.hpp"
#include "net/link/burst.hpp"

namespace kestrel::host {

class UdpSender {
 public:
  UdpSender(const UdpSocket& socket, Warn warn);

  // Copies the datagram, which leaves by the next flush. One that the system refuses is lost, like any other.
  void send(const link::Address& to, ByteView datagram, const link::Local& from);
  // The same, but makes them in the send buffer.
  void send(const link::Address& to, const link::Burst& datagrams, const link::Local& from);
  void flush(Time now);

  // The system's reason for the latest refusal since the last call, if there was one. Any thread may ask.
  std::optional<std::string> take_refusal();

 private:
  static constexpr std::size_t kUnsegmentedMax = 1024;

  // Datagrams that lie one after another in `bytes_`. Only the last may be shorter than `segment_bytes`.
  struct Run {
    link::Address to;
    link::Local from;
    std::size_t offset = 0, bytes = 0, segment_bytes = 0;
  };
  // What a message's header points at.
  struct Envelope {
    SocketAddress to;
    iovec vector{};
    ControlBuffer control{};
  };

  [[nodiscard]] bool can_extend(const Run& run, const link::Address& to, const link::Local& from,
                                std::size_t bytes) const;
  // Counts so many datagrams as waiting, and gives the room for them.
  ByteSpan place(const link::Address& to, const link::Local& from, std::size_t count, std::size_t bytes);
  void send_runs();
  msghdr address(const Run& run, Envelope& envelope);
  bool send_now(const Run& run);
  bool send_one_by_one(const Run& run);
  void recover(Run run, int code);

  const UdpSocket& socket_;
  Detours detours_;
  Warn warn_;
  // A refusal belongs to a route: its driver or its tunnel.
  std::set<link::Address> unsegmented_;
  std::atomic<int> refusal_ = 0;
  Bytes bytes_;
  std::size_t used_ = 0;  // of those
  std::vector<Run> runs_;
  std::vector<Envelope> envelopes_;
  std::vector<mmsghdr> messages_;
};

}  // namespace kestrel::host
