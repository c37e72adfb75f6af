// Which peers stand for the operator's machines.
//
// A machine is its name. One that has lost its state folder comes back with a new key, and the name then belongs to the
// key that this watcher last heard answer, unless it has heard both run together. Where that leaves several keys, the
// name counts once, for the worst of them.
#pragma once

#include "fleet/verdict/assessment.hpp"

namespace kestrel::verdict {

// A member that has been wiped may now be a machine that is shut out under its name, or a peer of any name in its
// output folder. Its last card then claims a copy that is gone, or is another's. So such a peer may prevent a go, but
// is dropped if it would count, unless it has been heard since.
void drop_wiped(Assessment& all);

// Sets each peer's `replaced`, `judged` and `stands_for_name`, given its states. Each row of the roster is then judged,
// missing or elsewhere.
void choose_machines(Assessment& all, const Goal& goal, std::span<const census::Row> forgotten);

}  // namespace kestrel::verdict
