#include "net/membership/reachability.hpp"

namespace kestrel::membership {
namespace {

// Of each, because a lossy path causes an introduction now and then, and two dials can cross by chance.
constexpr unsigned kCallsToBeOpen = 2, kIntroductionsToBeFiltered = 3;
constexpr Duration kPortLasts = 15s;  // at any NAT. After longer, a new port may only mean that it forgot the old one
constexpr Duration kLanRtt = 25ms;

}  // namespace

void Reachability::on_connected(Time now, const link::Remote& remote, bool called) {
  const link::Address::Scope scope = remote.address.scope();
  const bool inside_nat = seen_as_ && scope < seen_as_->scope();
  if (inside_nat || (scope != link::Address::Scope::world && remote.rtt < kLanRtt)) return;
  if (called) {
    ++calls_;
    introductions_ = 0;
  }
  if (!remote.seen_as) return;
  const link::Address& address = *remote.seen_as;
  if (seen_as_ && seen_as_->ip != address.ip) *this = {};  // another network, where nothing is known
  if (seen_as_ && (now - seen_at_ < kPortLasts || *seen_as_ == address)) ports_differ_ = *seen_as_ != address;
  seen_as_ = address;
  seen_at_ = now;
}

Access Reachability::access() const {
  if (calls_ >= kCallsToBeOpen && introductions_ < kIntroductionsToBeFiltered) return Access::open;
  if (ports_differ_) return Access::closed;
  return introductions_ >= kIntroductionsToBeFiltered ? Access::filtered : Access::unknown;
}

}  // namespace kestrel::membership
