// Keeps the publisher's key and the fleet's secret out of what is published, since everyone in the fleet gets that.
#pragma once

#include "release/input.hpp"

namespace kestrel::release {

// No key file or fleet file is larger.
constexpr std::size_t kSecretFileBytesMax = 32 << 10;

// Refuses an input that holds one of these files or folders. They need not exist yet.
Status check_nothing_secret(disk::FileSystem& disk, const Input& input, std::span<const std::string> secrets);

// For BuildOptions::inspect. No file may hold the key, and no small file the fleet's secret.
Status check_no_copy_of_a_secret(const crypto::Secret& key, const std::optional<crypto::Secret>& fleet_secret,
                                 const std::string& top, const bundle::Tree& tree, std::uint64_t offset,
                                 ByteView bytes);

}  // namespace kestrel::release
