#include "net/membership/addresses.hpp"

namespace kestrel::membership {
namespace {

constexpr Duration kKeepTime = 30min;  // for the sake of their sites' members

}  // namespace

Locality locality_of(const link::Remote& remote) {
  const ByteView prefix = ByteView(remote.address.ip).first(remote.address.is_v4() ? 15 : 8);
  Locality locality = remote.site.empty() ? 1 : 2;
  for (const std::uint8_t byte : remote.site.empty() ? prefix : as_bytes(remote.site)) {
    locality = Random::mix(locality + byte + 1);
  }
  return locality;
}

std::uint64_t Guestbook::add(Time now, const Record& record, Locality locality) {
  const std::uint64_t previous = std::exchange(latest_[locality], first_ + guests_.size());
  guests_.push_back({record, locality, now, previous});
  forget_old(now);
  return first_ + guests_.size() - 1;
}

void Guestbook::update(std::uint64_t number, const Record& record, bool in_touch) {
  if (number < first_) return;
  guests_[number - first_].record = record;
  guests_[number - first_].in_touch = in_touch;
}

void Guestbook::forget_old(Time now) {
  while (guests_.size() > kGuestsMax || (!guests_.empty() && now - guests_.front().at > kKeepTime)) {
    if (latest_.at(guests_.front().locality) == first_) latest_.erase(guests_.front().locality);
    guests_.pop_front();
    ++first_;
  }
}

std::size_t Guestbook::count_since(Time time) const {
  return static_cast<std::size_t>(guests_.end() - std::ranges::lower_bound(guests_, time, {}, &Guest::at));
}

std::vector<const Guestbook::Guest*> Guestbook::in_locality(Locality locality, std::size_t count_max) const {
  std::vector<const Guest*> found;
  const auto latest = latest_.find(locality);
  for (std::uint64_t number = latest == latest_.end() ? 0 : latest->second;
       number >= first_ && found.size() < count_max; number = guests_[number - first_].previous) {
    found.push_back(&guests_[number - first_]);
  }
  return found;
}

}  // namespace kestrel::membership
