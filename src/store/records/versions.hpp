// The ledgers of a whole state folder, for the commands that read it.
#pragma once

#include "store/records/ledger.hpp"

namespace kestrel::records {

struct Versions {
  std::vector<Ledger> ledgers;
  std::map<std::string, Error> without_ledger;  // by the name of the version's folder
};

enum class IfDenied : std::uint8_t { fail, leave_out };  // of a ledger that this user may not read

// By the state folder's trust records.
void weigh_all(disk::FileSystem& disk, const std::string& state, std::span<Ledger> ledgers);

// Their heads are weighed. A missing state folder is not_found. With `publisher`, leaves out what others have signed.
Result<Versions> read_versions(disk::FileSystem& disk, const std::string& state,
                               const std::optional<crypto::PublicKey>& publisher, IfDenied if_denied = IfDenied::fail);

// For a command about one bundle. It does not read a version whose label has another name, letter case apart, and does
// not check the folder's format.
Result<Versions> read_versions_named(disk::FileSystem& disk, const std::string& state, const std::string& name,
                                     const std::optional<crypto::PublicKey>& publisher,
                                     IfDenied if_denied = IfDenied::fail);
// Fails if the disk has kept a ledger from being read, unless a version for all machines has replaced that one.
Result<std::vector<BundleStatus>> bundles_of(Versions versions);

// In order of name.
std::vector<BundleStatus> group_by_name(std::vector<Ledger> ledgers);

}  // namespace kestrel::records
