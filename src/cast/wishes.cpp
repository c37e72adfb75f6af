#include "cast/wishes.hpp"

namespace kestrel::cast {
namespace {

// Unicast keeps up if it is this fast, or would fetch all that the holder has within that many seconds.
constexpr double kAmpleRate = 100e6 / 8, kBacklogSeconds = 1, kBacklogBytesMin = 16e3;
// A cast must beat unicast by this factor, and by more while that may still be speeding up.
constexpr double kGain = 1.4, kDoubtSeconds = 1;
constexpr double kTestSeconds = 0.15;
constexpr Duration kProofLasts = 10min;  // that a cast is the faster, unless unicast has since been tested for longer
constexpr double kRetestSeconds = 2;
constexpr Duration kGapFirst = 40ms, kGapMax = 2s;
constexpr int kWishesToBest = 4;  // after which another holder is asked as well
constexpr std::size_t kGuessesMax = 3;

}  // namespace

void Wishes::measure(Time now, std::uint64_t useful) {
  const double elapsed = to_seconds(now - std::exchange(measured_at_, now));
  const double bytes = static_cast<double>(useful - std::exchange(useful_, useful)) * rate::kPacketBytes;
  if (elapsed > 0) rate::smooth(goodput_, bytes / elapsed, elapsed, std::clamp(seconds_tested(now) / 4, 0.1, 2.0));
}

double Wishes::seconds_tested(Time now) const {
  Time since = now;
  for (const auto& [slot, series] : series_) since = std::min(since, series.behind_since);
  return to_seconds(now - since);
}

bool Wishes::is_proven(Time now) const {
  return now - followed_at_ < kProofLasts && seconds_tested(now) < kRetestSeconds;
}

Unicast Wishes::unicast(Time now) const {
  if (is_proven(now)) return before_cast_;
  // An operator who gives a group has said that the link is shared.
  if (scope_ == Scope::routed) return {goodput_, kGain * goodput_};
  return {goodput_, goodput_ * (kGain + kDoubtSeconds / std::max(seconds_tested(now), kTestSeconds))};
}

void Wishes::on_followed(Time now, wire::Slot slot) {
  const double goodput = unicast(now).goodput;
  before_cast_ = {goodput, kGain * goodput};
  followed_at_ = now;
  series_.erase(slot);
}

std::vector<Wishes::Holder> Wishes::holders(const assemble::Assembly& assembly) const {
  const bool near = scope_ == Scope::lan;
  std::vector<Holder> all;
  for (const fetch::Parent& parent : neighbours_) {
    const bool on_side = parent.near == near;
    const fetch::Offer* offer = on_side ? parent.packed_offer(assembly.head.id()) : nullptr;
    const link::Remote& remote = parent.remote();
    if (offer == nullptr || offer->stage == wire::Stage::head) continue;
    if (remote.id == silent_ && remote.heard_at < silent_at_) continue;
    // An outsider's holdings are known only a round trip after its greeting, which is too long to wait.
    const bool may_cast = near ? site_.is_candidate(remote.id) : !assembly.blobs;
    if (offer->whole() || may_cast) all.push_back({&parent, offer});
  }
  std::ranges::sort(all, std::greater{}, [](const Holder& holder) {
    return std::pair(holder.offer->marks[wire::Mark::held].count(), holder.parent->remote().id);
  });
  return all;
}

bool Wishes::is_behind(const assemble::Assembly& assembly, const fetch::Offer& offer) const {
  const double enough = std::max(kBacklogSeconds * goodput_, kBacklogBytesMin);
  const double symbol_bytes = assembly.head->geometry.symbol_bytes;
  double bytes = scope_ == Scope::routed && !assembly.blobs ? static_cast<double>(assembly.head->total_bytes) : 0;
  for (const auto& page : assembly.pages) bytes += page->missing() * symbol_bytes;
  for (const store::WantedPage& page : assembly.pages_wanted) bytes += page.blob.bytes;
  for (const auto& [segment, piece] : assembly.pieces)
    bytes += offer.holds(segment) ? piece->missing() * symbol_bytes : 0;
  const Bitmap& unopened = assembly.segments.unopened();
  for (std::uint32_t at = unopened.find(true); at < unopened.size() && bytes <= enough;
       at = unopened.find(true, (at / 64 + 1) * 64))
    bytes += 1.0 * std::popcount(unopened.word(at / 64) & offer.marks.offered(at / 64)) * assembly.segment_bytes_mean();
  return bytes > enough;
}

std::optional<Duration> Wishes::consider(Time now, const assemble::Assembly& assembly) {
  const std::vector<Holder> all = holders(assembly);
  if (all.empty() || goodput_ > kAmpleRate || !is_behind(assembly, *all.front().offer))
    return close(assembly.slot), std::nullopt;
  Series& series = series_.try_emplace(assembly.slot, Series{now, now}).first->second;
  const bool tested = scope_ == Scope::routed || is_proven(now) || seconds_tested(now) >= kTestSeconds;
  if (!tested || now < series.due) return std::nullopt;

  const auto send = [&](const Holder& holder) {
    outputs_.tell(now, holder.parent->connection(), Wish{scope_, assembly.head.id(), unicast(now).bar});
  };
  // Only those that do hold it all, or fetch for the site, will listen.
  const std::size_t asked = all.front().offer->whole() ? 1 : std::min(all.size(), kGuessesMax);
  std::ranges::for_each(std::span(all).first(asked), send);
  if (series.sent >= kWishesToBest && all.size() > asked) send(all[asked + random_.below(all.size() - asked)]);
  series.due = now + std::min(kGapFirst * (1 << std::min(series.sent++, 8)), kGapMax);
  return series.sent == 1 ? std::optional(all.front().parent->path().rtt_min()) : std::nullopt;
}

}  // namespace kestrel::cast
