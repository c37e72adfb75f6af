// Keeps a site's shared link to one copy: one member, its gateway, fetches from outside, and the rest fetch inside.
//
// Members that could fetch from outside are candidates, ranked by how fast they can send. Everyone passes on the best
// few that it has lately heard of, so all agree on them. The first is the gateway, and the others watch it.
// See docs/formats/site.md.
#pragma once

#include "swarm/state.hpp"
#include "swarm/trials.hpp"

namespace kestrel::swarm {

// What a peer may fetch from outside its site.
enum class Reach {
  inside,    // nothing
  one_copy,  // what no member holds or is fetching
  copies,    // only what a member does: new segments could be slow to leave this peer
  anywhere,
};

class Site {
 public:
  struct Candidate {
    link::PeerId id;
    link::Address address;
    std::uint8_t score;
    Time alive_at;
  };

  explicit Site(State& state) : state_(state) {}

  // A label is a hint. Without one, round trips decide; and peers that are not much closer than outsiders share no
  // link.
  [[nodiscard]] bool is_near(const Neighbour& neighbour) const;
  void on_connected(Time now, Neighbour& neighbour);
  void on_message(Time now, Neighbour& from, ByteView message);
  // `through` is the rate at which this peer receives, and `uplink` that at which it can send inside the site.
  Time poll(Time now, double through, double uplink);

  [[nodiscard]] Reach reach(Time now) const;
  [[nodiscard]] bool may_fetch_outside(Time now) const { return reach(now) != Reach::inside; }
  [[nodiscard]] bool has_inside() const { return inside_ > 0; }
  [[nodiscard]] bool shares_link() const { return has_inside() && (met_outside_ || !best_.empty()); }
  // Whether it fetches from outside on behalf of other members.
  [[nodiscard]] bool represents(Time now) const { return wanting_ && shares_link() && may_fetch_outside(now); }
  [[nodiscard]] bool is_gateway() const { return gateway_; }
  [[nodiscard]] bool is_candidate(const link::PeerId& peer) const;
  // The site holds much that this peer has not got round to, so the shared link is not what holds it back.
  void fallen_behind(Time now) { behind_at_ = now; }
  // This peer has claimed a segment, which the gateway must not fetch too.
  void tell_candidates_soon();

  static std::optional<std::vector<Candidate>> parse(Time now, ByteView message);

 private:
  void consider(const Candidate& candidate);
  void survey(Time now);
  void stand(Time now);
  [[nodiscard]] bool has_successor() const;
  bool steps_forward(Time now, double expected);
  void try_outside(Time now, double elapsed);
  void note_distance(const Neighbour& neighbour);
  [[nodiscard]] bool redirects(Time now, const Neighbour& neighbour) const;
  void redirect(Time now);
  void follow_redirect(Time now, Neighbour& from, const Candidate& gateway);
  void gossip(Time now);
  [[nodiscard]] Bytes encode(Time now, std::uint8_t kind) const;

  State& state_;
  std::vector<Candidate> best_;  // the best first
  std::uint32_t inside_ = 0;     // neighbours
  bool met_outside_ = false, wanting_ = false, gateway_ = false, changed_ = false;
  Duration outside_rtt_ = 1h;  // to the closest peer with another label that it has met
  Duration member_rtt_ = 1h;   // and to the closest with its own
  Duration patience_{};        // with getting nothing
  double through_ = 0, uplink_ = 0;
  Time polled_at_ = kLongAgo, gossiped_at_ = kLongAgo, content_at_ = kLongAgo, behind_at_ = kLongAgo;
  Time alone_from_ = kNever;  // until then, a newcomer waits to meet its site
  Time candidate_since_ = kNever, first_since_ = kNever, answered_at_ = kLongAgo, resigned_until_ = kLongAgo;
  Time overtaken_at_ = kNever;  // as the gateway
  Time standing_in_until_ = kLongAgo, ignores_claims_until_ = kLongAgo;
  Trials trials_;
};

}  // namespace kestrel::swarm
