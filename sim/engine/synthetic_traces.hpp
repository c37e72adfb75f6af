// Made-up traces of two minutes, the same in every run, for scenarios that must not depend on anyone's recordings.
#pragma once

#include "sim/netem/trace.hpp"

namespace kestrel::sim {

// A moving vehicle's: the rate wanders between a fraction and a multiple of its mean, and packets come in clumps.
netem::Trace cellular_trace();
// Every 15 s a handover stops the link for a moment, and brings a new rate and delay.
netem::Trace low_orbit_trace();

}  // namespace kestrel::sim
