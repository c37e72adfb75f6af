// Which peers stand for the operator's machines.
//
// No key stands in for another. A name counts once, for the worst of all the keys that were heard under it. A key is
// passed over only on the operator's word: it is revoked, or the roster gives the name another id.
#pragma once

#include "fleet/verdict/assessment.hpp"

namespace kestrel::verdict {

// A member that has been wiped may now be a key that is shut out under its name or that the roster passes over, or a
// peer of any name in its output folder. Its last card then claims a copy that is gone, or is another's. So such a peer
// may prevent a go, but is dropped if it would count, unless it has been heard since.
void drop_wiped(Assessment& all, const Goal& goal);

// Sets each peer's `judged` and `stands_for_name`, given its states. Each row of the roster is then judged,
// missing or elsewhere.
void choose_machines(Assessment& all, const Goal& goal, std::span<const census::Row> forgotten);

}  // namespace kestrel::verdict
