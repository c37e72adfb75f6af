// The identities that have had an output folder. They outlast a state folder that is wiped, and so show the fleet that
// a new identity is no second machine.
#pragma once

#include "fleet/census/status.hpp"

namespace kestrel::cli {

// Notes this peer there, and returns the others, the latest first. Requires that the peer has claimed its folders.
std::vector<census::Forerunner> succeed_forerunners(const std::string& out, const census::Forerunner& own);

}  // namespace kestrel::cli
