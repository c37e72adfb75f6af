#include "swarm/receiver.hpp"

#include "swarm/orders.hpp"

namespace kestrel::swarm {
namespace {

constexpr int kFailuresToName = 2;    // twice as many for a parent that has sent data before, or honest ones get named
constexpr Duration kAnswerTime = 8s;  // for a parent to show that it hears this peer
constexpr Duration kWithdrawTime = 3s;   // for an honest one to notice that its copy has been changed, and say so
constexpr double kTellingPackets = 32;   // fewer may all be lost by chance
constexpr double kControlShare = 0.012;  // of a capped downlink, left for reports
constexpr int kUselessMax = 200;         // so that the count fits its byte

// What an ask was for, if its order is open or has ended lately.
std::optional<Parent::Closed> recall_ask(Parent& from, AskId ask) {
  if (const Order* open = from.order(ask)) return Parent::Closed::of(*open);
  const auto closed = std::ranges::find(from.closed, ask, &Parent::Closed::id);
  return closed == from.closed.end() ? std::nullopt : std::optional(*closed);
}

}  // namespace

Receiver::Outcome Receiver::on_data(Time now, Neighbour& parent, ByteView message) {
  Parent& from = parent.parent;
  from.ever_sent = true;
  from.forgive();
  Reader in(message);
  const DataHeader header = DataHeader::read(in);
  const auto about = recall_ask(from, header.ask);
  Transfer* transfer = about && in.ok() ? state_.transfer(about->slot) : nullptr;
  if (transfer == nullptr) return Outcome::nothing;

  meter(now, parent, *transfer, header, message.size());
  PacketCounts of_pages;
  PacketCounts& counts = about->of_page ? of_pages : transfer->packets;
  ++counts.received;
  counts.recoded += header.recoded ? 1 : 0;

  const std::shared_ptr<Piece> piece = about->piece.lock();
  if (!piece || piece->closed) return Outcome::nothing;
  const code::PacketView packet = read_packet(in, header, piece->decoder.layout(), parent.remote.salt);
  if (!piece->decoder.fits(packet) || (header.recoded && !about->takes_recoded)) {
    ++state_.malformed;
    return Outcome::nothing;
  }

  if (!gather(now, parent, *transfer, *piece, header, packet)) return Outcome::nothing;
  ++counts.innovative;
  return piece->closed ? Outcome::orders_changed : Outcome::gained;
}

bool Receiver::gather(Time now, Neighbour& parent, Transfer& transfer, Piece& piece, const DataHeader& header,
                      code::PacketView packet) {
  Parent& from = parent.parent;
  Order* order = from.order(header.ask);
  if (!gatherer_.add(now, transfer, piece, packet, parent.remote, header.recoded)) {
    // A random mix that adds nothing shows, 255 times in 256, that its sender has nothing more for that group.
    if (order != nullptr && header.recoded)
      order->useless.at(header.group) = std::min(order->useless.at(header.group) + 1, kUselessMax);
    return false;
  }
  if (order != nullptr && order->mode != Ask::Mode::probe) transfer.fed_at = now;
  from.delivered_at = gained_at_[parent.near] = now;
  from.stalls = 0;
  if (piece.closed) from.broken_claims = 0;
  return true;
}

void Receiver::meter(Time now, Neighbour& parent, const Transfer& transfer, const DataHeader& header,
                     std::size_t message_bytes) {
  const std::size_t omitted_bytes = state_.settings.payloads ? 0 : transfer.head->geometry.symbol_bytes;
  const std::uint32_t bytes = packet_bytes(parent.remote, message_bytes + omitted_bytes);
  rate::Intake& intake = intakes_[parent.near];
  rate::Inflow& inflow = parent.parent.inflow;
  const double queue =
      parent.path.on_data(now, header.stamp, std::max(inflow.through_peak(), intake.budget().capacity()));
  intake.on_data(now, inflow, {header.sequence, bytes, header.stamp, queue, parent.path.jitter(), header.spare});
  state_.data_bytes_received += bytes;
}

code::PacketView Receiver::read_packet(Reader& in, const DataHeader& header, const code::Layout& layout,
                                       std::uint64_t salt) {
  code::PacketView packet{header.group};
  if (header.group >= layout.groups()) return packet;
  coefficients_.resize(layout.members(header.group).size());
  if (!header.recoded) code::coefficients_from_seed(header.seed(salt), coefficients_);
  packet.coefficients = header.recoded ? in.raw(coefficients_.size()) : coefficients_;
  packet.payload = in.rest();
  return packet;
}

void Receiver::on_refusal(Time now, Neighbour& parent, const RefuseNote& refusal) {
  const Order* order = parent.parent.order(refusal.ask);
  if (order == nullptr) return;
  Piece& piece = *order->piece;
  if (refusal.reason == RefuseNote::Reason::busy) {
    parent.parent.rests_until = now + parent.path.rtt() + from_seconds(0.5 * state_.random.uniform());
  } else if (order->mode == Ask::Mode::probe) {
    piece.avoid_until[parent.connection] = now + 5min;  // or until it says that it has more
  } else {
    piece.avoid_until[parent.connection] = now + 2s;
    // Asking for a list of chunks is a guess, so the parent had not said that it has one.
    const bool claimed = order->mode == Ask::Mode::whole && !(piece.is_page && piece.segment);
    if (claimed && now >= parent.parent.rests_until) parent.parent.questioned_until = now + kAnswerTime;
    if (claimed || !piece.is_page) rest(now, parent, claimed);
  }
  end_orders(state_, parent, [&](const Order& o) { return o.id == refusal.ask; });
}

// Names a parent that surely hears this peer, and yet does not send what it offers.
void Receiver::count_failures(Time now, Neighbour& parent) {
  Parent& from = parent.parent;
  if (now < from.questioned_until && !parent.notes.unconfirmed()) {
    from.questioned_until = kLongAgo;
    from.failing_since = std::min(from.failing_since, now);
    ++from.failures;
  }
  if (from.named || from.failures < (from.ever_sent ? 2 * kFailuresToName : kFailuresToName)) return;
  if (now - from.failing_since < kWithdrawTime) return;
  from.named = true;
  state_.surroundings.accuse(now, parent.remote.id, parent.remote.address, "offers data that it does not deliver",
                             std::nullopt);
}

void Receiver::rest(Time now, Neighbour& parent, bool broke_claim) {
  Parent& from = parent.parent;
  if (broke_claim && now >= from.rests_until) ++from.broken_claims;
  // If nobody delivers, the fault is likely at this end, and may clear at any moment.
  const Duration longest = now - gained_at_[parent.near] < 500ms + parent.path.rtt() ? 20s : 500ms;
  const int failings = std::min(from.stalls + from.broken_claims, 4);
  from.rests_until = now + std::min<Duration>(longest, 125ms * (1 << (2 * failings)));
}

void Receiver::review(Time now, Neighbour& parent) {
  Parent& from = parent.parent;
  count_failures(now, parent);
  if (from.orders.empty()) return;
  double owed = 0;  // packets
  end_orders(state_, parent, [&](const Order& order) {
    const Piece& piece = *order.piece;
    const Offer* offer = parent.offer(*order.transfer);
    if (piece.closed || order.transfer->blocked || offer == nullptr || offer->slot != order.slot) return true;
    if (!served_whole(parent, order)) return stops_following(now, parent, *offer, order);
    owed += std::max(1.0, piece.missing() * order.share);
    return false;
  });
  if (owed > 0) return check_for_stall(now, parent, owed);
  from.delivered_at = std::max(from.delivered_at, now - parent.path.rtt());
}

bool Receiver::stops_following(Time now, Neighbour& parent, const Offer& offer, const Order& order) {
  Piece& piece = *order.piece;
  if (piece.is_page) return state_.any_neighbour_indexed(*order.transfer);
  // A holder that is still receiving may have nothing new through no fault of its own.
  const Duration wait = offer.marks[Mark::claimed].test(*piece.segment) ? 4s : 1s;
  const bool dry = now - std::max(order.made_at, piece.gained_at) > wait + 2 * parent.path.rtt();
  if (!dry) return piece.orders > 1;
  piece.avoid_until[parent.connection] = now + (order.mode == Ask::Mode::probe ? 10s : 1s);
  if (piece.decoder.rank() == 0) rest(now, parent, false);
  return true;
}

void Receiver::check_for_stall(Time now, Neighbour& parent, double owed) {
  Parent& from = parent.parent;
  const Duration eight_runs_of_loss = from_seconds(8 * loss().run * rate::kPacketBytes / from.inflow.grant());
  const Duration patience = 400ms + 2 * parent.path.rtt() + eight_runs_of_loss;
  // An honest parent with a full uplink can be silent for a moment, so one that is about to be named gets longer.
  if (now - from.delivered_at < (from.failures > 0 ? 4 : 1) * patience) return;
  ++from.stalls;
  // A note that changes nothing must still be confirmed, which tells a parent that withholds from one that is cut off.
  const bool others_deliver = now - gained_at_[parent.near] < patience;
  if (others_deliver && owed >= kTellingPackets && from.stalls <= 2 * kFailuresToName && !parent.told.empty()) {
    parent.notes.push(StageNote{parent.told.front().slot, parent.told.front().stage});
    from.questioned_until = now + kAnswerTime;
  }
  const bool still_reports = now - parent.report_heard_at < patience / 2;
  rest(now, parent, still_reports);
  end_orders(state_, parent, [](const Order&) { return true; });
}

void Receiver::update_grants(Time now) {
  Sides<std::vector<rate::Intake::Flow>> flows;
  for (const auto& neighbour : state_.neighbours) {
    if (!neighbour->parent.orders.empty())
      flows[neighbour->near].push_back({&neighbour->parent.inflow, &neighbour->path});
  }
  const double cap = state_.settings.down_cap * (1 - kControlShare);
  if (state_.settings.caps_exempt_site || cap == rate::kUnlimited) {
    intakes_.far.update(now, flows.far, cap);
    intakes_.near.update(now, flows.near, rate::kUnlimited);
    return;
  }
  // What comes from outside feeds the whole site, so it has the first call on the cap.
  intakes_.far.update(now, flows.far, std::max(cap / 2, cap - intakes_.near.through()));
  intakes_.near.update(now, flows.near, std::max(cap / 20, cap - intakes_.far.through()));
}

}  // namespace kestrel::swarm
