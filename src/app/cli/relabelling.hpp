// A site's new label takes its machines and its settings along. All that is signed in one entry, so a machine only
// ever looks up its own label and the one that it is given.
#pragma once

#include <set>

#include "core/base/result.hpp"
#include "net/trust/records.hpp"

namespace kestrel::cli {

// The label that has taken the place of the one with this key, unless some machines have been given this one since.
std::optional<std::string> successor_of(const trust::Settings& settings, const std::string& site);

// What must be signed so that `wanted` takes effect after `known`. Fails if some of it cannot. `in_use` has the keys of
// the labels that machines are known to have had.
Result<trust::Settings> with_relabellings(const trust::Settings& known, trust::Settings wanted,
                                          const std::set<std::string>& in_use);

// A site that has left a label may have left copies of its settings there, for any machine whose own label it is. Fails
// if `change` gives such a label out again, and does not say what becomes of them.
Status check_revives_nothing(const trust::Records& records, const trust::Settings& known,
                             const trust::Settings& change);

}  // namespace kestrel::cli
