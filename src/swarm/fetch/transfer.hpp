// How the fetching of one version is going.
#pragma once

#include "core/base/bitmap.hpp"
#include "core/base/id_map.hpp"
#include "swarm/fetch/claim_watch.hpp"
#include "swarm/fetch/hops.hpp"
#include "swarm/wire/messages.hpp"

namespace kestrel::fetch {

struct Transfer {
  Bitmap foretold;              // segments that were offered for recoding when requested, ahead of any packet
  bool ending = false;          // so little is missing that round trips set the time, not the links
  Time fed_at = kLongAgo;       // the latest useful packet that no probe brought
  Time offered_since = kNever;  // a segment that waits for its list of chunks
  ClaimWatch claims;
  Hops hops;
  std::uint64_t received = 0, recoded = 0;  // packets of segments, late ones too
};

using Transfers = IdMap<wire::Slot, Transfer>;

}  // namespace kestrel::fetch
