#include "crypto/instructions.hpp"

#include <openssl/crypto.h>

#include <cstdint>
#include <cstdlib>
#include <initializer_list>
#include <string_view>

#if defined(__aarch64__)
#include <sys/auxv.h>
#endif

namespace kestrel::crypto {

#if defined(__x86_64__)
namespace {

// The two words of OPENSSL_ia32cap(3): CPUID's leaf 1 in EDX and ECX, and its leaf 7 in EBX and ECX.
constexpr int kClmul = 33, kSse42 = 52, kAes = 57, kAvx = 60;
constexpr int kAvx2 = 5, kBmi2 = 8, kAvx512F = 16, kAvx512Dq = 17, kAvx512Cd = 28, kAvx512Bw = 30, kAvx512Vl = 31;
constexpr int kGfni = 40, kVaes = 41, kVectorClmul = 42;

bool has(std::uint64_t word, std::initializer_list<int> bits) {
  std::uint64_t all = 1;
  for (const int bit : bits) all &= word >> bit;
  return all != 0;
}

}  // namespace

AesInstructions aes_instructions() {
  constexpr std::string_view kLabel = "OPENSSL_ia32cap=";
  const char* settings = OPENSSL_info(OPENSSL_INFO_CPU_SETTINGS);
  const std::size_t at = std::string_view(settings != nullptr ? settings : "").find(kLabel);
  if (at == std::string_view::npos) return AesInstructions::none;
  char* end = nullptr;
  const std::uint64_t first = std::strtoull(settings + at + kLabel.size(), &end, 16);
  const std::uint64_t second = *end == ':' ? std::strtoull(end + 1, nullptr, 16) : 0;
  if (!has(first, {kAes, kClmul, kSse42})) return AesInstructions::none;
  if (!has(first, {kAvx})) return AesInstructions::narrow;
  if (!has(second, {kAvx2, kBmi2})) return AesInstructions::avx;
  const bool wide = has(second, {kAvx512F, kAvx512Dq, kAvx512Cd, kAvx512Bw, kAvx512Vl, kGfni, kVaes, kVectorClmul});
  return wide ? AesInstructions::avx512_vaes : AesInstructions::avx2;
}
#elif defined(__aarch64__)
AesInstructions aes_instructions() {
  return (~getauxval(AT_HWCAP) & (HWCAP_AES | HWCAP_PMULL)) == 0 ? AesInstructions::narrow : AesInstructions::none;
}
#else
AesInstructions aes_instructions() { return AesInstructions::none; }
#endif

}  // namespace kestrel::crypto
