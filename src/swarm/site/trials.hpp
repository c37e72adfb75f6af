// Decides when a member that has fallen behind its site fetches second copies from outside.
//
// Whether the members' uplinks or its own downlink holds it back shows only when it tries. See
// docs/internals/formats/site.md.
#pragma once

#include "core/base/time.hpp"
#include "net/rate/tuning.hpp"

namespace kestrel::site {

class Trials {
 public:
  struct Reading {
    bool behind;
    bool gateway;
    double through;                  // the rate at which this peer receives
    double inside;                   // the part of that from its site
    double most = rate::kUnlimited;  // that its own link would let through
    Duration patience;               // how long a rate takes to settle
  };

  [[nodiscard]] bool trying() const { return trying_; }
  // Ends or extends a trial whose time is up. Returns whether a new one is called for, which the caller may start().
  bool review(Time now, const Reading& reading);
  void start(Time now, const Reading& reading);

 private:
  void judge(Time now, const Reading& reading);

  bool trying_ = false, helped_ = false;
  double through_before_ = 0;
  Time due_ = kLongAgo;             // the end of this trial, or of the pause after the last
  Time keeps_on_until_ = kLongAgo;  // even if it has caught up
  Duration pause_{}, keeps_on_for_{};
};

}  // namespace kestrel::site
