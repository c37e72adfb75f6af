#include "catalogue/catalogue.hpp"

namespace kestrel::catalogue {

std::optional<Catalogue::Verified> Catalogue::verify(ByteView head_bytes) const {
  for (const auto& [name, bundle] : bundles_) {
    if (std::ranges::equal(bundle.newest.bytes(), head_bytes)) return Verified{bundle.newest, false};
  }
  for (const Version& version : versions_) {
    if (std::ranges::equal(version.head.bytes(), head_bytes)) return Verified{version.head, false};
  }
  auto parsed = bundle::SignedHead::parse(head_bytes, publisher_);
  if (!parsed) return std::nullopt;
  return Verified{std::move(*parsed), true};
}

bool Catalogue::hear(const bundle::SignedHead& head) {
  if (head->patch) return false;
  const auto [known, first] = bundles_.try_emplace(head->name, Bundle{head});
  if (!first && !head.supersedes(known->second.newest)) return false;
  known->second.newest = head;
  ++newest_count_;
  return true;
}

wire::Slot Catalogue::open(const bundle::SignedHead& head, bool target) {
  assert(!slots_.contains(head.id()));
  const wire::Slot slot = slots_[head.id()] = next_slot_++;
  versions_.add(slot, {slot, head});
  if (head->patch) {
    std::vector<wire::Slot>& patches = patches_[head->name];
    const auto is_later = [&](wire::Slot other) { return versions_.at(other).head.supersedes(head); };
    return *patches.insert(std::ranges::find_if(patches, is_later), slot);
  }
  hear(head);
  Bundle& bundle = bundles_.at(head->name);
  assert(!(target && bundle.target));
  bundle.open.push_back(slot);
  if (target) bundle.target = slot;
  return slot;
}

void Catalogue::lend(wire::Slot slot) {
  Bundle& bundle = bundles_.at(versions_.at(slot).head->name);
  if (bundle.target == slot) bundle.target.reset();
}

void Catalogue::close(wire::Slot slot) {
  const bundle::SignedHead& head = versions_.at(slot).head;
  if (head->patch) {
    std::erase(patches_.at(head->name), slot);
  } else {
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
  const auto found = patches_.find(name);
  return found == patches_.end() ? std::span<const wire::Slot>() : found->second;
}

const Version& Catalogue::latest_of(const Version& version) const {
  if (version.head->patch) return versions_.at(version.slot);
  const Version* latest = &version;
  for (const wire::Slot slot : bundles_.at(version.head->name).open) {
    if (versions_.at(slot).head.supersedes(latest->head)) latest = &versions_.at(slot);
  }
  return *latest;
}

}  // namespace kestrel::catalogue
