// The limit that a flood guard sets. Some routers bar all of a machine's datagrams for a while, once they come too
// fast.
#pragma once

#include "net/rate/filters.hpp"

namespace kestrel::rate {

class Guard {
 public:
  // Call for every datagram. `through` is the rate of the data that has been coming, and `awaited` says that more was
  // to come.
  void on_datagram(Time now, double through, bool awaited);

  [[nodiscard]] double rate(Time now) const { return now < holds_until_ ? rate_ : kUnlimited; }

 private:
  Time heard_at_ = kLongAgo, fast_since_ = kNever, holds_until_ = kLongAgo;
  double through_ = 0, rate_ = kUnlimited;
  int trips_ = 0;   // in a row
  int proofs_ = 0;  // those that came as a hold ended
};

}  // namespace kestrel::rate
