// Turns to streams when UDP does not get through, or only trickles, and back when it does. See docs/guide/links.md.
#pragma once

#include "app/node/events.hpp"
#include "app/node/swarm.hpp"
#include "fleet/census/touch.hpp"
#include "net/membership/membership.hpp"

namespace kestrel::node {

class Fallback {
 public:
  Fallback(link::Endpoint& endpoint, membership::Membership& membership, const Swarm& swarm, const census::Touch& touch)
      : endpoint_(endpoint), membership_(membership), swarm_(swarm), touch_(touch) {}

  // The first contacts by every way. Membership is given the streams among them only while they are needed.
  void set_contacts(Time now, const std::vector<link::Address>& contacts);
  // As in link::Listener.
  void on_reached(Time now, const link::Address& address, const link::PeerId& peer);
  void on_deferred(Time now, const link::Address& address, Duration wait);
  // Call a few times a second.
  void review(Time now);

  [[nodiscard]] bool has_streams() const { return !by_stream_.empty(); }
  // kNever while UDP gets through.
  [[nodiscard]] Time blocked_since() const { return mode_ == Mode::blocked ? mode_since_ : kNever; }
  // The first contacts that it needs, and that do not answer by UDP.
  [[nodiscard]] const std::set<link::Address>& unreached() const { return unreached_; }
  [[nodiscard]] WayIn way_in() const;

 private:
  enum class Mode : std::uint8_t {
    udp,
    blocked,  // nothing comes by UDP
    trial,    // little does, so it finds out whether more comes by streams
    faster,   // and it does
  };

  [[nodiscard]] std::vector<link::ConnectionId> connections_to(const link::Address& contact) const;
  [[nodiscard]] std::vector<link::ConnectionId> stream_connections() const;
  [[nodiscard]] std::vector<link::ConnectionId> outsiders() const;
  [[nodiscard]] std::vector<link::Address> silent_contacts() const;
  [[nodiscard]] bool fetches_outside(Time now) const;
  bool trickles(Time now);
  bool is_unheard(Time now, const std::vector<link::ConnectionId>& outsiders, Duration rtt, Duration slack);
  bool is_blocked(Time now);
  void review_unreached(Time now);
  [[nodiscard]] bool is_needed(const link::Address& stream) const;
  void tell_membership(Time now);
  void judge_trial(Time now);
  void leave_streams(Time now);
  void set_mode(Time now, Mode mode);

  link::Endpoint& endpoint_;
  membership::Membership& membership_;
  const Swarm& swarm_;
  const census::Touch& touch_;
  std::vector<link::Address> by_udp_, by_stream_;
  std::map<link::Address, link::PeerId> answerers_;
  std::map<link::Address, Time> answered_at_;  // by UDP
  std::set<link::Address> unreached_;          // by UDP, though others may answer
  Mode mode_ = Mode::udp;
  Time mode_since_ = kLongAgo, probed_at_ = kLongAgo, reviewed_at_ = kLongAgo;
  Time unsure_since_ = kNever;     // that UDP gets through
  Time unproven_since_ = kNever;   // that it gets out
  Time fetches_since_ = kNever;    // from outside
  Time vouched_until_ = kLongAgo;  // by a first contact's answer
  Time trickles_since_ = kNever, policed_at_ = kLongAgo, trial_at_ = kLongAgo;
  Duration trial_gap_{};
  std::uint64_t received_ = 0;
  double rate_ = 0, udp_rate_ = 0;  // of the data that arrives, now and before the trial
  bool asked_ = false;              // all outsiders, since it became unsure
};

}  // namespace kestrel::node
