#include "swarm/catalogue/catalogue.hpp"

#include "bundle/target.hpp"
#include "net/trust/records.hpp"

namespace kestrel::catalogue {

Catalogue::Catalogue(const crypto::PublicKey& publisher, bundle::Choice choice)
    : records_(trust::Records::none(publisher)), choice_(std::move(choice)) {}

std::set<std::string> Catalogue::set_records(trust::SharedRecords records) {
  records_ = std::move(records);
  std::set<std::string> names = standing_.names();
  std::erase_if(names, [&](const std::string& name) { return !weigh_again(name, false); });
  return names;
}

bool Catalogue::weigh_again(const std::string& name, bool changed) {
  const auto weigh = [&](bundle::SignedHead& head) {
    const Version* open = find(head.id());
    changed |= head.weigh(*records_, open != nullptr && open->whole);
  };
  std::vector stood(standing_.of(name).begin(), standing_.of(name).end());
  std::ranges::for_each(stood, weigh);
  std::vector<bundle::SignedHead*> own;
  if (const auto known = bundles_.find(name); known != bundles_.end()) {
    own.push_back(&known->second.newest);
    for (const wire::Slot slot : known->second.open) own.push_back(&versions_.at(slot).head);
  }
  for (bundle::SignedHead* head : own) weigh(*head);
  if (!changed) return false;
  std::vector<bundle::SignedHead*> all = own;
  for (bundle::SignedHead& head : stood) all.push_back(&head);
  bundle::SignedHead::spread_doubt(all);

  standing_.forget(name);
  topics_[name].changed_at = ++newest_count_;
  for (const bundle::SignedHead* head : own) hear(*head, true);
  for (const bundle::SignedHead& head : stood) hear(head);
  review_passed(name);
  return true;
}

std::optional<Catalogue::Verified> Catalogue::verify(ByteView head_bytes) const {
  std::optional<Verified> found = recognise(head_bytes);
  if (found && found->head.validity(*records_) != trust::Validity::valid) found.reset();
  return found;
}

bool Catalogue::is_early(ByteView head_bytes) const {
  const std::optional<Verified> found = recognise(head_bytes);
  return found && found->head.validity(*records_) == trust::Validity::early;
}

std::optional<Catalogue::Verified> Catalogue::recognise(ByteView head_bytes) const {
  for (const auto& [name, bundle] : bundles_) {
    if (std::ranges::equal(bundle.newest.bytes(), head_bytes)) return Verified{bundle.newest, false};
  }
  for (const Version& version : versions_) {
    if (std::ranges::equal(version.head.bytes(), head_bytes)) return Verified{version.head, false};
  }
  for (const auto& [number, head] : passed_) {
    if (std::ranges::equal(head.bytes(), head_bytes)) return Verified{head, false};
  }
  auto parsed = bundle::SignedHead::parse_any_signer(head_bytes, records_->fleet());
  if (!parsed) return std::nullopt;
  return Verified{std::move(*parsed), true};
}

bundle::Outlook Catalogue::outlook_on(const std::string& name) const {
  bundle::Outlook outlook{standing_.of(name), choice_};
  if (const auto known = bundles_.find(name); known != bundles_.end()) {
    for (const wire::Slot slot : known->second.open) {
      const Version& open = versions_.at(slot);
      if (open.whole && (outlook.held == nullptr || open.head.supersedes(*outlook.held))) outlook.held = &open.head;
    }
  }
  return outlook;
}

bool Catalogue::hear(const bundle::SignedHead& head) {
  return !head->patch && head.is_trusted() && !outlook_on(head->name).is_in_doubt(head) && hear(head, takes(head));
}

bool Catalogue::hear(const bundle::SignedHead& head, bool taken) {
  const auto known = bundles_.find(head->name);
  const bool is_newest = taken && (known == bundles_.end() || head.supersedes(known->second.newest));
  if (is_newest) bundles_.try_emplace(head->name, Bundle{head}).first->second.newest = head;
  const std::vector<bundle::Rivalry> rivalries = bundle::rivalries(head, standing_.of(head->name));
  const bool stands = standing_.add(head);
  // A neighbour of an earlier release makes no protest, and `rollback` must learn that a skipped number was in use.
  std::ranges::copy_if(rivalries, std::back_inserter(rivalries_), [&](const bundle::Rivalry& it) {
    return stands || slots_.contains(head.id()) || it.is_over_a_skipped_number();
  });
  if (stands) topics_[head->name].changed_at = ++newest_count_;
  if (is_newest || stands) review_passed(head->name);
  return is_newest;
}

void Catalogue::review_passed(const std::string& name) {
  const auto own = bundles_.find(name);
  std::vector<bundle::SignedHead> heads;
  std::ranges::copy_if(standing_.of(name), std::back_inserter(heads), [&](const bundle::SignedHead& head) {
    return own == bundles_.end() || own->second.newest.id() != head.id();
  });
  std::vector<std::uint64_t>& numbers = topics_[name].passed;
  const auto id_at = [&](std::uint64_t number) { return passed_.at(number).id(); };
  if (std::ranges::equal(numbers, heads, {}, id_at, &bundle::SignedHead::id)) return;
  for (const std::uint64_t number : std::exchange(numbers, {})) passed_.erase(number);
  for (const bundle::SignedHead& head : heads) passed_.emplace(numbers.emplace_back(passed_count_++), head);
  changes_[name] = std::move(heads);
}

wire::Slot Catalogue::open_apart(const bundle::SignedHead& head) {
  assert(!slots_.contains(head.id()));
  const wire::Slot slot = slots_[head.id()] = next_slot_++;
  versions_.add(slot, {slot, head});
  std::vector<wire::Slot>& slots = head->patch ? topics_[head->name].patches : topics_[head->name].versions;
  const auto is_later = [&](wire::Slot other) { return head->patch && versions_.at(other).head.supersedes(head); };
  slots.insert(std::ranges::find_if(slots, is_later), slot);
  return slot;
}

wire::Slot Catalogue::open(const bundle::SignedHead& head, bool target) {
  const wire::Slot slot = open_apart(head);
  if (head->patch) return slot;
  bundle::SignedHead& weighed = versions_.at(slot).head;
  if (const auto known = bundles_.find(head->name); known != bundles_.end())
    bundle::SignedHead::spread_doubt(std::array{&known->second.newest, &weighed});
  hear(weighed, true);
  Bundle& bundle = bundles_.at(head->name);
  assert(!(target && bundle.target));
  bundle.open.push_back(slot);
  if (target) bundle.target = slot;
  if (target) bundle.wanted = choice_.asks_for(head->name) || head->withdrawn;
  return slot;
}

// What was published here is looked after, whatever the patterns.
void Catalogue::set_whole(wire::Slot slot) {
  Version& version = versions_.at(slot);
  version.whole = true;
  if (!version.head.is_trusted()) weigh_again(version.head->name, true);
  if (target_of(version.head->name) == &version) bundles_.at(version.head->name).wanted = true;
}

void Catalogue::lend(wire::Slot slot) {
  Bundle& bundle = bundles_.at(versions_.at(slot).head->name);
  if (bundle.target == slot) bundle.target.reset();
}

void Catalogue::close(wire::Slot slot) {
  const bundle::SignedHead& head = versions_.at(slot).head;
  std::erase(head->patch ? topics_.at(head->name).patches : topics_.at(head->name).versions, slot);
  if (!head->patch && bundles_.contains(head->name)) {
    lend(slot);
    std::erase(bundles_.at(head->name).open, slot);
  }
  slots_.erase(head.id());
  versions_.remove(slot);
}

bool Catalogue::set_stage(wire::Slot slot, wire::Stage stage) {
  return std::exchange(versions_.at(slot).stage, stage) != stage;
}

const Version* Catalogue::find(const bundle::VersionId& id) const {
  const auto found = slots_.find(id);
  return found == slots_.end() ? nullptr : &versions_.at(found->second);
}

const Version* Catalogue::target_of(const std::string& name) const {
  const auto found = bundles_.find(name);
  return found == bundles_.end() || !found->second.target ? nullptr : &versions_.at(*found->second.target);
}

std::span<const wire::Slot> Catalogue::patches_of(const std::string& name) const {
  const auto found = topics_.find(name);
  return found == topics_.end() ? std::span<const wire::Slot>() : found->second.patches;
}

const Version& Catalogue::latest_of(const Version& version) const {
  if (version.head->patch || !bundles_.contains(version.head->name)) return versions_.at(version.slot);
  const Version* latest = &version;
  for (const wire::Slot slot : bundles_.at(version.head->name).open) {
    if (versions_.at(slot).head.supersedes(latest->head)) latest = &versions_.at(slot);
  }
  return *latest;
}

}  // namespace kestrel::catalogue
