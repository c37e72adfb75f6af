// Whom Membership dials: first contacts, spare addresses, and peers that have gone missing.
#pragma once

#include "net/membership/neighbours.hpp"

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
  struct Spare : Record {
    link::ConnectionId teller;
  };

  Dialler(link::Endpoint& endpoint, const Contacts& contacts, std::uint64_t seed)
      : endpoint_(endpoint), contacts_(contacts), random_(seed) {}

  void set_first_contacts(Time now, const std::vector<link::Address>& addresses);
  [[nodiscard]] bool is_first_contact(const link::Address& address) const;
  // Since when that first contact has left dials unanswered, or kNever.
  [[nodiscard]] Time silent_since(const link::Address& address) const;
  [[nodiscard]] std::vector<link::Address> first_contacts(std::size_t count_max);
  // `teller` is the contact that knows the peer, and can introduce it.
  void add_spare(const Record& record, bool near, link::ConnectionId teller = {});
  // It is tried now and then, until it answers or others take its place.
  void add_missing(Time now, const link::Address& address, bool near);
  // Those that are not first contacts.
  [[nodiscard]] std::vector<link::Address> missing() const;
  void set_access(Access access) { access_ = access; }

  struct Origin {
    bool missing = false, said_near = false, dialled_lately = false;
  };
  Origin on_connected(Time now, const link::Remote& remote);
  // Returns whether it had dialled that address as a first contact, or in place of one.
  bool on_deferred(Time now, const link::Address& address, Duration wait);

  // Does nothing for a contact, or for an address that is being dialled. Returns whether it dialled.
  bool dial(Time now, const link::Address& address, const link::DialOptions& options = {}, bool near = false);
  // These four dial on another peer's word, so they stop when the allowance of such dials is used up.
  bool dial_spare(Time now, bool near, std::uint8_t note);
  bool dial_known(Time now, const Spare& peer, bool near, std::uint8_t note);
  bool dial_introduced(Time now, const link::Address& address);
  bool dial_advised(Time now, const link::Address& address);

  // Dials one first contact that it is not connected to, or all.
  void dial_lifeline(Time now, bool all);
  // After a rest, a lonely peer needs all its first contacts again.
  void on_woken() { woken_ = true; }

  struct Situation {
    bool alone = false;    // it has no live contact
    bool lonely = false;   // it has too few neighbours
    bool starved = false;  // and may fetch from outside its site
    bool resting = false;
  };
  // Asks for introductions, and dials first contacts and missing peers as is due: often when alone or starved, and
  // otherwise seldom.
  void retry(Time now, Situation situation);

  [[nodiscard]] bool has_spares() const { return !far_spares_.all().empty(); }
  [[nodiscard]] bool fails_often() const;
  // The dials that may well still succeed.
  [[nodiscard]] Tally hopeful(Time now) const;
  // Those that still send copies, hopeful or not.
  [[nodiscard]] Tally unanswered(Time now) const;
  [[nodiscard]] Time due(Time now) const;

 private:
  static constexpr Duration kRetryGapFirst = 200ms;

  struct FirstContact {
    link::Address address;
    unsigned unanswered = 0;     // dials in a row
    Time come_back_at = kNever;  // as it has said
    Time silent_since = kNever;  // the first of those dials
  };
  struct Missing {
    link::Address address;
  };
  struct Attempt {
    link::Address address;
    Time at, hopeful_until;
    bool near = false, answered = false, as_first_contact = false;
    bool counts_if_failed = false;
    // For asking the teller to introduce this peer:
    ShortId id{};
    link::ConnectionId teller{};
    Time ask_at = kNever;
    unsigned asks = 0;

    [[nodiscard]] bool is_fresh(Time now, const link::Address& to) const {
      return now < at + link::kDialTime && address == to;
    }
  };

  FirstContact* find_first_contact(const link::Address& address);
  [[nodiscard]] link::DialOptions quick_dial(std::uint8_t note) const;
  bool dial_on_hearsay(Time now, const link::Address& address, const link::DialOptions& options, bool near);
  // Whether so many dials have failed in a row that it should try no more long shots for now.
  bool is_discouraged(Time now);
  void dial_first_contacts(Time now, std::size_t count, const link::DialOptions& options, bool only_silent);
  void dial_missing(Time now, std::size_t count, const link::DialOptions& options);
  [[nodiscard]] bool may_ask(Time now, link::ConnectionId teller) const;
  void retry_resting(Time now);
  void follow_up(Time now, Attempt& attempt);

  link::Endpoint& endpoint_;
  const Contacts& contacts_;
  Random random_;
  Access access_ = Access::unknown;
  std::vector<FirstContact> first_contacts_;
  Pool<Spare> near_spares_{64}, far_spares_{64};
  // Apart, so that a site's own comings and goings cannot push out its ways to the rest of the fleet.
  Pool<Missing> near_missing_{32}, far_missing_{128};
  std::vector<Attempt> attempts_;  // for as long as a NAT may remember them
  Time allowance_at_ = kLongAgo;   // each dial on hearsay moves it on, and it may not pass the present
  unsigned failures_ = 0;          // of those, since the latest connection
  Duration rtt_{}, rtt_min_{};     // of handshakes, which lost copies lengthen
  Backoff retry_{kRetryGapFirst}, reconnect_{1s}, revisit_{10min}, complain_{20s}, long_shot_{2s};
  Backoff rested_{10min};
  bool woken_ = false;
  Time missed_at_ = kLongAgo;  // the latest peer to go missing
  Time company_at_ = kNever;   // when it last had a contact, or started
};

}  // namespace kestrel::membership
