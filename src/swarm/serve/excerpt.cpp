#include "swarm/serve/excerpt.hpp"

#include "core/code/encoder.hpp"

namespace kestrel::serve {

Excerpt::Excerpt(const code::Layout& layout, ByteView blob) : group_bytes_(group_bytes(layout)) {
  groups_.reserve(layout.groups());
  for (std::uint32_t number = 0; number < layout.groups(); ++number)
    groups_.push_back({crypto::fingerprint(code::gather(layout, blob, number))});
}

std::vector<store::ReadGroups::Group> Excerpt::keep(std::span<const std::uint32_t> numbers, Account& account,
                                                    std::uint64_t ticket) {
  std::vector<store::ReadGroups::Group> lacking;
  for (std::uint32_t number = 0; number < groups_.size(); ++number) {
    Group& group = groups_[number];
    const bool kept = std::ranges::count(numbers, number) > 0;
    if (!kept && group.bytes) group = {group.fingerprint};
    if (kept && !group.charge) lacking.push_back({number, group.fingerprint});
  }
  if (is_reading() || 2 * lacking.size() < numbers.size()) return {};
  ticket_ = ticket;
  for (const auto& group : lacking) {
    awaited_.push_back(group.number);
    groups_[group.number].charge = account.charge(group_bytes_);
  }
  return lacking;
}

void Excerpt::take(std::span<const SharedBytes> groups) {
  assert(groups.size() == awaited_.size());
  for (std::size_t i = 0; i < groups.size(); ++i) groups_[awaited_[i]].bytes = groups[i];
  awaited_.clear();
}

}  // namespace kestrel::serve
