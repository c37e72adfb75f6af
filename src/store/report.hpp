// What `status` and `verify` may say from a state folder's records. It is safe whether or not a peer is running there.
//
// Unlike read_bundles it leaves out nothing that is known to be wrong, and a power cut takes back nothing that it says.
#pragma once

#include "store/state_folder.hpp"

namespace kestrel::store {

// A version whose ledger is lost, unreadable or damaged, and which no sound record has overtaken.
struct DamagedRecord {
  std::string name;  // empty, with a number of 0, if even that is lost
  std::uint64_t number = 0;
  std::string problem;
};

// Both in order of name. No name is in both.
struct Report {
  std::vector<BundleStatus> bundles;
  std::vector<DamagedRecord> damaged;
};

// A missing folder is not_found. With `publisher`, leaves out what others have signed.
Result<Report> read_report(disk::FileSystem& disk, const std::string& state,
                           const std::optional<crypto::PublicKey>& publisher = std::nullopt);

}  // namespace kestrel::store
