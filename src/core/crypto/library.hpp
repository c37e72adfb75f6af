// OpenSSL, which is behind this folder's hashes, signatures and key exchange.
#pragma once

namespace kestrel::crypto {

// Call before anything else. The formats fix every algorithm, so the machine's openssl.cnf could only take one away.
void ignore_system_configuration();

}  // namespace kestrel::crypto
