// Looks for the outsiders that are nearest to this peer, by asking those that it has whom they know.
//
// Neighbours are drawn at random, so in a large fleet a team would seldom meet the box of its own region.
#pragma once

#include <deque>

#include "core/base/random.hpp"
#include "swarm/wire/neighbour.hpp"
#include "swarm/wire/site_message.hpp"

namespace kestrel::site {

class Inquiry {
 public:
  static constexpr std::size_t kNearest = 4;  // outsiders that are asked, and kept
  // Of those that serve this peer, or would.
  struct Outsiders {
    std::vector<wire::Neighbour*> all;  // the nearest first
    wire::Neighbour* relay = nullptr;   // the nearest on the way to the source
  };

  // Whom to ask now. Asks grow rarer while the nearest stay the same.
  std::vector<wire::Neighbour*> poll(Time now, const Outsiders& outsiders, Random& random);
  // Those that are likely to be near the asker.
  static std::vector<wire::Candidate> answer(Time now, const wire::Neighbour& asker, Outsiders outsiders,
                                             Random& random);
  // Whether to dial a peer that has been named, given the round trip to the relay. Each dial may cross a link that many
  // share, so they are few, and fewer the further they may go.
  bool take_up(Time now, const wire::Neighbour& teller, const wire::Candidate& named, Duration relay_rtt);

 private:
  using Standing = std::pair<link::ConnectionId, link::ConnectionId>;  // the nearest, and the relay

  Standing standing_;
  Time asked_at_ = kLongAgo, dialled_at_ = kLongAgo;
  Duration gap_{};
  std::deque<link::PeerId> named_;
};

}  // namespace kestrel::site
