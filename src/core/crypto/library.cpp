#include "core/crypto/library.hpp"

#include <openssl/crypto.h>

namespace kestrel::crypto {

void ignore_system_configuration() { OPENSSL_init_crypto(OPENSSL_INIT_NO_LOAD_CONFIG, nullptr); }

}  // namespace kestrel::crypto
