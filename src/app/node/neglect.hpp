// A gateway fetches only what it wants itself. Mostly the rest can wait until it has finished, since the site's link is
// full meanwhile. This tells when a member should take its place instead. See docs/guide/updates.md.
#pragma once

#include "swarm/fetch/fetcher.hpp"
#include "swarm/site/site.hpp"

namespace kestrel::node {

using Priorities = std::map<std::string, std::uint32_t>;  // that were set, by bundle

inline std::uint32_t priority_of(const bundle::Head& head, const Priorities& set) {
  return set.contains(head.name) ? set.at(head.name) : head.priority;
}

// Of a version of which nothing is coming: whether an outsider offers it, the gateway does without it, and it is more
// urgent or else smaller than all that the site is fetching. Two members cannot both find that of each other.
bool is_neglected(Time now, const assemble::Assembly& version, const assemble::Assembler& assembler,
                  const fetch::Parents& parents, const site::Site& site, const Priorities& priorities);

}  // namespace kestrel::node
