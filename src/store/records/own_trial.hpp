// A machine serves a trial that it has published. Unless the trial names it, it neither installs that nor runs its
// --on-complete command on it. Its programs keep the version that is meant for it, which then stands in for the trial.
#pragma once

#include "store/records/ledger.hpp"

namespace kestrel::records {

bool is_published_for_others(disk::FileSystem& disk, const std::string& state, const Ledger& ledger);
// Among the weighed `ledgers` of its name. Null if no version is meant for this machine.
const Ledger* find_stand_in(disk::FileSystem& disk, const std::string& state, const Ledger& trial,
                            std::vector<const Ledger*> ledgers);
// From the state folder: the version that this machine's programs use while it has that target.
std::optional<Ledger> read_version_in_use(disk::FileSystem& disk, const std::string& state, const Ledger& target);

}  // namespace kestrel::records
