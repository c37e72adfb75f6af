// The ledgers of a whole state folder, for the commands that read it.
#pragma once

#include "records/ledger.hpp"

namespace kestrel::records {

struct Versions {
  std::vector<Ledger> ledgers;
  std::map<std::string, Error> without_ledger;  // by the name of the version's folder
};

enum class IfDenied : std::uint8_t { fail, leave_out };  // of a ledger that this user may not read

// A missing state folder is not_found. With `publisher`, leaves out what others have signed.
Result<Versions> read_versions(disk::FileSystem& disk, const std::string& state,
                               const std::optional<crypto::PublicKey>& publisher, IfDenied if_denied = IfDenied::fail);

// In order of name.
std::vector<BundleStatus> group_by_name(std::vector<Ledger> ledgers);

}  // namespace kestrel::records
