#include "store/publish/embedded.hpp"

#include <zlib.h>

#include <algorithm>
#include <array>
#include <charconv>

namespace kestrel::publish {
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

// For each value of a byte, a bit for each signature that has it as its first, and the same for its second.
constexpr auto kBeginnings = [] {
  std::array<std::array<std::uint32_t, 256>, 2> bits{};
  for (std::size_t place = 0; place < bits.size(); ++place) {
    for (std::size_t i = 0; i < kSignatures.size(); ++i)
      bits.at(place).at(static_cast<std::uint8_t>(kSignatures.at(i).bytes[place])) |= 1U << i;
  }
  return bits;
}();

// The first place from `at` on whose two bytes may begin a signature, or else `end`, which must lie within the bytes.
std::size_t next_candidate(ByteView bytes, std::size_t at, std::size_t end) {
  constexpr std::size_t kStride = 16;  // with one branch
  const auto bits_at = [data = bytes.data()](std::size_t it) {
    return kBeginnings[0][data[it]] & kBeginnings[1][data[it + 1]];
  };
  for (; at + kStride <= end; at += kStride) {
    std::uint32_t any = 0;
#pragma GCC unroll 16
    for (std::size_t i = 0; i < kStride; ++i) any |= bits_at(at + i);
    if (any != 0) break;
  }
  while (at < end && bits_at(at) == 0) ++at;
  return at;
}

// Whether the CRC-32 of a range of the text is the number at `sum_at`, in the bits of `mask`.
bool has_checksum(std::string_view text, std::size_t sum_at, std::string_view summed, std::uint32_t mask = ~0U) {
  const auto sum = Reader(as_bytes(text.substr(sum_at))).fixed<std::uint32_t>();
  return ((::crc32_z(0, as_bytes(summed).data(), summed.size()) ^ sum) & mask) == 0;
}

// 0 unless its header has the right checksum.
std::size_t size_of_7z(std::string_view text) {
  constexpr std::size_t kSumAt = 8, kSummedAt = 12, kHeaderBytes = 32;
  constexpr std::uint64_t kPartBytesMax = std::uint64_t{1} << 48;
  if (text.size() < kHeaderBytes) return 0;
  const std::string_view summed = text.substr(kSummedAt, kHeaderBytes - kSummedAt);
  if (!has_checksum(text, kSumAt, summed)) return 0;
  Reader places(as_bytes(summed));
  const auto offset = places.fixed<std::uint64_t>(), size = places.fixed<std::uint64_t>();
  return kHeaderBytes + std::min(offset, kPartBytesMax) + std::min(size, kPartBytesMax);
}

constexpr std::size_t kZipMethodAt = 8, kZipNameBytesAt = 26, kZipNameAt = 30;

// It has a method that the format defines, and a name.
bool is_zip_member(std::string_view text) {
  if (!text.starts_with("PK\x03\x04") || text.size() <= kZipNameAt) return false;
  const std::size_t method = pair_at(text, kZipMethodAt);
  const std::string_view name = text.substr(kZipNameAt, pair_at(text, kZipNameBytesAt));
  return (method <= 20 || (method >= 93 && method <= 99)) && text[4] < 100 && !name.empty() &&
         name.find('\0') == std::string_view::npos;
}

// The usual method can be tried at no risk.
bool is_packed_zip_member(std::string_view text) {
  if (text.size() <= kZipNameAt) return false;
  const std::size_t method = pair_at(text, kZipMethodAt);
  return method == Z_DEFLATED || (method != 0 && is_zip_member(text));
}

// RFC 1952: no reserved flag, and a level and a system that it defines.
bool is_gzip(std::string_view text) {
  const ByteView bytes = as_bytes(text);
  return text.starts_with("\x1f\x8b\x08") && bytes[3] < 0x20 && (bytes[8] == 0 || bytes[8] == 2 || bytes[8] == 4) &&
         (bytes[9] <= 19 || bytes[9] == 0xff);
}

// RFC 8878: no reserved bit, no dictionary, and a first block of a kind and a size that can be.
bool is_zstd(std::string_view text) {
  constexpr std::size_t kBlockBytesMax = 128 << 10;
  const ByteView bytes = as_bytes(text);
  if (!text.starts_with("\x28\xb5\x2f\xfd") || (bytes[4] & 0x1bU) != 0) return false;
  const bool has_window = (bytes[4] & 0x20U) == 0;
  const unsigned size_flag = bytes[4] >> 6U;
  const std::size_t at = size_flag == 0 ? 6 : 5 + (has_window ? 1 : 0) + (1U << size_flag);
  const std::size_t block = pair_at(text, at) | std::size_t{bytes[at + 2]} << 16U;
  return (block & 6U) != 6 && block >> 3U <= kBlockBytesMax;
}

// Version 1 of its frame, with no reserved bit, no dictionary, and one of the four sizes of block. libarchive fails on
// one that has no block.
bool is_lz4(std::string_view text) {
  const ByteView bytes = as_bytes(text);
  const std::size_t block_at = (bytes[4] & 8U) == 0 ? 7 : 15;
  return text.starts_with("\x04\x22\x4d\x18") && (bytes[4] & 0xc3U) == 0x40 && (bytes[5] & 0xcfU) == 0x40 &&
         !text.substr(block_at).starts_with("\0\0\0\0"sv);
}

// The first block of either generation of the format, which has its length and a checksum.
bool is_rar(std::string_view text) {
  if (text.starts_with("Rar!\x1a\x07\x01\0"sv)) return has_checksum(text, 8, text.substr(12, 1 + as_bytes(text)[12]));
  return text.starts_with("Rar!\x1a\x07\0"sv) && has_checksum(text, 7, text.substr(9, pair_at(text, 12) - 2), 0xffff);
}

// The first volume of a split zip begins with a mark, and pzstd puts a frame that holds a length before each other.
std::size_t bytes_of_leading_mark(std::string_view text) {
  if (text.starts_with("PK\x07\x08") || text.starts_with("PK00")) return 4;
  return text.starts_with("\x50\x2a\x4d\x18\x04\0\0\0"sv) ? 12 : 0;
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
  const std::size_t end = text.empty() ? 0 : std::min(to, text.size() - 1);
  for (std::size_t at = 0; (at = next_candidate(bytes, at, end)) < end; ++at) {
    const std::string_view rest = text.substr(at);
    const auto* const found = std::ranges::find_if(kSignatures, [&](auto it) { return rest.starts_with(it.bytes); });
    if (found == kSignatures.end() || (found->kind == Kind::zip_member && !is_packed_zip_member(rest))) continue;
    if (repeats_itself(rest)) continue;
    if (found->kind != Kind::seven_zip) return Embedded{found->kind, at};
    if (const std::size_t size = size_of_7z(rest); size > 0) return Embedded{found->kind, at, size};
  }
  return std::nullopt;
}

std::optional<Embedded> recognise_archive(ByteView bytes) {
  constexpr std::size_t kBytesMin = 20;  // the tests above read no further, and so few hold no secret
  const std::size_t start = bytes_of_leading_mark(as_text(bytes));
  if (bytes.size() < start + kBytesMin) return std::nullopt;
  const std::string_view text = as_text(bytes.subspan(start));
  if (is_zip_member(text)) return Embedded{Kind::zip_member, start};
  if (is_gzip(text)) return Embedded{Kind::deflate, start};
  if (is_zstd(text)) return Embedded{Kind::zstd, start};
  if (is_lz4(text)) return Embedded{Kind::lz4, start};
  if (is_rar(text)) return Embedded{Kind::rar, start};
  if (text.starts_with("BZh") && text.substr(4).starts_with("1AY&SY")) return Embedded{Kind::bzip2, start};
  if (text.starts_with("\xfd\x37zXZ\0"sv) && has_checksum(text, 8, text.substr(6, 2))) return Embedded{Kind::xz, start};
  // These two are checked further wherever they lie.
  const std::optional<Embedded> other = find_embedded(bytes, 1);
  return other && (other->kind == Kind::seven_zip || other->kind == Kind::qcow2) ? other : std::nullopt;
}

std::optional<TarMember> TarMember::parse(ByteView bytes) {
  constexpr std::size_t kSizeAt = 124, kSizeBytes = 12, kTypeAt = 156, kMagicAt = 257;
  const std::string_view text = as_text(bytes);
  if (text.size() < kHeaderBytes || !text.substr(kMagicAt).starts_with("ustar")) return std::nullopt;
  TarMember member{.is_file = text[kTypeAt] == '0'};
  const std::string_view digits = text.substr(kSizeAt, kSizeBytes);
  std::from_chars(digits.begin(), digits.end(), member.size, 8);
  return member;
}

}  // namespace kestrel::publish
