// What the programs around a peer do with the trust records. The hosts must have real stores.
#pragma once

#include "net/trust/records.hpp"
#include "sim/engine/simulation.hpp"

namespace kestrel::sim {

constexpr Duration kTrustSavedEvery = 700ms;  // so a crash can come between hearing records and saving them

// Those on its disk, and those that its running peer has heard.
trust::SharedRecords trust_of(Host& host);
Status save_heard(Host& host, const trust::Records& records);
// Whether a save has failed only because the seed has filled that disk.
bool is_refused_for_room(Host& host, const Status& saved);
// From now on. A save that is refused for room is tried again, and any other failure is fatal.
void keep_saving_trust(Simulation& fleet);
// Records it on that host, and tells its peer.
Status sign_decision(Time now, Host& host, const trust::Decision& decision, const crypto::Secret& key);

}  // namespace kestrel::sim
