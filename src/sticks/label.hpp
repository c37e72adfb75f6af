// An export's label: its signed head, and the key that all of it is sealed with. See docs/formats/export.md.
#pragma once

#include <optional>

#include "bundle/head.hpp"

namespace kestrel::sticks {

struct FleetKeys {
  crypto::PublicKey publisher{};
  crypto::Secret secret{};
};

struct Label {
  bundle::SignedHead head;
  std::optional<crypto::Secret> key;  // format 1 has none, and is in the clear

  // A key belongs to one version, so each of these nonces only ever seals one text. A segment's nonce is its number.
  static constexpr std::uint64_t kIndexNonce = std::uint64_t{1} << 63, kHeadNonce = kIndexNonce + 1;

  // Fails with `denied` if it is sound, but another fleet's.
  static Result<Label> parse(ByteView bytes, const FleetKeys& fleet);
  // Whether it has format 1, even if it is cut short or another fleet's.
  static bool is_in_the_clear(ByteView bytes);
  // Requires a key.
  [[nodiscard]] Bytes encode(const crypto::Secret& fleet_secret) const;
};

// The sealed form is crypto::kTagBytes longer.
Bytes seal(const crypto::Secret& key, std::uint64_t nonce, Bytes plain);
std::optional<Bytes> unseal(const crypto::Secret& key, std::uint64_t nonce, Bytes sealed);

}  // namespace kestrel::sticks
