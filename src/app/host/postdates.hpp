// Lets emulated links on one machine do without wake-ups. A datagram goes at once, marked with the time at which it
// would have left its sender's link, and its receiver holds it until then. So both ends keep exact times, however long
// they rest. See docs/internals/formats/postdate.md.
#pragma once

#include <set>

#include "app/host/impaired_link.hpp"

namespace kestrel::host {

class Postdates {
 public:
  // Every address does, unless the latest datagram from it had no mark.
  [[nodiscard]] bool understood_at(const link::Address& address) const { return !unmarked_.contains(address); }
  // Valid until the next call.
  ByteView mark(ByteView datagram, Time leaves_at);

  // Takes a datagram that has arrived, with or without a mark.
  void hold(Time arrived_at, const link::Address& from, ByteView datagram, const link::Local& at);
  // Passes on all whose time has come, in order of time.
  void release(Time now, DelayLine& line);
  [[nodiscard]] Time next_due() const { return held_.empty() ? kNever : held_.front().datagram.due; }

 private:
  struct Entry {
    DelayLine::Held datagram;
    std::uint64_t serial;
    bool operator>(const Entry& other) const {
      return std::pair(datagram.due, serial) > std::pair(other.datagram.due, other.serial);
    }
  };

  std::set<link::Address> unmarked_;
  std::vector<Entry> held_;  // a heap
  std::vector<Bytes> spare_;
  std::uint64_t serial_ = 0;
  Time released_until_ = kLongAgo;
  Bytes marked_;
};

}  // namespace kestrel::host
