// Ownership of OpenSSL's objects, without its headers.
#pragma once

#include <memory>

struct bignum_ctx;
struct bignum_st;
struct evp_md_ctx_st;
struct evp_pkey_ctx_st;
struct evp_pkey_st;

namespace kestrel::crypto {

struct Release {
  void operator()(bignum_ctx* object) const;
  void operator()(bignum_st* object) const;
  void operator()(evp_md_ctx_st* object) const;
  void operator()(evp_pkey_ctx_st* object) const;
  void operator()(evp_pkey_st* object) const;
};

template <class T>
using Handle = std::unique_ptr<T, Release>;

// For calls that no input can make fail. Throws if OpenSSL is out of memory or configured without the algorithm.
void require(bool succeeded);

template <class T>
Handle<T> own(T* object) {
  require(object != nullptr);
  return Handle<T>(object);
}

}  // namespace kestrel::crypto
