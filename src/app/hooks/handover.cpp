#include "app/hooks/handover.hpp"

#include <fmt/format.h>

#include "bundle/fate.hpp"

namespace kestrel::hooks {
namespace {

using Stage = Handover::Stage;

Stage stage_of(const census::Holding& copy) {
  if (copy.verified) return copy.obstacle == census::Obstacle::untrusted ? Stage::unwanted : Stage::done;
  return Handover::moves(static_cast<census::Phase>(copy.phase)) || copy.on_cast ? Stage::under_way : Stage::awaited;
}

Stage stage_on(const census::Row& row, const bundle::SignedHead& head, std::span<const bundle::SignedHead> known) {
  const census::PeerStatus& card = row.status;
  const auto copy = std::ranges::find(card.holdings, census::short_id(head.id()), &census::Holding::version_id);
  if (copy != card.holdings.end()) return stage_of(*copy);
  const bundle::Choice choice(card.name, row.id, card.only);
  if (bundle::Outlook{known, choice}.fate_of(head) != bundle::Fate::current) return Stage::unwanted;
  // A card that has no room for all its bundles speaks for the rest of its list together.
  const bool is_listed = card.list && std::ranges::count(card.list->heads(), head.id(), &census::ListedHead::id) > 0;
  return is_listed && card.unlisted > 0 && card.all_ready() ? Stage::done : Stage::awaited;
}

}  // namespace

bool Handover::moves(census::Phase phase) {
  using enum census::Phase;
  return phase == receiving || phase == indexing || phase == checking || phase == disk_slow;
}

Stage Handover::best_in(const census::View& view, const link::PeerId& own, Duration lately,
                        const bundle::SignedHead& head, std::span<const bundle::SignedHead> known) {
  const auto lacks_it = [&](const census::Row& row) {
    const Stage there = stage_on(row, head, known);
    return row.id != own && there != Stage::done && there != Stage::unwanted;
  };
  // A withdrawal has no files, and a trial has nowhere further to go once its machines have it.
  const bool goes_further =
      !head->withdrawn && (head->audience.empty() || !view.settled || std::ranges::any_of(view.rows, lacks_it));
  Stage best = Stage::unwanted;
  for (const census::Row& row : view.rows) {
    if (row.id == own || (!row.answered && row.unheard_for > lately)) continue;
    // One that has gone since keeps its copy, but makes no progress.
    const Stage there = stage_on(row, head, known);
    if (there == Stage::done && goes_further && row.status.passage.metered) continue;  // it serves only its own site
    if (there == Stage::done || !row.silent()) best = std::min(best, there);
  }
  return best;
}

void Handover::on_publications(const PublicationWatch::Findings& findings) {
  reviewed_ = findings.heads;
  for (const records::Publication& own : findings.records.own) published_.insert(own.id);
}

Handover::State Handover::review(Time now, const node::NodeStatus& peer, census::Census& census) {
  started_at_ = std::min(started_at_, now);
  std::vector<bundle::SignedHead> known = peer.passed;
  std::ranges::transform(peer.bundles, std::back_inserter(known), &node::BundleStatus::head);
  State state;
  std::optional<census::View> view;
  bool is_under_way = false;
  for (const bundle::SignedHead& head : known) {
    if (!head.is_trusted() || handed_over_.contains(head.id())) continue;
    Stage stage = std::ranges::binary_search(reviewed_, head.id()) ? Stage::done : Stage::awaited;
    if (published_.contains(head.id())) {
      if (!view) census.watch(now), view = census.view(now);
      stage = view->settled || peer.neighbours == 0 ? Stage::unwanted : Stage::awaited;
      stage = std::min(stage, best_in(*view, peer.id, now - started_at_, head, known));
      if (stage == Stage::done) handed_over_.insert(head.id());
    }
    is_under_way |= stage == Stage::under_way;
    if (stage > state.stage) state = {stage, fmt::format("{} v{}", head->name, head->number)};
  }
  if (is_under_way) state.stage = Stage::under_way;  // even if another version must stay behind
  return state;
}

}  // namespace kestrel::hooks
