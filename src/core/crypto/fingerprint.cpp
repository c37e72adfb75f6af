#include "core/crypto/fingerprint.hpp"

#include <openssl/rand.h>

#include "core/crypto/aead.hpp"
#include "core/crypto/handle.hpp"

namespace kestrel::crypto {

Fingerprint fingerprint(ByteView bytes) {
  static const Secret key = [] {
    Secret drawn{};
    require(RAND_priv_bytes(drawn.data(), sizeof drawn) == 1);
    return drawn;
  }();
  thread_local Aead mac(Cipher::chacha20_poly1305, key);
  Fingerprint tag{};
  mac.seal(0, bytes, {}, tag);  // one nonce is enough, since no tag is shown
  return tag;
}

}  // namespace kestrel::crypto
