// Which versions the fleet knows of, and how many peers hold each.
#pragma once

#include <set>

#include "console/assessment.hpp"

namespace kestrel::console {

// What a peer with this list would hold if all were ready.
std::vector<census::Holding> as_holdings(const census::HeadList& list);

// Those in the goal, by bundle and the newest first. Rows in `replaced` name versions, but are not counted.
std::vector<Version> list_versions(const std::vector<census::Row>& rows, const std::set<link::PeerId>& replaced,
                                   const Goal& goal);

// Leaves out the bundles of which only withdrawals are known.
std::vector<Version> without_ended(std::vector<Version> versions);

}  // namespace kestrel::console
