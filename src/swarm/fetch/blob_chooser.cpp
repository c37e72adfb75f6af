#include "swarm/fetch/blob_chooser.hpp"

#include <cmath>

namespace kestrel::fetch {
namespace {

using assemble::Piece;
using site::Reach;
using wire::Mark;
using wire::Stage;

// Wide enough that peers have plenty for each other, and narrow enough to stay in the page cache.
constexpr std::uint64_t kWindowBytes = 400'000'000, kWindowSegmentsMin = 256;
constexpr Duration kCarefulFor = 10s;
constexpr Duration kNearerBy = 10ms;         // and by a fifth, a neighbour is taken to be on this side of a link
constexpr std::uint32_t kCountOfKnown = 16;  // above any count of holders
constexpr int kParentsOfPieceMax = 4;        // more gain nothing, unless all are slow
constexpr std::size_t kGuessesMax = 3;       // at who may have a list of chunks, before it is left to sure holders

// After a failed hash, a piece takes packets from complete holders alone, for as long as that gets anywhere. After a
// second, from just one, which is slow if that one is but leaves no doubt who is at fault.
bool careful(Time now, const Piece& piece) { return piece.failures() > 0 && now - piece.gained_at() < kCarefulFor; }

// A sole holder that trickles or is silent is helped all the same, though it may take four times as long after each
// failure. On a thin link, a piece is silent merely by waiting for its turn.
bool is_left_to_one(Time now, const Piece& piece, double seconds_left) {
  const double lateness = std::max(seconds_left, to_seconds(now - piece.gained_at()) / to_seconds(kCarefulFor));
  return piece.failures() >= 2 && lateness < std::pow(4.0, static_cast<double>(piece.failures()) - 2);
}

// A word of the segments that follow an open one.
std::uint64_t after_open(const assemble::Assembly& assembly, std::uint32_t word) {
  std::uint64_t bits = 0;
  for (const auto& [segment, piece] : assembly.pieces) {
    if ((segment + 1) / 64 == word) bits |= std::uint64_t{1} << (segment + 1) % 64;
  }
  return bits;
}

std::uint64_t bits_of(const site::Stripe& stripe, std::uint32_t word) {
  std::uint64_t bits = 0;
  if (stripe.count == 1) return ~bits;
  for (std::uint32_t bit = (stripe.index + word) % stripe.count; bit < 64; bit += stripe.count)
    bits |= std::uint64_t{1} << bit;
  return bits;
}

}  // namespace

void BlobChooser::Counts::add(std::uint64_t segments) {
  const std::uint64_t rising = segments & ~(ones & twos & fours);
  fours |= twos & ones & rising;
  twos ^= ones & rising;
  ones ^= rising;
}

std::uint32_t BlobChooser::Counts::keep_lowest(std::uint64_t& segments) const {
  std::uint32_t count = 0;
  for (const std::uint64_t plane : {fours, twos, ones}) {
    const std::uint64_t lower = segments & ~plane;
    count = 2 * count + (lower == 0 ? 1 : 0);
    if (lower != 0) segments = lower;
  }
  return count;
}

const std::vector<BlobChooser::Holder>& BlobChooser::holders() {
  if (holders_) return *holders_;
  holders_.emplace().reserve(view_.parents.size());
  for (const Parent& parent : view_.parents) {
    const Offer* offer = parent.offers.find(assembly().head.id());
    if (offer != nullptr && !offer->passed_over()) holders_->push_back({parent, offer->marks});
  }
  return *holders_;
}

bool BlobChooser::idle(const Piece& piece, const Parent& parent) const {
  return piece.senders() == 0 && !piece.recalling() && !view_.attempts.of(piece).avoids(parent.connection(), now_);
}

std::uint64_t BlobChooser::inside(const Holder& holder, std::uint32_t word) const {
  const auto& [parent, marks] = holder;
  if (!parent.near || !parent.reliability.dependable()) return 0;
  const bool alive = now_ - parent.remote().heard_at < 2s + 2 * parent.path().rtt();
  return marks[Mark::held].word(word) | (alive ? marks[Mark::claimed].word(word) : 0);
}

bool BlobChooser::coming_inside(std::uint32_t segment) {
  return std::ranges::any_of(
      holders(), [&](const Holder& holder) { return (inside(holder, segment / 64) >> (segment % 64) & 1) != 0; });
}

bool BlobChooser::reachable(const Parent& parent, std::uint32_t segment) {
  if (parent.near || view_.reach == Reach::anywhere) return true;
  if (view_.reach == Reach::inside) return false;
  return view_.reach == Reach::copies ? coming_inside(segment) : !coming_inside(segment);
}

bool BlobChooser::gives_whole(const Holder& holder, std::uint32_t segment, Busy busy) {
  const auto& [parent, marks] = holder;
  if (busy == Busy::excluded && now_ < parent.busy_until) return false;
  return parent.reliability.dependable() && marks[Mark::held].test(segment) && reachable(parent, segment);
}

bool BlobChooser::has_whole_holder(std::uint32_t segment, Busy busy) {
  return std::ranges::any_of(holders(), [&](const Holder& holder) { return gives_whole(holder, segment, busy); });
}

// One of those who spoilt a segment would spoil it again, and is found out only once it is right.
bool BlobChooser::is_left_to_others(const Piece& piece, const Parent& parent) {
  return careful(now_, piece) && piece.segment() && piece.suspects(parent.remote().id) &&
         std::ranges::any_of(holders(), [&](const Holder& it) {
           return !piece.suspects(it.parent.remote().id) && gives_whole(it, *piece.segment(), Busy::excluded);
         });
}

const std::vector<BlobChooser::Word>& BlobChooser::window() {
  if (window_) return *window_;
  window_.emplace();
  const Bitmap& wanted = unopened();
  const std::uint64_t segments_max = std::max(kWindowSegmentsMin, kWindowBytes / assembly().segment_bytes_mean());
  std::uint64_t segments = 0;
  for (std::uint32_t at = wanted.find(true); at < wanted.size() && segments < segments_max;
       at = wanted.find(true, (at / 64 + 1) * 64)) {
    Word word{at / 64};
    for (const Holder& holder : holders()) {
      if (holder.parent.reliability.dependable()) {
        const std::uint64_t offered = holder.marks.offered(word.index),
                            given = holder.marks[Mark::given].word(word.index);
        word.holders.add(offered);
        word.holders.add(given);  // its child is about to offer it
        word.spread |= holder.marks[Mark::held].all() ? given : offered;
      }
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

std::optional<std::uint32_t> BlobChooser::rarest(const Parent& parent, const wire::Marks& marks, Mark mark) {
  const auto& offered = marks[mark];
  if (offered.count() == 0) return std::nullopt;
  std::vector<const Holder*> nearer;
  for (const Holder& holder : holders()) {
    const bool fetching = holder.parent.reliability.dependable() && !holder.marks[Mark::held].all();
    if (fetching && holder.parent.path().rtt_min() * 5 / 4 + kNearerBy < parent.path().rtt_min())
      nearer.push_back(&holder);
  }
  std::optional<std::uint32_t> chosen;
  std::uint64_t fewest = UINT64_MAX, ties = 0;
  for (const Word& word : window()) {
    std::uint64_t bits = unopened().word(word.index) & offered.word(word.index);
    if (view_.reach == Reach::one_copy && !parent.near) {
      // Claims would cross, so a gateway helps with the others' stripes only once its own is under way.
      const std::uint64_t own = bits_of(view_.stripe, word.index) & unopened().word(word.index) & ~word.inside;
      bits &= own != 0 ? own : ~word.inside;
    }
    if (view_.reach == Reach::copies && !parent.near) bits &= word.held_inside;
    if (bits == 0) continue;
    // The link to a distant parent is best spent on what nobody on this side of it has.
    std::uint64_t novel = bits;
    for (const Holder* holder : nearer) novel &= ~holder->marks.offered(word.index);
    if (novel != 0) bits = novel;
    std::uint32_t count = (novel != 0 ? 0 : kCountOfKnown) + 2 * word.holders.keep_lowest(bits) + 1;
    // A slow disk takes as long to begin a write or a read as to do half a megabyte of it.
    if (const std::uint64_t next = assembly().slow_disk ? bits & after_open(assembly(), word.index) : 0) {
      bits = next;
      --count;
    }
    if (count > fewest) continue;
    // Each of the equally rare segments so far has the same chance to be the chosen one.
    const std::uint64_t here = std::popcount(bits);
    ties = (count == fewest ? ties : 0) + here;
    fewest = count;
    std::uint64_t draw = random_.below(ties);
    if (draw >= here) continue;
    for (; draw > 0; --draw) bits &= bits - 1;
    chosen = word.index * 64 + std::countr_zero(bits);
  }
  return chosen;
}

std::optional<Pick> BlobChooser::page(const Parent& parent, const Offer& offer) const {
  // Until a neighbour has the index, the one who brought the head is the closest to it, and passes pages on as they
  // come.
  const bool early = offer.stage == Stage::head;
  if (early && (!offer.first || stage() != Stage::head || any_has_index(view_.parents, offer.version)))
    return std::nullopt;
  for (const auto& piece : assembly().pages) {
    if (!idle(*piece, parent)) continue;
    if (early) return Pick{.piece = piece, .mode = Mode::follow};
    // A list of chunks is with holders of its segment, and perhaps with those who have fetched it for the same update.
    const bool sure = !piece->segment() || offer.holds(*piece->segment());
    if (!sure && view_.attempts.of(*piece).avoid_until.size() >= kGuessesMax) continue;
    if (sure || offer.stage == Stage::listed || offer.marks[Mark::started].test(*piece->segment())) return Pick{piece};
  }
  return std::nullopt;
}

bool BlobChooser::is_relayed(std::uint32_t segment) {
  return std::ranges::any_of(holders(), [&](const Holder& holder) {
    const Bitmap& held = holder.marks[Mark::held];
    return holder.parent.reliability.dependable() && !held.all() &&
           (held.test(segment) || holder.marks[Mark::started].test(segment));
  });
}

bool BlobChooser::has_fresh(const Offer& offer) {
  return std::ranges::any_of(window(), [&](const Word& word) {
    return (unopened().word(word.index) & offer.marks[Mark::held].word(word.index) & ~word.spread) != 0;
  });
}

// A source's uplink is better spent on a segment that the fleet lacks than on one that is only late.
std::optional<Pick> BlobChooser::orphan(const Parent& parent, const Offer& offer, bool may_open) {
  std::optional<Pick> pick;
  std::pair<std::ptrdiff_t, std::uint64_t> fewest{PTRDIFF_MAX, 0};  // holders, and a draw to break ties
  for (const auto& [segment, piece] : assembly().pieces) {
    if (!offer.holds(segment) || !idle(*piece, parent) || !reachable(parent, segment)) continue;
    if (is_left_to_others(*piece, parent)) continue;
    if (may_open && offer.marks[Mark::given].test(segment) && is_relayed(segment) && has_fresh(offer)) continue;
    const auto holds = [wanted = segment](const Holder& holder) { return holder.marks[Mark::held].test(wanted); };
    const std::pair rarity{std::ranges::count_if(holders(), holds), random_.below(64)};
    if (rarity >= fewest) continue;
    fewest = rarity;
    pick = Pick{piece};
  }
  return pick;
}

std::optional<Pick> BlobChooser::whole_piece(const Parent& parent, const Offer& offer, bool may_open) {
  const auto pick = page(parent, offer);
  return pick ? pick : orphan(parent, offer, may_open);
}

std::optional<Pick> BlobChooser::whole_segment(const Parent& parent, const Offer& offer) {
  const auto segment = rarest(parent, offer.marks, Mark::held);
  return segment ? std::optional(Pick{.segment = *segment}) : std::nullopt;
}

// Ranks show all that a holder can add only if it has been the sole parent. With nothing else left, try it and see.
bool BlobChooser::needs_probe(const Piece& piece, Duration rtt) {
  if (piece.overheard()) return true;
  // Inside a site that is left to the gateway, since the rest cannot tell a stuck piece from a slow link.
  if (view_.reach == Reach::inside || view_.reach == Reach::copies) return false;
  const Duration patience = 2s + 6 * rtt;
  if (!view_.attempts.of(piece).probing && now_ - piece.gained_at() <= patience) return false;
  // While anything comes by other means, a quiet piece is more likely waiting for a slow source than stuck.
  if (now_ - view_.fed_at <= patience + 1s) return false;
  return !has_whole_holder(*piece.segment(), Busy::included) && !coming_inside(*piece.segment());
}

std::optional<Pick> BlobChooser::unfinished(const Parent& parent, const Offer& offer, bool may_open) {
  const Duration rtt = parent.path().rtt();
  for (const auto& [segment, piece] : assembly().pieces) {
    if (!offer.marks[Mark::started].test(segment) || !idle(*piece, parent) || careful(now_, *piece)) continue;
    if (!reachable(parent, segment)) continue;
    // A piece that has gone quiet waits for a whole holder, if there is one with room for it.
    const bool quiet = view_.attempts.of(*piece).probing || now_ - piece->gained_at() > 1s + 2 * rtt;
    if (quiet && has_whole_holder(segment, Busy::excluded)) continue;
    return Pick{piece, segment, needs_probe(*piece, rtt) ? Mode::probe : Mode::follow};
  }
  const auto segment = may_open ? rarest(parent, offer.marks, Mark::started) : std::nullopt;
  return segment ? std::optional(Pick{nullptr, *segment, Mode::follow}) : std::nullopt;
}

std::optional<Pick> BlobChooser::straggler(const Parent& parent, const Offer& offer) {
  // Help takes a round trip to arrive, and must leave time to be of use.
  double longest = 2 * to_seconds(parent.path().rtt()) + 0.1;
  std::optional<Pick> pick;
  const auto consider = [&](const std::shared_ptr<Piece>& piece) {
    if (piece->senders() == 0) return;
    const auto segment = piece->segment();
    if (segment && !offer.holds(*segment)) return;
    const Attempt& attempt = view_.attempts.of(*piece);
    if (attempt.seconds_left <= longest || is_left_to_one(now_, *piece, attempt.seconds_left) ||
        attempt.avoids(parent.connection(), now_))
      return;
    const bool far_faster = 2 * piece->missing() < parent.goodput({}) * attempt.seconds_left;
    if (piece->senders() >= kParentsOfPieceMax && !far_faster) return;
    if (segment && (!reachable(parent, *segment) || is_left_to_others(*piece, parent))) return;
    if (std::ranges::find(parent.requests, piece, &OpenRequest::piece) != parent.requests.end()) return;
    longest = attempt.seconds_left;
    pick = Pick{piece};
  };
  if (offer.stage != Stage::head) std::ranges::for_each(assembly().pages, consider);
  for (const auto& [segment, piece] : assembly().pieces) consider(piece);
  return pick;
}

bool BlobChooser::sole_holder(const Parent& parent) {
  return std::ranges::none_of(holders(), [&](const Holder& holder) {
    if (&holder.parent == &parent) return false;
    return holder.parent.active() || std::ranges::any_of(window(), [&](const Word& word) {
             return (unopened().word(word.index) & holder.marks.offered(word.index)) != 0;
           });
  });
}

bool BlobChooser::last_resort() {
  const auto wanted_of = [&](const Holder& holder) {
    const auto holds = [&](const auto& entry) { return holder.marks[Mark::held].test(entry.first); };
    const auto offers = [&](const Word& word) {
      return (unopened().word(word.index) & holder.marks.offered(word.index)) != 0;
    };
    return holder.parent.active() || std::ranges::any_of(window(), offers) ||
           std::ranges::any_of(assembly().pieces, holds);
  };
  return std::ranges::none_of(holders(), [&](const Holder& holder) {
    const bool in_reach = holder.parent.near || view_.reach != Reach::inside;
    return in_reach && holder.parent.reliability.dependable() && wanted_of(holder);
  });
}

std::uint32_t BlobChooser::awaited_inside() {
  std::uint32_t count = 0;
  for (const Word& word : window()) count += std::popcount(unopened().word(word.index) & word.inside);
  for (const auto& entry : assembly().pieces) count += coming_inside(entry.first) ? 1 : 0;
  return count;
}

std::uint32_t BlobChooser::backlog_inside(bool gateway) {
  std::uint32_t count = 0;
  for (const Word& word : window()) count += std::popcount(unopened().word(word.index) & word.held_inside);
  // For most members, open pieces are late rather than behind, and fetching them again would crowd out the gateway.
  if (!gateway && unopened().count() > 0) return count;
  for (const auto& entry : assembly().pieces) {
    count += std::ranges::any_of(holders(), [&](const Holder& holder) {
      return holder.parent.near && holder.marks[Mark::held].test(entry.first);
    });
  }
  return count;
}

}  // namespace kestrel::fetch
