// Which rows of the fleet's view are past lives of a machine.
//
// A machine that has lost its state folder comes back with a new key, and its old row stays. It must not count twice,
// or for a copy that it no longer has.
#pragma once

#include <set>

#include "census/census.hpp"

namespace kestrel::console {

// Of the rows with one name and site, those that are heard now are believed, or else one,
// if all bear it out. This gives the rest.
std::set<link::PeerId> find_replaced(const std::vector<census::Row>& rows);

}  // namespace kestrel::console
