#include "cli/publication_watch.hpp"

#include <set>

#include "cli/text.hpp"

namespace kestrel::cli {

PublicationWatch::PublicationWatch(std::string state, const crypto::PublicKey& publisher, Screen& screen,
                                   Deliver deliver)
    : state_(std::move(state)), publisher_(publisher), screen_(screen), deliver_(std::move(deliver)) {
  deliver_(store::read_publications(disk_, state_, publisher_));
}

bool PublicationWatch::on_tick(const node::NodeStatus& peer) {
  std::vector<bundle::SignedHead> overriding;
  for (const node::BundleStatus& bundle : peer.bundles) {
    if (bundle.obstacle == census::Obstacle::publication_ignored) overriding.push_back(bundle.head);
  }
  const auto id_of = [](const node::BundleStatus& bundle) -> auto& { return bundle.head.id(); };
  // A new record comes with a new head, and one that blocks a go may be deleted at any time.
  const bool stale = !std::ranges::equal(peer.bundles, heads_, {}, id_of) || !overriding.empty();
  if (stale && queued_ < 2) {
    const std::set<bundle::VersionId> before(heads_.begin(), heads_.end());
    std::vector<bundle::SignedHead> successors;
    heads_.clear();
    for (const node::BundleStatus& bundle : peer.bundles) {
      heads_.push_back(id_of(bundle));
      if (!before.contains(heads_.back())) successors.push_back(bundle.head);
    }
    ++queued_;
    worker_.post([this, overriding, successors] {
      reread(overriding, successors);
      --queued_;
    });
  }
  return overriding.empty() || any_ignored_;
}

void PublicationWatch::reread(const std::vector<bundle::SignedHead>& overriding,
                              const std::vector<bundle::SignedHead>& successors) {
  std::vector<store::Publication> publications = store::read_publications(disk_, state_, publisher_);
  for (const bundle::SignedHead& head : successors) {
    const auto own = std::ranges::find(publications, head->name, &store::Publication::bundle);
    if (own == publications.end() || own->replaced || !own->is_replaced_by(*head)) continue;
    own->replaced = store::note_replaced(disk_, state_, *own).has_value();
  }
  std::vector<bundle::VersionId> confirmed;
  for (const bundle::SignedHead& head : overriding) {
    const auto own = std::ranges::find(publications, head->name, &store::Publication::bundle);
    if (own == publications.end() || !own->ignored_for(head)) continue;
    confirmed.push_back(head.id());
    if (std::ranges::count(warned_of_, head.id()) > 0) continue;
    screen_.warn(fmt::format(
        "the fleet ignored what was last published here, since it has {}, which may have been signed "
        "without knowledge of it. There is no go until you publish again, or delete {} to accept the fleet's version",
        version_text(*head), store::publication_path(state_, head->name)));
  }
  any_ignored_ = !confirmed.empty();
  warned_of_ = std::move(confirmed);
  deliver_(std::move(publications));
}

}  // namespace kestrel::cli
