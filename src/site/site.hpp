// Keeps a site's shared link to one copy: one member, its gateway, fetches from outside, and the rest fetch inside.
// See docs/formats/site.md.
#pragma once

#include "base/random.hpp"
#include "site/caps.hpp"
#include "site/election.hpp"
#include "site/locality.hpp"
#include "site/policy.hpp"
#include "site/trials.hpp"
#include "wire/neighbour.hpp"

namespace kestrel::site {

class Outputs {
 public:
  virtual ~Outputs() = default;
  // A neighbour is now taken to be in the site, or no longer is. Each starts outside.
  virtual void on_side_changed(link::ConnectionId connection, bool near) = 0;
  // An outsider is now sent to the gateway for what this peer is still fetching, or no longer is.
  virtual void on_redirected(link::ConnectionId connection, bool redirected) = 0;
  // This peer should be connected to that one.
  virtual void seek(Time now, const link::PeerId& peer, const link::Address& address) = 0;
};

class Site {
 public:
  // How this peer's own transfers stand.
  struct Demand {
    bool lacking = false;       // some bundle is unfinished
    bool wanting = false;       // and the store would take its data
    Time gained_at = kLongAgo;  // the latest useful packet
    double through = 0;         // the rate at which it receives
    double uplink = 0;          // the rate at which it can send inside the site
  };

  Site(const link::PeerId& own_id, std::string label, const Caps& caps, Random& random, Outputs& outputs)
      : own_id_(own_id), caps_(caps), random_(random), outputs_(outputs), locality_(std::move(label)) {}

  void add(Time now, std::shared_ptr<wire::Neighbour> neighbour);
  void remove(link::ConnectionId connection) { members_.remove(connection); }
  // A report has measured the round trip again.
  void on_report(link::ConnectionId connection) { place(members_.at(connection)); }
  // Returns false if the message is malformed.
  [[nodiscard]] bool on_message(Time now, link::ConnectionId connection, ByteView message);
  // The site holds much that this peer has not got round to, so the shared link is not what holds it back.
  void on_fallen_behind(Time now) { behind_at_ = now; }
  // This peer has claimed a segment, which the gateway must not fetch too.
  void on_claimed();
  Time poll(Time now, const Demand& demand);

  [[nodiscard]] Policy policy(Time now) const;
  [[nodiscard]] bool may_fetch_outside(Time now) const { return reach(now) != Reach::inside; }
  [[nodiscard]] bool shares_link() const { return inside_ > 0 && (met_outside_ || !election_.candidates().empty()); }
  // Whether it fetches from outside on behalf of other members.
  [[nodiscard]] bool represents(Time now) const { return wanting_ && shares_link() && may_fetch_outside(now); }
  [[nodiscard]] bool is_candidate(const link::PeerId& peer) const { return election_.is_candidate(peer); }
  [[nodiscard]] bool is_near(link::ConnectionId connection) const { return members_.at(connection).near; }

 private:
  // A neighbour, as a possible member of the site.
  struct Member {
    std::shared_ptr<wire::Neighbour> neighbour;
    bool near = false;
    bool vouched_for = false;
    bool redirected = false, was_redirected = false;  // now, and at the last poll
    bool redirects = false;                           // it has sent this peer to its own gateway
  };

  [[nodiscard]] Reach reach(Time now) const;
  [[nodiscard]] bool seems_near(const Member& member) const;
  void measure(const Member& member);
  void place(Member& member);
  void survey(Time now);
  void take_demand(Time now, const Demand& demand);
  bool steps_forward(Time now, double expected);
  void try_outside(Time now, double elapsed);
  void hear_list(Time now, Member& from, std::vector<wire::Candidate> list);
  void gossip(Time now);
  void send_list(Time now, wire::Neighbour& to) const;
  void decide_redirect(Time now, Member& member);
  void redirect(Time now);
  void follow_redirect(Time now, Member& from, const wire::Candidate& gateway);

  link::PeerId own_id_;
  Caps caps_;
  Random& random_;
  Outputs& outputs_;
  Locality locality_;
  Election election_{own_id_};
  Trials trials_;
  wire::PerNeighbour<Member> members_;
  std::uint32_t inside_ = 0;  // neighbours that were near at the last poll
  bool met_outside_ = false, wanting_ = false;
  Duration patience_{};  // with getting nothing
  double through_ = 0, uplink_ = 0;
  Time polled_at_ = kLongAgo, gossiped_at_ = kLongAgo, answered_at_ = kLongAgo;
  Time content_at_ = kLongAgo;  // when it last got anything, or wanted nothing
  Time behind_at_ = kLongAgo;
  Time alone_from_ = kNever;  // until then, a newcomer waits to meet its site
  Time standing_in_until_ = kLongAgo;
};

}  // namespace kestrel::site
