#include "core/crypto/handle.hpp"

#include <fmt/core.h>
#include <openssl/bn.h>
#include <openssl/err.h>
#include <openssl/evp.h>

#include <stdexcept>

namespace kestrel::crypto {

void Release::operator()(BN_CTX* object) const { BN_CTX_free(object); }
void Release::operator()(BIGNUM* object) const { BN_free(object); }
void Release::operator()(EVP_MD_CTX* object) const { EVP_MD_CTX_free(object); }
void Release::operator()(EVP_PKEY_CTX* object) const { EVP_PKEY_CTX_free(object); }
void Release::operator()(EVP_PKEY* object) const { EVP_PKEY_free(object); }

void require(bool succeeded) {
  if (succeeded) return;
  const char* reason = ERR_reason_error_string(ERR_peek_last_error());
  throw std::runtime_error(fmt::format("OpenSSL failed: {}", reason != nullptr ? reason : "no reason given"));
}

}  // namespace kestrel::crypto
