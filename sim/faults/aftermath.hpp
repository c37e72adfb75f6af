// What a peer would find if its power failed at this instant. It is tried on a copy of the disk.
#pragma once

#include "sim/engine/real_content.hpp"

namespace kestrel::sim {

// A copy of a storage after a power cut, with no faults of its own.
std::unique_ptr<DiskStorage> after_power_cut(DiskStorage& storage, Random& random);

// Starts a store on `copy`, reads back each segment and saved packet that it has of a version, and says how they fall
// short of `reported`, or gives "". Saved packets must be true mixes, unless `polluted`.
std::string check_recovery(DiskStorage& copy, const RealContent::Truth& truth, const store::Progress& reported,
                           bool polluted);

// Whether a packet fits a version's segment and is a true mix of it.
bool is_true_mix(const RealContent::Truth& truth, std::uint32_t segment, bundle::Form form, const code::Packet& packet);

}  // namespace kestrel::sim
