#include "fleet/verdict/versions.hpp"

#include <map>
#include <set>

namespace kestrel::verdict {
namespace {

class Count {
 public:
  explicit Count(const Goal& goal) : bundle_(goal.bundle), dropped_(goal.dropped) {
    for (const Version& known : goal.known) add(known);
  }

  void add(const census::Holding& holding, std::size_t peers, const census::ListedHead& head = {}) {
    add({.bundle = holding.bundle,
         .number = holding.number,
         .id = holding.version_id,
         .total_bytes = holding.total_bytes,
         .withdrawn = holding.withdrawn,
         .verified = holding.ready() ? peers : 0,
         .fetching = holding.verified ? 0 : peers,
         .limited = holding.limited,
         .audience = head.audience,
         .content = head.content_hash,
         .is_rollback = holding.is_rollback,
         .last_withdrawal = holding.last_withdrawal});
  }

  // By bundle, and the newest first.
  [[nodiscard]] std::vector<Version> found() const {
    std::vector<Version> all;
    all.reserve(found_.size());
    for (const auto& [key, version] : found_) all.push_back(version);
    std::ranges::sort(all, [](const Version& a, const Version& b) {
      return std::tuple(std::string_view(a.bundle), b.rank().key(), b.id) <
             std::tuple(std::string_view(b.bundle), a.rank().key(), a.id);
    });
    return all;
  }

 private:
  void add(const Version& more) {
    if ((!bundle_.empty() && more.bundle != bundle_) || dropped_.contains(more.id)) return;
    const auto [place, is_new] = found_.try_emplace({more.bundle, more.number, more.id}, more);
    if (is_new) return;
    if (!more.audience.empty()) place->second.audience = more.audience;
    if (more.content != crypto::Hash{}) place->second.content = more.content;
    place->second.is_rollback |= more.is_rollback;  // a card that an earlier release saved does not say
    place->second.last_withdrawal = std::max(place->second.last_withdrawal, more.last_withdrawal);
    place->second.verified += more.verified;
    place->second.fetching += more.fetching;
  }

  std::string bundle_;
  std::set<std::uint64_t> dropped_;
  std::map<std::tuple<std::string, std::uint64_t, std::uint64_t>, Version> found_;
};

// The peers that have one list of heads, and hold all of it that their cards leave out.
struct Unlisted {
  std::size_t peers = 0;
  std::map<std::pair<std::string_view, std::uint64_t>, std::size_t> listing;  // those of them that do list a version
};

// The same for one peer, which holds only its own share of its list.
void add_unlisted(Count& count, const Peer& peer) {
  const census::PeerStatus& status = peer.row.status;
  std::set<std::string> names;
  for (const census::Holding& holding : status.holdings) names.insert(holding.bundle);
  for (const census::Holding& holding : as_holdings(*status.list, peer.choice())) {
    if (names.insert(holding.bundle).second) count.add(holding, 1);
  }
}

// One that only a card names has been replaced, or the list with the later one would have it too.
bool is_replaced(const Version& version, std::span<const Version> later) {
  return std::ranges::any_of(later, [&](const Version& it) {
    const bool unnamed = version.limited && version.audience.empty();
    return it.stands && (unnamed || bundle::includes(it.audience, version.audience));
  });
}

}  // namespace

std::vector<census::Holding> as_holdings(const census::HeadList& list, const bundle::Choice& choice) {
  std::vector<census::Holding> holdings;
  holdings.reserve(list.heads().size());
  for (const census::ListedHead& head : list.heads()) {
    if (choice.takes(head.bundle, head.audience)) holdings.push_back(census::Holding::ready_copy(head));
  }
  return holdings;
}

std::vector<Version> list_versions(const std::vector<Peer>& peers, const Goal& goal) {
  Count count(goal);
  std::map<census::SharedList, Unlisted> lists;
  for (const Peer& peer : peers) {
    const census::PeerStatus& status = peer.row.status;
    const bool counts = peer.stands_for_name && (peer.answers() || !goal.live);
    for (const census::Holding& holding : status.holdings) count.add(holding, counts ? 1 : 0);
    if (!status.needs_list() || !status.list) continue;
    Unlisted& unlisted = lists[status.list];
    if (!counts || status.unlisted == 0 || status.unlisted_unready > 0) continue;
    if (status.selective) {
      add_unlisted(count, peer);
      continue;
    }
    ++unlisted.peers;
    for (const census::Holding& holding : status.holdings) ++unlisted.listing[{holding.bundle, holding.version_id}];
  }
  for (const auto& [list, unlisted] : lists) {
    for (const census::ListedHead& head : list->heads()) {
      const census::Holding holding = census::Holding::ready_copy(head);
      const auto listed = unlisted.listing.find({holding.bundle, holding.version_id});
      count.add(holding,
                unlisted.peers - (listed == unlisted.listing.end() ? 0 : std::min(listed->second, unlisted.peers)),
                head);
    }
  }

  std::vector<Version> versions;
  for (std::size_t start = 0; const Version& version : count.found()) {
    const bool first = versions.empty() || versions.back().bundle != version.bundle;
    if (first) start = versions.size();
    const bool stands = !is_replaced(version, std::span(versions).subspan(start));
    versions.push_back(version);
    versions.back().stands = stands;
    versions.back().latest = first;
  }
  return versions;
}

std::vector<Version> without_ended(std::vector<Version> versions) {
  std::set<std::string> held;
  for (const Version& version : versions) {
    if (!version.withdrawn) held.insert(version.bundle);
  }
  std::erase_if(versions, [&](const Version& version) { return !held.contains(version.bundle); });
  return versions;
}

}  // namespace kestrel::verdict
