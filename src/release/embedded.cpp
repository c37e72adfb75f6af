#include "release/embedded.hpp"

#include <zstd.h>

#include <algorithm>
#include <array>

namespace kestrel::release {
namespace {

using namespace std::string_view_literals;

// By Embedded::Kind.
constexpr std::array kSignatures{"\x1f\x8b\x08"sv,     "BZh"sv,        "\xfd\x37zXZ\0"sv,     "\x28\xb5\x2f\xfd"sv,
                                 "\x04\x22\x4d\x18"sv, "PK\x03\x04"sv, "7z\xbc\xaf\x27\x1c"sv};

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

std::optional<std::size_t> size_of(Embedded::Kind kind, std::string_view text) {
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
    const auto kind = static_cast<Embedded::Kind>(found - kSignatures.begin());
    return Embedded{kind, at, size_of(kind, rest)};
  }
  return std::nullopt;
}

}  // namespace kestrel::release
