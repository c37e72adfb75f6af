// A neighbour as a source of data.
#pragma once

#include "net/rate/intake.hpp"
#include "swarm/assemble/assembly.hpp"
#include "swarm/assemble/piece.hpp"
#include "swarm/fetch/offers.hpp"
#include "swarm/fetch/reliability.hpp"
#include "swarm/wire/neighbour.hpp"

namespace kestrel::fetch {

using Mode = wire::Request::Mode;

constexpr double kScoutPackets = 32;

// A request that this peer has made and not yet ended.
struct OpenRequest {
  wire::RequestId id;
  bundle::VersionId version;
  wire::Slot parent_slot;
  std::shared_ptr<assemble::Piece> piece;
  Mode mode;
  Time made_at;
  std::uint64_t priority;                                // its version's. All of one parent's requests have the same
  std::array<std::uint8_t, code::kGroupsMax> useless{};  // recoded packets of each group that added nothing
  double seconds_left = 0;                               // were this parent to finish the piece alone
  Time waited_at = kLongAgo;                             // the parent was last busy with an earlier request
  double share = 1;                                      // its part of the need, when parents split a piece
};

// Where the packets of a request belong. It outlasts the request, since some may still be on their way.
struct Route {
  wire::RequestId id;
  wire::Slot slot;
  bool of_page, takes_recoded;
  std::weak_ptr<assemble::Piece> piece;

  static Route of(const OpenRequest& request) {
    return {request.id, request.piece->slot(), request.piece->is_page(), request.mode != Mode::whole, request.piece};
  }
};

// From a member of another site, which repeats it every second for as long as it holds.
struct Redirect {
  link::PeerId gateway{};
  Time heard_at = kLongAgo;
  bool at_once = false;  // the member casts, and its whole site waits while it serves this peer
};

struct Parent {
  std::shared_ptr<wire::Neighbour> neighbour;
  bool near = false;  // in this peer's site
  bool weak = false;  // short of processor time
  Offers offers;
  Reliability reliability;
  Redirect redirect;
  Time busy_until = kLongAgo;  // it takes no more children
  Time reading_at = kLongAgo;  // it last said that this peer's requests wait for its disk
  double promised_rate = 3e5;  // what it last said that one more child would get
  double uplink_rate = 0;      // and that all of them could
  bool gets_narrow = false;    // as in its report

  std::vector<OpenRequest> requests;  // by rising id. Requests makes and ends them
  std::vector<Route> ended;           // the latest few
  wire::RequestId next_id = 0;
  std::optional<wire::RequestId> scout;  // a request that only measures the path, so it is kept to kScoutPackets
  bool passed_over = false;              // for every version that is wanted
  bool sibling = false, relay = false;   // for any
  rate::Inflow inflow;
  Time delivered_at = kLongAgo;  // its latest useful packet, or the first request after a rest
  Time useful_at = kLongAgo;     // only the first of those

  [[nodiscard]] link::ConnectionId connection() const { return neighbour->connection(); }
  [[nodiscard]] const link::Remote& remote() const { return neighbour->remote(); }
  [[nodiscard]] const rate::Path& path() const { return neighbour->path(); }
  [[nodiscard]] link::Way uplink() const { return remote().address.uplink(); }
  [[nodiscard]] bool active() const { return !requests.empty(); }
  [[nodiscard]] bool serves(std::uint64_t priority) const { return active() && requests.front().priority == priority; }
  [[nodiscard]] OpenRequest* request(wire::RequestId id) {
    const auto found = std::ranges::find(requests, id, &OpenRequest::id);
    return found == requests.end() ? nullptr : &*found;
  }
  // The connection must then end, since an id may not be used twice on it.
  [[nodiscard]] bool out_of_ids() const { return next_id == UINT16_MAX - 1; }
  // Whether it is known to hold the request's blob whole by now.
  [[nodiscard]] bool serves_whole(const OpenRequest& request) const {
    if (request.mode == Mode::whole) return true;
    const Offer* offer = offers.find(request.version);
    if (offer == nullptr) return false;
    return request.piece->is_page() ? offer->stage != wire::Stage::head : offer->holds(*request.piece->segment());
  }
  // Its offer of a version, if it can be counted on for packed segments too.
  [[nodiscard]] const Offer* packed_offer(const bundle::VersionId& version) const {
    const Offer* offer = offers.find(version);
    return offer != nullptr && !offer->only_plain && reliability.dependable() ? offer : nullptr;
  }
  // Whether its data counts against the allowance.
  [[nodiscard]] bool costs() const { return !near && neighbour->toll().metered; }
  // Of the packets that it sends. Nothing is lost on a stream.
  [[nodiscard]] double arriving_share(const rate::Loss& loss) const { return path().streamed() ? 1 : 1 - loss.share; }
  // The rate that it could bring: what it promises, as far as its path has room.
  [[nodiscard]] double ability() const {
    return std::max(inflow.link() > 0 ? std::min(promised_rate, inflow.link()) : promised_rate, inflow.through());
  }
  // Useful packets a second that it is likely to deliver.
  [[nodiscard]] double goodput(const rate::Loss& loss) const {
    return std::max(1.0, inflow.expected() * arriving_share(loss) / rate::kPacketBytes);
  }
};

using Parents = wire::PerNeighbour<Parent>;

// Whether its segments should come in narrow symbols. Until its path is known, that is taken to be like most on its
// side.
inline bool is_narrow(const Parent& parent, const Parents& parents) {
  const auto count = [&](bool narrow) {
    return std::ranges::count_if(
        parents, [&](const Parent& one) { return one.near == parent.near && one.remote().narrow == narrow; });
  };
  return parent.remote().narrow ? *parent.remote().narrow : count(true) > count(false);
}

inline bool any_has_index(const Parents& parents, const bundle::VersionId& version) {
  return std::ranges::any_of(parents, [&](const Parent& parent) {
    const Offer* offer = parent.offers.find(version);
    return offer != nullptr && offer->stage != wire::Stage::head;
  });
}

// Whether nothing of that version is to be requested of it, since a cast brings that.
inline bool is_left_to_cast(const assemble::Assembly& assembly, const Parent& parent) {
  return assembly.on_cast[parent.near] && (parent.near || parent.path().rtt_min() >= assembly.menders_within);
}

}  // namespace kestrel::fetch
