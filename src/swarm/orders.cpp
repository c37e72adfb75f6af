#include "swarm/orders.hpp"

#include "swarm/gatherer.hpp"

namespace kestrel::swarm {
namespace {

constexpr std::size_t kClosedKeptMax = 64;
constexpr std::uint16_t kProbePackets = 3;  // of each group
constexpr double kSecondsLeftMin = 1e-3;    // since it is divided by

// Lets neighbours that found nothing new here try again.
void announce_again(State& state, Transfer& transfer, Piece& piece) {
  if (std::exchange(piece.rank_announced, piece.decoder.rank()) == piece.decoder.rank()) return;
  ++transfer.revision;
  for (const auto& neighbour : state.neighbours) {
    if (Told* told = neighbour->told_of(transfer)) told->marks[Mark::started].set(*piece.segment, false);
  }
}

// Sets how long each of the parent's orders would take, were it that piece's only parent.
void time_orders(Time now, Neighbour& parent, const rate::Loss& loss) {
  const double packets_per_second = goodput(parent, loss), rtt = to_seconds(parent.path.rtt());
  // A parent that has been quiet for longer than a round trip is likely to stay so for as long again.
  double ahead = std::max(0.0, to_seconds(now - parent.parent.delivered_at) - rtt) * 2;
  for (Order& order : parent.parent.orders) {
    const Piece& piece = *order.piece;
    const double age = to_seconds(now - order.made_at), until_first = std::max(0.0, rtt - age);
    const double seconds = piece.missing() / packets_per_second;
    if (served_whole(parent, order)) {
      order.seconds_left = std::max(ahead, until_first) + seconds + kSecondsLeftMin;
      ahead += seconds * order.share;
    } else {
      // It can go no faster than the parent's own parent, which shows in the pace so far.
      const double at_that_pace = std::max(0.0, age - rtt) * piece.missing() / (piece.decoder.rank() + 8.0);
      order.seconds_left = until_first + std::max(seconds, at_that_pace) + kSecondsLeftMin;
    }
  }
}

// Rounds so that the counts add up to that share of their total, or just over.
void take_share(GroupCounts& needs, double share) {
  double total = 0, taken = 0;
  for (std::uint16_t& need : needs) {
    total += need;
    need = static_cast<std::uint16_t>(std::ceil(total * share - 1e-9) - taken);
    taken += need;
  }
}

}  // namespace

void place_order(Time now, Neighbour& parent, Transfer& transfer, std::shared_ptr<Piece> piece, Ask::Mode mode) {
  Parent& from = parent.parent;
  if (from.orders.empty()) {
    from.delivered_at = now;
    from.inflow.restart();
  }
  if (from.orders.empty() || mode != Ask::Mode::whole || piece->orders > 0) parent.report_soon();
  if (!parent.near && !piece->is_page) transfer.mark(Mark::claimed, *piece->segment, true);
  ++piece->orders;
  piece->seconds_left = 0;
  from.orders.push_back({from.next_id++, &transfer, parent.offer(transfer)->slot, std::move(piece), mode, now});
}

void end_orders(State& state, Neighbour& parent, const std::function<bool(const Order&)>& ends) {
  Parent& from = parent.parent;
  const auto ended = std::erase_if(from.orders, [&](const Order& order) {
    if (!ends(order)) return false;
    Piece& piece = *order.piece;
    if (from.closed.size() == kClosedKeptMax) from.closed.erase(from.closed.begin());
    from.closed.push_back(Parent::Closed::of(order));
    if (!piece.closed) parent.report_soon(1);
    if (--piece.orders > 0 || piece.closed || piece.is_page) return true;
    order.transfer->mark(Mark::claimed, *piece.segment, false);
    if (piece.decoder.rank() == 0 && !piece.failed) {
      Gatherer::close(*order.transfer, piece);
    } else {
      announce_again(state, *order.transfer, piece);
    }
    return true;
  });
  if (ended > 0 && from.orders.empty()) parent.report_soon();
}

void end_overtaken_orders(State& state) {
  for (const auto& parent : state.neighbours) {
    end_orders(state, *parent, [&](const Order& order) {
      return order.piece->orders > 1 && !order.piece->is_page && !served_whole(*parent, order);
    });
  }
}

double goodput(const Neighbour& parent, const rate::Loss& loss) {
  return std::max(1.0, parent.parent.inflow.expected() * (1 - loss.share) / rate::kPacketBytes);
}

bool served_whole(Neighbour& parent, const Order& order) {
  if (order.mode == Ask::Mode::whole) return true;
  const Offer* offer = parent.offer(*order.transfer);
  if (offer == nullptr) return false;
  return order.piece->is_page ? offer->stage != Stage::head : offer->marks[Mark::held].test(*order.piece->segment);
}

void estimate_orders(Time now, State& state, const rate::Loss& loss) {
  const auto for_each_order = [&](auto visit) {
    for (const auto& parent : state.neighbours) std::ranges::for_each(parent->parent.orders, visit);
  };
  for (const auto& parent : state.neighbours) {
    if (!parent->parent.orders.empty()) time_orders(now, *parent, loss);
  }
  // The speeds of a piece's parents add up, and each takes a share by its own.
  for_each_order([](const Order& order) { order.piece->seconds_left = rate::kUnlimited; });
  for_each_order([](const Order& order) {
    order.piece->seconds_left = 1 / (1 / order.piece->seconds_left + 1 / order.seconds_left);
  });
  for_each_order([](Order& order) { order.share = order.piece->seconds_left / order.seconds_left; });
}

Ask to_ask(Neighbour& parent, const Order& order) {
  const Piece& piece = *order.piece;
  const code::Decoder& decoder = piece.decoder;
  const std::uint32_t groups = decoder.layout().groups();
  Ask ask{.id = order.id, .slot = order.slot, .segment = piece.segment};
  if (piece.is_page) ask.page = piece.blob;
  ask.mode = served_whole(parent, order) ? Ask::Mode::whole : order.mode;
  ask.eager = piece.is_page ? order.transfer->pages.size() <= 4 && !piece.segment : order.transfer->ending;
  if (decoder.rank() == 0 && piece.orders == 1 && ask.mode != Ask::Mode::probe) return ask;

  ask.need.resize(groups);
  if (ask.mode == Ask::Mode::probe) {
    for (std::uint32_t g = 0; g < groups; ++g) ask.need[g] = order.useless.at(g) > 0 ? 0 : kProbePackets;
    return ask;
  }
  decoder.shortfall(ask.need);
  if (piece.orders > 1) take_share(ask.need, order.share);
  if (ask.mode == Ask::Mode::follow) {
    // Through the overlap, part of a group's lead may be known here already. Useless packets use that part up.
    for (std::uint32_t g = 0; g < groups; ++g)
      ask.ranks.push_back(static_cast<std::uint16_t>(decoder.rank(g) + order.useless.at(g)));
  }
  return ask;
}

}  // namespace kestrel::swarm
