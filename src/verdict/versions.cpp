#include "verdict/versions.hpp"

#include <map>
#include <set>

namespace kestrel::verdict {
namespace {

class Count {
 public:
  explicit Count(const Goal& goal) : bundle_(goal.bundle) {
    for (const Version& known : goal.known) add(known);
  }

  void add(const census::Holding& holding, std::size_t peers) {
    add({.bundle = holding.bundle,
         .number = holding.number,
         .id = holding.version_id,
         .total_bytes = holding.total_bytes,
         .withdrawn = holding.withdrawn,
         .verified = holding.ready() ? peers : 0,
         .fetching = holding.verified ? 0 : peers});
  }

  // By bundle, the newest first, as SignedHead::supersedes has it.
  [[nodiscard]] const auto& found() const { return found_; }

 private:
  void add(const Version& more) {
    if (!bundle_.empty() && more.bundle != bundle_) return;
    const auto [place, is_new] = found_.try_emplace({more.bundle, ~more.number, more.total_bytes == 0, ~more.id}, more);
    if (is_new) return;
    place->second.verified += more.verified;
    place->second.fetching += more.fetching;
  }

  std::string bundle_;
  std::map<std::tuple<std::string, std::uint64_t, bool, std::uint64_t>, Version> found_;
};

// The peers that have one list of heads, and hold all of it that their cards leave out.
struct Unlisted {
  std::size_t peers = 0;
  std::map<std::pair<std::string_view, std::uint64_t>, std::size_t> listing;  // those of them that do list a version
};

}  // namespace

std::vector<census::Holding> as_holdings(const census::HeadList& list) {
  std::vector<census::Holding> holdings;
  holdings.reserve(list.heads().size());
  for (const census::ListedHead& head : list.heads()) holdings.push_back(census::Holding::ready_copy(head));
  return holdings;
}

std::vector<Version> list_versions(const std::vector<Peer>& peers, const Goal& goal) {
  Count count(goal);
  std::map<census::SharedList, Unlisted> lists;
  for (const Peer& peer : peers) {
    const census::PeerStatus& status = peer.row.status;
    const bool counts = peer.stands_for_name && (peer.answers() || !goal.live);
    for (const census::Holding& holding : status.holdings) count.add(holding, counts ? 1 : 0);
    if (status.unlisted == 0 || !status.list) continue;
    Unlisted& unlisted = lists[status.list];
    if (!counts || status.unlisted_unready > 0) continue;
    ++unlisted.peers;
    for (const census::Holding& holding : status.holdings) ++unlisted.listing[{holding.bundle, holding.version_id}];
  }
  for (const auto& [list, unlisted] : lists) {
    for (const census::Holding& holding : as_holdings(*list)) {
      const auto listed = unlisted.listing.find({holding.bundle, holding.version_id});
      count.add(holding,
                unlisted.peers - (listed == unlisted.listing.end() ? 0 : std::min(listed->second, unlisted.peers)));
    }
  }

  std::vector<Version> versions;
  for (const auto& [key, version] : count.found()) {
    const bool first = versions.empty() || versions.back().bundle != version.bundle;
    versions.push_back(version);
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
