// How much a peer may ask for when it cannot read its socket as fast as that fills. Rate control cannot tell: a full
// socket is too short a queue to show, and what it drops looks like the path's own loss, which parents make up for.
#pragma once

#include <optional>
#include <utility>

#include "net/rate/filters.hpp"

namespace kestrel::node {

class Overrun {
 public:
  void on_datagram(std::size_t bytes) { ++datagrams_, bytes_ += static_cast<double>(bytes); }
  // `drops` is the socket's count so far, and `sent` the rate at which parents send. It must overflow twice running,
  // since a stall of the process also fills the socket, and says nothing of its speed.
  void review(Time now, bool busy, double sent, const auto& drops) {
    if (now < since_ + kPeriod) return;
    const std::optional<std::uint64_t> before = std::exchange(drops_, busy ? std::optional(drops()) : std::nullopt);
    const double read = std::exchange(datagrams_, 0), elapsed = to_seconds(now - std::exchange(since_, now));
    const double read_rate = std::exchange(bytes_, 0) / elapsed;
    const double dropped = before && drops_ > before ? static_cast<double>(*drops_ - *before) : 0;
    const bool overflows = dropped > kDroppedShare * read;
    // With the second term, a flood of others' datagrams cannot drive it down step by step.
    const double managed = overflows ? std::max(sent * read / (read + dropped), read_rate) : 0;
    const double earlier = std::exchange(managed_, managed);
    if (managed == 0 || earlier == 0) return;
    limit_ = kMargin * std::max(managed, earlier);
    limited_at_ = now;
  }
  // In bytes a second, before loss. It rises ever faster, until the socket overflows again.
  [[nodiscard]] double limit(Time now) const {
    const double doublings = to_seconds(now - limited_at_) / kDoublesAfterSeconds;
    return limit_ * (1 + doublings * doublings);
  }

 private:
  static constexpr Duration kPeriod = 150ms;
  static constexpr double kDroppedShare = 0.02, kMargin = 0.97, kDoublesAfterSeconds = 3;

  Time since_ = kLongAgo, limited_at_ = kLongAgo;
  std::optional<std::uint64_t> drops_;
  double datagrams_ = 0, bytes_ = 0, managed_ = 0, limit_ = rate::kUnlimited;
};

}  // namespace kestrel::node
