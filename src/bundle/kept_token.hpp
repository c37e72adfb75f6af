#pragma once

#include "core/crypto/hash.hpp"

namespace kestrel::bundle {

// Stands for a version among those that a replacement keeps valid, if only the start of its id is known. That is given
// as a big-endian number.
inline crypto::Hash kept_token(std::uint64_t id_start, std::string_view name, std::uint64_t number) {
  Bytes text, token;
  Writer(text).varint(number);
  Writer(text).raw(as_bytes(name));
  for (int shift = 56; shift >= 0; shift -= 8) token.push_back(static_cast<std::uint8_t>(id_start >> shift));
  Writer(token).raw(crypto::sha256(text));
  return Reader(token).array<sizeof(crypto::Hash)>();
}

}  // namespace kestrel::bundle
