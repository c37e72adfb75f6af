#include <gtest/gtest.h>

#include <cstdlib>

#include "crypto/aead.hpp"

namespace kestrel::crypto {
namespace {

#if defined(__x86_64__)
// NOLINTBEGIN(concurrency-mt-unsafe): there is one thread
TEST(Instructions, AesCountsOnlyIfOpenSslWillUseIt) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");  // starts the program afresh, since OpenSSL reads its mask once
  ::setenv("OPENSSL_ia32cap", "~0x200000000000000", 1);
  EXPECT_EXIT(std::exit(has_aes_instructions() ? 1 : 0), testing::ExitedWithCode(0), "");
  ::unsetenv("OPENSSL_ia32cap");
  EXPECT_EQ(has_aes_instructions(), __builtin_cpu_supports("aes") && __builtin_cpu_supports("pclmul"));
}
// NOLINTEND(concurrency-mt-unsafe)
#endif

}  // namespace
}  // namespace kestrel::crypto
