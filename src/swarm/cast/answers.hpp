// Times the trains of the probes that this peer hears, and answers their calls.
#pragma once

#include "swarm/cast/peer.hpp"

namespace kestrel::cast {

// The latest train of one kind.
class TrainTimer {
 public:
  void add(Time at, const TrainPacket& packet);
  // Useful bytes a second, or zero if too few packets came apart to tell.
  [[nodiscard]] double rate() const { return rate_; }
  [[nodiscard]] double survival() const { return survival_; }

 private:
  std::uint8_t train_ = 0, lowest_ = 0, highest_ = 0;
  Time first_at_, last_at_;
  Duration longest_{};  // between two packets
  int timed_ = 0;
  double rate_ = 0, survival_ = 0;
};

// Calls are sent apart, so bunches of them have waited for an access point's beacons.
class BunchTimer {
 public:
  // So many were lost since the one before, which also makes a silence.
  void add(Time at, int missed);
  // The least time from one bunch to the next, or zero.
  [[nodiscard]] Duration period() const { return period_; }

 private:
  Time began_at_ = kLongAgo, last_at_ = kLongAgo;
  bool bunched_ = false;
  Duration period_{};
};

class Answers {
 public:
  explicit Answers(const Peer& peer) : peer_(peer) {}

  // `answer` is all but the timings.
  void on_call(Time now, const link::Address& from, const Envelope& envelope, const Call& call, const Answer& answer);
  void on_train(Time now, const Envelope& envelope, const TrainPacket& packet);
  // Returns when to call again.
  Time poll(Time now);

 private:
  struct Caller {
    Time heard_at, due = kNever;
    std::optional<link::Address> address;  // while it wants this peer's answers
    std::uint8_t serial = 0, missed = 0;
    bool wide = false;
    Answer answer;
    TrainTimer cast, direct;
    BunchTimer calls;
  };

  // Null if there is no room.
  Caller* find(Time now, const Envelope& envelope);

  const Peer& peer_;
  std::map<std::pair<MemberId, CastId>, Caller> callers_;
};

}  // namespace kestrel::cast
