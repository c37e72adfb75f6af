// Shows the LAN that this peer is on it, and finds out from the others' calls whether it is one of a crowd.
//
// Peers that take each other for outsiders each fetch a copy, and a crowd that all dial each other fill their channel
// with that alone. Either keeps it too full for them to find out better, so they must learn it before they begin.
#pragma once

#include <map>

#include "swarm/cast/peer.hpp"

namespace kestrel::cast {

class Presence {
 public:
  explicit Presence(const Peer& peer) : peer_(peer) {}

  void on_call(Time now, MemberId caller, const Call& call);
  // Says on which network to call until there is a neighbour.
  void aim(const link::Address& contact) { contact_ = contact; }
  // Call often.
  void review(Time now);

  [[nodiscard]] bool is_greeting() const;
  // Whether a crowd has just begun to lack something, and no holder has yet said whether it will cast.
  [[nodiscard]] bool is_gathering(Time now) const { return now < gathers_until_; }
  // Whether its handshakes alone have made queues, so that there is no need to try what unicast can do.
  [[nodiscard]] bool is_jammed(Time now) const { return is_gathering(now) && roll_.queues; }
  // Whether this peer should leave the channel to a crowd's cast, which may be still to come or serve only others.
  [[nodiscard]] bool is_in_crowd(Time now) const {
    return now < shared_until_ || is_jammed(now) || (is_gathering(now) && roll_.size >= kCrowd);
  }
  // Of the others' greetings, since the last call. It shows who is wired before any data has flowed.
  wire::Neighbour::Hearing take_hearing() { return std::exchange(hearing_, {}); }

 private:
  static constexpr std::uint32_t kCompany = 6;  // fewer find each other quickly enough

  [[nodiscard]] bool has_company() const { return roll_.size >= kCompany; }
  [[nodiscard]] bool is_drawn() const;
  void say(Time now, const link::Address& towards, Call call);

  const Peer& peer_;
  // Since this peer last lacked nothing.
  struct Roll {
    std::map<MemberId, std::uint8_t> heard;  // with the serial of each one's latest greeting
    std::uint32_t size = 0;                  // by those, or by what others have said
    bool queues = false;
    std::uint8_t said = 0;
    Duration gap{};
  } roll_;
  std::optional<link::Address> contact_;
  wire::Neighbour::Hearing hearing_;
  int words_owed_ = 0;
  Time due_ = kLongAgo, word_due_ = kLongAgo, quiet_until_ = kLongAgo;
  Time gathers_until_ = kLongAgo, shared_until_ = kLongAgo, cast_at_ = kLongAgo;
};

}  // namespace kestrel::cast
