#include "bundle/patch/huffman.hpp"

#include <bit>

namespace kestrel::patch::huffman {
namespace {

constexpr std::array<std::uint8_t, 19> kOrderOfLengths{16, 17, 18, 0, 8,  7, 9,  6, 10, 5,
                                                       11, 4,  12, 3, 13, 2, 14, 1, 15};
enum BlockType : std::uint8_t { stored, fixed, dynamic };

Bits bits_of(std::uint32_t value, std::uint32_t count) {
  return {static_cast<std::uint16_t>(value), static_cast<std::uint16_t>(count)};
}

std::uint32_t reversed(std::uint32_t word, std::uint32_t count) {
  std::uint32_t result = 0;
  for (; count > 0; --count, word >>= 1) result = result << 1 | (word & 1);
  return result;
}

// Lengths and distances both have 2^`fine` ranges for each power of two.
Split split(std::uint32_t value, std::uint32_t fine) {
  const std::uint32_t extra = std::max<std::uint32_t>(std::bit_width(value), fine + 1) - fine - 1;
  return {(extra << fine) + (value >> extra), bits_of(value % (1U << extra), extra)};
}

Bits range(std::uint32_t symbol, std::uint32_t fine, std::uint32_t least) {
  const std::uint32_t extra = std::max(symbol >> fine, 1U) - 1;
  return bits_of(least + ((symbol - (extra << fine)) << extra), extra);
}

Bytes fixed_lengths() {
  Bytes lengths;
  for (const auto& [end, length] : {std::pair{144, 8}, {256, 9}, {280, 7}, {288, 8}, {320, 5}})
    lengths.resize(end, length);
  return lengths;
}

// There are not `count` of them if the header is malformed.
Bytes pass_lengths(Fields& fields, std::size_t count) {
  std::array<std::uint8_t, kOrderOfLengths.size()> of_lengths{};
  for (const std::uint8_t symbol : std::span(kOrderOfLengths).first(4 + fields.bits(4)))
    of_lengths[symbol] = fields.bits(3);
  const std::optional<Code> code = Code::of(of_lengths);
  Bytes lengths;
  while (code && lengths.size() < count) {
    const std::uint8_t symbol = fields.symbol(*code);
    if (symbol > 18 || (symbol == 16 && lengths.empty())) break;
    if (symbol < 16) lengths.push_back(symbol);
    if (symbol == 16) lengths.resize(lengths.size() + 3 + fields.bits(2), std::uint8_t{lengths.back()});
    if (symbol == 17) lengths.resize(lengths.size() + 3 + fields.bits(3));
    if (symbol == 18) lengths.resize(lengths.size() + 11 + fields.bits(7));
  }
  return lengths;
}

}  // namespace

std::optional<Code> Code::of(ByteView lengths) {
  Code code;
  for (const std::uint8_t length : lengths) ++code.counts_[length];
  std::array<std::uint32_t, kBitsMax + 2> next_word{}, next_place{};
  for (std::size_t length = 1; length <= kBitsMax; ++length) {
    if (next_word[length] + code.counts_[length] > 1U << length) return std::nullopt;
    next_word[length + 1] = 2 * (next_word[length] + code.counts_[length]);
    next_place[length + 1] = next_place[length] + code.counts_[length];
  }
  for (std::uint32_t symbol = 0; symbol < lengths.size(); ++symbol) {
    const std::uint8_t length = lengths[symbol];
    if (length == 0) continue;
    code.symbols_[next_place[length]++] = symbol;
    code.words_[symbol] = bits_of(reversed(next_word[length]++, length), length);
    for (std::size_t at = code.words_[symbol].value; length <= kQuickBits && at < code.quick_.size();
         at += 1U << length)
      code.quick_[at] = bits_of(symbol, length);
  }
  return code;
}

Bits Code::decode_long(std::uint64_t bits) const {
  std::uint32_t rank = 0, shorter = 0;  // among the words of this length, and how many words are shorter
  for (std::uint32_t length = 1; length <= kBitsMax; ++length, bits >>= 1) {
    rank = 2 * rank + (bits & 1);
    if (rank < counts_[length]) return bits_of(symbols_[shorter + rank], length);
    rank -= counts_[length];
    shorter += counts_[length];
  }
  return {};
}

Split split_length(std::uint32_t length) {
  return length == kLengthMax ? Split{kLengthSymbols - 1, {}} : split(length - kLengthMin, 2);
}
Split split_distance(std::uint32_t distance) { return split(distance - 1, 1); }

Bits length_range(std::uint32_t symbol) {
  return symbol == kLengthSymbols - 1 ? Bits{kLengthMax, 0} : range(symbol, 2, kLengthMin);
}
Bits distance_range(std::uint32_t symbol) { return range(symbol, 1, 1); }

std::optional<Header> pass_header(Fields& fields) {
  const bool last = fields.bits(1) != 0;
  const std::uint8_t type = fields.bits(2);
  if (type == stored) {
    fields.pad_to_byte();
    const std::array size{fields.bits(8), fields.bits(8), fields.bits(8), fields.bits(8)};  // and its complement
    return Header{last, size[0] | size[1] << 8};
  }
  if (type > dynamic) return std::nullopt;
  const std::size_t literals = type == fixed ? Code::kSymbolsMax : kEndOfBlock + 1 + fields.bits(5);
  const std::size_t distances = type == fixed ? 32 : 1 + fields.bits(5);
  const Bytes lengths = type == fixed ? fixed_lengths() : pass_lengths(fields, literals + distances);
  if (lengths.size() != literals + distances) return std::nullopt;
  const auto first = Code::of(ByteView(lengths).first(literals)), second = Code::of(ByteView(lengths).last(distances));
  if (!first || !second) return std::nullopt;
  return Header{last, std::nullopt, *first, *second};
}

}  // namespace kestrel::patch::huffman
