// Uses the air that beacons leave. Unicast waits for none, so it brings each member what the multicast has left it
// short of. Members take turns, and so whoever lacks most is left with all of the lane.
#pragma once

#include <list>

#include "swarm/cast/bursts.hpp"
#include "swarm/cast/plan.hpp"

namespace kestrel::cast {

class DirectLane {
 public:
  struct Choice {
    link::Address to;
    Plan::Choice packet;
  };
  // What the caster makes of a member's report.
  struct Word {
    std::vector<Want> wants;
    rate::Loss loss;  // of the multicast
    double behind;    // by so many packets, which may be more than it has had room to tell
    Duration lag;     // what was sent so long before the report came had reached the member
  };

  explicit DirectLane(Supply& supply) : supply_(supply) {}

  // `room` is the most that it may send, in bytes a second. Zero closes it. It forgets those silent for `patience`.
  void review(Time now, double room, Duration patience);
  void on_report(Time now, const link::Address& from, const Report& report, Word word, Duration period);

  // When the next packet may leave.
  Time ready_at(Time now, const Bursts& bursts);
  // That packet, if there is any to send. It is valid until the next call.
  std::optional<Choice> next(Time now);
  void on_sent(double bytes) { bucket_.spend(bytes); }
  // Gives up the blob for which one multicast would save it the most packets.
  std::vector<std::pair<Want, rate::Loss>> hand_over();

  // The packets for each symbol that first passes should have, if the lane is to finish when they do. So many symbols
  // are to come, in segments of that many, and the multicast has that rate.
  [[nodiscard]] double first_pass(double symbols, double segment_symbols, double multicast_rate,
                                  std::size_t crowd) const;
  [[nodiscard]] double rate() const { return share_ * room_; }
  // By how much it has found the room to be greater than it was told.
  [[nodiscard]] double surplus() const { return std::max(1.0, share_); }
  // For how long it has work.
  [[nodiscard]] Duration backlog() const;

 private:
  struct Errand {
    Want want;
    std::vector<float> sent;  // of each group
    double left = 0;          // packets
    std::uint32_t group = 0;  // of the last
    Time sent_at = kLongAgo;
  };
  struct Member {
    std::list<Errand> errands;  // those that are done stay until a report has allowed for them
    rate::Loss loss;
    double behind = 0;
    double sent = 0, survival = 1;  // by this lane
    Time heard_at{};

    [[nodiscard]] double left() const;
  };
  using Entry = std::map<link::Address, Member>::value_type;

  void steer(Time now, double queue, Duration period);

  Supply& supply_;
  std::map<link::Address, Member> members_;
  std::deque<Entry*> line_;  // those with errands
  std::size_t turns_ = 0;
  double room_ = 0, share_ = 0.15;
  bool starting_ = true;       // it has not yet met a queue
  std::deque<double> queues_;  // the latest few that members have met
  Time steered_at_ = kLongAgo;
  rate::Bucket bucket_;
};

}  // namespace kestrel::cast
