// Runs `status` and `verify` on a copy of a host's disk, and holds their answers against the truth.
#pragma once

#include "sim/engine/real_content.hpp"

namespace kestrel::sim {

// What the suite knows of a host, which the commands do not.
struct Expected {
  bool harmed = false;                               // its files may have changed unknown to the peer
  std::map<std::string, bundle::SignedHead> known;   // by name: no older version may be given as the newest
  std::map<bundle::VersionId, std::uint64_t> saved;  // the least progress that may be shown
  std::set<std::string> forged;  // such a bundle may be complete and yet untrusted, or hidden from programs
};

// Says what is wrong with their answers, or gives "". `disk` is left as it is.
std::string check_commands(MemoryDisk& disk, const store::Config& config, const RealContent& content,
                           const Expected& expected, Random& random);

}  // namespace kestrel::sim
