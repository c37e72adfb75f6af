// Applies the test of store/records/withdrawn_files.hpp to this machine, without hanging on a share.
#pragma once

#include "store/records/report.hpp"

namespace kestrel::cli {

// By name: what may be left of each bundle that has been withdrawn at some time. Those with nothing are left out.
using WithdrawnFiles = std::map<std::string, std::string>;

// If `out` is empty, the records say which is the output folder.
WithdrawnFiles find_withdrawn_files(const std::string& state, const records::Report& report, const std::string& out);
// For a command that has just closed its store.
Result<WithdrawnFiles> find_withdrawn_files(const std::string& state, const crypto::PublicKey& fleet,
                                            const std::string& out);

}  // namespace kestrel::cli
