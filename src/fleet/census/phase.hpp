// What a peer is doing about one bundle, as it tells its own operator and the fleet.
#pragma once

#include <cstdint>

namespace kestrel::census {

// Why a bundle is not complete yet.
enum class Phase : std::uint8_t {
  complete,
  receiving,
  indexing,   // fetching the index
  checking,   // reading or installing local files
  no_peers,   // no neighbour at all, or none from which data can get here
  no_holder,  // no neighbour has what is missing
  disk_slow,  // asking for less than the links could carry
  disk_full,
  disk_error,
  bad_data,  // segments have lately failed their hash
  modified,  // a program has changed the installed files, and they are left as they are
  waiting,   // for its turn at the only peers that it can reach
  in_use,    // the installed files must stay for now, since a program is using them
  blocked,   // the disk is sound, but something is in the bundle's way, or the file system cannot hold it
  paused,    // by the operator
};

}  // namespace kestrel::census
