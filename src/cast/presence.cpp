#include "cast/presence.hpp"

namespace kestrel::cast {
namespace {

constexpr Duration kGapFirst = 100ms, kGapMax = 30s, kSpacing = 10ms, kHolderLasts = 2s;

}  // namespace

void Presence::on_call(Time now, const Call& call) {
  // With a whole copy on the LAN, it matters little who is a member.
  quiet_until_ = std::max(quiet_until_, now + (call.whole ? kHolderLasts : kSpacing));
}

void Presence::review(Time now) {
  if (!peer_.settings.lan || !peer_.assembler.lacking()) return void(gap_ = 0s);
  if (now < std::max(due_, quiet_until_)) return;
  for (const fetch::Parent& neighbour : peer_.fetcher.parents()) {
    if (neighbour.near || !peer_.site.is_doubtful(neighbour.connection())) continue;
    const Call call{.stage = Call::Stage::present, .port = peer_.settings.port};
    // The first round trip to a neighbour is often too long, so the first doubt only starts the clock.
    if (gap_ > 0s && peer_.may_send_at(now, Scope::lan) <= now)
      peer_.outputs.multicast(Scope::lan, neighbour.remote().address,
                              peer_.calls.seal(link::Kind::cast_call, 0, call.encode()));
    gap_ = std::clamp(gap_ * 3 / 2, kGapFirst, kGapMax);
    due_ = now + from_seconds(to_seconds(gap_) * (0.5 + peer_.random.uniform()));
    return;
  }
}

}  // namespace kestrel::cast
