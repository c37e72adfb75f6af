#include "console/replaced.hpp"

#include <algorithm>
#include <map>

#include "bundle/letter_case.hpp"

namespace kestrel::console {
namespace {

// The row that seems the latest, if every other has all its copies too. The age of a row that was saved comes from the
// calendar, which may be wrong, so no verdict may rest on their order.
const census::Row* undisputed(const std::vector<const census::Row*>& lives) {
  const census::Row* latest = *std::ranges::min_element(lives, {}, &census::Row::unheard_for);
  const auto agrees = [&](const census::Row* row) {
    const census::PeerStatus &claimed = latest->status, &other = row->status;
    const auto borne_out = [&](const census::Holding& held) {
      return !held.ready() || other.bears_out(held, claimed.digest);
    };
    return row == latest || (std::ranges::all_of(claimed.holdings, borne_out) &&
                             (claimed.unlisted == 0 || (other.digest == claimed.digest && other.all_ready())));
  };
  return std::ranges::all_of(lives, agrees) ? latest : nullptr;
}

template <class Key>
void add_replaced(const std::map<Key, std::vector<const census::Row*>>& machines, std::set<link::PeerId>& replaced) {
  for (const auto& [machine, lives] : machines) {
    const census::Row* kept = undisputed(lives);
    for (const census::Row* row : lives) {
      if (row != kept && row->unheard_for > 0s) replaced.insert(row->id);
    }
  }
}

}  // namespace

std::set<link::PeerId> find_replaced(const std::vector<census::Row>& rows) {
  std::map<std::pair<std::string_view, std::string>, std::vector<const census::Row*>> by_name;
  for (const census::Row& row : rows) {
    by_name[{row.status.name, bundle::fold_case(row.status.site)}].push_back(
        &row);  // earlier releases folded only ASCII
  }
  std::set<link::PeerId> replaced;
  add_replaced(by_name, replaced);
  return replaced;
}

}  // namespace kestrel::console
