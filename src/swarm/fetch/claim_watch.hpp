// Notices when the site's members hold or claim segments of a version, and yet deliver nothing of it.
#pragma once

#include <algorithm>

#include "core/base/time.hpp"

namespace kestrel::fetch {

// A version that nobody has, or a link that is down, says nothing against the members, however long it lasts.
class ClaimWatch {
 public:
  // Call in each round. `awaits_site` says whether members offer something that is missing. It is called only if the
  // version has gained nothing for a while.
  template <class AwaitsSite>
  void review(Time now, Time gained_at, AwaitsSite awaits_site) {
    const bool waits = now - gained_at > kQuietAfter && awaits_site();
    waiting_since_ = waits ? std::min(waiting_since_, now) : kNever;
    if (waits && now - waiting_since_ > kPatience) distrusted_until_ = now + kDistrustFor;
  }
  // Whether to fetch from outside even what members hold or claim.
  [[nodiscard]] bool distrusted(Time now) const { return now < distrusted_until_; }

 private:
  static constexpr Duration kQuietAfter = 1s, kPatience = 14s, kDistrustFor = 60s;
  Time waiting_since_ = kNever, distrusted_until_ = kLongAgo;
};

}  // namespace kestrel::fetch
