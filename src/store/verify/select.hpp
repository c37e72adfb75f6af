// Picks the bundles that a command is about.
#pragma once

#include "store/records/report.hpp"

namespace kestrel::verify {

// The publisher's bundles in a state folder: the one of that name, or all if it is empty. Fails if there is none. A
// record that has lost even its name may be that of a newer version of any bundle, so it is never left out. A
// bundle that only the output folder knows counts as damaged. That is `out`, or else the one on record.
Result<records::Report> select(disk::FileSystem& disk, const std::string& state, const crypto::PublicKey& publisher,
                               const std::string& name, std::span<const records::PeerWord> words,
                               const std::string& out = "");

}  // namespace kestrel::verify
