// Tells whether this peer lags: whether its own means would hold its site back, if it were the gateway.
//
// A gateway lags when it uses all that it has, and yet delivers far less than its link would bring. A member lags when
// it has no room for the job at the present rate. So where all are short, nobody takes over. One that has given way
// comes back if it then has room, and yet gets far less than it delivered.
#pragma once

#include "core/base/time.hpp"

namespace kestrel::site {

class Fitness {
 public:
  struct Reading {
    bool gateway;
    bool behind;          // it takes less than its site has for it
    double load;          // the share that it uses of the scarcest of its own means
    double rate;          // at which useful packets come, as far as it passes them on
    double fed;           // the rate of those from members
    double link;          // the most that its link would bring
    double bytes_left;    // that nobody has begun on
    Duration patience;    // how long a rate takes to settle
    double cap_used = 0;  // the part of the load that is its cap's
  };

  void review(Time now, const Reading& reading, double elapsed);
  [[nodiscard]] bool lags() const { return lags_; }
  // Whether it has given way, and the site now gets far less than it did.
  [[nodiscard]] bool is_missed() const { return missed_; }
  // Whether it has the job because it was missed.
  [[nodiscard]] bool is_recalled() const { return recalled_; }

 private:
  bool gateway_ = false, lags_ = false, missed_ = false, recalled_ = false;
  int changes_ = 0;        // how often it has given way
  Time since_ = kLongAgo;  // it took the job, or left it
  double held_ = 0;        // the share of the time in which it, or its absence, has held the site back
  double rate_ = 0, load_ = 0;
  Time full_at_ = kLongAgo;
  double fed_ = 0;        // the rate at which members have fed it, over a long time
  double delivered_ = 0;  // when it last gave way
};

}  // namespace kestrel::site
