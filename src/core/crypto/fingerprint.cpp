#include "core/crypto/fingerprint.hpp"

#include <nettle/umac.h>
#include <openssl/evp.h>
#include <openssl/rand.h>

#include "core/crypto/aead.hpp"
#include "core/crypto/handle.hpp"

namespace kestrel::crypto {

Fingerprint fingerprint(ByteView bytes) {
  static const std::array<std::uint8_t, UMAC_KEY_SIZE> key = [] {
    std::array<std::uint8_t, UMAC_KEY_SIZE> drawn{};
    require(RAND_priv_bytes(drawn.data(), drawn.size()) == 1);
    return drawn;
  }();
  // One nonce is enough, since no tag is shown.
  std::array<std::uint8_t, 16> tag{};
  if (static const bool has_gmac = has_aes_instructions(); has_gmac) {
    std::array<std::uint8_t, 12> nonce{};
    const std::array settings{OSSL_PARAM_construct_octet_string("iv", nonce.data(), nonce.size()), OSSL_PARAM{}};
    require(EVP_Q_mac(nullptr, "GMAC", nullptr, "AES-128-GCM", settings.data(), key.data(), key.size(), bytes.data(),
                      bytes.size(), tag.data(), tag.size(), nullptr) != nullptr);
  } else {
    umac96_ctx context{};
    umac96_set_key(&context, key.data());
    umac96_update(&context, bytes.size(), bytes.data());
    umac96_digest(&context, UMAC96_DIGEST_SIZE, tag.data());
  }
  return Reader(tag).array<sizeof(Fingerprint)>();
}

}  // namespace kestrel::crypto
