// Reads the network once in each turn of the loop, and keeps the time that the Node is given.
//
// The Node reports as lost whatever has not come by its time. The process may be stopped at any moment, so that time
// must not follow the clock past datagrams which are still unread.
#pragma once

#include "app/host/network.hpp"

namespace kestrel::host {

class TurnReader {
 public:
  static constexpr Duration kUnreadMax = 2ms;  // one rest: longer than reading takes, unless the process is stopped
  static constexpr std::size_t kDatagramsMax = 512;  // in one turn, so that a flood cannot starve timers and the disk
  // What gathered while the process was stopped keeps its true times for so long, since a stop says nothing of its
  // speed.
  static constexpr Duration kCatchUpMax = 100ms;

  TurnReader(Network& network, Time now) : network_(network), now_(now) {}

  // Delivers what has arrived, and returns the count read from the socket. `started_at` is a time before the call.
  // Afterwards now() is at most kUnreadMax past it, or else the time of the last datagram delivered.
  std::size_t read(Time started_at, const Deliver& deliver);

  // Never goes back.
  [[nodiscard]] Time now() const { return now_; }
  Time advance(Time time) { return now_ = std::max(now_, time); }

 private:
  Network& network_;
  Time now_;
  Time behind_since_ = kNever;  // each turn has left datagrams in the socket
};

}  // namespace kestrel::host
