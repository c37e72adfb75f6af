// The versions of a replaced key that its owner signed, but whose ids are no longer on record there: earlier releases
// kept none. Later heads name them by four bytes, which a thief could match by billions of signatures. So such a
// version does not stay valid. It is only left where programs have found it so far. See
// docs/internals/formats/trust.md.
#pragma once

#include "bundle/head.hpp"

namespace kestrel::bundle {

// What stands for the ancestors of `own` in a replacement's list of kept heads, but for those that are `on_record`.
// Nothing if another machine may have signed one of them.
std::vector<crypto::Hash> tokens_of_forebears(const SignedHead& own, std::span<const VersionId> on_record);
bool is_forebear(const SignedHead& head, const trust::Records& records);

}  // namespace kestrel::bundle
