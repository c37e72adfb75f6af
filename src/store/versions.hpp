// The ledgers of a whole state folder, for the commands that read it.
#pragma once

#include "store/ledger.hpp"

namespace kestrel::store {

struct Versions {
  std::vector<Ledger> ledgers;
  std::map<std::string, Error> without_ledger;  // by the name of the version's folder
};

// What a version's folder says that it holds, with no ledger read. The name is empty if it does not say.
struct Label {
  std::string name;
  std::uint64_t number = 0;
};
Label read_label(disk::FileSystem& disk, const std::string& folder);

// A missing state folder is not_found. With `publisher`, leaves out what others have signed. With `name`, it may leave
// out bundles whose names differ in more than letter case.
Result<Versions> read_versions(disk::FileSystem& disk, const std::string& state,
                               const std::optional<crypto::PublicKey>& publisher, std::string_view name = {});

// In order of name.
std::vector<BundleStatus> group_by_name(std::vector<Ledger> ledgers);

}  // namespace kestrel::store
