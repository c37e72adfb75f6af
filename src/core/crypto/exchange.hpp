// X25519 key agreement.
#pragma once

#include <optional>

#include "core/crypto/handle.hpp"
#include "core/crypto/signature.hpp"

namespace kestrel::crypto {

class ExchangeKey {
 public:
  explicit ExchangeKey(const Secret& secret);
  // The one that goes with an Ed25519 key. See exchange_key_of.
  static ExchangeKey of_signer(const Secret& signing_key);

  [[nodiscard]] const PublicKey& public_key() const { return public_key_; }
  // Empty if `other` is a point of small order, which would make the secret known to all.
  [[nodiscard]] std::optional<Secret> agree(const PublicKey& other) const;

 private:
  Handle<evp_pkey_st> key_;
  PublicKey public_key_{};
};

// The same point on the Montgomery curve (RFC 7748, section 4.1), so an identity alone is enough to seal something for.
PublicKey exchange_key_of(const PublicKey& signer);

}  // namespace kestrel::crypto
