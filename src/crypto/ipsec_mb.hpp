// AES-256-GCM by Intel's ipsec-mb, as a cipher of OpenSSL's. OpenSSL 3.0's own takes up to five times as long for a
// datagram: see journal/processor.md.
#pragma once

struct evp_cipher_st;

namespace kestrel::crypto {

// Null if the processor has no AES, or if the program was built without that x86-64 library.
//
// It does only what Aead asks. An IV has 12 bytes and a tag 16. The associated bytes and the text each come in at most
// one call, in that order, and the associated bytes must last until the final call.
const evp_cipher_st* ipsec_mb_aes256_gcm();

}  // namespace kestrel::crypto
