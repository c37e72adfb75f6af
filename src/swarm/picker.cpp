#include "swarm/picker.hpp"

namespace kestrel::swarm {
namespace {

// Wide enough that peers have plenty for each other, and narrow enough to stay in the page cache.
constexpr std::uint64_t kWindowBytes = 400'000'000, kWindowSegmentsMin = 256;
constexpr int kParentsOfPieceMax = 4;   // more gained nothing
constexpr std::size_t kGuessesMax = 3;  // at who may have a list of chunks, before it is left to sure holders

bool idle(const Piece& piece, const Neighbour& parent, Time now) {
  return piece.orders == 0 && !piece.recalling && !piece.avoids(parent.connection, now);
}

}  // namespace

void Picker::Tally::add(std::uint64_t segments) {
  const std::uint64_t rising = segments & ~(ones & twos & fours);
  fours |= twos & ones & rising;
  twos ^= ones & rising;
  ones ^= rising;
}

std::uint32_t Picker::Tally::keep_lowest(std::uint64_t& segments) const {
  std::uint32_t count = 0;
  for (const std::uint64_t plane : {fours, twos, ones}) {
    const std::uint64_t lower = segments & ~plane;
    count = 2 * count + (lower == 0 ? 1 : 0);
    if (lower != 0) segments = lower;
  }
  return count;
}

const std::vector<Picker::Holder>& Picker::holders() {
  if (holders_) return *holders_;
  holders_.emplace().reserve(state_.neighbours.size());
  for (const auto& neighbour : state_.neighbours) {
    const Offer* offer = neighbour->offer(transfer_);
    if (offer != nullptr) holders_->push_back({*neighbour, offer->marks});
  }
  return *holders_;
}

std::uint64_t Picker::inside(const Holder& holder, std::uint32_t word) const {
  const auto& [neighbour, marks] = holder;
  if (!neighbour.near || !neighbour.parent.dependable()) return 0;
  const bool alive = now_ - neighbour.remote.heard_at < 2s + 2 * neighbour.path.rtt();
  return marks[Mark::held].word(word) | (alive ? marks[Mark::claimed].word(word) : 0);
}

bool Picker::coming_inside(std::uint32_t segment) {
  return std::ranges::any_of(
      holders(), [&](const Holder& holder) { return (inside(holder, segment / 64) >> (segment % 64) & 1) != 0; });
}

bool Picker::reachable(const Neighbour& parent, std::uint32_t segment) {
  if (parent.near || reach_ == Reach::anywhere) return true;
  if (reach_ == Reach::inside) return false;
  return reach_ == Reach::copies ? coming_inside(segment) : !coming_inside(segment);
}

bool Picker::has_whole_holder(std::uint32_t segment, Busy busy) {
  return std::ranges::any_of(holders(), [&](const Holder& holder) {
    const auto& [neighbour, marks] = holder;
    if (busy == Busy::excluded && now_ < neighbour.parent.busy_until) return false;
    return neighbour.parent.dependable() && marks[Mark::held].test(segment) && reachable(neighbour, segment);
  });
}

const std::vector<Picker::Word>& Picker::window() {
  if (window_) return *window_;
  window_.emplace();
  const Bitmap& wanted = transfer_.unopened;
  const std::uint64_t segments_max = std::max(kWindowSegmentsMin, kWindowBytes / transfer_.segment_bytes_mean());
  std::uint64_t segments = 0;
  for (std::uint32_t at = wanted.find(true); at < wanted.size() && segments < segments_max;
       at = wanted.find(true, (at / 64 + 1) * 64)) {
    Word word{at / 64};
    for (const Holder& holder : holders()) {
      if (holder.neighbour.parent.dependable()) word.holders.add(holder.marks.offered(word.index));
      const std::uint64_t in_site = inside(holder, word.index);
      word.inside |= in_site;
      word.held_inside |= in_site & holder.marks[Mark::held].word(word.index);
    }
    // Segments that nobody offers do not hold the window back.
    segments += std::popcount(wanted.word(word.index) & word.holders.any());
    window_->push_back(word);
  }
  return *window_;
}

std::optional<std::uint32_t> Picker::rarest(const Neighbour& parent, const Bitmap& offered) {
  if (offered.count() == 0) return std::nullopt;
  std::optional<std::uint32_t> chosen;
  std::uint64_t fewest = UINT64_MAX, ties = 0;
  for (const Word& word : window()) {
    std::uint64_t bits = transfer_.unopened.word(word.index) & offered.word(word.index);
    if (reach_ == Reach::one_copy && !parent.near) bits &= ~word.inside;
    if (reach_ == Reach::copies && !parent.near) bits &= word.held_inside;
    if (bits == 0) continue;
    const std::uint32_t count = word.holders.keep_lowest(bits);
    if (count > fewest) continue;
    // Each of the equally rare segments so far has the same chance to be the chosen one.
    const std::uint64_t here = std::popcount(bits);
    ties = (count == fewest ? ties : 0) + here;
    fewest = count;
    std::uint64_t draw = state_.random.below(ties);
    if (draw >= here) continue;
    for (; draw > 0; --draw) bits &= bits - 1;
    chosen = word.index * 64 + std::countr_zero(bits);
  }
  return chosen;
}

std::optional<Pick> Picker::page(Neighbour& parent, const Offer& offer) {
  // Until a neighbour has the index, the one who brought the head is the closest to it, and passes pages on as they
  // come.
  const bool early = offer.stage == Stage::head;
  if (early && (!offer.first || transfer_.stage != Stage::head || state_.any_neighbour_indexed(transfer_)))
    return std::nullopt;
  for (const auto& piece : transfer_.pages) {
    if (!idle(*piece, parent, now_)) continue;
    if (early) return Pick{.piece = piece, .mode = Ask::Mode::follow};
    // A list of chunks is with holders of its segment, and perhaps with those who fetched it for the same update.
    const bool sure = !piece->segment || offer.marks[Mark::held].test(*piece->segment);
    if (!sure && piece->avoid_until.size() >= kGuessesMax) continue;
    if (sure || offer.stage == Stage::listed) return Pick{piece};
  }
  return std::nullopt;
}

std::optional<Pick> Picker::orphan(const Neighbour& parent, const Bitmap& held) {
  std::optional<Pick> pick;
  std::pair<std::ptrdiff_t, std::uint64_t> fewest{PTRDIFF_MAX, 0};  // holders, and a draw to break ties
  for (const auto& [segment, piece] : transfer_.pieces) {
    if (!idle(*piece, parent, now_) || !held.test(segment) || !reachable(parent, segment)) continue;
    const auto holds = [wanted = segment](const Holder& holder) { return holder.marks[Mark::held].test(wanted); };
    const std::pair rarity{std::ranges::count_if(holders(), holds), state_.random.below(64)};
    if (rarity >= fewest) continue;
    fewest = rarity;
    pick = Pick{piece};
  }
  return pick;
}

std::optional<std::uint32_t> Picker::suggested(const Neighbour& parent, Offer& offer) {
  while (!offer.suggested.empty()) {
    const std::uint32_t segment = offer.suggested.back();
    offer.suggested.pop_back();
    if (!transfer_.unopened.test(segment) || !offer.marks[Mark::held].test(segment)) continue;
    const bool has_spread = std::ranges::any_of(holders(), [&](const Holder& holder) {
      const Marks& marks = holder.marks;
      return !marks[Mark::held].all() && (marks[Mark::held].test(segment) || marks[Mark::started].test(segment));
    });
    const bool in_window = !window().empty() && segment / 64 <= window().back().index;
    if (!has_spread && in_window && reachable(parent, segment)) return segment;
  }
  return std::nullopt;
}

std::optional<Pick> Picker::whole(Neighbour& parent, Offer& offer, bool may_open) {
  if (auto pick = page(parent, offer)) return pick;
  if (auto pick = orphan(parent, offer.marks[Mark::held])) return pick;
  if (!may_open) return std::nullopt;
  auto segment = suggested(parent, offer);
  if (!segment) segment = rarest(parent, offer.marks[Mark::held]);
  return segment ? std::optional(Pick{.segment = *segment}) : std::nullopt;
}

// Ranks show all that a holder can add only if it has been the sole parent. With nothing else left, try it and see.
bool Picker::needs_probe(const Piece& piece, Duration rtt) {
  // Inside a site that is left to the gateway, since the rest cannot tell a stuck piece from a slow link.
  if (reach_ == Reach::inside || reach_ == Reach::copies) return false;
  const Duration patience = 2s + 6 * rtt;
  if (!piece.probing && now_ - piece.gained_at <= patience) return false;
  // While anything comes by other means, a quiet piece is more likely waiting for a slow source than stuck.
  if (now_ - transfer_.fed_at <= patience + 1s) return false;
  return !has_whole_holder(*piece.segment, Busy::included) && !coming_inside(*piece.segment);
}

std::optional<Pick> Picker::unfinished(Neighbour& parent, const Offer& offer, bool may_open) {
  const Bitmap& started = offer.marks[Mark::started];
  for (const auto& [segment, piece] : transfer_.pieces) {
    if (!idle(*piece, parent, now_) || !started.test(segment) || piece->careful(now_)) continue;
    if (!reachable(parent, segment)) continue;
    // A piece that has gone quiet waits for a whole holder, if there is one with room for it.
    const bool quiet = piece->probing || now_ - piece->gained_at > 1s + 2 * parent.path.rtt();
    if (quiet && has_whole_holder(segment, Busy::excluded)) continue;
    if (!needs_probe(*piece, parent.path.rtt())) return Pick{piece, segment, Ask::Mode::follow};
    piece->probing = true;
    return Pick{piece, segment, Ask::Mode::probe};
  }
  const auto segment = may_open ? rarest(parent, started) : std::nullopt;
  return segment ? std::optional(Pick{nullptr, *segment, Ask::Mode::follow}) : std::nullopt;
}

std::optional<Pick> Picker::straggler(Neighbour& parent, const Offer& offer) {
  // Help takes a round trip to arrive, and must leave time to be of use.
  double longest = 2 * to_seconds(parent.path.rtt()) + 0.1;
  std::optional<Pick> pick;
  const auto consider = [&](const std::shared_ptr<Piece>& piece) {
    if (piece->orders == 0 || piece->orders >= kParentsOfPieceMax || piece->seconds_left <= longest) return;
    if ((piece->failed_twice && piece->careful(now_)) || piece->avoids(parent.connection, now_)) return;
    if (piece->segment && !(offer.marks[Mark::held].test(*piece->segment) && reachable(parent, *piece->segment)))
      return;
    if (std::ranges::find(parent.parent.orders, piece, &Order::piece) != parent.parent.orders.end()) return;
    longest = piece->seconds_left;
    pick = Pick{piece};
  };
  if (offer.stage != Stage::head) std::ranges::for_each(transfer_.pages, consider);
  for (const auto& [segment, piece] : transfer_.pieces) consider(piece);
  return pick;
}

bool Picker::sole_holder(const Neighbour& parent) {
  return std::ranges::none_of(holders(), [&](const Holder& holder) {
    if (&holder.neighbour == &parent) return false;
    return !holder.neighbour.parent.orders.empty() || std::ranges::any_of(window(), [&](const Word& word) {
      return (transfer_.unopened.word(word.index) & holder.marks.offered(word.index)) != 0;
    });
  });
}

std::uint32_t Picker::backlog_inside(bool gateway) {
  std::uint32_t count = 0;
  for (const Word& word : window()) count += std::popcount(transfer_.unopened.word(word.index) & word.held_inside);
  // For most members, open pieces are late rather than behind, and fetching them again would crowd out the gateway.
  if (!gateway && transfer_.unopened.count() > 0) return count;
  for (const auto& entry : transfer_.pieces) {
    count += std::ranges::any_of(holders(), [&](const Holder& holder) {
      return holder.neighbour.near && holder.marks[Mark::held].test(entry.first);
    });
  }
  return count;
}

}  // namespace kestrel::swarm
