// Which versions the fleet knows of, and how many peers hold each.
#pragma once

#include "verdict/assessment.hpp"

namespace kestrel::verdict {

// What a peer with this list would hold if all were ready.
std::vector<census::Holding> as_holdings(const census::HeadList& list);

// Those in the goal, by bundle and the latest first. Only a peer that stands for its name is counted.
std::vector<Version> list_versions(const std::vector<Peer>& peers, const Goal& goal);

// Leaves out the bundles of which only withdrawals are known.
std::vector<Version> without_ended(std::vector<Version> versions);

}  // namespace kestrel::verdict
