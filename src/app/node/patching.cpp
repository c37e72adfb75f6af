#include "app/node/patching.hpp"

namespace kestrel::node {
namespace {

constexpr std::size_t kHeardMax = 1 << 14;
// A patch is given up once nothing of it has come for this long, while its version's own segments are on offer. One
// that no neighbour even names is given up sooner.
constexpr Duration kStarvedAfter = 10s, kUnnamedPatience = 1s;
constexpr Duration kSilentAfter = 5s;
// A member of the site that has the version itself is passed by for this long, while the patch comes from outside.
constexpr Duration kTricklesAfter = 20s;

bool offers_any_of(const fetch::Offer& offer, const assemble::Assembly& assembly) {
  const Bitmap &its = offer.marks[wire::Mark::held], &own = assembly.segments.marks()[wire::Mark::held];
  for (auto at = its.find_difference(own); at < own.size(); at = its.find_difference(own, at + 1)) {
    if (its.test(at) && assembly.segments[at] != assemble::SegmentState::absent) return true;
  }
  return false;
}

std::uint64_t bytes_under_way(const assemble::Assembly& version) {
  std::uint64_t bytes = 0;
  for (const auto& [segment, piece] : version.pieces)
    bytes += piece->senders() > 0 ? version.blob_of(segment, false).bytes : 0;
  return bytes;
}

}  // namespace

std::vector<const assemble::Assembly*> patches_for(const assemble::Assembly& version,
                                                   const catalogue::Catalogue& catalogue,
                                                   const assemble::Assembler& assembler) {
  std::vector<const assemble::Assembly*> patches;
  for (const wire::Slot slot : catalogue.patches_of(version.head->name)) {
    const assemble::Assembly& patch = assembler.at(slot);
    const bool on_the_way = (slot > version.slot || patch.lacking()) && patch.head->number <= version.head->number;
    if (on_the_way || patch.head->patch->target == version.head.id()) patches.push_back(&patch);
  }
  return patches;
}

Activity activity_of(const assemble::Assembly& version, const catalogue::Catalogue& catalogue,
                     const assemble::Assembler& assembler) {
  Activity activity{version.wanting(), version.gained_at};
  if (!version.deferral.deferred) return activity;
  for (const assemble::Assembly* patch : patches_for(version, catalogue, assembler)) {
    activity.wanting |= version.takes_data() && patch->wanting();
    activity.gained_at = std::max(activity.gained_at, patch->gained_at);
    activity.patch_bytes += patch->useful_bytes;
  }
  return activity;
}

Patching::Patching(const catalogue::Catalogue& catalogue, assemble::Assembler& assembler, const fetch::Fetcher& fetcher,
                   const cast::Casts& casts, serve::Announcer& announcer, serve::Outputs& outputs)
    : catalogue_(catalogue), assembler_(assembler), fetcher_(fetcher), casts_(casts), outputs_(outputs) {
  announcer.set_has_named([&fetcher](link::ConnectionId connection, const bundle::VersionId& version) {
    return fetcher.parents().at(connection).offers.find(version) != nullptr;
  });
}

void Patching::on_head(Time now, const bundle::SignedHead& patch) {
  if (!catalogue_.choice().asks_for(patch->name)) return;
  if (heard_.size() >= kHeardMax) heard_.clear();
  if (heard_.insert(patch.id()).second && catalogue_.find(patch.id()) == nullptr) tell_store(now, patch);
}

void Patching::tell_store(Time now, const bundle::SignedHead& patch) {
  const catalogue::Version* version = catalogue_.find(patch->patch->target);
  if (version != nullptr && assembler_.at(version->slot).relayed) version = nullptr;  // the store would never answer
  outputs_.submit(store::HearPatch{patch, version != nullptr ? bytes_under_way(assembler_.at(version->slot)) : 0});
  if (version != nullptr && assembler_.at(version->slot).lacking() && !hopeful_at_.contains(version->slot))
    on_deferred(now, version->slot, {version->head.id(), true});
}

void Patching::on_deferred(Time now, wire::Slot slot, const store::Deferred& deferred) {
  assembler_.on_deferred(slot, deferred);
  if (!deferred.deferred) return void(hopeful_at_.erase(slot));
  hopeful_at_.try_emplace(slot, now);
}

bool Patching::any_parent(Time now, const bundle::VersionId& id,
                          const std::function<bool(const fetch::Offer&)>& test) const {
  return std::ranges::any_of(fetcher_.parents(), [&](const fetch::Parent& parent) {
    const fetch::Offer* offer = parent.offers.find(id);
    const bool silent = parent.remote().unanswered_since < now - kSilentAfter;
    return offer != nullptr && !silent && parent.reliability.dependable() && test(*offer);
  });
}

void Patching::review(Time now, const assemble::Assembly& version, Time& hopeful_at) {
  std::vector<bundle::SignedHead> out_of_reach;
  bool named = true;
  for (const assemble::Assembly* patch : patches_for(version, catalogue_, assembler_)) {
    if (patch->gained_at > hopeful_at) hopeful_at = patch->gained_at, retried_.erase(version.slot);
    if (!patch->lacking() || any_parent(now, patch->head.id(), &fetch::Offer::whole)) continue;
    out_of_reach.push_back(patch->head);
    named &= any_parent(now, patch->head.id(), [](const fetch::Offer&) { return true; });
  }
  // One whose key has been replaced is not fetched any more, and the store would wait for it for ever.
  const bool barred = version.deferral.bytes_to_fetch != 0U && !activity_of(version, catalogue_, assembler_).wanting &&
                      std::ranges::any_of(catalogue_.patches_of(version.head->name), [&](wire::Slot slot) {
                        return !assembler_.at(slot).fetched && !assembler_.at(slot).holds_all();
                      });
  // A relay has no segments until it is told that they are needed.
  const auto has_segments = [&](const fetch::Offer& offer) {
    return offers_any_of(offer, version) || (offer.relayed && offer.stage != wire::Stage::head);
  };
  const bool has_other_way =
      version.takes_data() && (casts_.was_broadcast(version.slot) || any_parent(now, version.head.id(), has_segments));
  if (!barred && out_of_reach.empty()) hopeful_at = now;
  // The clock only stands still, since a busy holder may be a neighbour for a few seconds at a time.
  if (!barred && !has_other_way) return void(hopeful_at += now - std::max(reviewed_at_, hopeful_at));
  if (now - hopeful_at < (named && !barred ? kStarvedAfter : kUnnamedPatience)) return;
  outputs_.submit(store::ForgoPatches{version.head.id()});
  if (!barred) forgone_[version.slot] = std::move(out_of_reach);
  hopeful_at = now;
}

// Nothing is known of the site's rate until it is tried, so the patch goes on. Under one cap the two compete, so
// there the version itself must promise to come sooner than the rest of the patch does.
void Patching::review_site(Time now, const assemble::Assembly& version) {
  const auto is_whole_inside = [&](const assemble::Assembly* one) {
    return std::ranges::any_of(fetcher_.parents(), [&](const fetch::Parent& parent) {
      const fetch::Offer* offer = parent.near ? parent.offers.find(one->head.id()) : nullptr;
      return offer != nullptr && offer->whole();
    });
  };
  const auto is_outside = [&](const assemble::Assembly* patch) { return patch->lacking() && !is_whole_inside(patch); };
  const std::vector patches = patches_for(version, catalogue_, assembler_);
  double come = 0, left = 0;
  for (const assemble::Assembly* patch : patches) {
    const std::uint64_t all = patch->head->total_bytes;
    come += static_cast<double>(patch->useful_bytes);
    left += static_cast<double>(std::min(patch->bytes_to_fetch(), all - std::min(all, patch->useful_bytes)));
  }
  PassedBy& passed = passed_by_.try_emplace(version.slot, PassedBy{now, come}).first->second;
  if (!is_whole_inside(&version) || std::ranges::none_of(patches, is_outside)) passed = {now, come};
  const fetch::Downlink& downlink = fetcher_.downlink();
  const double own_left = static_cast<double>(version.segments.unopened().count() * version.blob_bytes_mean);
  const bool pays = !downlink.caps_site() ||
                    own_left * (come - passed.patch_bytes) <= left * downlink.cap() * to_seconds(now - passed.since);
  assembler_.set_also_inside(version.slot, now - passed.since > kTricklesAfter && pays);
}

void Patching::review(Time now) {
  const auto is_over = [&](const auto& entry) {
    return !catalogue_.versions().contains(entry.first) || !assembler_.at(entry.first).fetched;
  };
  std::erase_if(hopeful_at_, is_over);
  std::erase_if(passed_by_, [&](const auto& entry) { return !hopeful_at_.contains(entry.first); });
  std::erase_if(retried_, [&](wire::Slot slot) { return !catalogue_.versions().contains(slot); });
  for (auto& [slot, hopeful_at] : hopeful_at_) {
    review(now, assembler_.at(slot), hopeful_at);
    review_site(now, assembler_.at(slot));
  }
  reviewed_at_ = now;
  // An outage must not turn a small update into a large one.
  std::erase_if(forgone_, [&](const auto& entry) {
    const auto is_back = [&](const bundle::SignedHead& patch) {
      // A relay holds only what is needed, so the one sign that it can get a patch again is that segments come.
      const bool flows =
          !retried_.contains(entry.first) && now - assembler_.at(entry.first).gained_at < kUnnamedPatience;
      return any_parent(now, patch.id(),
                        [&](const fetch::Offer& offer) { return offer.whole() || (offer.relayed && flows); });
    };
    const bool back = !is_over(entry) && std::ranges::all_of(entry.second, is_back);
    if (back) tell_store(now, entry.second.back()), retried_.insert(entry.first);
    return back || is_over(entry);
  });
}

}  // namespace kestrel::node
