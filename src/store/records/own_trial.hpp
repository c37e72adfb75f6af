// A machine serves a trial that it has published. Unless the trial names it, it neither installs that nor runs its
// --on-complete command on it.
#pragma once

#include "store/records/ledger.hpp"

namespace kestrel::records {

bool is_published_for_others(disk::FileSystem& disk, const std::string& state, const Ledger& ledger);

}  // namespace kestrel::records
