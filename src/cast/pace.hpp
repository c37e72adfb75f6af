// How fast a cast goes. The members report in turn, and the middling one of the latest few steers rate::Controller, so
// that no single member sets the pace.
#pragma once

#include <deque>

#include "cast/messages.hpp"
#include "rate/controller.hpp"

namespace kestrel::cast {

class Pace {
 public:
  // `link` is the rate that the probes showed.
  Pace(Time now, double link, double cap);
  // Carries on from what another cast on the same channel has learnt.
  Pace(Time now, const rate::Controller& learnt, double cap) : controller_(learnt), cap_(cap), read_at_(now) {
    bucket_.fill(now, rate(), 0);
  }

  // Until then it keeps to most of its opening rate, whatever queue the members report.
  void hold_until(Time until) { held_until_ = until; }
  // `gap` is the mean time between any two reports.
  void on_report(Time now, MemberId member, const Report& report, Duration round_trip, Duration gap);

  // When the next batch may leave.
  Time ready_at(Time now);
  [[nodiscard]] int batch() const;
  void on_sent(double bytes) { bucket_.spend(bytes); }

  [[nodiscard]] double rate() const {
    return std::min((read_at_ < held_until_ ? 0.75 : 1) * controller_.budget(), cap_);
  }
  [[nodiscard]] const rate::Controller& controller() const { return controller_; }
  [[nodiscard]] bool starting() const { return controller_.state() == rate::Controller::State::start; }
  // The share of the latest packets that has reached the middling member. Zero if unknown.
  [[nodiscard]] double survival() const { return lately_.received / (lately_.settled + 1); }

 private:
  struct Witness {
    MemberId member;
    Stretch stretch;
    double link;
  };

  // The counts of the middling witness, unless they have been taken.
  std::optional<rate::Counts> take_counts();

  rate::Controller controller_;
  rate::Bucket bucket_;
  double cap_;
  std::deque<Witness> witnesses_;
  std::optional<std::uint16_t> counted_;  // the end of the packets that have been counted
  rate::Counts lately_;
  Time read_at_, held_until_ = kLongAgo;
  double busy_ = 1;  // the share of the time that there has been enough to send
  bool spilled_ = false;
};

}  // namespace kestrel::cast
