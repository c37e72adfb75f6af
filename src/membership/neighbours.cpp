#include "membership/neighbours.hpp"

#include <ranges>
#include <utility>

namespace kestrel::membership {
namespace {

constexpr Duration kSilentTime = 5s;
// An address that may be behind a NAT is passed on this often. If anyone gets through, they vouch for it from then on.
constexpr std::uint8_t kMentionsAtFirst = 12, kMentionsLater = 3;
constexpr Duration kGuestTime = 30s;  // after which it may have gone, if it could ever be dialled
constexpr Duration kCrowdTime = 2s;
constexpr std::size_t kLoneCount = 3;
constexpr int kDrawsMax = 256;
constexpr std::size_t kSiteSampleFrom = 256;  // guests
constexpr std::size_t kPrefixHints = 3;       // few, because a shared prefix may mean nothing

bool is_of_use(const link::Address& address, const link::Remote& asker) {
  return address != asker.address && address.is_meaningful_at(asker.address);
}

}  // namespace

bool is_silent(Time now, const link::Remote& remote) {
  return remote.unanswered_since < now - kSilentTime - remote.rtt;
}

bool Neighbours::remove(link::ConnectionId id) {
  return std::erase_if(entries_, [&](const Entry& entry) { return entry.id == id; }) != 0;
}

Neighbours::Entry* Neighbours::find(link::ConnectionId id) {
  const auto found = std::ranges::find(entries_, id, &Entry::id);
  return found == entries_.end() ? nullptr : &*found;
}

bool Neighbours::has(const link::Address& address) const {
  return std::ranges::any_of(entries_, [&](const Entry& entry) { return entry.remote->address == address; });
}

Tally Neighbours::tally(Time now) const {
  Tally tally;
  for (const Entry& entry : entries_) {
    if (!is_silent(now, *entry.remote)) tally.add(entry.near());
  }
  return tally;
}

std::vector<link::Address> Neighbours::near_to(Time now, const link::Remote& asker, bool asker_is_near,
                                               const Guestbook& guests, Random& random) const {
  const Locality locality = locality_of(asker);
  const bool sure = !asker.site.empty() || asker_is_near;
  if (!sure && (asker.note & kFirstContact) == 0) return {};
  const bool by_locality = !asker.site.empty() || !sure;
  std::vector<link::Address> found;
  if (by_locality) found = guests.in_locality(locality, kSiteSampleFrom);
  for (const Entry& entry : entries_ | std::views::reverse) {
    const bool together = (by_locality && entry.locality == locality) || (asker_is_near && entry.near());
    if (together && !is_silent(now, *entry.remote)) found.push_back(entry.remote->address);
  }
  std::erase_if(found, [&](const link::Address& address) { return !is_of_use(address, asker); });
  if (sure) {
    std::ranges::sort(found);
    found.erase(std::unique(found.begin(), found.end()), found.end());
    keep_random(found, Gossip::kListMax, random);
  } else {
    found.resize(std::min(found.size(), kPrefixHints));
  }
  return found;
}

// A newcomer on its own gets only a few addresses from its first contact, and finds the rest through those. Otherwise
// all who come one by one would crowd around that contact's neighbours. In a crowd, the others are a fair sample.
std::size_t Neighbours::far_count_for(Time now, const link::Remote& asker, const Guestbook& guests) const {
  if ((asker.note & kFirstContact) == 0) return Gossip::kListMax;
  const auto is_new = [&](const Entry& entry) { return entry.since >= now - kCrowdTime; };
  const std::size_t crowd = guests.count_since(now - kCrowdTime) + std::ranges::count_if(entries_, is_new);
  return std::clamp(crowd, kLoneCount, Gossip::kListMax);
}

Gossip Neighbours::introductions(Time now, const link::Remote& asker, bool asker_is_near, const Guestbook& guests,
                                 Random& random) {
  Gossip gossip{.kind = Gossip::Kind::addresses, .near = near_to(now, asker, asker_is_near, guests, random)};
  const Locality locality = locality_of(asker);
  const auto offer = [&](const link::Address& address, Locality place) {
    const bool fits = (asker.site.empty() || place != locality) && is_of_use(address, asker) &&
                      std::ranges::count(gossip.far, address) == 0;
    if (fits) gossip.far.push_back(address);
    return fits;
  };
  std::vector<Entry*> candidates;
  for (Entry& entry : entries_) {
    const bool may_mention =
        entry.reachable || entry.mentions < (now < entry.since + kGuestTime ? kMentionsAtFirst : kMentionsLater);
    if (may_mention && !(asker_is_near && entry.near()) && !is_silent(now, *entry.remote)) candidates.push_back(&entry);
  }
  // Each neighbour and each recent guest has the same chance. When they are many, older ones count too, or a
  // steady stream of newcomers would form a chain.
  const std::size_t wanted = far_count_for(now, asker, guests);
  std::size_t guests_left = guests.count_since(now - kGuestTime);
  const std::size_t guest_count = 2 * guests_left > entries_.size() ? guests.count_since(kLongAgo) : guests_left;
  for (int draw = 0; draw < kDrawsMax && gossip.far.size() < wanted && candidates.size() + guests_left > 0; ++draw) {
    const std::size_t drawn = random.below(candidates.size() + guests_left);
    if (drawn < candidates.size()) {
      Entry& entry = *std::exchange(candidates[drawn], candidates.back());
      candidates.pop_back();
      if (offer(entry.remote->address, entry.locality) && !entry.reachable) ++entry.mentions;
    } else {
      const Guestbook::Guest& guest = guests.recent(random.below(guest_count));
      offer(guest.address, guest.locality);
      --guests_left;
    }
  }
  return gossip;
}

}  // namespace kestrel::membership
