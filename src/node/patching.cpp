#include "node/patching.hpp"

namespace kestrel::node {
namespace {

constexpr std::size_t kHeardMax = 1 << 14;
// A patch is given up once nothing of it has come for this long, while its version's own segments are on offer.
constexpr Duration kStarvedAfter = 10s;

bool offers_any_of(const fetch::Offer& offer, const assemble::Assembly& assembly) {
  const Bitmap &its = offer.marks[wire::Mark::held], &own = assembly.segments.marks()[wire::Mark::held];
  for (auto at = its.find_difference(own); at < own.size(); at = its.find_difference(own, at + 1)) {
    if (its.test(at)) return true;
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

Activity activity_of(const assemble::Assembly& version, const catalogue::Catalogue& catalogue,
                     const assemble::Assembler& assembler) {
  Activity activity{version.wanting(), version.gained_at};
  if (!version.deferral.deferred) return activity;
  for (const wire::Slot slot : catalogue.patches_of(version.head->name)) {
    activity.wanting |= version.takes_data() && assembler.at(slot).wanting();
    activity.gained_at = std::max(activity.gained_at, assembler.at(slot).gained_at);
  }
  return activity;
}

Patching::Patching(const catalogue::Catalogue& catalogue, assemble::Assembler& assembler, const fetch::Fetcher& fetcher,
                   serve::Announcer& announcer, serve::Outputs& outputs)
    : catalogue_(catalogue), assembler_(assembler), fetcher_(fetcher), outputs_(outputs) {
  announcer.set_has_named([&fetcher](link::ConnectionId connection, const bundle::VersionId& version) {
    return fetcher.parents().at(connection).offers.find(version) != nullptr;
  });
}

void Patching::on_head(Time now, const bundle::SignedHead& patch) {
  if (heard_.size() >= kHeardMax) heard_.clear();
  if (!heard_.insert(patch.id()).second || catalogue_.find(patch.id()) != nullptr) return;
  const catalogue::Version* version = catalogue_.find(patch->patch->target);
  outputs_.submit(store::HearPatch{patch, version != nullptr ? bytes_under_way(assembler_.at(version->slot)) : 0});
  if (version == nullptr || !assembler_.at(version->slot).lacking() || hopeful_at_.contains(version->slot)) return;
  assembler_.on_deferred(version->slot, {version->head.id(), true});
  hopeful_at_.try_emplace(version->slot, now);
}

void Patching::on_deferred(Time now, wire::Slot slot, const store::Deferred& deferred) {
  assembler_.on_deferred(slot, deferred);
  if (!deferred.deferred) return void(hopeful_at_.erase(slot));
  hopeful_at_.try_emplace(slot, now);
}

bool Patching::has_hope(const assemble::Assembly& version, Time& hopeful_at, Time now) const {
  const auto any_parent = [&](const assemble::Assembly& assembly, const auto& test) {
    return std::ranges::any_of(fetcher_.parents(), [&](const fetch::Parent& parent) {
      const fetch::Offer* offer = parent.offers.find(assembly.head.id());
      return offer != nullptr && parent.reliability.dependable() && test(*offer);
    });
  };
  bool out_of_reach = false;
  for (const wire::Slot slot : catalogue_.patches_of(version.head->name)) {
    const assemble::Assembly& patch = assembler_.at(slot);
    hopeful_at = std::max(hopeful_at, patch.gained_at);
    out_of_reach |= patch.lacking() && !any_parent(patch, std::mem_fn(&fetch::Offer::whole));
  }
  if (!out_of_reach || !any_parent(version, [&](const fetch::Offer& offer) { return offers_any_of(offer, version); }))
    hopeful_at = now;
  return now - hopeful_at < kStarvedAfter;
}

void Patching::review(Time now) {
  for (auto next = hopeful_at_.begin(); next != hopeful_at_.end();) {
    auto& [slot, hopeful_at] = *next;
    const bool pursued = catalogue_.versions().contains(slot) && assembler_.at(slot).fetched;
    if (pursued && !has_hope(assembler_.at(slot), hopeful_at, now)) {
      outputs_.submit(store::ForgoPatches{assembler_.at(slot).head.id()});
      hopeful_at = now;
    }
    next = pursued ? std::next(next) : hopeful_at_.erase(next);
  }
}

}  // namespace kestrel::node
