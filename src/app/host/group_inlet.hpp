// Hears one multicast group, on several interfaces.
//
// A join can be lost on the air, and a switch forgets one that nobody asks it to renew. Neither shows here, except as
// silence. So a group that is silent is joined anew, at growing gaps.
#pragma once

#include <map>

#include "app/host/interfaces.hpp"
#include "app/host/udp_receiver.hpp"

namespace kestrel::host {

class GroupInlet {
 public:
  // The first is shorter than the silence after which members give a cast up, and longer than a cast's own pauses.
  static constexpr Duration kPauseMax = 400ms, kFirstSilenceMax = 2s, kSilenceMax = 2min;

  // The socket is bound to the group.
  explicit GroupInlet(UdpSocket socket) : socket_(std::move(socket)), receiver_(socket_, false) {}

  // Joins on those that are new, and leaves all others. Fails if the system has refused every one.
  Status join_on(std::span<const Interface> interfaces);
  UdpReceiver& receiver() { return receiver_; }
  // Returns when to call again.
  Time poll(Time now);

  [[nodiscard]] const UdpSocket& socket() const { return socket_; }
  // Whether nothing has come since it was last joined.
  [[nodiscard]] bool silent() const { return patience_ != kPauseMax; }

 private:
  UdpSocket socket_;
  UdpReceiver receiver_;
  // By interface. Each has a socket that is never read, since Linux allows a socket only 20 memberships. The bound one
  // hears its group wherever the machine has joined that (IP_MULTICAST_ALL in ip(7)).
  std::map<unsigned, Fd> memberships_;
  Duration patience_ = kFirstSilenceMax;
  Time rejoin_at_ = kNever;
};

}  // namespace kestrel::host
