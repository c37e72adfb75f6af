#include "swarm/fetch/reliability.hpp"

#include <algorithm>

namespace kestrel::fetch {
namespace {

constexpr int kFailuresToName = 2;    // twice as many for a parent that has sent data before, or honest ones get named
constexpr Duration kAnswerTime = 8s;  // for a parent to show that it hears this peer
constexpr Duration kWithdrawTime = 3s;     // for an honest one to notice that its copy has been changed, and say so
constexpr Duration kProbationAfter = 10s;  // since the end of its latest rest

}  // namespace

void Reliability::forgive() {
  failures_ = 0;
  failing_since_ = kNever;
  named_ = false;
  questioned_until_ = kLongAgo;
}

void Reliability::back_off(Time now, bool broke_offer, Duration longest) {
  if (broke_offer && !resting(now)) ++broken_offers_;
  rests_until_ = now + std::min<Duration>(longest, 125ms * (1 << (2 * std::min(failings(), 4))));
}

void Reliability::question(Time now) { questioned_until_ = now + kAnswerTime; }

bool Reliability::worth_questioning() const { return stalls_ <= 2 * kFailuresToName; }

bool Reliability::review(Time now, bool hears) {
  // A parent that is not counted on may be asked for nothing, and so could never clear its name.
  if (now - rests_until_ > kProbationAfter) {
    stalls_ = std::min(stalls_, kStallsBorne);
    broken_offers_ = std::min(broken_offers_, kBrokenOffersBorne);
  }
  // Only a new failure shows that it still fails: an honest parent may have had the segment back before it could tell.
  if (now >= questioned_until_ || !hears) return false;
  questioned_until_ = kLongAgo;
  failing_since_ = std::min(failing_since_, now);
  ++failures_;
  if (named_ || failures_ < (ever_sent_ ? 2 * kFailuresToName : kFailuresToName)) return false;
  named_ = now - failing_since_ >= kWithdrawTime;
  return named_;
}

}  // namespace kestrel::fetch
