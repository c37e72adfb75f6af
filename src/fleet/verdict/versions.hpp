// Which versions the fleet knows of, and how many peers hold each.
#pragma once

#include "fleet/verdict/assessment.hpp"

namespace kestrel::verdict {

// What a peer with this list would hold if all were ready. A name's first holding is its newest.
std::vector<census::Holding> as_holdings(const census::HeadList& list, const bundle::Choice& choice = {});

// Those in the goal, by bundle and the latest first. Only a peer that stands for its name is counted.
std::vector<Version> list_versions(const std::vector<Peer>& peers, const Goal& goal);

// Leaves out the bundles of which only withdrawals are known.
std::vector<Version> without_ended(std::vector<Version> versions);

}  // namespace kestrel::verdict
