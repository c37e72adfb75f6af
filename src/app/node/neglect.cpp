#include "app/node/neglect.hpp"

namespace kestrel::node {
namespace {

constexpr Duration kGainLasts = 3s;

bool goes_before(const bundle::Head& one, const bundle::Head& other, const Priorities& set) {
  return std::pair(priority_of(one, set), other.total_bytes) > std::pair(priority_of(other, set), one.total_bytes);
}

}  // namespace

bool is_neglected(Time now, const assemble::Assembly& version, const assemble::Assembler& assembler,
                  const fetch::Parents& parents, const site::Site& site, const Priorities& priorities) {
  if (site.may_fetch_outside(now) || site.is_closed()) return false;
  std::vector<const bundle::Head*> under_way;
  for (const assemble::Assembly& other : assembler.assemblies()) {
    if (other.head->name != version.head->name && other.lacking() && now - other.gained_at < kGainLasts)
      under_way.push_back(&*other.head);
  }
  bool offered = false;
  for (const fetch::Parent& parent : parents) {
    const fetch::Offer* same = parent.offers.find(version.head.id());
    if (same != nullptr && site.is_leader(parent.remote().id)) return false;
    offered |= same != nullptr && !parent.near && same->stage != wire::Stage::head;
    for (const fetch::Offer& offer : parent.offers.all()) {
      if (parent.near && offer.marks[wire::Mark::claimed].count() > 0) under_way.push_back(&*offer.head);
    }
  }
  return offered && !under_way.empty() && std::ranges::all_of(under_way, [&](const bundle::Head* other) {
           return goes_before(*version.head, *other, priorities);
         });
}

}  // namespace kestrel::node
