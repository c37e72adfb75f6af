// The codes and block headers of deflate (RFC 1951), for reading and writing alike.
#pragma once

#include <optional>

#include "core/base/bytes.hpp"

namespace kestrel::patch::huffman {

constexpr std::uint32_t kEndOfBlock = 256, kLengthSymbols = 29, kDistanceSymbols = 30;
constexpr std::uint32_t kLengthMin = 3, kLengthMax = 258, kDistanceMax = 32 << 10;

// The first to travel is the lowest.
struct Bits {
  std::uint16_t value = 0, count = 0;
};

class Code {
 public:
  static constexpr std::uint32_t kSymbolsMax = 288;

  Code() = default;
  // Each symbol's length, of at most 15 bits. Nothing if there are more than fit.
  static std::optional<Code> of(ByteView lengths);

  [[nodiscard]] Bits encode(std::uint32_t symbol) const { return words_[symbol]; }
  // The symbol that these bits start with, and its length. That is 0 if there is none.
  [[nodiscard]] Bits decode(std::uint64_t bits) const {
    const Bits quick = quick_[bits % quick_.size()];
    return quick.count != 0 ? quick : decode_long(bits);
  }

 private:
  static constexpr std::size_t kQuickBits = 10, kBitsMax = 15;
  [[nodiscard]] Bits decode_long(std::uint64_t bits) const;

  std::array<Bits, kSymbolsMax> words_{};
  std::array<Bits, 1 << kQuickBits> quick_{};
  std::array<std::uint16_t, kBitsMax + 1> counts_{};  // by length
  std::array<std::uint16_t, kSymbolsMax> symbols_{};  // in the order of their words
};

// A length or a distance is a symbol, which names a range, and extra bits for the place in it.
struct Split {
  std::uint32_t symbol;
  Bits extra;
};
Split split_length(std::uint32_t length);
Split split_distance(std::uint32_t distance);
// The least that a symbol stands for, and the count of its extra bits.
Bits length_range(std::uint32_t symbol);
Bits distance_range(std::uint32_t symbol);

// Passes a header's fields from one form to the other, and gives their values.
class Fields {
 public:
  virtual ~Fields() = default;
  virtual std::uint8_t bits(std::uint16_t count) = 0;  // at most 8
  virtual std::uint8_t symbol(const Code& code) = 0;   // any value, if it is malformed
  virtual void pad_to_byte() = 0;
};

struct Header {
  bool last = false;
  std::optional<std::uint32_t> stored_bytes;  // if the block has no codes
  Code literals, distances;
};
// Nothing if it is malformed.
std::optional<Header> pass_header(Fields& fields);

}  // namespace kestrel::patch::huffman
