// The way between a peer and the world: its socket, a spare one at times, those of its casts, and the impaired link in
// front of them if there is one.
#pragma once

#include "app/host/groups.hpp"
#include "app/host/load.hpp"
#include "app/host/postdates.hpp"
#include "app/host/send_threads.hpp"
#include "app/host/udp_receiver.hpp"
#include "app/host/udp_sender.hpp"

namespace kestrel::host {

class Network {
 public:
  // The spare port is opened by the first datagram that is sent from it, and closed once it has heard nothing for this
  // long. So a spare that does not work is soon followed by another.
  static constexpr Duration kSpareSilenceMax = 30s;

  Network(UdpSocket socket, const Impairment& impairment, std::uint64_t seed, Warn warn);

  // Delivers what has arrived, but stops soon after `datagrams_max`. Returns the count read from the sockets.
  std::size_t receive(std::size_t datagrams_max, const Deliver& deliver);
  // Unless it is kNever, that call left datagrams which the impaired link may finish carrying after this time. Flush
  // says when to come back for them, so there is no need to watch the sockets.
  [[nodiscard]] Time unread_from() const { return unread_from_; }
  // Delivers what the impaired link has finished carrying inwards.
  void release(Time now, const Deliver& deliver);
  // `now` must not go back.
  void send(Time now, const link::Address& to, ByteView datagram, const link::Local& from = {});
  void send(Time now, const link::Address& to, link::Burst datagrams, const link::Local& from = {});
  // Sends all that is ready, and returns when to call release and flush again. Arrivals may wait for `next_beat`.
  Time flush(Time now, Time next_beat = kLongAgo);

  [[nodiscard]] const UdpSocket& socket() const { return own_.socket; }
  // Of the thread that calls it.
  Load& load() { return load_; }
  // It has none until it is given them. Datagrams to a multicast address go there.
  std::optional<Groups>& groups() { return groups_; }
  [[nodiscard]] const std::optional<Groups>& groups() const { return groups_; }
  // Negative if there is none. It may change in send and flush.
  [[nodiscard]] int spare_fd() const { return spare_ ? spare_->socket.fd.get() : -1; }
  // As in UdpSocket.
  [[nodiscard]] std::uint64_t drops() const { return own_.socket.drops() + (groups_ ? groups_->drops() : 0); }
  std::optional<std::string> take_refusal() { return own_.sender.take_refusal(); }

 private:
  struct Port {
    Port(UdpSocket opened, bool is_spare, Warn warn)
        : socket(std::move(opened)), receiver(socket, is_spare), sender(socket, std::move(warn)) {}

    UdpSocket socket;
    UdpReceiver receiver;
    UdpSender sender;
  };
  struct Lines {
    DelayLine up, down;
  };

  void transmit(Time now, const link::Address& to, ByteView datagram, const link::Local& from);
  void transmit(Time now, const link::Address& to, link::Burst datagrams, const link::Local& from);
  void multicast(Time now, const link::Address& to, ByteView datagram);

  Warn warn_;
  Port own_;
  SendThreads threads_;
  Load load_;
  Time burst_at_ = kLongAgo;
  std::optional<Port> spare_;
  Time spare_closes_at_ = kNever;
  std::optional<Groups> groups_;
  std::vector<UdpReceiver*> receivers_;
  Bytes made_;  // a burst that cannot be written straight into a sender
  std::optional<Lines> lines_;
  std::optional<Postdates> postdates_;
  netem::ExactTime unread_byte_time_{};  // for each of a socket's buffer
  Time unread_from_ = kNever;
};

}  // namespace kestrel::host
