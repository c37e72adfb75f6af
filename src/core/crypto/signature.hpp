// Ed25519 signatures.
#pragma once

#include "core/base/bytes.hpp"

namespace kestrel::crypto {

using Secret = std::array<std::uint8_t, 32>;
using PublicKey = std::array<std::uint8_t, 32>;
using Signature = std::array<std::uint8_t, 64>;

PublicKey public_key(const Secret& key);
Signature sign(const Secret& key, ByteView message);
[[nodiscard]] bool verify(const PublicKey& key, ByteView message, const Signature& signature);

}  // namespace kestrel::crypto
