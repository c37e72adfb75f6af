#include "hooks/publication_watch.hpp"

#include <map>

namespace kestrel::hooks {

PublicationWatch::PublicationWatch(disk::FileSystem& disk, std::string state, const crypto::PublicKey& publisher)
    : disk_(disk),
      state_(std::move(state)),
      publisher_(publisher),
      inferred_(records::infer_publications(disk_, state_, publisher_)) {}

records::PublicationRecords PublicationWatch::read_all() {
  return {with_inferred(records::read_publications(disk_, state_, publisher_)),
          records::read_all_heard(disk_, state_, publisher_)};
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
  std::vector<bundle::VersionId> heads;
  std::vector<bundle::SignedHead> overriding, successors;
  for (const node::BundleStatus& bundle : peer.bundles) {
    heads.push_back(bundle.latest().id());
    if (!std::ranges::binary_search(heads_, heads.back())) successors.push_back(bundle.latest());
    if (bundle.obstacle == census::Obstacle::publication_ignored) overriding.push_back(bundle.latest());
  }
  std::ranges::sort(heads);
  // A new record mostly comes with a new head or repeat, and one that blocks a go may be deleted at any time.
  const bool stale = heads != heads_ || !overriding.empty() || peer.repeats != repeats_;
  if (!stale && !has_folder_changed(now)) return std::nullopt;
  heads_ = std::move(heads);
  note_heard(peer.repeats);
  return reread(overriding, successors);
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

PublicationWatch::Findings PublicationWatch::reread(const std::vector<bundle::SignedHead>& overriding,
                                                    const std::vector<bundle::SignedHead>& successors) {
  std::vector<records::Publication> publications = records::read_publications(disk_, state_, publisher_);
  std::vector<bundle::Repeat> joinings;
  for (const auto* heads : {&successors, &overriding}) {  // the latter in case the note could not be written
    for (const bundle::SignedHead& head : *heads) {
      const auto own = std::ranges::find(publications, head->name, &records::Publication::bundle);
      if (own == publications.end()) continue;
      if (const auto joining = own->joining(head)) joinings.push_back(*joining);
      if (own->replaced || !own->is_replaced_by(*head)) continue;
      own->replaced = records::note_replaced(disk_, state_, *own).has_value();
    }
  }
  std::vector<bundle::VersionId> confirmed;
  std::vector<std::string> warnings;
  for (const bundle::SignedHead& head : overriding) {
    const auto own = std::ranges::find(publications, head->name, &records::Publication::bundle);
    if (own == publications.end() || own->lost || !own->ignored_for(head)) continue;
    confirmed.push_back(head.id());
    if (std::ranges::count(warned_of_, head.id()) > 0) continue;
    warnings.push_back(fmt::format(
        "{}. Nothing shows that its {} v{} came later. There is no go until you publish or withdraw again, or "
        "delete {} to accept the fleet's version",
        own->complaint(), head->name, head->number, records::publication_path(state_, head->name)));
  }
  for (const records::Publication& own : publications) {
    if (!own.lost || overriding.empty()) continue;
    confirmed.push_back(own.id);
    if (std::ranges::count(warned_of_, own.id) > 0) continue;
    warnings.push_back(
        fmt::format("{}. There is no go until another peer has it, or you publish or withdraw again, or delete {}",
                    own.complaint(), records::publication_path(state_, own.bundle)));
  }
  warned_of_ = std::move(confirmed);
  return {{with_inferred(std::move(publications)), std::move(joinings)}, !warned_of_.empty(), std::move(warnings)};
}

}  // namespace kestrel::hooks
