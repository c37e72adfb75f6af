#include "fleet/verdict/targets.hpp"

#include <ranges>

#include "fleet/verdict/versions.hpp"

namespace kestrel::verdict {
namespace {

// One more than its size, so that an empty bundle counts.
double weight_of(const Version& version) {
  return version.withdrawn ? 0 : static_cast<double>(version.total_bytes) + 1;
}

// The list of heads has every bundle that the peer knows, and the card counts the unlisted ones that are not ready.
void add_unlisted(Standing& standing, const census::PeerStatus& status, const Standing& whole) {
  standing.state = std::min(standing.state, whole.state);
  standing.bundles = whole.bundles;
  standing.withdrawals = whole.withdrawals;
  const double ready = 1 - static_cast<double>(status.unlisted_unready) / static_cast<double>(status.unlisted);
  standing.done_bytes += (whole.known_bytes - standing.known_bytes) * ready;
  if (status.unlisted_unready > 0 && standing.state == State::verified) standing.state = State::unlisted;
}

}  // namespace

Targets::Targets(const std::vector<Version>& versions, std::set<std::string> names, const census::View& view,
                 const std::vector<Peer>& peers, const Goal& goal)
    : one_bundle_(!goal.bundle.empty()),
      number_min_(goal.version),
      names_(std::move(names)),
      heads_(view.heads),
      replacements_(view.replacements) {
  for (const Version& version : versions) {
    if (!version.stands) continue;
    by_name_[version.bundle].push_back(&version);
    has_audience_ |= version.limited;
    has_live_ |= !version.withdrawn;
  }
  common_ = load_of({});
  for (const Peer& peer : peers) {
    const census::PeerStatus& status = peer.row.status;
    if (!status.needs_list() || status.list) height_ = std::max(height_, status.digest.height);
    if (status.unlisted > 0 && status.list && !of_lists_.contains(status.list)) {
      of_lists_[status.list] = judge(as_holdings(*status.list, {}), {});
    }
  }
}

std::span<const Version* const> Targets::standing(std::string_view bundle) const {
  const auto named = by_name_.find(bundle);
  if (named == by_name_.end()) return {};
  return named->second;
}

const Version* Targets::find(std::string_view bundle) const {
  const auto versions = standing(bundle);
  return versions.empty() ? nullptr : versions.front();
}

// A version whose audience is not known counts as one for every machine. So does a trial, for a machine that has no
// other way to the lowest number that counts.
const Version* Targets::target_of(std::string_view bundle, const bundle::Choice& choice) const {
  const auto named = by_name_.find(bundle);
  if (named == by_name_.end() || !choice.asks_for(bundle)) return nullptr;
  const Version* high_enough = nullptr;
  for (const Version* version : named->second) {
    if (number_min_ > 0 && version->number >= number_min_ && !version->withdrawn) high_enough = version;
    if (choice.is_among(version->audience)) return high_enough != nullptr ? high_enough : version;
  }
  return high_enough;
}

Targets::Load Targets::load_of(const bundle::Choice& choice) const {
  Load load;
  for (const auto& [name, versions] : by_name_) {
    const Version* target = target_of(name, choice);
    if (target != nullptr)
      load = {load.all + 1, load.live + (target->withdrawn ? 0 : 1), load.bytes + weight_of(*target)};
  }
  return load;
}

// A list of any height may have a head that all others lack. But that of a machine which is off may be lost, and must
// not withhold the go for good. Whatever it has heard is on its publisher's card or list too.
bool Targets::outdone_by(const Peer& peer) const {
  const census::PeerStatus& status = peer.row.status;
  if (status.list || !(status.selective || needs_list(status))) return false;
  return peer.answers() || status.hides_own || status.digest.height > height_;
}

bool Targets::overrode_publication_of(const Peer& peer) const {
  const auto holds_good = [&](std::string_view bundle, std::uint64_t rival) {
    const auto named = by_name_.find(bundle);
    if (named == by_name_.end()) return bundle == census::kManyDropped;
    return peer.answers() || named->second.back()->limited ||
           std::ranges::count(named->second, rival, &Version::id) > 0;
  };
  const census::PeerStatus& status = peer.row.status;
  return std::ranges::any_of(status.ignored, [&](const auto& it) { return holds_good(it.first, it.second); }) ||
         std::ranges::any_of(status.holdings, [&](const census::Holding& holding) {
           return state_of(holding) == State::publication_ignored && holds_good(holding.bundle, holding.version_id);
         });
}

bool Targets::needs_list(const census::PeerStatus& status) const {
  const auto in_goal = [&](const census::Holding& holding) { return find(holding.bundle) != nullptr; };
  return status.unlisted > 0 && !(one_bundle_ && std::ranges::any_of(status.holdings, in_goal));
}

std::map<const Version*, std::uint64_t> Targets::idle_copies(const census::PeerStatus& status) const {
  std::map<const Version*, std::uint64_t> copies;
  if (status.only.empty() && status.dropped.empty()) return copies;
  // A trial may have been signed without word of a withdrawal, so it does not speak for a version for all.
  const auto known_number = [&](const Version& version) -> std::uint64_t {
    if (!status.list) return status.digest.height < height_ || !version.latest ? 0 : version.number;
    for (const census::ListedHead& head :
         std::ranges::equal_range(status.list->heads(), version.bundle, {}, &census::ListedHead::bundle)) {
      if (version.limited || head.audience.empty())
        return head.last_withdrawal < version.last_withdrawal ? 0 : head.number;
    }
    return 0;
  };
  for (const std::string& name : status.dropped) {
    const auto [first, last] =
        name == census::kManyDropped ? std::pair(by_name_.begin(), by_name_.end()) : by_name_.equal_range(name);
    for (auto named = first; named != last; ++named) {
      for (const Version* version : named->second) copies[version] = known_number(*version);
    }
  }
  const bundle::Choice choice({}, {}, status.only);
  for (const census::Holding& holding : status.holdings) {  // it was published there
    if (holding.withdrawn || choice.asks_for(holding.bundle)) continue;
    for (const Version* version : standing(holding.bundle))
      copies[version] = holding.last_withdrawal < version->last_withdrawal ? 0 : holding.number;
  }
  return copies;
}

bool Targets::is_in_goal(const std::string& name) const {
  return name == census::kManyDropped || by_name_.contains(name);
}

// A card does not say who signed a copy that it does not keep up. A machine that has heard of the replacement has
// hidden a thief's.
bool Targets::may_keep_untrusted(const census::PeerStatus& status) const {
  return status.replacements < replacements_ &&
         std::ranges::any_of(status.dropped, std::bind_front(&Targets::is_in_goal, this));
}

// A machine that has heard of a withdrawal says itself what is left. For one that has not, only the floor can tell.
bool Targets::may_keep_withdrawn(const census::PeerStatus& status) const {
  const auto in_goal = std::bind_front(&Targets::is_in_goal, this);
  const auto is_withdrawn = [&](const std::string& name) {  // earlier releases name neither signers nor leftovers
    return status.signers.empty() && by_name_.contains(name) && by_name_.at(name).back()->withdrawn;
  };
  const auto is_being_removed = [&](const census::Holding& it) {
    return it.withdrawn && !it.verified && in_goal(it.bundle);
  };
  const auto is_below_floor = [&](const auto& copy) {
    const auto head = heads_.find(copy.first->id);
    return copy.second < (head == heads_.end() ? copy.first->number : head->second->floor);
  };
  return std::ranges::any_of(status.leftovers, in_goal) || std::ranges::any_of(status.dropped, is_withdrawn) ||
         std::ranges::any_of(status.holdings, is_being_removed) ||
         std::ranges::any_of(idle_copies(status), is_below_floor);
}

std::set<std::string> Targets::heads_needed(const std::vector<Peer>& peers) const {
  std::set<std::string> names;
  for (const Peer& peer : peers) {
    for (const census::Holding& holding : peer.row.status.holdings) {
      for (const Version* version : standing(holding.limited ? holding.bundle : "")) {
        if (holding.number < version->number && !heads_.contains(version->id)) names.insert(version->bundle);
      }
    }
    for (const auto& [version, number] : idle_copies(peer.row.status)) {
      if (number < version->number && !heads_.contains(version->id)) names.insert(version->bundle);
    }
  }
  return names;
}

Standing Targets::judge(const Peer& peer) const {
  const census::PeerStatus& status = peer.row.status;
  const bool is_common = status.only.empty() && !status.selective && !has_audience_;
  const bundle::Choice choice = is_common ? bundle::Choice() : peer.choice();
  const Load load = is_common ? common_ : load_of(choice);
  Standing standing = judge(status.holdings, choice);
  standing.targets = load.all;
  standing.bytes = load.bytes;
  if (may_keep_withdrawn(status)) standing.state = std::min(standing.state, State::old_version);
  if (may_keep_untrusted(status)) standing.state = std::min(standing.state, State::untrusted);
  if (peer.row.is_misplaced) standing.state = std::min(standing.state, State::old_settings);
  if (!choice.unmatched(names_).empty()) standing.state = std::min(standing.state, State::unmatched_pattern);
  if (needs_list(status)) {
    if (!status.list) {
      const bool behind = !one_bundle_ && status.digest.height < height_;
      standing.state = std::min(standing.state, behind ? State::old_version : State::unlisted);
      return standing;
    }
    add_unlisted(standing, status,
                 is_common ? of_lists_.at(status.list) : judge(as_holdings(*status.list, choice), choice));
  }
  // A card from before a bundle cannot say that it never came.
  if (!peer.answers() && standing.withdrawals < load.all - load.live)
    standing.state = std::min(standing.state, State::old_version);
  const bool has_none_left = !has_live_ || (load.all > 0 && load.live == 0 && !standing.holds_more);
  if (standing.bundles < load.live || has_none_left) standing.state = std::min(standing.state, State::no_bundle);
  return standing;
}

// No machine goes back, so one that has a later version which is not for it, as its publisher does, is up to date. Nor
// does it take a further trial. But only the later heads can show that it has missed no rollback, and that no key was
// replaced since.
bool Targets::is_current(const census::Holding& holding, const Version& target) const {
  const auto is_held = [&](const bundle::Ancestry::Mark& mark) {
    return census::short_id({mark[0], mark[1], mark[2], mark[3]}) >> 32 == holding.version_id >> 32;
  };
  bool is_open = holding.limited;
  for (const Version* version : standing(holding.bundle)) {
    if (holding.number == version->number && holding.version_id == version->id) return true;
    if (version == &target) break;
    if (version->number < holding.number && !version->latest) continue;
    const auto head = heads_.find(version->id);
    is_open &= head != heads_.end() && head->second->basis.replacements == replacements_ &&
               std::ranges::any_of(std::views::take(head->second->ancestry.marks,
                                                    std::min(head->second->open_trials, bundle::kAncestorsMax)),
                                   is_held);
  }
  return is_open && !target.latest && holding.number > target.number;
}

Standing Targets::judge(const std::vector<census::Holding>& holdings, const bundle::Choice& choice) const {
  Standing standing;
  std::set<std::string_view> seen;  // a name's first holding is its newest
  for (const census::Holding& holding : holdings) {
    if (find(holding.bundle) == nullptr || !seen.insert(holding.bundle).second) continue;
    const Version* target = target_of(holding.bundle, choice);
    if (target == nullptr) {  // it was published there, or is being removed
      standing.state = std::min(standing.state, state_of(holding));
      standing.holds_more |= holding.version_id == find(holding.bundle)->id;
      continue;
    }
    ++(target->withdrawn ? standing.withdrawals : standing.bundles);
    if (!is_current(holding, *target) || holding.number < number_min_) {
      standing.state = std::min(standing.state, State::old_version);
      continue;
    }
    standing.state = std::min(standing.state, state_of(holding));
    standing.known_bytes += weight_of(*target);
    standing.done_bytes += holding.progress * weight_of(*target);
    standing.spared_bytes += (1 - holding.progress) * weight_of(*target) * (1 - census::cost_of(holding.saving));
    standing.bytes_per_second += holding.bytes_per_second;
  }
  return standing;
}

}  // namespace kestrel::verdict
