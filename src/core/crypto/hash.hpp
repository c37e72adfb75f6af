// SHA-256, and BLAKE3 for bytes in bulk.
#pragma once

#include "core/base/bytes.hpp"
#include "core/crypto/handle.hpp"

namespace kestrel::crypto {

using Hash = std::array<std::uint8_t, 32>;

Hash sha256(ByteView bytes);
Hash blake3(ByteView bytes);

enum class Hashing : std::uint8_t { sha256, blake3 };
inline Hash hash(Hashing by, ByteView bytes) { return by == Hashing::blake3 ? blake3(bytes) : sha256(bytes); }

// HMAC-SHA-256.
Hash hmac(ByteView key, ByteView message);
// Takes the same time wherever they differ.
[[nodiscard]] bool same_secret(ByteView a, ByteView b);

// The hash of bytes that come in pieces.
class Hasher {
 public:
  Hasher();

  Hasher& update(ByteView bytes);
  // Also starts afresh.
  Hash finish();

 private:
  Handle<evp_md_ctx_st> context_;
};

}  // namespace kestrel::crypto
