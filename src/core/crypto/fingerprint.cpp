#include "core/crypto/fingerprint.hpp"

#include <nettle/umac.h>
#include <openssl/rand.h>

#include "core/crypto/handle.hpp"

namespace kestrel::crypto {

Fingerprint fingerprint(ByteView bytes) {
  static const umac96_ctx keyed = [] {
    std::array<std::uint8_t, UMAC_KEY_SIZE> key{};
    require(RAND_priv_bytes(key.data(), key.size()) == 1);
    umac96_ctx context{};
    umac96_set_key(&context, key.data());
    return context;
  }();
  umac96_ctx context = keyed;  // with its first nonce. One is enough, since no tag is shown
  umac96_update(&context, bytes.size(), bytes.data());
  Fingerprint tag{};
  umac96_digest(&context, tag.size(), tag.data());
  return tag;
}

}  // namespace kestrel::crypto
