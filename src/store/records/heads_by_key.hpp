// A thief's versions push the honest ones out of a machine's records, and are dropped in turn when the key is replaced.
// So where a fleet has several keys, each machine keeps the heads that would stand if only one key had signed.
#pragma once

#include "bundle/audience.hpp"
#include "core/disk/file_system.hpp"

namespace kestrel::records {

// They are not weighed.
std::vector<bundle::SignedHead> read_heads_by_key(disk::FileSystem& disk, const std::string& state,
                                                  const std::string& name, const crypto::PublicKey& fleet);

// For whoever has claimed the state folder.
class HeadsByKey {
 public:
  void add(const bundle::SignedHead& head);
  // Durable. What it cannot save is left for the next call.
  Status save(disk::FileSystem& disk, const std::string& state, const trust::Records& trust);

 private:
  std::map<crypto::PublicKey, bundle::StandingHeads> heads_;
  std::set<std::string> unsaved_;
};

}  // namespace kestrel::records
