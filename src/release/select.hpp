// Picks the bundles that a command is about.
#pragma once

#include "store/state_folder.hpp"

namespace kestrel::release {

// The publisher's bundles in a state folder: the one of that name, or all if it is empty. Fails if there is none.
Result<std::vector<store::BundleStatus>> select(disk::FileSystem& disk, const std::string& state,
                                                const crypto::PublicKey& publisher, const std::string& name);
// That failure.
tl::unexpected<Error> no_bundle(const std::string& state, const std::string& name);

}  // namespace kestrel::release
