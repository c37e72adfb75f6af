#include "console/replaced.hpp"

#include <algorithm>
#include <map>

namespace kestrel::console {
namespace {

// Whether `row` lacks a copy that `other` has, and is not simply from before that version.
bool contradicts(const census::Row& row, const census::Row& other) {
  return std::ranges::any_of(other.status.holdings, [&](const census::Holding& claim) {
    const auto fetching = [&](const census::Holding& held) {
      return !held.verified && held.bundle == claim.bundle && held.number >= claim.number;
    };
    return claim.verified && (row.status.holdings.empty() || std::ranges::any_of(row.status.holdings, fetching));
  });
}

// The latest. But the age of a row that was saved comes from the calendar, which may be wrong, so a silent row gives
// way to one that contradicts it.
const census::Row* believed(std::vector<const census::Row*>& lives) {
  std::ranges::stable_sort(lives, {}, &census::Row::unheard_for);
  const census::Row* latest = lives.front();
  if (latest->unheard_for == 0s) return latest;
  const auto doubter = std::ranges::find_if(lives, [&](const census::Row* row) { return contradicts(*row, *latest); });
  return doubter != lives.end() ? *doubter : latest;
}

}  // namespace

std::set<link::PeerId> find_replaced(const std::vector<census::Row>& rows) {
  std::map<std::pair<std::string_view, std::string_view>, std::vector<const census::Row*>> machines;
  for (const census::Row& row : rows) machines[{row.status.name, row.status.site}].push_back(&row);
  std::set<link::PeerId> replaced;
  for (auto& [machine, lives] : machines) {
    const census::Row* kept = believed(lives);
    for (const census::Row* row : lives) {
      if (row != kept && row->unheard_for > 0s) replaced.insert(row->id);
    }
  }
  return replaced;
}

}  // namespace kestrel::console
