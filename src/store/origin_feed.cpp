#include "store/origin_feed.hpp"

#include "store/records/snapshot.hpp"

namespace kestrel::store {
namespace {

constexpr Duration kLookEvery = 5s;

}  // namespace

OriginFeed::OriginFeed(const Context& context, const Ledger& ledger, std::shared_ptr<Location> location)
    : outputs_(context.outputs),
      overheard_{static_cast<const Shared&>(context), *this, context.server, context.proofs},
      ledger_(ledger),
      location_(std::move(location)),
      snapshot_(records::find_snapshot(context.disk, context.config.state, ledger.head)),
      reader_(context.disk, *location_->index, ledger.origin, snapshot_),
      settled_(ledger.held.size()),
      taken_(settled_),
      offered_(settled_) {
  settled_.set_range(0, settled_.size(), true);
}

void OriginFeed::notify(Notice notice) {
  if (const auto* plan = std::get_if<Planned>(&notice)) {
    for (auto at = plan->held.find(false); at < plan->held.size(); at = plan->held.find(false, at + 1)) {
      if (!plan->local.test(at)) want(at, true);
    }
  } else if (const auto* lost = std::get_if<Lost>(&notice)) {
    for (const std::uint32_t segment : lost->segments) want(segment, lost->fetch);
  } else if (const auto* blocked = std::get_if<Blocked>(&notice)) {
    blocked_ = blocked->reason.has_value();
  }
  outputs_.notify(std::move(notice));
}

void OriginFeed::want(std::uint32_t segment, bool fetch) {
  taken_.set(segment, fetch);
  offered_.set(segment, false);
  if (!settled_.set(segment, false)) return;
  reader_.forget();
  look_at_ = kLongAgo;
}

void OriginFeed::doubt(std::uint32_t segment) {
  if (offered_.test(segment)) notify(Lost{ledger_.head.id(), {segment}, taken_.test(segment)});
}

Result<Time> OriginFeed::step(Time now, Download& download) {
  if (settled_.all() || blocked_) return kNever;
  if (now < look_at_) return look_at_;
  if (reader_.at_start()) {
    for (auto at = settled_.find(false); at < settled_.size(); at = settled_.find(false, at + 1)) {
      if (download.held().test(at)) settled_.set(at);
    }
  }
  const std::optional<PutBack::Segment> found = reader_.step(settled_);
  if (reader_.at_start()) look_at_ = now + kLookEvery;
  if (!found) return now;

  settled_.set(found->number);
  std::unique_lock gate(location_->gate);
  location_->origin = ledger_.origin;
  location_->snapshot = snapshot_;
  gate.unlock();
  if (taken_.test(found->number)) KESTREL_TRY(download.put({ledger_.head.id(), found->number, found->plain}));
  if (!settled_.test(found->number)) return now;  // it has been turned down
  offered_.set(found->number);
  outputs_.notify(Held{ledger_.head.id(), {found->number}});
  return now;
}

}  // namespace kestrel::store
