#include "swarm/fetch/watchdog.hpp"

namespace kestrel::fetch {
namespace {

using assemble::Piece;

constexpr double kTellingPackets = 32;  // fewer may all be lost by chance
// How long a parent's word that it is reading holds, and how long it may go on saying so without delivering.
// It does not repeat the word while it sends a blob, and may have to wait for the next.
constexpr Duration kReadingLasts = 5s, kReadingMax = 2min;
// A parent may never get the index that it is waiting for, and meanwhile it is asked for no less urgent bundle.
constexpr Duration kIndexPatience = 10s;

}  // namespace

void Watchdog::on_refusal(Time now, Parent& parent, const wire::RefuseNote& refusal, const Parents& all) {
  const OpenRequest* request = parent.request(refusal.request);
  if (request == nullptr) return;
  const Piece& piece = *request->piece;
  if (refusal.reason == wire::RefuseNote::Reason::busy) {
    parent.reliability.rest_until(now + parent.path().rtt() + from_seconds(0.5 * random_.uniform()));
  } else if (refusal.reason == wire::RefuseNote::Reason::only_plain && piece.segment() && !piece.blob_id().form.plain) {
    on_only_plain(now, parent, *request, all);
  } else if (request->mode == Mode::probe) {
    requests_.avoid(*request, parent, now + 5min);
  } else {
    requests_.avoid(*request, parent, now + 2s);
    // Requesting a list of chunks is a guess, so the parent had not said that it has one.
    const bool offered = request->mode == Mode::whole && !(piece.is_page() && piece.segment());
    // A relay forgets segments all the time, and word of that may lag.
    const Offer* offer = parent.offers.find(request->version);
    if (offered && !parent.reliability.resting(now) && !(offer != nullptr && offer->relayed))
      parent.reliability.question(now);
    if (offered || !piece.is_page()) back_off(now, parent, offered);
  }
  requests_.end(parent, [&](const OpenRequest& open) { return open.id == refusal.request; });
}

void Watchdog::on_only_plain(Time now, Parent& parent, const OpenRequest& request, const Parents& all) {
  parent.offers.on_only_plain(request.parent_slot);
  requests_.avoid(request, parent, now + 2s);
  Piece& piece = *request.piece;
  const bool others_pack = std::ranges::any_of(all, [&](const Parent& other) {
    const Offer* offer = other.packed_offer(request.version);
    return offer != nullptr && other.near == parent.near && offer->holds(*piece.segment());
  });
  if (!piece.closed() && !others_pack) assembler_.fall_back_to_plain(now, piece);
}

void Watchdog::back_off(Time now, Parent& parent, bool broke_offer) const {
  // If nobody delivers, the fault is likely at this end, and may clear at any moment.
  const bool others_deliver = now - downlink_.gained_at(parent.near) < 500ms + parent.path().rtt();
  parent.reliability.back_off(now, broke_offer, others_deliver ? 20s : 500ms);
}

void Watchdog::review(Time now, Parents& parents) {
  for (Parent& parent : parents) {
    // Over a path that drops long packets, an honest parent delivers nothing until it has found that out.
    if (parent.reliability.review(now, !parent.neighbour->notes().unconfirmed() && !parent.remote().loses_long)) {
      const link::Remote& remote = parent.remote();
      accuser_.accuse(now, remote.id, remote.address, "offers data that it does not deliver");
    }
    if (parent.active()) review_requests(now, parent, parents);
  }
}

void Watchdog::review_requests(Time now, Parent& parent, const Parents& all) {
  Time ahead_gained_at = kLongAgo;
  for (OpenRequest& request : parent.requests) {
    if (parent.inflow.keeps_busy()) request.waited_at = std::max(request.waited_at, ahead_gained_at);
    if (request.piece->decoder().rank() > 0) ahead_gained_at = std::max(ahead_gained_at, request.piece->gained_at());
  }
  double owed = 0;  // packets
  requests_.end(parent, [&](const OpenRequest& request) {
    const Piece& piece = *request.piece;
    if (piece.closed() || !assembler_.at(piece.slot()).takes_data()) return true;
    if (is_left_to_cast(assembler_.at(piece.slot()), parent)) return true;
    Offer* offer = parent.offers.find(request.version);
    if (offer == nullptr || offer->slot != request.parent_slot) return true;
    if (!parent.serves_whole(request)) {
      if (!piece.is_page()) return stops_following(now, parent, *offer, request);
      offer->first &= now - std::max(request.made_at, piece.gained_at()) < kIndexPatience + 2 * parent.path().rtt();
      return !offer->first || any_has_index(all, request.version);
    }
    owed += std::max(1.0, piece.missing() * request.share);
    return false;
  });
  if (owed > 0) return check_for_stall(now, parent, owed);
  parent.delivered_at = std::max(parent.delivered_at, now - parent.path().rtt());
}

bool Watchdog::stops_following(Time now, Parent& parent, const Offer& offer, const OpenRequest& request) {
  const Piece& piece = *request.piece;
  // A holder that is still receiving may have nothing new through no fault of its own.
  const Duration wait = offer.marks[wire::Mark::claimed].test(*piece.segment()) ? 4s : 1s;
  const bool dry =
      now - std::max({request.made_at, request.waited_at, piece.gained_at()}) > wait + 2 * parent.path().rtt();
  if (!dry) return piece.senders() > 1;
  requests_.avoid(request, parent, now + (request.mode == Mode::probe ? 10s : 1s));
  if (piece.decoder().rank() == 0) back_off(now, parent, false);
  return true;
}

void Watchdog::check_for_stall(Time now, Parent& parent, double owed) {
  Reliability& reliability = parent.reliability;
  const Duration eight_runs_of_loss =
      from_seconds(8 * downlink_.loss().run * rate::kPacketBytes / parent.inflow.grant());
  const Duration lost_reports =
      from_seconds(rate::lost_report_seconds(downlink_.intake(parent.near).loss().burstiness()));
  // The average round trip is slow to show a queue that has just formed at a thin uplink.
  const Duration latest = parent.path().rtt_min() + from_seconds(parent.path().report_queue(now).value_or(0));
  const Duration patience =
      400ms + 2 * std::max(parent.path().rtt(), latest) + eight_runs_of_loss + lost_reports + parent.path().lateness();
  // An honest parent with a full uplink can be silent for a moment, so one that is about to be named gets longer.
  if (now - parent.delivered_at < (reliability.suspected() ? 4 : 1) * patience) return;
  if (now - parent.reading_at < kReadingLasts + patience && now - parent.delivered_at < kReadingMax) return;
  reliability.on_stall();
  // A ping tells a parent that withholds from one that is cut off.
  const bool others_deliver = now - downlink_.gained_at(parent.near) < patience;
  // One that has promised only a trickle, as under a small cap, may have sent all that it could.
  const double promised = parent.promised_rate * to_seconds(now - parent.delivered_at) / rate::kPacketBytes;
  if (others_deliver && std::min(owed, promised) >= kTellingPackets && reliability.worth_questioning()) {
    parent.neighbour->tell(wire::PingNote{});
    reliability.question(now);
  }
  const bool still_reports = now - parent.neighbour->report_heard_at() < patience / 2;
  back_off(now, parent, still_reports);
  requests_.end_all(parent);
}

}  // namespace kestrel::fetch
