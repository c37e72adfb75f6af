// Finds out who hears the group, what unicast gives them, and how fast the channel is by multicast and by unicast.
//
// It asks first, which costs next to nothing. Only if enough peers answer, and are behind, does it have them pause
// while it sends trains. However large the crowd, only the few with the lowest lots go on answering.
#pragma once

#include "swarm/cast/peer.hpp"
#include "swarm/cast/verdict.hpp"

namespace kestrel::cast {

class Probe {
 public:
  // An access point holds multicast for its next beacon while any station dozes.
  static constexpr Duration kBeaconWait = 400ms;

  struct Settings {
    CastId id;
    link::Address towards;  // a peer that has wished for the cast
    Duration round_trip;
    bool shared;  // the channel is known to be, so unicast need not be tested first
    bool narrow;  // the way there is known to be
  };

  Probe(Time now, const Settings& settings, const Peer& peer);

  void on_answer(Time now, MemberId member, const link::Address& from, const Answer& answer);
  // More peers have been told to listen, and get the time to answer.
  void prolong(Time now);
  // Sends what is due, with `call` completed. Returns when to call again, or kNever once it has found what it can.
  Time poll(Time now, Call call);

  [[nodiscard]] Finding finding() const;
  [[nodiscard]] Call::Stage stage() const {
    return timing_since_ == kNever ? Call::Stage::asking : Call::Stage::timing;
  }
  // For how long it has held unicast up.
  [[nodiscard]] Duration cost(Time now) const { return now - std::min(now, timing_since_); }

 private:
  struct Witness {
    link::Address address;
    Answer answer;
  };

  [[nodiscard]] Scope scope() const { return scope_of(settings_.id); }
  [[nodiscard]] std::uint16_t limit() const;
  [[nodiscard]] std::size_t count_with(double Answer::*rate) const;
  [[nodiscard]] bool lacks_cast() const;
  [[nodiscard]] bool lacks_direct() const;
  [[nodiscard]] bool seems_radio() const;
  void begin_timing(Time now);
  void send_call(Time now, Call call, std::size_t members);
  void send_next_train(Time now);
  void send_train(Time now, const std::optional<link::Address>& to);

  Settings settings_;
  const Peer& peer_;
  std::uint8_t train_length_;
  std::map<MemberId, Witness> witnesses_;  // those with the lowest lots
  Time deadline_, timing_since_ = kNever, first_train_at_ = kNever;
  Time call_due_, train_due_ = kNever, cast_train_due_ = kLongAgo;
  Duration call_gap_;
  std::uint8_t calls_ = 0, trains_ = 0;
  std::size_t direct_trains_ = 0;
};

}  // namespace kestrel::cast
