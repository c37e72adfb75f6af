#include "net/trust/records.hpp"

#include <ranges>

namespace kestrel::trust {
namespace {

tl::unexpected<Error> too_large() {
  return failure(Error::Kind::bad_input,
                 "the trust records may have at most {} entries in {} bytes. Replacing a key clears that key's entries",
                 kEntriesMax, kBookBytesMax);
}

tl::unexpected<Error> damaged() {
  return failure(Error::Kind::damaged, "the trust records are damaged, or another fleet's");
}

bool has_settings(const SharedEntry& entry) { return !entry->settings.empty(); }

}  // namespace

Records::Records(const Key& fleet, const std::optional<Key>& recovery)
    : fleet_(fleet), recovery_(recovery), publishers_{fleet} {}

// ---- Growing ----

Result<SharedRecords> Records::merged(ByteView bytes) const {
  std::set<crypto::Hash> known;
  for (const SharedEntry& entry : entries_) known.insert(entry->id);
  std::vector<SharedEntry> more;
  for (Reader in(bytes); in.left() > 0;) {
    const ByteView one = in.sized();
    if (!known.insert(crypto::sha256(one)).second) continue;
    if (more.size() == 2 * kEntriesMax) return too_large();
    std::optional<Entry> entry = Entry::parse(fleet_, one);
    if (!entry) return damaged();
    more.push_back(std::make_shared<const Entry>(std::move(*entry)));
  }
  if (Result<SharedRecords> all = with(more)) return all;
  std::erase_if(more, has_settings);  // they must not hold up a revocation
  return with(std::move(more));
}

Result<SharedRecords> Records::after(Decision decision, const crypto::Secret& key) const {
  for (const SharedEntry& entry : entries_) {
    // A thief may have taken the highest.
    if (entry->signer != decision.retired) decision.serial = std::max(decision.serial, entry->serial + 1);
  }
  decision.epoch = epoch_;
  if (decision.retired) {
    if (replacements_ >= kReplacementsMax) return too_large();
    ++decision.epoch;
  } else if (decision.join) {
    decision.earlier = basis().policies;
  }
  if (!decision.settings.empty()) decision.seen = serials_for(decision);
  const bool adds_for_machines = std::ranges::any_of(
      decision.settings, [](const auto& it) { return it.first.scope == Scope::machine && it.second; });
  std::optional<Entry> entry = Entry::parse(fleet_, Entry::sign(fleet_, std::move(decision), key).bytes);
  if (!entry) return damaged();
  SharedRecords next = KESTREL_TRY(with({std::make_shared<const Entry>(std::move(*entry))}));
  // The other half is for the fleet's and the sites' settings, for clearings, and for what was signed elsewhere.
  const Edition &before = book(Part::settings).edition, &now = next->book(Part::settings).edition;
  if (adds_for_machines && (now.entries > std::max<std::size_t>(before.entries, kEntriesMax / 2) ||
                            now.summary.bytes > std::max<std::size_t>(before.summary.bytes, kBookBytesMax / 2))) {
    return failure(Error::Kind::bad_input,
                   "there is no room for more settings of single machines. Set them for sites, and clear the others "
                   "in one command");
  }
  return next;
}

std::vector<std::uint64_t> Records::serials_for(const Decision& decision) const {
  const Settings& settings = decision.settings;
  std::set<std::uint64_t, std::greater<>> serials;
  if (decision.seen) serials.insert(decision.seen->begin(), decision.seen->end());
  for (const SharedEntry& entry : entries_) {
    if (std::ranges::none_of(entry->settings, [&](const auto& it) { return settings.contains(it.first); })) continue;
    serials.insert(entry->serial);
    if (entry->seen) serials.insert(entry->seen->begin(), entry->seen->end());
  }
  std::vector<std::uint64_t> highest(serials.begin(), serials.end());
  highest.resize(std::min(highest.size(), kSeenMax));
  return highest;
}

Result<SharedRecords> Records::with(std::vector<SharedEntry> entries) const {
  const auto next = std::make_shared<Records>(fleet_, recovery_);
  std::vector<SharedEntry>& all = next->entries_ = entries_;
  next->rival_recovery_ = rival_recovery_;
  std::ranges::move(entries, std::back_inserter(all));
  next->settle_keys();
  std::ranges::sort(all, {}, [](const SharedEntry& it) { return std::tuple(has_settings(it), it->serial, it->id); });
  next->settle_settings();
  const auto middle = std::ranges::find_if(all, has_settings);
  next->books_ = {Book::of(Part::rules, {all.begin(), middle}), Book::of(Part::settings, {middle, all.end()})};
  for (const Book& book : next->books_) {
    if (book.edition.entries > kEntriesMax || book.edition.summary.bytes > kBookBytesMax) return too_large();
    Writer(next->bytes_).raw(book.entries());
  }
  next->summary_ = Summary::of(next->bytes_);
  next->settle_machines();
  std::ranges::remove_copy_if(upheld_, std::inserter(next->upheld_, next->upheld_.end()),
                              std::bind_front(&Records::has_ruled_on, next));
  return SharedRecords(next);
}

SharedRecords Records::upholding(const Keys& revoked, const Key& own) const {
  const auto next = std::make_shared<Records>(*this);
  std::ranges::remove_copy_if(revoked, std::inserter(next->upheld_, next->upheld_.end()),
                              std::bind_front(&Records::has_ruled_on, this));
  next->upheld_.erase(own);
  return next;
}

void Records::settle_keys() {
  for (const SharedEntry& entry : entries_) {
    if (!entry->charter) continue;
    if (!recovery_) recovery_ = entry->signer;
    if (entry->signer != recovery_) {
      rival_recovery_ = rival_recovery_.value_or(entry->signer);
      continue;
    }
    if (entry->publisher) publishers_.insert(*entry->publisher);
    if (entry->retired) {
      retired_.insert(*entry->retired);
      epoch_ = std::max(epoch_, entry->epoch);
      ++replacements_;
    }
    kept_.insert(entry->kept.begin(), entry->kept.end());
  }
  for (const Key& key : retired_) publishers_.erase(key);
  std::erase_if(entries_, [&](const SharedEntry& entry) {
    return entry->charter ? entry->signer != recovery_ : !publishers_.contains(entry->signer);
  });
}

// The latest wins. An entry goes once its own signer has overruled all of it, so no replacement could bring it back.
void Records::settle_settings() {
  std::set<std::pair<Key, Subject>> ruled;
  for (SharedEntry& entry : entries_ | std::views::reverse) {
    bool counts = entry->settings.empty();
    for (const auto& [subject, value] : entry->settings) {
      counts |= ruled.emplace(entry->signer, subject).second;
      if (settings_.emplace(subject, value).second) rulings_.emplace(subject, entry);
    }
    if (!counts) entry.reset();
  }
  std::erase(entries_, nullptr);
}

Settings Records::settings_without(const Key& signer) const {
  Settings left;
  for (const SharedEntry& entry : entries_ | std::views::reverse) {
    if (entry->signer != signer) left.insert(entry->settings.begin(), entry->settings.end());
  }
  return left;
}

SharedRecords Records::insisting_on(const std::vector<Entry>& entries) const {
  const auto next = std::make_shared<Records>(*this);
  for (Entry entry : entries) {
    entry.serial = UINT64_MAX;
    const auto last = std::make_shared<const Entry>(std::move(entry));
    for (const auto& [subject, value] : last->settings)
      next->settings_[subject] = value, next->rulings_[subject] = last;
  }
  return next;
}

// A revocation outlasts the epoch, since whoever replaced another key may not have heard of it.
void Records::settle_machines() {
  for (const SharedEntry& entry : entries_) {
    (entry->charter ? revoked_by_retired_ : revoked_).insert(entry->revoked.begin(), entry->revoked.end());
    if (entry->epoch != epoch_) continue;
    entry->join ? add_policy(*entry) : let_in_.insert(entry->listed.begin(), entry->listed.end());
  }
}

void Records::add_policy(const Entry& entry) {
  Policy policy{&entry};
  for (const Mark& mark : entry.earlier) policy.earlier.push_back(place_of(mark));
  if (std::ranges::count(policy.earlier, policies_.size()) > 0) return;
  for (const std::size_t place : policy.earlier) policies_[place].in_force = false;
  policies_.push_back(std::move(policy));
}

std::size_t Records::place_of(const Mark& policy) const {
  const auto found = std::ranges::find(policies_, policy, [](const Policy& it) { return it.entry->mark(); });
  return static_cast<std::size_t>(found - policies_.begin());
}

// ---- Machines ----

std::optional<Key> Records::join() const {
  return std::ranges::count(policies_, true, &Policy::in_force) == 1 ? policies_.back().entry->join : std::nullopt;
}

bool Records::passes(const Key& machine, const std::optional<Key>& join) const {
  std::vector<bool> listed;
  listed.reserve(policies_.size());
  for (const Policy& policy : policies_) {
    const bool inherited =
        !policy.earlier.empty() && std::ranges::all_of(policy.earlier, [&](std::size_t at) { return listed[at]; });
    listed.push_back(inherited || std::ranges::binary_search(policy.entry->listed, machine));
    if (policy.in_force && !listed.back() && policy.entry->join != join) return false;
  }
  return true;
}

Standing Records::standing(const Key& machine, const std::optional<Ticket>& ticket) const {
  const auto is_member = [&](const Key& key) {
    return !revoked_.contains(key) && !upheld_.contains(key) && (let_in_.contains(key) || passes(key));
  };
  if (is_member(machine)) return Standing::admitted;
  if (revoked_.contains(machine) || revoked_by_retired_.contains(machine) || upheld_.contains(machine))
    return Standing::revoked;
  if (!ticket) return Standing::waiting;
  const Key& voucher = ticket->voucher;
  const bool counts =
      passes(machine, voucher) || is_member(voucher) || publishers_.contains(voucher) || voucher == recovery_;
  return counts && ticket->is_for(fleet_, machine) ? Standing::admitted : Standing::waiting;
}

Keys Records::ever_listed() const {
  std::set<Key> all = let_in_;
  for (const Policy& policy : policies_) all.insert(policy.entry->listed.begin(), policy.entry->listed.end());
  Keys machines;
  std::ranges::set_difference(all, revoked_, std::back_inserter(machines));
  return machines;
}

Keys Records::members() const {
  Keys machines = ever_listed();
  std::erase_if(machines, [&](const Key& machine) { return !lists(machine); });
  return machines;
}

Keys Records::members_only_by(const Key& signer) const {
  std::set<Key> by_others;
  for (const SharedEntry& entry : entries_) {
    if (entry->signer != signer) by_others.insert(entry->listed.begin(), entry->listed.end());
  }
  Keys machines = members();
  std::erase_if(machines, [&](const Key& it) { return by_others.contains(it) && !revoked_by_retired_.contains(it); });
  return machines;
}

Keys Records::revoked() const {
  std::set<Key> all = upheld_;
  std::ranges::set_union(revoked_, revoked_by_retired_, std::inserter(all, all.end()));
  std::erase_if(all, [&](const Key& machine) { return lists(machine); });
  return {all.begin(), all.end()};
}

// The operator revokes only with a policy, and only machines that are lost, which uphold nothing for their finders.
// A replacement repeats anybody's revocations in one entry.
Keys Records::worth_upholding(const Key& own) const {
  std::set<Key> credible = upheld_;
  for (const SharedEntry& entry : entries_) {
    if (entry->charter || (entry->join && !std::ranges::binary_search(entry->revoked, own)))
      credible.insert(entry->revoked.begin(), entry->revoked.end());
  }
  Keys machines = revoked();
  std::erase_if(machines, [&](const Key& machine) { return machine != own && !credible.contains(machine); });
  return machines;
}

Keys Records::upheld() const {
  Keys machines;
  std::ranges::copy_if(upheld_, std::back_inserter(machines), [&](const Key& machine) { return passes(machine); });
  return machines;
}

// ---- Heads ----

Used Records::used(std::string_view bundle) const {
  const Mark mark = mark_of_bundle(bundle);
  Used all;
  for (const SharedEntry& entry : entries_) {
    if (entry->retired && entry->used && entry->used->contains(mark)) all.add(entry->used->at(mark));
  }
  return all;
}

bool Records::tells_all_used() const {
  return std::ranges::none_of(entries_, [](const SharedEntry& entry) { return entry->retired && !entry->used; });
}

Basis Records::basis() const {
  Basis basis{replacements_};
  for (const Policy& policy : policies_) {
    if (policy.in_force) basis.policies.push_back(policy.entry->mark());
  }
  return basis;
}

bool Records::covers(const Basis& basis) const {
  if (basis.replacements != replacements_) return basis.replacements < replacements_;
  return std::ranges::all_of(basis.policies, [&](const Mark& mark) { return place_of(mark) < policies_.size(); });
}

Validity Records::validity(const Key& signer, const crypto::Hash& head, const Basis& basis) const {
  if (retired_.contains(signer)) return kept_.contains(head) ? Validity::valid : Validity::retired;
  return publishers_.contains(signer) && covers(basis) ? Validity::valid : Validity::early;
}

}  // namespace kestrel::trust
