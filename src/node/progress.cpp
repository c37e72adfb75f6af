#include "node/progress.hpp"

#include "base/overloaded.hpp"

namespace kestrel::node {
namespace {

constexpr Duration kTickEvery = 1s, kStalledAfter = 5s, kParentsTrustedFor = 10s, kBadDataShownFor = 10s;

}  // namespace

bool Progress::notify(Time now, const store::Notice& notice) {
  return std::visit(Overloaded{
                        [&](const store::Opened& opened) {
                          std::erase_if(records_,
                                        [&](const auto& r) { return swarm_.state().transfer(r.first) == nullptr; });
                          records_[swarm_.state().transfer(opened.head.id())->slot] = {.opened_at = now};
                          return true;
                        },
                        [&](const store::Remark& remark) {
                          ports_.emit(LogEvent{LogEvent::Level::warning, remark.message});
                          return false;
                        },
                        [&](const store::Hung& hung) {
                          if (!hung.reason) return hung_.erase(hung.name) != 0;
                          if (!hung_.insert(hung.name).second) return false;
                          ports_.emit(LogEvent{LogEvent::Level::warning, *hung.reason});
                          return true;
                        },
                        [&](const auto& about) {
                          const swarm::Transfer* transfer = swarm_.state().transfer(about.version);
                          return transfer != nullptr && take(now, *transfer, notice);
                        },
                    },
                    notice);
}

bool Progress::take(Time now, const swarm::Transfer& transfer, const store::Notice& notice) {
  Record& record = records_.at(transfer.slot);
  const bool was_complete = record.complete;
  std::visit(Overloaded{
                 [&](const store::Progress& progress) { record.durable = progress; },
                 [&](const store::Lost&) { record.complete = false; },
                 [&](const store::Discarded& discarded) {
                   record.durable.reset();
                   ports_.emit(DiscardedEvent{transfer.head, discarded.bytes, discarded.reason});
                 },
                 [&](const store::Completed& completed) {
                   record.complete = true;
                   if (record.durable) ports_.emit(ProgressEvent{status(now, transfer)});
                   ports_.emit(CompleteEvent{transfer.head, completed.path});
                 },
                 [&](const store::Blocked& blocked) {
                   if (blocked.reason) ports_.emit(LogEvent{LogEvent::Level::warning, blocked.reason->message});
                 },
                 [](const auto&) {},
             },
             notice);
  return record.complete != was_complete;
}

Time Progress::poll(Time now) {
  if (std::ranges::all_of(records_, [](const auto& r) { return r.second.complete; })) return kNever;
  if (now < ticked_at_ + kTickEvery) return ticked_at_ + kTickEvery;
  const double elapsed = to_seconds(now - std::exchange(ticked_at_, now));
  for (auto& [slot, record] : records_) {
    const swarm::Transfer& transfer = *swarm_.state().transfer(slot);
    const std::uint64_t packets =
        transfer.packets.innovative - std::exchange(record.innovative, transfer.packets.innovative);
    const auto bytes = static_cast<double>(packets * transfer.head->geometry.symbol_bytes);
    rate::smooth(record.bytes_per_second, bytes / elapsed, elapsed, 1.5);
    if (!record.complete && record.durable) ports_.emit(ProgressEvent{status(now, transfer)});
  }
  return now + kTickEvery;
}

Phase Progress::phase(Time now, const swarm::Transfer& transfer) const {
  const Record& record = records_.at(transfer.slot);
  if (hung_.contains(transfer.head->name)) return Phase::disk_error;
  if (record.complete) return Phase::complete;
  if (transfer.blocked) return transfer.blocked->kind == Error::Kind::no_space ? Phase::disk_full : Phase::disk_error;
  if (!transfer.wanting()) return Phase::checking;
  if (swarm_.state().neighbours.empty()) return Phase::no_peers;
  if (transfer.stage == swarm::Stage::head) {
    const Duration quiet = now - std::max(record.opened_at, transfer.gained_at);
    return !transfer.pages.empty() && quiet >= kParentsTrustedFor ? Phase::no_holder : Phase::indexing;
  }
  if (!transfer.segments) return Phase::checking;
  if (now - swarm_.gatherer().failed_at() < kBadDataShownFor) return Phase::bad_data;
  if (swarm_.gatherer().disk_behind()) return Phase::disk_slow;
  if (now - transfer.gained_at < kStalledAfter) return Phase::receiving;
  // It may be waiting its turn. But having parents proves little: they may be dead, or as stuck as this peer.
  const bool any_gains = std::ranges::any_of(records_, [&](const auto& other) {
    return now - swarm_.state().transfer(other.first)->gained_at < kParentsTrustedFor;
  });
  return any_gains && swarm_.parents() > 0 ? Phase::receiving : Phase::no_holder;
}

BundleStatus Progress::status(Time now, const swarm::Transfer& transfer) const {
  const Record& record = records_.at(transfer.slot);
  const store::Progress durable = record.durable.value_or(store::Progress{});
  return {.head = transfer.head,
          .phase = phase(now, transfer),
          .saved_bytes = durable.saved_bytes,
          .decoded_bytes = durable.decoded_bytes,
          .bytes_per_second = record.complete ? 0 : record.bytes_per_second,
          .packets = transfer.packets};
}

std::vector<BundleStatus> Progress::statuses(Time now) const {
  std::vector<BundleStatus> all;
  for (const auto& transfer : swarm_.state().transfers) all.push_back(status(now, *transfer));
  return all;
}

}  // namespace kestrel::node
