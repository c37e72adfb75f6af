#include "cli/publication_watch.hpp"

#include "cli/text.hpp"

namespace kestrel::cli {

PublicationWatch::PublicationWatch(std::string state, const crypto::PublicKey& publisher, Screen& screen,
                                   Deliver deliver)
    : state_(std::move(state)), publisher_(publisher), screen_(screen), deliver_(std::move(deliver)) {
  deliver_(store::read_publications(disk_, state_, publisher_));
}

void PublicationWatch::on_tick(const node::NodeStatus& peer) {
  if (queued_ > 1 && peer.newly_taken.empty()) return;  // the disk is slow
  std::vector<bundle::VersionId> heads, ignored;
  for (const node::BundleStatus& bundle : peer.bundles) {
    heads.push_back(bundle.head.id());
    if (bundle.obstacle != census::Obstacle::publication_ignored) continue;
    ignored.push_back(bundle.head.id());
    if (std::ranges::count(ignored_, bundle.head.id()) > 0) continue;
    screen_.warn(fmt::format(
        "the fleet ignored what was last published here, since it has {}. There is no go until you publish again, or "
        "delete {} to accept the fleet's version",
        version_text(*bundle.head), store::publication_path(state_, bundle.head->name)));
  }
  // A new record comes with a new head, and one that blocks a go may be deleted at any time.
  const bool stale = heads != heads_ || !ignored.empty() || !peer.newly_taken.empty();
  heads_ = std::move(heads);
  ignored_ = std::move(ignored);
  if (!stale) return;
  ++queued_;
  worker_.post([this, taken = peer.newly_taken] {
    // One that fails comes again with the next tick, and the store reports a full or failing disk.
    for (const store::Publication& publication : taken) std::ignore = store::note_taken(disk_, state_, publication);
    deliver_(store::read_publications(disk_, state_, publisher_));
    --queued_;
  });
}

}  // namespace kestrel::cli
