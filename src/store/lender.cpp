#include "store/lender.hpp"

#include <numeric>

#include "store/records/snapshot.hpp"

namespace kestrel::store {
namespace {

constexpr Duration kRetryEvery = 1min;

}  // namespace

void Lender::lend(const SavedVersion& version, const Ledger& target) {
  const Ledger& ledger = version.ledger();
  const VersionId& id = ledger.head.id();
  const auto [loan, added] = loans_.try_emplace(id);
  if (added)
    context_.outputs.notify(Opened{
        .head = ledger.head, .whole = ledger.whole(), .target = false, .published_here = ledger.was_published_here()});
  if (loan->second.location || loan->second.unreadable) return;
  // The published files have all that a publisher's unfinished copy lacks.
  const std::string origin = ledger.in_out() ? "" : ledger.origin;
  Bitmap held = ledger.held;
  if (!origin.empty()) held.set_range(0, held.size(), true);
  if (held.count() == 0) return;
  const auto index = history_.index_of(ledger);
  const std::optional<std::string> top = index ? history_.top_of(id, target) : std::nullopt;
  loan->second.unreadable = !top;
  if (!top) return;
  loan->second.location = context_.server.offer(id, index, *top, version.folder(), origin);
  if (ledger.place == Place::seed) {
    const std::scoped_lock gate(loan->second.location->gate);
    loan->second.location->guard = context_.config.seed_guard;
  }
  context_.outputs.notify(only_served(id, *index, held));
  use_snapshot(ledger.head, *loan->second.location);
}

void Lender::inherit(const SavedVersion& version, std::shared_ptr<Location> location) {
  loans_[version.head().id()] = {location};
  context_.outputs.notify(Lent{version.head().id(), version.ledger().whole()});
  if (location) use_snapshot(version.head(), *location);
}

void Lender::use_snapshot(const bundle::SignedHead& head, Location& location) const {
  std::string snapshot = records::find_snapshot(context_.disk, context_.config.state, head);
  if (snapshot.empty()) return;
  std::unique_lock gate(location.gate);
  location.snapshot = std::move(snapshot);
  gate.unlock();
  Held all{head.id(), std::vector<std::uint32_t>(head->segment_count)};
  std::iota(all.segments.begin(), all.segments.end(), 0);
  context_.outputs.notify(std::move(all));
}

void Lender::hand_over(const VersionId& version) {
  context_.server.withdraw(version);
  loans_.erase(version);
}

void Lender::close_all_but(const std::set<VersionId>& kept) {
  std::erase_if(loans_, [&](const auto& loan) {
    if (kept.contains(loan.first)) return false;
    context_.outputs.notify(Closed{loan.first});
    context_.server.withdraw(loan.first);
    return true;
  });
}

void Lender::follow(const VersionId& version, Location& location, const Ledger& target) const {
  const std::optional<std::string> top = history_.top_of(version, target);
  if (!top || *top == location.top) return;
  const std::scoped_lock gate(location.gate);
  location.top = *top;
}

void Lender::doubt(const Server::Doubt& doubt, const Ledger& target) {
  const auto loan = loans_.find(doubt.version);
  if (loan == loans_.end() || !loan->second.location || loan->second.lost.contains(doubt.segment)) return;
  follow(doubt.version, *loan->second.location, target);
  if (context_.server.read(*loan->second.location, doubt.segment)) return;
  loan->second.lost.insert(doubt.segment);
  context_.outputs.notify(Lost{doubt.version, {doubt.segment}, false});
}

Time Lender::step(Time now, const Ledger& target) {
  for (auto& [version, loan] : loans_) {
    if (loan.to_retry.empty()) continue;
    const std::uint32_t segment = loan.to_retry.back();
    loan.to_retry.pop_back();
    follow(version, *loan.location, target);
    if (context_.server.read(*loan.location, segment)) {
      loan.lost.erase(segment);
      context_.outputs.notify(Held{version, {segment}});
    } else {
      loan.to_retry.clear();  // the fault has not passed
    }
    return now;
  }
  const auto failing = [](const auto& loan) { return loan.second.unreadable || !loan.second.lost.empty(); };
  if (std::ranges::none_of(loans_, failing)) return retry_at_ = kNever;
  if (retry_at_ == kNever) retry_at_ = now + kRetryEvery;
  if (now < retry_at_) return retry_at_;
  retry_at_ = kNever;
  for (auto& [version, loan] : loans_) {
    loan.to_retry.assign(loan.lost.begin(), loan.lost.end());
    loan.unreadable = false;
  }
  return now;
}

}  // namespace kestrel::store
