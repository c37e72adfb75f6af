#include "app/console/offers.hpp"

#include "app/host/clock.hpp"
#include "app/host/patience.hpp"
#include "bundle/target.hpp"
#include "store/records/versions.hpp"
#include "store/shared/originals.hpp"

namespace kestrel::console {
namespace {

constexpr Duration kReviewLasts = 15s;  // a peer that says nothing would not hear of a withdrawal either

const bundle::SignedHead* newest_of(const node::NodeStatus& status, const std::string& name) {
  const auto found =
      std::ranges::lower_bound(status.bundles, name, {}, [](const auto& it) -> auto& { return it.head->name; });
  return found != status.bundles.end() && found->head->name == name ? &found->head : nullptr;
}

bool is_better(const records::Ledger& ledger, const std::shared_ptr<ServedCopy>& copy) {
  return ServedCopy::is_held(ledger) && (!copy || ledger.head.supersedes(copy->head));
}

}  // namespace

Offers::Offers(std::string state, const crypto::PublicKey& fleet, std::string machine,
               std::vector<std::string> patterns)
    : state_(std::move(state)), machine_(std::move(machine)), fleet_(fleet), served_({}, {}, std::move(patterns)) {
  host::PosixFileSystem disk;
  own_ = {machine_, records::read_own_id(disk, state_).value_or(crypto::PublicKey{}), {}};
  const auto read = [folder = state_, fleet] {  // after a crash in an install, that looks at the output folder
    host::PosixFileSystem own;
    return records::read_versions(own, folder, fleet).value_or(records::Versions{});
  };
  const records::Versions versions = host::within(store::kDiskPatience, read).value_or(records::Versions{});
  for (const records::Ledger& ledger : versions.ledgers) {
    const bundle::SignedHead& head = ledger.head;
    if (!is_allowed(head, versions.ledgers)) continue;
    Offer& offer = offers_[head->name];
    offer.is_expected = true;
    if (is_better(ledger, offer.copy)) offer.copy = make_copy(head);
  }
}

bool Offers::may_serve(const bundle::SignedHead& head) const {
  return served_.asks_for(head->name) && own_.is_among(head->audience) && head.is_trusted() && !head->withdrawn &&
         !head->is_private;
}

bool Offers::bars(const bundle::SignedHead& later, const bundle::SignedHead& head) const {
  return bundle::withdraws(later, head) ||
         (later->is_private && own_.is_among(later->audience) && later.supersedes(head));
}

bool Offers::is_allowed(const bundle::SignedHead& head, std::span<const records::Ledger> ledgers) const {
  const auto bars_it = [&](const records::Ledger& it) { return it.head->name == head->name && bars(it.head, head); };
  return may_serve(head) && std::ranges::none_of(ledgers, bars_it);
}

bool Offers::is_barred(bundle::SignedHead head, const bundle::SignedHead* newest) const {
  if (newest == nullptr || newest->id() == head.id()) return newest == nullptr || !may_serve(*newest);
  if (trust_) head.weigh(*trust_, true);
  return !may_serve(head) || bars(*newest, head);
}

std::shared_ptr<ServedCopy> Offers::make_copy(const bundle::SignedHead& head) {
  auto copy = std::make_shared<ServedCopy>(state_, head);
  copies_.push_back(copy);
  return copy;
}

void Offers::on_complete(const bundle::SignedHead& head, const node::NodeStatus& status) {
  if (!served_.asks_for(head->name)) return;
  const std::scoped_lock lock(mutex_);
  judge(status);
  Offer& offer = offers_[head->name];
  if (!own_.is_among(head->audience) || (offer.has_copy() && offer.copy->head.supersedes(head))) return;
  offer.copy = may_serve(head) ? make_copy(head) : nullptr;  // anew, since a repair may have moved it
  judge(status);
}

void Offers::review(const node::NodeStatus& status) {
  const std::scoped_lock lock(mutex_);
  judge(status);
}

void Offers::judge(const node::NodeStatus& status) {
  reviewed_at_ = host::now();
  paused_ = status.paused;
  trust_ = status.trust;
  own_ = {machine_, status.id, status.placement.only};
  for (const node::BundleStatus& bundle : status.bundles) {
    if (may_serve(bundle.head)) offers_.try_emplace(bundle.head->name);
  }
  for (auto& [name, offer] : offers_) {
    const bundle::SignedHead* newest = newest_of(status, name);
    offer.is_expected = newest != nullptr ? may_serve(*newest) : offer.is_expected && own_.asks_for(name);
    offer.newest = newest != nullptr ? std::optional(*newest) : std::nullopt;
    offer.may_ask = newest != nullptr && !(offer.copy && offer.copy->head.id() == newest->id());
  }
  std::erase_if(copies_, [&](const std::weak_ptr<ServedCopy>& each) {
    const std::shared_ptr<ServedCopy> copy = each.lock();
    if (copy) copy->barred = is_barred(copy->head, newest_of(status, copy->head->name));
    return !copy;
  });
}

std::string_view Offers::hindrance() const {
  const std::scoped_lock lock(mutex_);
  if (reviewed_at_ < host::now() - kReviewLasts) return "This machine's peer is starting, or is held up.";
  return paused_ ? "This machine has been paused by its operator." : "";
}

std::vector<std::string> Offers::names() const {
  const std::scoped_lock lock(mutex_);
  std::vector<std::string> all;
  for (const auto& [name, offer] : offers_) {
    if (offer.is_expected || offer.has_copy()) all.push_back(name);
  }
  return all;
}

std::shared_ptr<WorkLane> Offers::lane_of(const std::string& name) const {
  const std::scoped_lock lock(mutex_);
  const auto found = offers_.find(name);
  return found != offers_.end() && (found->second.is_expected || found->second.has_copy()) ? found->second.lane
                                                                                           : nullptr;
}

std::shared_ptr<ServedCopy> Offers::copy_of(const std::string& name) {
  std::unique_lock lock(mutex_);
  Offer& offer = offers_.at(name);
  if (std::exchange(offer.may_ask, false)) {
    lock.unlock();
    host::PosixFileSystem disk;
    const auto versions = records::read_versions_named(disk, state_, name, fleet_).value_or(records::Versions{});
    lock.lock();
    for (const records::Ledger& ledger : versions.ledgers) {
      const bundle::SignedHead& head = ledger.head;
      if (head->name != name || !offer.newest || head.supersedes(*offer.newest) || is_barred(head, &*offer.newest))
        continue;
      if (is_allowed(head, versions.ledgers) && is_better(ledger, offer.has_copy() ? offer.copy : nullptr))
        offer.copy = make_copy(head);
    }
  }
  return offer.has_copy() ? offer.copy : nullptr;
}

}  // namespace kestrel::console
