// Keeps a crowd from taking the uplink of a peer that is serving data.
//
// Nobody knows a link's rate before it has been filled, and a crowd comes first. But children report the data that
// reaches them, so that earns the right to send other traffic. A source is held to a tenth until its first copy
// has left. Any other peer has no limit until data has filled its uplink, and may then use half.
#pragma once

#include "net/link/endpoint.hpp"

namespace kestrel::membership {

// How the rest of the peer is serving.
struct Upload {
  bool offers = false;       // it holds something
  std::size_t children = 0;  // that are asking, and have a place
  bool full = false;         // it would refuse one more child outside its site
  bool saturated = false;    // it sends as fast as rate control allows
  double delivered = 0;      // bytes a second that have lately reached its children, by their reports
  double arrived_bytes = 0;  // all that they have counted
  // Of the versions that it holds without having fetched them: their size, and a number that each new one raises.
  std::uint64_t source_bytes = 0, source_edition = 0;

  [[nodiscard]] bool has_room() const { return !full && !saturated; }
};

class Allowance {
 public:
  explicit Allowance(const link::Counters& counters) : counters_(counters) {}

  void set_upload(Time now, const Upload& upload);
  // A dialler has shown that a reply reached it.
  void on_reply_delivered(Time now, const link::PeerId& caller);
  // For what can wait: handshakes, dials and gossip.
  bool has_credit(Time now);
  // For what is small and tells many what they need to know: deferrals and news. They may run up a debt.
  bool may_borrow(Time now);
  // Whether to answer this copy of a dial even with no credit. A few callers are no crowd, and the credit may be low
  // only because a long round trip has let no data earn any yet.
  bool excuses(Time now, const link::PeerId& caller);
  // After how long a caller that was not answered should come back.
  [[nodiscard]] Duration wait(Time now) const;
  // For how long it has had no credit, leaving out short breaks.
  [[nodiscard]] Duration short_for(Time now) const { return now - std::min(now, short_since_); }

  [[nodiscard]] bool is_first_copy() const { return first_copy_left_ > 0; }
  // How many neighbours it can afford to start with while it has no credit.
  [[nodiscard]] std::size_t neighbours_affordable() const;

 private:
  void settle(Time now);
  void raise_peak(double bytes_per_second);
  [[nodiscard]] bool is_crowded() const;
  [[nodiscard]] double advance() const;
  [[nodiscard]] double rate(Time now) const;

  const link::Counters& counters_;
  link::Counters settled_;
  Upload upload_;
  double credit_ = 1;           // bytes
  double first_copy_left_ = 0;  // bytes to deliver
  double delivered_peak_ = 0;   // of data, or of replies
  double replies_rate_ = 0;
  Time replied_at_ = kLongAgo;
  std::optional<double> link_rate_;  // what reached children while the uplink was last full
  Time full_at_ = kLongAgo, full_since_ = kLongAgo;
  Time settled_at_ = kLongAgo, served_at_ = kLongAgo;
  struct Excused {
    Time since, answered_at = kLongAgo;
    std::size_t answers = 0;  // since one last reached it
  };
  std::map<link::PeerId, Excused> excused_;
  Time short_since_ = kNever, short_at_ = kLongAgo;
};

}  // namespace kestrel::membership
