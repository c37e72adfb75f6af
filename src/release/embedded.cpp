#include "release/embedded.hpp"

#include <zlib.h>

#include <algorithm>
#include <array>

namespace kestrel::release {
namespace {

using namespace std::string_view_literals;

using Kind = Embedded::Kind;

struct Signature {
  Kind kind;
  std::string_view bytes;
};

constexpr auto kSignatures = std::to_array<Signature>({
    {Kind::deflate, "\x1f\x8b\x08"},  // gzip
    {Kind::deflate, "\x78\x01"},      // zlib, at each level of compression
    {Kind::deflate, "\x78\x5e"},      {Kind::deflate, "\x78\x9c"},
    {Kind::deflate, "\x78\xda"},      {Kind::bzip2, "BZh"},
    {Kind::xz, "\xfd\x37zXZ\0"sv},    {Kind::zstd, "\x28\xb5\x2f\xfd"},
    {Kind::lz4, "\x04\x22\x4d\x18"},  {Kind::lz4, "\x02\x21\x4c\x18"},  // its first format, as in an initrd
    {Kind::zip_member, "PK\x03\x04"}, {Kind::seven_zip, "7z\xbc\xaf\x27\x1c"},
    {Kind::qcow2, "QFI\xfb"},         {Kind::base64, "H4sI"},  // of gzip, bzip2, xz, zstd, zip and 7z
    {Kind::base64, "Qlpo"},           {Kind::base64, "/Td6WFoA"},
    {Kind::base64, "KLUv/"},          {Kind::base64, "UEsDB"},
    {Kind::base64, "N3q8rycc"},
});

constexpr std::size_t pair_at(std::string_view text, std::size_t at) {
  return static_cast<std::uint8_t>(text[at]) | static_cast<std::size_t>(static_cast<std::uint8_t>(text[at + 1])) << 8;
}

constexpr std::array<bool, 1 << 16> kBeginsSignature = [] {
  std::array<bool, 1 << 16> begins{};
  for (const Signature& signature : kSignatures) begins.at(pair_at(signature.bytes, 0)) = true;
  return begins;
}();

// 0 unless its header has the right checksum.
std::size_t size_of_7z(std::string_view text) {
  constexpr std::size_t kSumAt = 8, kSummedBytes = 20, kHeaderBytes = 32;
  constexpr std::uint64_t kPartBytesMax = std::uint64_t{1} << 48;
  Reader in(as_bytes(text));
  in.raw(kSumAt);
  const auto sum = in.fixed<std::uint32_t>();
  const ByteView summed = in.raw(kSummedBytes);
  if (!in.ok() || ::crc32(0, summed.data(), kSummedBytes) != sum) return 0;
  Reader places(summed);
  const auto offset = places.fixed<std::uint64_t>(), size = places.fixed<std::uint64_t>();
  return kHeaderBytes + std::min(offset, kPartBytesMax) + std::min(size, kPartBytesMax);
}

// The usual method can be tried at no risk. Any other must be one that the format defines, and come with a name.
bool is_packed_zip_member(std::string_view text) {
  constexpr std::size_t kMethodAt = 8, kNameBytesAt = 26, kNameAt = 30;
  if (text.size() <= kNameAt) return false;
  const std::size_t method = pair_at(text, kMethodAt);
  const std::string_view name = text.substr(kNameAt, pair_at(text, kNameBytesAt));
  if (method == 0 || method == Z_DEFLATED) return method != 0;
  return (method <= 20 || (method >= 93 && method <= 99)) && text[4] < 100 && !name.empty() &&
         name.find('\0') == std::string_view::npos;
}

// As pixels of one colour do. A real stream that short holds no secret, and a false one may run to the area's end.
bool repeats_itself(std::string_view text) {
  constexpr std::size_t kPeriodMax = 16, kRunBytes = 64;
  if (text.size() < kPeriodMax + kRunBytes) return false;
  for (std::size_t period = 2; period <= kPeriodMax; ++period) {
    if (text[period] == text[0] && text.substr(period, kRunBytes) == text.substr(0, kRunBytes)) return true;
  }
  return false;
}

}  // namespace

std::optional<Embedded> find_embedded(ByteView bytes, std::size_t to) {
  const std::string_view text = as_text(bytes);
  for (std::size_t at = 0; at < to && at + 1 < text.size(); ++at) {
    if (!kBeginsSignature[pair_at(text, at)]) continue;
    const std::string_view rest = text.substr(at);
    const auto* const found = std::ranges::find_if(kSignatures, [&](auto it) { return rest.starts_with(it.bytes); });
    if (found == kSignatures.end() || (found->kind == Kind::zip_member && !is_packed_zip_member(rest))) continue;
    if (repeats_itself(rest)) continue;
    if (found->kind != Kind::seven_zip) return Embedded{found->kind, at};
    if (const std::size_t size = size_of_7z(rest); size > 0) return Embedded{found->kind, at, size};
  }
  return std::nullopt;
}

}  // namespace kestrel::release
