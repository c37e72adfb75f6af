// Whom Membership dials: first contacts, spare addresses, and peers that have gone missing.
#pragma once

#include "membership/neighbours.hpp"

namespace kestrel::membership {

// A timer whose gaps grow by half each time, with jitter.
class Backoff {
 public:
  explicit Backoff(Duration gap_first) : gap_first_(gap_first), gap_(gap_first) {}

  // Makes it due within the first gap.
  void restart(Time now) {
    gap_ = gap_first_;
    at_ = std::min(at_, now + gap_);
  }
  // Whether it is due. If so, the next gap begins. Either way no more than `gap_max` is left.
  bool fire(Time now, Duration gap_max, Random& random) {
    at_ = std::min(at_, now + gap_max);
    if (now < at_) return false;
    gap_ = std::min(gap_ * 3 / 2, gap_max);
    at_ = now + from_seconds(to_seconds(gap_) * (0.5 + random.uniform() / 2));
    return true;
  }
  [[nodiscard]] Time due() const { return at_; }

 private:
  Duration gap_first_, gap_;
  Time at_ = kNever;
};

class Dialler {
 public:
  Dialler(link::Endpoint& endpoint, const Neighbours& neighbours, std::uint64_t seed)
      : endpoint_(endpoint), neighbours_(neighbours), random_(seed) {}

  void set_contacts(Time now, std::vector<link::Address> contacts);
  void add_spare(const link::Address& address, bool near);
  // It is tried now and then, until it answers or has often failed.
  void add_missing(Time now, const link::Address& address);
  struct Origin {
    bool missing = false, said_near = false, dialled_lately = false;
  };
  Origin on_connected(Time now, const link::Remote& remote);

  // Does nothing for a neighbour, or for an address that is being dialled. Returns whether it dialled.
  bool dial(Time now, const link::Address& address, const link::DialOptions& options = {}, bool near = false);
  // Dials a spare, if there is one and the allowance of dials is not used up.
  bool dial_spare(Time now, bool near, std::uint8_t note);
  void insist_on_contacts(Time now);
  // Dials contacts and missing peers as is due: often when alone or starved, and otherwise seldom.
  void retry(Time now, bool alone, bool starved);

  // The dials that may well still succeed.
  [[nodiscard]] Tally hopeful(Time now) const;
  [[nodiscard]] Time due(Time now) const;

 private:
  struct Attempt {
    link::Address address;
    Time at, hopeful_until;
    bool near = false, answered = false;

    [[nodiscard]] bool is_fresh(Time now, const link::Address& to) const {
      return now < at + link::kDialTime && address == to;
    }
  };

  [[nodiscard]] bool is_contact(const link::Address& address) const;
  void dial_contacts(Time now, std::size_t count, const link::DialOptions& options);
  void dial_missing(Time now, std::size_t count, const link::DialOptions& options, bool may_give_up);

  link::Endpoint& endpoint_;
  const Neighbours& neighbours_;
  Random random_;
  std::vector<link::Address> contacts_;
  AddressPool near_spares_, far_spares_, missing_;
  std::vector<Attempt> attempts_;  // for as long as a NAT may remember them
  Time allowance_at_ = kLongAgo;   // each dial of a spare moves it on, and it may not pass the present
  Duration rtt_{};                 // smoothed over handshakes
  Backoff retry_{200ms}, revisit_{15min};
  Time company_at_ = kNever;  // when it last had a neighbour, or started
};

}  // namespace kestrel::membership
