// The limit that a flood guard sets. Some routers bar all of a machine's datagrams for a while, once they come too
// fast.
#pragma once

#include "net/rate/filters.hpp"

namespace kestrel::rate {

class Guard {
 public:
  // Call for every datagram. `through` is the rate of the data that has been coming.
  void on_datagram(Time now, double through);

  [[nodiscard]] double rate(Time now) const { return now < holds_until_ ? rate_ : kUnlimited; }

 private:
  Time heard_at_ = kLongAgo, fast_since_ = kNever, holds_until_ = kLongAgo;
  Duration hold_{};
  double through_ = 0, rate_ = kUnlimited;
  int trips_ = 0;  // in a row
};

}  // namespace kestrel::rate
