// STATE/starts, which orders a peer's runs without any clock. See docs/internals/formats/fleet.md.
#pragma once

#include "core/crypto/signature.hpp"
#include "core/disk/file_system.hpp"
#include "fleet/census/stamp.hpp"

namespace kestrel::host {

// Adds this start to the record. A new key takes over the count, and nothing else.
census::Lineage count_start(disk::FileSystem& disk, const std::string& state, const crypto::PublicKey& key);

// A failure is safe: the next run's cards then do not outdate this one's, until it is shown them.
void save_lineage(disk::FileSystem& disk, const std::string& state, const crypto::PublicKey& key,
                  const census::Lineage& lineage);

}  // namespace kestrel::host
