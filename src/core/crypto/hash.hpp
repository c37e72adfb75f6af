// SHA-256.
#pragma once

#include "core/base/bytes.hpp"
#include "core/crypto/handle.hpp"

namespace kestrel::crypto {

using Hash = std::array<std::uint8_t, 32>;

Hash sha256(ByteView bytes);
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
