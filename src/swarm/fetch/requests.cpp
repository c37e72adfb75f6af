#include "swarm/fetch/requests.hpp"

namespace kestrel::fetch {
namespace {

using assemble::Piece;

constexpr std::size_t kEndedKeptMax = 64;
constexpr std::uint16_t kProbePackets = 3;  // of each group
constexpr double kSecondsLeftMin = 1e-3;    // since it is divided by

// Sets how long each of the parent's requests would take, were it that piece's only parent.
void time_requests(Time now, Parent& parent, const rate::Loss& loss) {
  const double packets_per_second = parent.goodput(loss), rtt = to_seconds(parent.path().rtt());
  // A parent that has been quiet for longer than a round trip is likely to stay so for as long again.
  double ahead = std::max(0.0, to_seconds(now - parent.delivered_at) - rtt) * 2;
  for (OpenRequest& request : parent.requests) {
    const Piece& piece = *request.piece;
    const double age = to_seconds(now - request.made_at), until_first = std::max(0.0, rtt - age);
    const double seconds = piece.missing() / packets_per_second;
    if (parent.serves_whole(request)) {
      request.seconds_left = std::max(ahead, until_first) + seconds + kSecondsLeftMin;
      ahead += seconds * request.share;
    } else {
      // It can go no faster than the parent's own parent, which shows in the pace so far.
      const double at_that_pace = std::max(0.0, age - rtt) * piece.missing() / (piece.decoder().rank() + 8.0);
      request.seconds_left = until_first + std::max(seconds, at_that_pace) + kSecondsLeftMin;
    }
  }
}

// Rounds so that the counts add up to that share of their total, or just over.
void take_share(wire::GroupCounts& needs, double share) {
  double total = 0, taken = 0;
  for (std::uint16_t& need : needs) {
    total += need;
    need = static_cast<std::uint16_t>(std::ceil(total * share - 1e-9) - taken);
    taken += need;
  }
}

}  // namespace

void Requests::make(Time now, Parent& parent, std::shared_ptr<Piece> piece, Mode mode) {
  const bundle::VersionId& version = assembler_.at(piece->slot()).head.id();
  const Offer* offer = parent.offers.find(version);
  assert(offer != nullptr && !parent.out_of_ids());
  if (!parent.active()) {
    parent.delivered_at = now;
    parent.inflow.restart(parent.reliability.failings() > 0);
  }
  if (!parent.active() || mode != Mode::whole || piece->senders() > 0) parent.neighbour->report_soon();
  assembler_.add_sender(*piece, !parent.near);
  Attempt& attempt = attempts_.edit(piece);
  attempt.seconds_left = 0;
  attempt.probing |= mode == Mode::probe;
  const std::uint64_t urgency = assembler_.at(piece->slot()).urgency();
  parent.requests.push_back({parent.next_id++, version, offer->slot, std::move(piece), mode, now, urgency});
}

void Requests::end(Parent& parent, const std::function<bool(const OpenRequest&)>& ends) {
  const auto ended = std::erase_if(parent.requests, [&](const OpenRequest& request) {
    if (!ends(request)) return false;
    if (parent.ended.size() == kEndedKeptMax) parent.ended.erase(parent.ended.begin());
    parent.ended.push_back(Route::of(request));
    if (!request.piece->closed()) parent.neighbour->report_soon(1);
    assembler_.remove_sender(*request.piece);
    return true;
  });
  if (ended == 0) return;
  if (!parent.active()) parent.neighbour->report_soon();
  attempts_.sweep();
}

void Requests::end_all(Parent& parent) {
  end(parent, [](const OpenRequest&) { return true; });
}

void Requests::end_overtaken(Parents& parents) {
  for (Parent& parent : parents) {
    end(parent, [&](const OpenRequest& request) {
      return request.piece->senders() > 1 && !request.piece->is_page() && !parent.serves_whole(request);
    });
  }
}

void Requests::forget(Parent& parent) {
  end_all(parent);
  attempts_.forget(parent.connection());
}

void Requests::avoid(const OpenRequest& request, const Parent& parent, Time until) {
  attempts_.edit(request.piece).avoid_until[parent.connection()] = until;
}

void Requests::stop_avoiding(const std::shared_ptr<Piece>& piece, const Parent& parent) {
  attempts_.edit(piece).avoid_until.erase(parent.connection());
}

void Requests::estimate(Time now, Parents& parents, const rate::Loss& loss) {
  const auto for_each_request = [&](auto visit) {
    for (Parent& parent : parents) {
      for (OpenRequest& request : parent.requests) visit(request, attempts_.edit(request.piece).seconds_left);
    }
  };
  for (Parent& parent : parents) {
    if (parent.active()) time_requests(now, parent, loss);
  }
  // The speeds of a piece's parents add up, and each takes a share by its own.
  for_each_request([](const OpenRequest&, double& of_piece) { of_piece = rate::kUnlimited; });
  for_each_request(
      [](const OpenRequest& request, double& of_piece) { of_piece = 1 / (1 / of_piece + 1 / request.seconds_left); });
  for_each_request([](OpenRequest& request, double of_piece) { request.share = of_piece / request.seconds_left; });
}

wire::Request statement_of(const Parent& parent, const OpenRequest& request, bool eager, double packets_max) {
  const Piece& piece = *request.piece;
  const code::Decoder& decoder = piece.decoder();
  const std::uint32_t groups = decoder.layout().groups();
  wire::Request stated{.id = request.id,
                       .slot = request.parent_slot,
                       .segment = piece.segment(),
                       .page = piece.blob_id().page,
                       .mode = parent.serves_whole(request) ? Mode::whole : request.mode,
                       .eager = eager,
                       .form = piece.blob_id().form};
  if (parent.scout == request.id) packets_max = std::min(packets_max, kScoutPackets);
  const bool is_limited = packets_max < piece.missing();
  if (decoder.rank() == 0 && piece.senders() == 1 && !is_limited && parent.scout != request.id &&
      stated.mode != Mode::probe)
    return stated;

  stated.need.resize(groups);
  if (stated.mode == Mode::probe) {
    for (std::uint32_t g = 0; g < groups; ++g) stated.need[g] = request.useless.at(g) > 0 ? 0 : kProbePackets;
    return stated;
  }
  decoder.shortfall(stated.need);
  if (piece.senders() > 1 || is_limited)
    take_share(stated.need, std::min(request.share, is_limited ? packets_max / piece.missing() : 1));
  if (stated.mode == Mode::follow) {
    // Through the overlap, part of a group's lead may be known here already. Useless packets use that part up.
    for (std::uint32_t g = 0; g < groups; ++g)
      stated.ranks.push_back(static_cast<std::uint16_t>(decoder.rank(g) + request.useless.at(g)));
  }
  return stated;
}

}  // namespace kestrel::fetch
