// Every timer of a peer. The parts have no clock: each says when it next has something to do, and that is kept here.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <initializer_list>

#include "core/base/time.hpp"

namespace kestrel::node {

enum class Timer : std::uint8_t {
  // These wake the peer.
  link,        // handshakes, pings, and giving up on silent connections
  trust,       // telling of new trust records, and fetching those of others
  membership,  // dialling, and reviewing whom to be connected to
  census,      // this peer's status, and passing on that of others
  repeats,     // telling neighbours of repeated publications, until they confirm
  progress,    // the progress events, once a second while a bundle is incomplete
  upload,      // the next burst of data that pacing allows
  cast,        // the same for casts, and their probes, ticks and reports
  upkeep,      // the earliest of the next six, or just after any input but a data packet. At most every 2 ms

  // These set the time of the upkeep, which runs them all.
  site,    // judging who is near, and electing the gateway
  plan,    // ending and making requests, and renewing grants
  target,  // which version of each bundle to fetch, and which to keep for neighbours
  relay,   // telling relays what is needed and, on one, what to fetch and what to forget
  report,  // the next report to any neighbour
  cache,   // dropping blobs that nobody has wanted for a while

  // These wake nothing. Each runs when the peer is next awake.
  save,      // logging the packets of slow pieces
  standing,  // telling membership which neighbours matter
};

class Timers {
 public:
  // Each is due at first.
  Timers() { due_at_.fill(kLongAgo); }

  void set(Timer timer, Time due_at) { due_at_[static_cast<std::size_t>(timer)] = due_at; }
  Time operator[](Timer timer) const { return due_at_[static_cast<std::size_t>(timer)]; }
  // Returns whether the timer is due, and if so sets it again.
  bool repeat(Timer timer, Time now, Duration period) {
    if (now < (*this)[timer]) return false;
    set(timer, now + period);
    return true;
  }

  [[nodiscard]] Time earliest(std::initializer_list<Timer> timers) const {
    Time time = kNever;
    for (const Timer timer : timers) time = std::min(time, (*this)[timer]);
    return time;
  }
  [[nodiscard]] Time next_wake() const {
    return earliest({Timer::link, Timer::trust, Timer::membership, Timer::census, Timer::repeats, Timer::progress,
                     Timer::upload, Timer::cast, Timer::upkeep});
  }

 private:
  std::array<Time, static_cast<std::size_t>(Timer::standing) + 1> due_at_;
};

}  // namespace kestrel::node
