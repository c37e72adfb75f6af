#include "release/embedded.hpp"

#include <zlib.h>
#include <zstd.h>

#include <algorithm>
#include <array>

namespace kestrel::release {
namespace {

using namespace std::string_view_literals;

// By Embedded::Kind. The rest are zlib's, by its level of compression.
constexpr std::array kSignatures{
    "\x1f\x8b\x08"sv,       "BZh"sv,      "\xfd\x37zXZ\0"sv, "\x28\xb5\x2f\xfd"sv, "\x04\x22\x4d\x18"sv, "PK\x03\x04"sv,
    "7z\xbc\xaf\x27\x1c"sv, "\x78\x01"sv, "\x78\x5e"sv,      "\x78\x9c"sv,         "\x78\xda"sv};

constexpr std::size_t pair_at(std::string_view text, std::size_t at) {
  return static_cast<std::uint8_t>(text[at]) | static_cast<std::size_t>(static_cast<std::uint8_t>(text[at + 1])) << 8;
}

constexpr std::array<bool, 1 << 16> kBeginsSignature = [] {
  std::array<bool, 1 << 16> begins{};
  for (const std::string_view signature : kSignatures) begins.at(pair_at(signature, 0)) = true;
  return begins;
}();

// An xz stream ends with the two flag bytes of its header, and "YZ".
std::optional<std::size_t> size_of_xz(std::string_view text) {
  constexpr std::size_t kFlagsAt = 6, kHeaderBytes = 12;
  if (text.size() < kHeaderBytes) return std::nullopt;
  const std::string ending = std::string(text.substr(kFlagsAt, 2)) + "YZ";
  const std::size_t found = text.find(ending, kHeaderBytes);
  return found == std::string_view::npos ? std::nullopt : std::optional(found + ending.size());
}

// Nothing unless its header has the right checksum.
std::optional<std::size_t> size_of_7z(std::string_view text) {
  constexpr std::size_t kSumAt = 8, kSummedBytes = 20, kHeaderBytes = 32;
  constexpr std::uint64_t kPartBytesMax = std::uint64_t{1} << 48;
  Reader in(as_bytes(text));
  in.raw(kSumAt);
  const auto sum = in.fixed<std::uint32_t>();
  const ByteView summed = in.raw(kSummedBytes);
  if (!in.ok() || ::crc32(0, summed.data(), kSummedBytes) != sum) return std::nullopt;
  Reader places(summed);
  const auto offset = places.fixed<std::uint64_t>(), size = places.fixed<std::uint64_t>();
  return kHeaderBytes + std::min(offset, kPartBytesMax) + std::min(size, kPartBytesMax);
}

// A usual method can be tried at no risk. Any other must be one that the format defines, and come with a name.
bool is_zip_member(std::string_view text) {
  constexpr std::size_t kMethodAt = 8, kNameBytesAt = 26, kNameAt = 30;
  if (text.size() <= kNameAt) return false;
  const std::size_t method = pair_at(text, kMethodAt);
  const std::string_view name = text.substr(kNameAt, pair_at(text, kNameBytesAt));
  if (method == 0 || method == Z_DEFLATED) return true;
  return (method <= 20 || (method >= 93 && method <= 99)) && text[4] < 100 && !name.empty() &&
         name.find('\0') == std::string_view::npos;
}

std::optional<std::size_t> size_of(Embedded::Kind kind, std::string_view text) {
  if (kind == Embedded::Kind::seven_zip) return size_of_7z(text);
  if (kind == Embedded::Kind::xz) return size_of_xz(text);
  if (kind != Embedded::Kind::zstd) return std::nullopt;
  const std::size_t size = ZSTD_findFrameCompressedSize(text.data(), text.size());
  return ZSTD_isError(size) != 0 ? std::nullopt : std::optional(size);
}

}  // namespace

std::optional<Embedded> find_embedded(ByteView bytes, std::size_t from, std::size_t to) {
  const std::string_view text = as_text(bytes);
  for (std::size_t at = from; at < to && at + 1 < text.size(); ++at) {
    if (!kBeginsSignature[pair_at(text, at)]) continue;
    const std::string_view rest = text.substr(at);
    const auto* const found = std::ranges::find_if(kSignatures, [&](auto it) { return rest.starts_with(it); });
    if (found == kSignatures.end()) continue;
    const auto kind = std::min(static_cast<Embedded::Kind>(found - kSignatures.begin()), Embedded::Kind::zlib);
    const std::optional<std::size_t> size = size_of(kind, rest);
    if (kind == Embedded::Kind::seven_zip && !size) continue;
    if (kind == Embedded::Kind::zip_member && !is_zip_member(rest)) continue;
    return Embedded{kind, at, size};
  }
  return std::nullopt;
}

}  // namespace kestrel::release
