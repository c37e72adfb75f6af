// The processor's instructions that matter to the ciphers.
#pragma once

namespace kestrel::crypto {

// Each step has those before it.
enum class AesInstructions { none, narrow, avx, avx2, avx512_vaes };

// On x86-64 this is what OpenSSL will use, so that OPENSSL_ia32cap holds the whole program to a lesser processor.
[[nodiscard]] AesInstructions aes_instructions();

}  // namespace kestrel::crypto
