// What a peer's place in its site means for its fetching.
#pragma once

#include <cstdint>

namespace kestrel::site {

// What a peer may fetch from outside its site.
enum class Reach {
  inside,    // nothing
  one_copy,  // what no member holds or is fetching
  copies,    // only what a member does: new segments could be slow to leave this peer
  anywhere,
};

// A peer's part in a cast inside its site.
enum class InCast {
  none,
  follows,
  behind,  // it follows one that has had more to send than the channel could carry
  casts,
};

// What a peer knows from casting inside the site.
struct Casting {
  double loss_gap = 0;        // the packets between the middling member's runs of loss, or zero if it loses few
  bool deaf = false;          // the caster itself hears far worse
  bool busy = false;          // it has more to send than it can
  std::uint64_t packets = 0;  // so far
  double survival = 1;        // the share of them that the middling member gets
  double uplink = 0;          // the useful rate of its fastest train, or zero if none went by unicast
};

// A gateway's part of the segments: one in every `count`.
struct Stripe {
  unsigned index = 0, count = 1;
};

struct Policy {
  Reach reach = Reach::one_copy;
  bool has_inside = false;   // some neighbours are in the site
  bool shares_link = false;  // and the site reaches others through one link
  bool gateway = false;
  Stripe stripe;
  bool closed = false;  // it may not even finish what it has asked outsiders for
};

}  // namespace kestrel::site
