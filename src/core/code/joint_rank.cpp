#include "core/code/joint_rank.hpp"

namespace kestrel::code {

JointRank::JointRank(const Layout& layout) : links_(layout.links()), need_(layout.groups()) {
  groups_.reserve(layout.groups());
  for (std::uint32_t g = 0; g < layout.groups(); ++g) {
    groups_.emplace_back(layout.members(g).size());
    need_[g] = static_cast<std::uint16_t>(layout.owned(g));
  }
  share_ = need_;
}

bool JointRank::add(const Layout& layout, std::uint32_t group, ByteView coefficients) {
  thread_local Lines room;
  Echelon& local = groups_[group];
  const ByteView rest = local.reduce(coefficients, room);
  const auto columns = local.free_columns();
  const auto links = layout.links(group);
  for (auto i = static_cast<std::uint32_t>(columns.size()); i-- > 0;) {
    if (links[columns[i]] != Layout::kNoLink || rest[i] == 0) continue;
    local.insert(rest, i);
    --need_[group];
    return true;
  }

  thread_local std::vector<Echelon::Term> row;
  row.clear();
  for (std::size_t i = 0; i < columns.size(); ++i) {
    if (rest[i] != 0) row.push_back({links[columns[i]], rest[i]});
  }
  return add_to_links(layout, group, row);
}

std::size_t JointRank::memory_bytes() const {
  std::size_t bytes = links_.memory_bytes() + 2 * need().size_bytes();
  for (const Echelon& local : groups_) bytes += local.memory_bytes();
  return bytes;
}

// The choice of pivot decides whose need falls. The group with the largest share has the least room for surplus.
std::uint32_t JointRank::choose_pivot(const Layout& layout, std::uint32_t group, ByteView rest) const {
  auto position = static_cast<std::uint32_t>(rest.size());
  for (const std::uint16_t link : layout.links(group).first(layout.owned(group))) {
    if (link == Layout::kNoLink) continue;
    if (const std::uint32_t own = links_.position_of(link); own < position && rest[own] != 0) position = own;
  }
  if (position < rest.size()) return position;

  const auto columns = links_.free_columns();
  for (std::uint32_t i = 0, best = 0; i < rest.size(); ++i) {
    const std::uint32_t owner = layout.link_owner(columns[i]);
    const std::uint32_t claim = rest[i] == 0 ? 0 : std::uint32_t{share_[owner]} << 16 | need_[owner];
    if (claim > best) best = claim, position = i;
  }
  return position;
}

bool JointRank::add_to_links(const Layout& layout, std::uint32_t group, std::span<Echelon::Term> row) {
  thread_local Lines room;
  const ByteView rest = links_.reduce(row, room);
  const std::uint32_t position = choose_pivot(layout, group, rest);
  if (position == rest.size()) return false;
  const std::uint32_t relieved = layout.link_owner(links_.free_columns()[position]);
  links_.insert(rest, position);
  --need_[relieved];
  --share_[relieved];
  ++share_[group];
  return true;
}

}  // namespace kestrel::code
