#include "app/hooks/publication_watch.hpp"

#include <map>

#include "store/records/old_ancestors.hpp"
#include "store/records/passed.hpp"

namespace kestrel::hooks {
namespace {

bool may_have_no_room_for(const bundle::Head& head, const records::Publication& own) {
  if (own.damaged || own.inferred || head.number <= own.number || !own.is_covered_by(head)) return false;
  const auto& [marks, handovers, outdated, nearest] = head.ancestry;
  if (!own.repeated) return marks.size() == bundle::kAncestorsMax;
  return own.repeat() && (outdated.size() == bundle::kOutdatedMax || handovers.size() == bundle::kHandoversMax);
}

}  // namespace

PublicationWatch::PublicationWatch(disk::FileSystem& disk, std::string state, const crypto::PublicKey& publisher)
    : disk_(disk),
      state_(std::move(state)),
      publisher_(publisher),
      inferred_(records::infer_publications(disk_, state_, publisher_)) {}

records::PublicationRecords PublicationWatch::read_all() {
  protests_ = records::read_protests(disk_, state_);
  note_old_ancestors(records::read_standing_heads(disk_, state_, publisher_));
  std::erase_if(protests_, [&](const records::Protest& it) { return it.loser.publisher != publisher_; });
  return {with_inferred(records::read_publications(disk_, state_, publisher_)),
          records::read_all_heard(disk_, state_, publisher_), protests_};
}

// Once a name has had a record, its ledger no longer stands in for one.
std::vector<records::Publication> PublicationWatch::with_inferred(std::vector<records::Publication> recorded) {
  std::erase_if(inferred_, [&](const records::Publication& each) {
    return std::ranges::count(recorded, each.bundle, &records::Publication::bundle) > 0;
  });
  recorded.insert(recorded.end(), inferred_.begin(), inferred_.end());
  return recorded;
}

std::optional<PublicationWatch::Findings> PublicationWatch::review(Time now, const node::NodeStatus& peer) {
  bundle::StandingHeads standing;
  std::vector<bundle::VersionId> heads;
  const auto add = [&](const bundle::SignedHead& head) { standing.add(head), heads.push_back(head.id()); };
  std::ranges::for_each(peer.bundles, add, &node::BundleStatus::head);
  std::ranges::for_each(peer.passed, add);
  std::ranges::sort(heads);
  const bool objects =
      std::ranges::count(peer.bundles, census::Obstacle::publication_ignored, &node::BundleStatus::obstacle) > 0;
  // A new record mostly comes with a new head or repeat, and one that blocks a go may be deleted at any time.
  const bool stale = heads != heads_ || objects || peer.repeats != repeats_ || peer.protests != protests_;
  if (!stale && !has_folder_changed(now)) return std::nullopt;
  note_heard(peer.repeats);
  note_old_ancestors(standing);
  if (peer.protests != protests_ && records::save_protests(disk_, state_, peer.protests)) protests_ = peer.protests;
  Findings findings = reread(standing, peer, objects);
  findings.heads = heads_ = std::move(heads);
  return findings;
}

void PublicationWatch::note_heard(const std::vector<bundle::Repeat>& repeats) {
  std::map<std::string, std::vector<bundle::Repeat>> heard;
  for (const bundle::Repeat& repeat : repeats) {
    if (std::ranges::count(repeats_, repeat) == 0) heard[repeat.bundle].push_back(repeat);
  }
  repeats_ = repeats;
  for (const auto& [bundle, fresh] : heard) std::ignore = records::note_heard(disk_, state_, bundle, fresh);
}

// A publication that has lost already brings no new head. Times tick rarely, so a change may hide another for a while.
bool PublicationWatch::has_folder_changed(Time now) {
  constexpr Duration kHidesFor = 3s;
  const disk::Stat folder = disk_.stat(records::publications_folder(state_)).value_or(disk::Stat{});
  if (std::exchange(folder_, folder) != folder) read_until_ = now + kHidesFor;
  if (read_until_ == kLongAgo) return false;
  if (now > read_until_) read_until_ = kLongAgo;
  return true;
}

void PublicationWatch::note_old_ancestors(const bundle::StandingHeads& standing) {
  for (const std::string& name : standing.names()) {
    const bundle::SignedHead *earlier = general_.for_all(name), *later = standing.for_all(name);
    if (later == nullptr || (earlier != nullptr && earlier->id() == later->id())) continue;
    if (earlier != nullptr) std::ignore = records::note_old_ancestors(disk_, state_, *later, *earlier);
    general_.forget(name);
    general_.add(*later);
  }
}

// Only where a head cannot tell does it go by the word of other machines.
void PublicationWatch::note_successors(records::Publication& own, std::span<const bundle::SignedHead> standing,
                                       std::vector<bundle::Repeat>& questions) {
  for (const bundle::SignedHead& head : standing) {
    if (own.replaced) return;
    if (!own.is_replaced_by(*head)) {
      if (!may_have_no_room_for(*head, own)) continue;
      const crypto::Hash id = own.repeated ? own.repeat().value().id() : own.id;
      questions.push_back(bundle::protest_for(id, standing.front(), bundle::ProtestStage::asked));
      if (!bundle::was_replaced_knowingly(id, repeats_)) continue;
    }
    if (own.is_covered_by(*head)) {
      own.replaced = records::note_replaced(disk_, state_, own).has_value();
    } else if (!own.followed) {
      own.followed = records::note_followed(disk_, state_, own).has_value();
    }
  }
}

PublicationWatch::Findings PublicationWatch::reread(const bundle::StandingHeads& standing, const node::NodeStatus& peer,
                                                    bool objects) {
  std::vector<records::Publication> publications = records::read_publications(disk_, state_, publisher_);
  Findings findings;
  std::vector<std::string> complaints;
  for (records::Publication& own : publications) {
    const std::span heads = standing.of(own.bundle);
    if (!heads.empty() && own.prior_path.empty() &&
        (objects || !std::ranges::binary_search(heads_, heads.front().id()))) {
      if (const auto joining = own.joining(heads.front())) findings.records.heard.push_back(*joining);
    }
    note_successors(own, heads, findings.records.heard);
    if (own.lost && objects) {
      complaints.push_back(
          fmt::format("{}. There is no go until another peer has it, or you publish or withdraw again, or delete {}",
                      own.complaint(), own.path(state_)));
    } else if (const bundle::SignedHead* winner = own.lost ? nullptr : own.ignored_among(heads)) {
      complaints.push_back(fmt::format(
          "{}. Nothing shows that its {} v{} came later. There is no go until you publish or withdraw again, or "
          "delete {} to accept the fleet's version",
          own.complaint(), own.bundle, (*winner)->number, own.path(state_)));
    }
  }
  // A version does not excuse the loss of its ancestors while its own is unanswered.
  const auto has_no_objection_to = [&](const bundle::Repeat& repeat) {
    const std::span heads = standing.of(repeat.bundle);
    const auto is_ignored = [&](const records::Publication& it) {
      return it.bundle == repeat.bundle && it.ignored_among(heads) != nullptr;
    };
    const auto is_open = [&](const records::Protest& it) {
      return it.loser.bundle == repeat.bundle && it.prevents_go(heads, peer.repeats);
    };
    return repeat.version == bundle::Ancestry::mark_of(heads.front().id()) &&
           std::ranges::none_of(publications, is_ignored) && std::ranges::none_of(peer.protests, is_open);
  };
  for (const bundle::Repeat& repeat : peer.repeats) {
    const bundle::SignedHead* general = standing.for_all(repeat.bundle);
    if (general != nullptr && general->is_trusted() && has_no_objection_to(repeat) &&
        records::asks_for_old_ancestor(disk_, state_, **general, repeat))
      findings.records.heard.emplace_back(repeat).salt = static_cast<std::uint64_t>(bundle::ProtestStage::groundless);
  }
  for (const records::Protest& protest : peer.protests) {
    if (!protest.is_own && protest.prevents_go(standing.of(protest.loser.bundle), peer.repeats))
      complaints.push_back(protest.complaint());
  }
  std::ranges::copy_if(complaints, std::back_inserter(findings.warnings),
                       [&](const std::string& it) { return std::ranges::count(complaints_, it) == 0; });
  complaints_ = std::move(complaints);
  findings.any_ignored = !complaints_.empty();
  findings.records.own = with_inferred(std::move(publications));
  return findings;
}

}  // namespace kestrel::hooks
