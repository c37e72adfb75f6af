// Which peers stand for the operator's machines.
//
// A machine is its name. One that has lost its state folder comes back with a new key, and the name then belongs to the
// key that this watcher last heard answer. Where that leaves several keys, the name counts once, for the worst of them.
#pragma once

#include "verdict/assessment.hpp"

namespace kestrel::verdict {

// A machine that is shut out may be a member that has been wiped. So a ready peer with its name is dropped, unless that
// has answered this watcher since the other's card came.
void drop_namesakes(std::vector<Peer>& peers, const std::vector<census::Row>& shut_out);

// Sets each peer's `replaced`, `judged` and `stands_for_name`, given its states. Each row of the roster is then judged,
// missing or elsewhere.
void choose_machines(Assessment& all, const Goal& goal);

}  // namespace kestrel::verdict
