#include "net/membership/directory.hpp"

#include <ranges>

namespace kestrel::membership {
namespace {

using Neighbour = Neighbours::Entry;

constexpr Duration kGuestTime = 30s;  // after which it may have gone
constexpr Duration kCrowdTime = 2s, kRoomLasts = 30s;
constexpr std::size_t kLoneCount = 3, kAdviceCount = 4;
constexpr std::size_t kSampleMax = 128;
constexpr int kDrawsMax = 256;
constexpr std::size_t kSiteSampleFrom = 256;  // guests
constexpr std::size_t kPrefixHints = 3;       // few, because a shared prefix may mean nothing

bool can_dial(const Record& record, const link::Remote& asker, Access asker_access) {
  const bool hopeless =
      record.access == Access::closed || (record.access == Access::filtered && asker_access == Access::closed);
  return !hopeless && record.address != asker.address && record.address.is_meaningful_at(asker.address);
}

bool are_housemates(const Record& record, const link::Remote& asker) {
  return record.inside && record.inside->scope() == link::Address::Scope::private_network &&
         record.address.ip == asker.address.ip && record.address != asker.address;
}

// What a peer says of its access is about its NAT, which is not between the members of a site.
Record record_of(const Neighbour& neighbour) {
  Record record = neighbour.contact->record();
  if (neighbour.standing.near && record.access != Access::open) record.access = Access::unknown;
  if (record.access == Access::filtered && neighbour.remote().vigil == link::Vigil::dormant)
    record.access = Access::closed;  // it would not hear an introduction
  return record;
}

// One that has left cannot be introduced.
Record record_of(const Guestbook::Guest& guest) {
  Record record = guest.record;
  if (!guest.in_touch && record.access == Access::filtered) record.access = Access::closed;
  return record;
}

}  // namespace

void Directory::add_guest(Time now, Contact& contact) {
  contact.guest = guests_.add(now, contact.record(), locality_of(*contact.remote));
}

void Directory::on_access(Time now, const Contact& contact) {
  guests_.update(contact.guest, contact.record(), true);
  if (contact.theirs.access == Access::open) open_.add(now, contact.record(), 0);
}

void Directory::on_closed(const Contact& contact) { guests_.update(contact.guest, contact.record(), false); }

void Directory::on_spare(Time now, const Contact& parent, double rate) {
  if (rate > roomiest_.rate || now > roomiest_.until) roomiest_ = {parent.record(), rate, now + kRoomLasts};
}

std::optional<Record> Directory::referral_for(Time now, const Contact& asker, double rate) const {
  const bool helps = now < roomiest_.until && roomiest_.rate > rate;
  return helps && can_dial(roomiest_.record, *asker.remote, asker.theirs.access) ? std::optional(roomiest_.record)
                                                                                 : std::nullopt;
}

void Directory::forget_old(Time now) {
  guests_.forget_old(now);
  open_.forget_old(now);
}

bool Directory::has_housemate(const Contact& contact) const {
  return std::ranges::any_of(
      guests_.in_locality(locality_of(*contact.remote), kSiteSampleFrom),
      [&](const Guestbook::Guest* guest) { return are_housemates(guest->record, *contact.remote); });
}

std::span<const Neighbour> Directory::sample() {
  const auto all = neighbours_.all();
  return all.size() <= kSampleMax ? all : all.subspan(random_.below(all.size() - kSampleMax + 1), kSampleMax);
}

std::vector<Record> Directory::near_to(Time now, const Contact& asker, bool asker_is_near) {
  const link::Remote& remote = *asker.remote;
  const Locality locality = locality_of(remote);
  const bool sure = !remote.site.empty() || asker_is_near;
  if (!sure && (remote.note & kFirstContact) == 0) return {};
  const bool by_locality = !remote.site.empty() || !sure;
  std::vector<Record> found;
  for (const Guestbook::Guest* guest : guests_.in_locality(locality, by_locality ? kSiteSampleFrom : 0)) {
    found.push_back(record_of(*guest));
  }
  for (const Neighbour& neighbour : sample() | std::views::reverse) {
    const bool together = (by_locality && neighbour.locality == locality) || (asker_is_near && neighbour.near());
    if (together && !is_silent(now, neighbour.remote())) found.push_back(record_of(neighbour));
  }
  std::erase_if(found, [&](const Record& record) {
    return !are_housemates(record, remote) && !can_dial(record, remote, asker.theirs.access);
  });
  for (Record& record : found) {
    if (are_housemates(record, remote)) record = {record.id, Access::open, *record.inside};
  }
  if (sure) {
    std::ranges::stable_sort(found, {}, &Record::address);
    found.erase(std::ranges::unique(found, {}, &Record::address).begin(), found.end());
    keep_random(found, Gossip::kListMax, random_);
  } else {
    found.resize(std::min(found.size(), kPrefixHints));
  }
  return found;
}

// A newcomer on its own gets only a few addresses from its first contact, and finds the rest through those. Otherwise
// all who come one by one would crowd around that contact's neighbours. In a crowd, the others are a fair sample.
std::size_t Directory::far_count_for(Time now, const link::Remote& asker) const {
  if ((asker.note & kFirstContact) == 0) return Gossip::kListMax;
  const auto is_new = [&](const Neighbour& neighbour) { return neighbour.since >= now - kCrowdTime; };
  const std::size_t crowd =
      guests_.count_since(now - kCrowdTime) +
      std::ranges::count_if(neighbours_.all() | std::views::reverse | std::views::take(Gossip::kListMax), is_new);
  return std::clamp(crowd, kLoneCount, Gossip::kListMax);
}

template <class Offer>
void Directory::draw(Time now, bool leave_out_near, Offer offer) {
  std::vector<const Neighbour*> candidates;
  for (const Neighbour& neighbour : sample()) {
    if (!(leave_out_near && neighbour.near()) && !is_silent(now, neighbour.remote())) candidates.push_back(&neighbour);
  }
  // When recent guests are many, older ones count too, or a steady stream of newcomers would form a chain.
  std::size_t guests_left = guests_.count_since(now - kGuestTime);
  const std::size_t guests = 2 * guests_left > neighbours_.all().size() ? guests_.count_since(kLongAgo) : guests_left;
  bool enough = false;
  for (int draws = 0; draws < kDrawsMax && !enough && candidates.size() + guests_left > 0; ++draws) {
    const std::size_t drawn = random_.below(candidates.size() + guests_left);
    if (drawn < candidates.size()) {
      const Neighbour& neighbour = *std::exchange(candidates[drawn], candidates.back());
      candidates.pop_back();
      enough = offer(record_of(neighbour), neighbour.locality);
    } else {
      const Guestbook::Guest& guest = guests_.recent(random_.below(guests));
      --guests_left;
      enough = offer(record_of(guest), guest.locality);
    }
  }
}

Gossip Directory::peers_for(Time now, const Contact& asker, bool asker_is_near) {
  const link::Remote& remote = *asker.remote;
  Gossip gossip{.kind = Gossip::Kind::peers, .near = near_to(now, asker, asker_is_near)};
  const Locality locality = locality_of(remote);
  const std::size_t wanted = far_count_for(now, remote);
  const auto offer = [&](const Record& record, Locality place) {
    const bool fits = (remote.site.empty() || place != locality) && can_dial(record, remote, asker.theirs.access) &&
                      std::ranges::count(gossip.far, record.address, &Record::address) == 0;
    if (fits && gossip.far.size() < wanted) gossip.far.push_back(record);
    return gossip.far.size() == wanted;
  };
  // Open peers may be few, and they are all that a closed one can use.
  const std::size_t open = asker.theirs.access == Access::closed ? open_.count_since(kLongAgo) : 0;
  for (std::size_t i = 0; i < std::min(2 * open, wanted); ++i) offer(open_.recent(random_.below(open)).record, 0);
  draw(now, asker_is_near, offer);
  return gossip;
}

std::vector<link::Address> Directory::advice_for(Time now, const link::Remote& caller) {
  std::vector<link::Address> advice;
  const auto offer = [&](const Record& record, Locality /*place*/) {
    if (can_dial(record, caller, Access::closed) && std::ranges::count(advice, record.address) == 0) {
      advice.push_back(record.address);
    }
    return advice.size() == kAdviceCount;
  };
  // The members of a site are all sent to one neighbour, so that they meet there.
  const auto rank = [locality = locality_of(caller)](const Neighbour& neighbour) {
    return Random::mix(locality ^ static_cast<std::uint64_t>(short_id(neighbour.remote().id)));
  };
  const auto all = neighbours_.all();
  if (!caller.site.empty() && !all.empty()) offer(record_of(*std::ranges::min_element(all, {}, rank)), 0);
  draw(now, false, offer);
  return advice;
}

}  // namespace kestrel::membership
