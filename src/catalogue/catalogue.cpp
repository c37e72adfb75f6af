#include "catalogue/catalogue.hpp"

namespace kestrel::catalogue {

std::optional<Catalogue::Verified> Catalogue::verify(ByteView head_bytes) const {
  for (const Version& version : versions_) {
    if (std::ranges::equal(version.head.bytes(), head_bytes)) return Verified{version.head, false};
  }
  for (const bundle::SignedHead& head : adopting_) {
    if (std::ranges::equal(head.bytes(), head_bytes)) return Verified{head, false};
  }
  auto parsed = bundle::SignedHead::parse(head_bytes, publisher_);
  if (!parsed) return std::nullopt;
  return Verified{std::move(*parsed), true};
}

bool Catalogue::adopt(const bundle::SignedHead& head) {
  const auto stands = [&](const bundle::SignedHead& known) {
    return known->name == head->name && !head.supersedes(known);
  };
  if (std::ranges::any_of(adopting_, stands) || std::ranges::any_of(versions_, stands, &Version::head)) return false;
  std::erase_if(adopting_, [&](const bundle::SignedHead& known) { return known->name == head->name; });
  adopting_.push_back(head);
  return true;
}

Catalogue::Opening Catalogue::open(const bundle::SignedHead& head) {
  std::erase_if(adopting_, [&](const auto& known) { return known->name == head->name && !known.supersedes(head); });
  Opening opening{next_slot_++};
  for (const Version& version : versions_) {
    if (version.head->name == head->name) opening.closed.push_back(version.slot);
  }
  for (const wire::Slot slot : opening.closed) versions_.remove(slot);
  versions_.add(opening.slot, {opening.slot, head});
  return opening;
}

bool Catalogue::set_stage(wire::Slot slot, wire::Stage stage) {
  return std::exchange(versions_.at(slot).stage, stage) != stage;
}

const Version* Catalogue::find(const bundle::VersionId& id) const {
  const auto found = std::ranges::find_if(versions_, [&](const Version& version) { return version.head.id() == id; });
  return found == versions_.end() ? nullptr : &*found;
}

}  // namespace kestrel::catalogue
