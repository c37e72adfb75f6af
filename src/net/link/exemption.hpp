// Whether a connection's upkeep is exempt from --up. It is while pings show that the other end is still close.
#pragma once

#include <optional>

#include "core/base/time.hpp"

namespace kestrel::link {

class Exemption {
 public:
  // A round trip under `rtt_limit` has just been seen. With no limit, the exemption ends.
  void set(Time now, std::optional<Duration> rtt_limit) {
    holds_ = rtt_limit.has_value();
    rtt_limit_ = rtt_limit.value_or(Duration{});
    due_ = holds_ ? now + kAskEvery : kNever;
  }
  [[nodiscard]] bool holds() const { return holds_; }

  // Of the next ping.
  [[nodiscard]] Time due() const { return due_; }
  void on_asking(Time now) {
    holds_ = false;
    answer_by_ = now + rtt_limit_;
    due_ = now + kAskEvery;
  }
  void on_answer(Time now) { holds_ |= due_ != kNever && now < answer_by_; }

 private:
  // Just before an idle connection's own ping, which is then not needed.
  static constexpr Duration kAskEvery = 18s;

  Time due_ = kNever, answer_by_ = kLongAgo;
  Duration rtt_limit_{};
  bool holds_ = false;
};

}  // namespace kestrel::link
