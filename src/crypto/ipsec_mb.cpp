#include "crypto/ipsec_mb.hpp"

#ifdef KESTREL_IPSEC_MB
#define NO_COMPAT_IMB_API_053
#include <intel-ipsec-mb.h>
#include <openssl/core_dispatch.h>
#include <openssl/core_names.h>
#include <openssl/evp.h>
#include <openssl/provider.h>

#include <cstring>
#include <optional>
#include <utility>

#include "crypto/aead.hpp"
#include "crypto/hash.hpp"
#include "crypto/instructions.hpp"

namespace kestrel::crypto {
namespace {

constexpr const char* kProviderName = "ipsec-mb";
constexpr std::size_t kIvBytes = 12;

// The library's direct calls for this processor. They keep no state, so all threads share them.
struct Calls {
  aes_gcm_pre_t expand = nullptr;
  aes_gcm_enc_dec_t encrypt = nullptr, decrypt = nullptr;
};

Calls choose_calls() {
  constexpr std::array kStarters{&init_mb_mgr_sse, &init_mb_mgr_avx, &init_mb_mgr_avx2, &init_mb_mgr_avx512};
  const AesInstructions instructions = aes_instructions();
  const std::unique_ptr<IMB_MGR, decltype(&free_mb_mgr)> manager(alloc_mb_mgr(0), free_mb_mgr);
  if (instructions == AesInstructions::none || !manager) return {};
  kStarters.at(static_cast<std::size_t>(instructions) - 1)(manager.get());
  if (imb_get_errno(manager.get()) != 0) return {};
  return {manager->gcm256_pre, manager->gcm256_enc, manager->gcm256_dec};
}

const Calls& calls() {
  static const Calls chosen = choose_calls();
  return chosen;
}

// The functions are those of provider-cipher(7).
struct Context {
  using Tag = std::array<std::uint8_t, kTagBytes>;

  alignas(64) gcm_key_data key{};
  aes_gcm_enc_dec_t run = nullptr;
  std::array<std::uint8_t, kIvBytes> iv{};
  ByteView associated;
  std::optional<Tag> made, given;

  static void* make(void* /*provider*/) { return new (std::nothrow) Context; }

  static void destroy(Context* context) { OPENSSL_cleanse(context, sizeof *context), delete context; }

  template <aes_gcm_enc_dec_t Calls::*Direction>
  static int begin(Context* context, const std::uint8_t* key, std::size_t /*key_bytes*/, const std::uint8_t* iv,
                   std::size_t /*iv_bytes*/, const OSSL_PARAM* /*parameters*/) {
    if (key != nullptr) calls().expand(key, &context->key);
    if (iv != nullptr) std::memcpy(context->iv.data(), iv, kIvBytes);
    context->run = calls().*Direction;
    context->associated = {};
    context->made = context->given = std::nullopt;
    return 1;
  }

  static int update(Context* context, std::uint8_t* out, std::size_t* written, std::size_t /*room*/,
                    const std::uint8_t* in, std::size_t size) {
    *written = size;
    if (context->made) return 0;
    if (out == nullptr) return std::exchange(context->associated, ByteView(in, size)).empty() ? 1 : 0;
    gcm_context_data scratch;
    Tag& tag = context->made.emplace();
    context->run(&context->key, &scratch, out, in, size, context->iv.data(), context->associated.data(),
                 context->associated.size(), tag.data(), tag.size());
    return tag != Tag{} ? 1 : 0;  // a call that the library refuses writes nothing
  }

  static int finish(Context* context, std::uint8_t* /*out*/, std::size_t* written, std::size_t /*room*/) {
    std::uint8_t nothing = 0;
    if (!context->made && update(context, &nothing, written, 0, &nothing, 0) != 1) return 0;
    *written = 0;
    return context->run == calls().encrypt || (context->given && same_secret(*context->made, *context->given)) ? 1 : 0;
  }

