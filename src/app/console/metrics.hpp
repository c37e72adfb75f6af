// Metrics in Prometheus's text format, version 0.0.4. Each has its own help text.
#pragma once

#include "app/node/events.hpp"
#include "fleet/verdict/assessment.hpp"

namespace kestrel::console {

std::string peer_metrics(const node::NodeStatus& status);
// Series go by site and version, never by peer, so that their number does not grow with the fleet.
std::string fleet_metrics(const verdict::Assessment& assessment);

}  // namespace kestrel::console
