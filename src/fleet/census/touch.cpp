#include "fleet/census/touch.hpp"

namespace kestrel::census {
namespace {

constexpr Duration kPollEvery = 100ms;  // at the most, since a first contact has thousands of neighbours
constexpr Duration kGapMin = 300ms, kGapMax = 10s;
constexpr Duration kUnansweredMax = 45s, kUnheardMax = 3 * link::kKeepaliveGap + 10s;
// Peers that are cut off together raise each other's distances step by step, and each step waits for the slowest.
constexpr int kCopiesOfARise = 3;

bool has_risen(const Bearing::Sources& before, const Bearing::Sources& after) {
  return std::ranges::any_of(
      before, [&](const auto& it) { return !after.contains(it.first) || after.at(it.first) > it.second; });
}

}  // namespace

void Touch::set_contacts(std::vector<link::Address> contacts) {
  contacts_ = std::move(contacts);
  std::erase_if(answerers_, [&](const auto& pair) { return std::ranges::count(contacts_, pair.first) == 0; });
  has_contacts_ |= !contacts_.empty();
  changed_ = true;
}

void Touch::set_own(const PeerStatus& status, const link::PeerId& id) {
  changed_ |= status.publisher && !std::exchange(has_published_, true);
  bundles_ = status.published_here + status.published_elsewhere.size();
  std::optional<std::uint64_t> source;
  if (status.publisher && !status.has_colleagues) {
    source = Bearing::kOfAll;
  } else if (status.publisher) {
    const std::uint32_t own = has_only_equals_to_ask() ? status.published_here : status.published_only_here;
    if (own > 0) source = short_id(id) << 32 | own;
  }
  changed_ |= std::exchange(own_source_, source) != source;
}

bool Touch::is_only_contact(link::ConnectionId connection) const {
  return !has_unknown_contacts_ && is_contact(connection) && are_all_other_contacts({&connection, 1});
}

// It reaches all its first contacts, if it has any, and is one of theirs.
bool Touch::has_only_equals_to_ask() const {
  std::vector<link::ConnectionId> equals = connected_contacts();
  std::erase_if(equals, [&](link::ConnectionId contact) { return !known_.at(contact).names_this_peer; });
  return !has_contacts_ || (!contacts_.empty() && are_all_other_contacts(equals));
}

Bearing::Sources Touch::find_sources() const {
  if (is_last_contact() || own_source_ == Bearing::kOfAll) return {{Bearing::kOfAll, 0}};
  Bearing::Sources found;
  const auto add = [&](std::uint64_t source, std::uint32_t hops) {
    if (hops < Bearing::kCutOff && (!found.contains(source) || hops < found[source])) found[source] = hops;
  };
  for (const auto& [connection, known] : known_) {
    if (known.silent) continue;
    for (const auto& [source, hops] : known.sources) add(source, hops + 1);
  }
  if (own_source_) add(*own_source_, 0);
  if (found.contains(Bearing::kOfAll)) return {{Bearing::kOfAll, found[Bearing::kOfAll]}};
  while (found.size() > Bearing::kSourcesMax) found.erase(std::prev(found.end()));
  return found;
}

bool Touch::in_touch() const {
  std::size_t covered = 0;
  for (const auto& [source, hops] : sources_) covered += static_cast<std::uint32_t>(source);
  return sources_.contains(Bearing::kOfAll) || covered >= std::max<std::size_t>(bundles_, 1);
}

void Touch::review_silence(Time now) {
  for (auto& [connection, known] : known_) {
    if (known.dormant) continue;
    const link::Remote& remote = neighbours_.remote(connection);
    const bool silent = remote.unanswered_since <= now - kUnansweredMax || remote.heard_at <= now - kUnheardMax;
    changed_ |= std::exchange(known.silent, silent) != silent;
  }
}

void Touch::on_reached(const link::Address& address, const link::PeerId& peer) {
  if (address == link::Address{}) changed_ |= nameless_.insert(peer).second;
  if (std::ranges::count(contacts_, address) == 0) return;
  answerers_[address] = peer;
  changed_ = true;
}

void Touch::on_connected(link::ConnectionId connection) {
  Known& known = known_[connection];
  known.woken = std::exchange(known.dormant, false);
  changed_ = true;
}

void Touch::on_dormant(link::ConnectionId connection) {
  Known& known = known_.at(connection);
  set_hops(known, Bearing::kCutOff);
  known.sources.clear();
  known.dormant = changed_ = true;
}

void Touch::on_closed(link::ConnectionId connection) { known_.erase(connection); }

void Touch::on(Time now, link::ConnectionId from, const Bearing& bearing) {
  Known& known = known_.at(from);
  if (bearing.serial >= known.own.heard) {
    known.own.heard = bearing.serial;
    const bool names_this_peer = bearing.as_contact.has_value();
    changed_ |= std::exchange(known.names_this_peer, names_this_peer) != names_this_peer && is_contact(from);
    changed_ |= std::exchange(known.names_no_other, bearing.only_contact) != bearing.only_contact;
    set_hops(known, bearing.hops);
    changed_ |= std::exchange(known.sources, bearing.sources) != bearing.sources;
  }
  named_ |= bearing.as_contact.has_value();
  if (bearing.as_contact && std::ranges::count(contacts_, *bearing.as_contact) > 0)
    own_contacts_.insert(*bearing.as_contact);
  // A machine may know its own name by another address than others do.
  const auto is_this_peer = [&](const link::Address& it) { return it == bearing.as_contact || neighbours_.is_own(it); };
  if (bearing.as_contact && (!has_contacts_ || std::ranges::any_of(contacts_, is_this_peer)))
    changed_ |= !std::exchange(last_contact_, true);
  if (bearing.heard == known.own.serial) {
    known.own.unconfirmed = false;
    known.repeat_at = kNever;
  } else if (bearing.heard > known.own.serial) {  // one wrong number must not outrank the true ones for good
    known.own.serial = bearing.heard;
    return tell(now, from, known);
  }
  if (bearing.unconfirmed) neighbours_.send(now, from, known.own);
}

Time Touch::poll(Time now) {
  const Time due = std::max(changed_ ? kLongAgo : repeat_at_, polled_at_ + kPollEvery);
  if (now < due) return due;
  polled_at_ = now;
  changed_ = false;
  repeat_at_ = kNever;
  paired_ = std::ranges::any_of(known_, [&](const auto& it) {
    return it.second.names_no_other && !it.second.silent && !it.second.dormant && is_only_contact(it.first);
  });
  const std::uint32_t own_hops = hops();
  sources_ = find_sources();
  for (auto& [connection, known] : known_) {
    if (known.dormant) continue;
    const link::Remote& remote = neighbours_.remote(connection);
    const auto as_contact = this->as_contact(connection);
    const bool only_contact = as_contact && known.names_this_peer && is_only_contact(connection);
    if (std::exchange(known.woken, false) || known.own.hops != own_hops || known.own.as_contact != as_contact ||
        known.own.sources != sources_ || known.own.only_contact != only_contact) {
      const bool rises = has_risen(std::exchange(known.own.sources, sources_), sources_);
      known.own.hops = own_hops;
      known.own.as_contact = as_contact;
      known.own.only_contact = only_contact;
      tell(now, connection, known, rises ? kCopiesOfARise : 1);
    } else if (now >= known.repeat_at) {
      known.gap = std::min(2 * known.gap, kGapMax + remote.rtt);
      known.repeat_at = now + known.gap;
      neighbours_.send(now, connection, known.own);
    }
    repeat_at_ = std::min(repeat_at_, known.repeat_at);
  }
  return std::max(repeat_at_, now + kPollEvery);
}

// Under a new serial, until the neighbour confirms it.
void Touch::tell(Time now, link::ConnectionId connection, Known& known, int copies) {
  ++known.own.serial;
  known.own.unconfirmed = true;
  known.gap = neighbours_.remote(connection).rtt + kGapMin;
  known.repeat_at = now + known.gap;
  repeat_at_ = std::min(repeat_at_, known.repeat_at);
  for (int i = 0; i < copies; ++i) neighbours_.send(now, connection, known.own);
}

std::optional<link::Address> Touch::as_contact(link::ConnectionId connection) const {
  const link::Remote& remote = neighbours_.remote(connection);
  if (std::ranges::count(contacts_, remote.address) > 0) return remote.address;
  for (const auto& [address, peer] : answerers_) {
    if (peer == remote.id) return address;
  }
  return nameless_.contains(remote.id) ? std::optional(link::Address{}) : std::nullopt;
}

std::vector<link::ConnectionId> Touch::nearer() const {
  std::vector<link::ConnectionId> nearer;
  const std::uint32_t own_hops = hops();
  for (const auto& [connection, known] : known_) {
    if (known.hops < own_hops) nearer.push_back(connection);
  }
  return nearer;
}

std::vector<link::ConnectionId> Touch::connected_contacts() const {
  std::vector<link::ConnectionId> found = neighbours_.all();
  std::erase_if(found, [&](link::ConnectionId each) { return !is_contact(each); });
  return found;
}

bool Touch::is_first_contact() const {
  return is_last_contact() ||
         std::ranges::any_of(contacts_, [&](const link::Address& it) { return neighbours_.is_own(it); });
}

bool Touch::are_all_other_contacts(std::span<const link::ConnectionId> connections) const {
  const auto is_reached = [&](const link::Address& contact) {
    const auto answerer = answerers_.find(contact);
    const auto leads_there = [&](link::ConnectionId connection) {
      const link::Remote& remote = neighbours_.remote(connection);
      return remote.address == contact || (answerer != answerers_.end() && answerer->second == remote.id);
    };
    return own_contacts_.contains(contact) || neighbours_.is_own(contact) ||
           std::ranges::any_of(connections, leads_there);
  };
  // A name's IPv4 and IPv6 addresses are those of the same machines, and a network may carry only one kind.
  const auto is_reached_otherwise = [&](const link::Address& contact, std::vector<link::Address> name) {
    if (std::ranges::count(name, contact) == 0) return false;
    std::erase_if(name, [&](const link::Address& it) { return it.is_v4() == contact.is_v4(); });
    return !name.empty() && std::ranges::all_of(name, is_reached);
  };
  return std::ranges::all_of(contacts_, [&](const link::Address& contact) {
    return is_reached(contact) || std::ranges::any_of(names_, std::bind_front(is_reached_otherwise, contact));
  });
}

std::uint32_t Touch::hops() const {
  if (is_anchor()) return 0;
  const auto nearest = std::ranges::find_if(at_hops_, [](std::uint32_t count) { return count > 0; }) - at_hops_.begin();
  return std::min(static_cast<std::uint32_t>(nearest) + 1, Bearing::kCutOff);
}

void Touch::set_hops(Known& known, std::uint32_t hops) {
  const std::uint32_t before = this->hops();
  if (known.hops < Bearing::kCutOff) --at_hops_.at(known.hops);
  known.hops = hops;
  if (known.hops < Bearing::kCutOff) ++at_hops_.at(known.hops);
  changed_ |= this->hops() != before;
}

}  // namespace kestrel::census