  static int get(const Context* context, OSSL_PARAM* parameter) {
    for (; parameter->key != nullptr; ++parameter) {
      const std::string_view name = parameter->key;
      if (name == OSSL_CIPHER_PARAM_IVLEN) OSSL_PARAM_set_size_t(parameter, kIvBytes);
      if (name == OSSL_CIPHER_PARAM_KEYLEN) OSSL_PARAM_set_size_t(parameter, sizeof(Secret));
      if (name == OSSL_CIPHER_PARAM_BLOCK_SIZE) OSSL_PARAM_set_size_t(parameter, 1);
      if (name != OSSL_CIPHER_PARAM_AEAD_TAG) continue;
      if (context == nullptr || !context->made || parameter->data_size != kTagBytes) return 0;
      std::memcpy(parameter->data, context->made->data(), kTagBytes);
    }
    return 1;
  }

  static int describe(OSSL_PARAM* parameters) { return get(nullptr, parameters); }

  static int set(Context* context, const OSSL_PARAM* tag) {
    if (tag->key != std::string_view(OSSL_CIPHER_PARAM_AEAD_TAG) || tag->data_size != kTagBytes) return 0;
    std::memcpy(context->given.emplace().data(), tag->data, kTagBytes);
    return 1;
  }
};

OSSL_DISPATCH entry(int id, auto* function) { return {id, reinterpret_cast<void (*)()>(function)}; }

const OSSL_ALGORITHM* list_ciphers(void* /*provider*/, int operation, int* no_cache) {
  static const std::array functions{entry(OSSL_FUNC_CIPHER_NEWCTX, Context::make),
                                    entry(OSSL_FUNC_CIPHER_FREECTX, Context::destroy),
                                    entry(OSSL_FUNC_CIPHER_ENCRYPT_INIT, &Context::begin<&Calls::encrypt>),
                                    entry(OSSL_FUNC_CIPHER_DECRYPT_INIT, &Context::begin<&Calls::decrypt>),
                                    entry(OSSL_FUNC_CIPHER_UPDATE, Context::update),
                                    entry(OSSL_FUNC_CIPHER_FINAL, Context::finish),
                                    entry(OSSL_FUNC_CIPHER_GET_PARAMS, Context::describe),
                                    entry(OSSL_FUNC_CIPHER_GET_CTX_PARAMS, Context::get),
                                    entry(OSSL_FUNC_CIPHER_SET_CTX_PARAMS, Context::set),
                                    OSSL_DISPATCH{}};
  static const std::array<OSSL_ALGORITHM, 2> ciphers{{{"AES-256-GCM", "provider=ipsec-mb", functions.data()}, {}}};
  *no_cache = 0;
  return operation == OSSL_OP_CIPHER ? ciphers.data() : nullptr;
}

int start_provider(const OSSL_CORE_HANDLE* /*core*/, const OSSL_DISPATCH* /*in*/, const OSSL_DISPATCH** out,
                   void** /*provider*/) {
  static const std::array functions{entry(OSSL_FUNC_PROVIDER_QUERY_OPERATION, list_ciphers), OSSL_DISPATCH{}};
  *out = functions.data();
  return 1;
}

}  // namespace

const EVP_CIPHER* ipsec_mb_aes256_gcm() {
  // A library context of its own keeps it from every other user of OpenSSL.
  static OSSL_LIB_CTX* const library = calls().expand != nullptr ? OSSL_LIB_CTX_new() : nullptr;
  static const bool loaded = library != nullptr &&
                             OSSL_PROVIDER_add_builtin(library, kProviderName, start_provider) == 1 &&
                             OSSL_PROVIDER_load(library, kProviderName) != nullptr;
  static const EVP_CIPHER* const cipher = loaded ? EVP_CIPHER_fetch(library, "AES-256-GCM", nullptr) : nullptr;
  return cipher;
}

}  // namespace kestrel::crypto
#else
const evp_cipher_st* kestrel::crypto::ipsec_mb_aes256_gcm() { return nullptr; }
#endif
