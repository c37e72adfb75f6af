// Finds how large a datagram one direction of a connection carries, with no need of ICMP (as RFC 8899 does).
#pragma once

#include <utility>

#include "net/link/endpoint.hpp"

namespace kestrel::link {

constexpr std::size_t kSureBytes = 600;  // a handshake of this length got through

// The sending end. While large datagrams leave, it asks now and then for the size of the largest that arrived. After a
// miss it asks more often, each time behind new data or a filler of that size, and after many it lowers its limit. A
// rare filler then looks for a wider path. Each question also tells the other end the limit.
class SizeCheck {
 public:
  struct Question {
    std::uint8_t round;        // the same until an answer has settled it
    std::size_t filler_bytes;  // to send first, or zero
  };

  // `known_max` is as in Wire::datagram_bytes_max.
  explicit SizeCheck(std::size_t known_max) : limit_(step_within(known_max)) {}

  [[nodiscard]] std::size_t limit() const { return limit_; }
  // `bytes` is the length of each of the datagrams, before any were cut into slices.
  void on_sent(Time now, std::size_t bytes, std::size_t datagrams);
  // When to ask.
  [[nodiscard]] Time due() const { return due_; }
  Question ask(Time now, Duration round_trip, std::size_t known_max);
  void on_answer(Time now, std::uint8_t round, std::size_t largest_arrived);
  // Asks nothing until more is sent.
  void rest();

 private:
  static std::size_t step_within(std::size_t bytes);
  void set_limit(Time now, std::size_t limit);

  std::size_t limit_;
  std::size_t largest_ = 0, sent_ = 0;  // in this round
  std::size_t asked_after_ = 0;         // so many of those were sent
  std::size_t proven_ = 0;              // the largest that has arrived under this limit
  Time due_ = kNever, settled_at_ = kLongAgo, first_sent_at_{};
  Duration data_gap_{};  // between the datagrams of this round, up to its first miss
  Time widen_at_ = kLongAgo;
  Duration widen_gap_{};
  std::uint8_t round_ = 0, misses_ = 0;
  std::uint8_t unanswered_ = 0;  // questions in a row
  bool asking_ = false;
};

// The receiving end.
class SizeWitness {
 public:
  void on_arrival(std::size_t bytes) { fresh_ = std::max(fresh_, static_cast<std::uint16_t>(bytes)); }
  // Since the last question of the round before, so that a lost answer loses nothing.
  std::uint16_t largest_for(std::uint8_t round) {
    if (std::exchange(round_, round) != round) told_ = 0;
    return told_ = std::max(told_, std::exchange(fresh_, 0));
  }

 private:
  std::uint16_t fresh_ = 0, told_ = 0;
  std::uint8_t round_ = 0;
};

}  // namespace kestrel::link
