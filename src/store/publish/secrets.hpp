// Keeps the publisher's key and the fleet's secret out of what is published, since everyone in the fleet gets that.
#pragma once

#include "store/publish/input.hpp"
#include "store/publish/memo.hpp"
#include "store/publish/secret_finder.hpp"

namespace kestrel::publish {

// Each of a fleet's key files holds this, so that it is found without the key itself being at hand.
inline crypto::Hash key_file_mark(const crypto::Secret& fleet_secret) {
  return crypto::hmac(fleet_secret, as_bytes("kestrel key file"));
}

// Refuses an input that holds one of these files or folders. They need not exist yet.
Status check_nothing_secret(disk::FileSystem& disk, const Input& input, std::span<const std::string> secrets);

// A backup of the key or of the fleet file is as secret as the original, whatever its name and size.
// This is for BuildOptions::inspect, and looks at the files' own bytes.
Status check_no_copy_of_a_secret(const SecretFinder& finder, const std::string& top, const bundle::Tree& tree,
                                 std::uint64_t offset, ByteView bytes);

// The same for what archives and compressed files hold. It reads `snapshot` in place of the files, unless that is null.
Status check_no_packed_secret(disk::FileSystem& disk, const SecretFinder& finder, const std::string& top,
                              const bundle::Tree& tree, disk::File* snapshot, const Memo& memo,
                              const bundle::ParallelFor& parallel);

}  // namespace kestrel::publish
