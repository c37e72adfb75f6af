// Byte strings, and reading and writing them field by field. Integers are little-endian.
#pragma once

#include <algorithm>
#include <array>
#include <concepts>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace kestrel {

using Bytes = std::vector<std::uint8_t>;
using ByteView = std::span<const std::uint8_t>;
using ByteSpan = std::span<std::uint8_t>;
using SharedBytes = std::shared_ptr<const Bytes>;

inline ByteView as_bytes(std::string_view text) {
  return {reinterpret_cast<const std::uint8_t*>(text.data()), text.size()};
}
inline std::string_view as_text(ByteView bytes) { return {reinterpret_cast<const char*>(bytes.data()), bytes.size()}; }
inline Bytes to_bytes(ByteView bytes) { return {bytes.begin(), bytes.end()}; }
std::string to_hex(ByteView bytes);

template <std::integral T>
constexpr T divide_up(T count, std::type_identity_t<T> unit) {
  return (count + unit - 1) / unit;
}

template <std::integral T>
constexpr T round_up(T count, std::type_identity_t<T> unit) {
  return divide_up(count, unit) * unit;
}

// Appends to a buffer that the caller owns.
class Writer {
 public:
  explicit Writer(Bytes& out) : out_(out) {}

  template <std::unsigned_integral T>
  void fixed(T value) {
    for (std::size_t i = 0; i < sizeof(T); ++i) out_.push_back(static_cast<std::uint8_t>(value >> (8 * i)));
  }
  void u8(std::uint8_t value) { out_.push_back(value); }
  void varint(std::uint64_t value);  // LEB128
  void raw(ByteView bytes);
  void sized(ByteView bytes);  // a varint length, then the bytes

 private:
  Bytes& out_;
};

// Reads untrusted bytes. After the first short or out-of-range field every read gives zero and ok() is false, so a
// parser checks once, at its end.
class Reader {
 public:
  explicit Reader(ByteView in) : in_(in) {}

  template <std::unsigned_integral T>
  T fixed() {
    T value = 0;
    const ByteView bytes = raw(sizeof(T));
    for (std::size_t i = 0; i < bytes.size(); ++i) value |= static_cast<T>(static_cast<T>(bytes[i]) << (8 * i));
    return value;
  }
  template <std::size_t N>
  std::array<std::uint8_t, N> array() {
    std::array<std::uint8_t, N> value{};
    std::ranges::copy(raw(N), value.begin());
    return value;
  }
  std::uint8_t u8() { return fixed<std::uint8_t>(); }
  std::uint64_t varint(std::uint64_t max = UINT64_MAX);
  std::uint32_t varint32(std::uint32_t max = UINT32_MAX) { return static_cast<std::uint32_t>(varint(max)); }
  ByteView raw(std::size_t count) {
    if (count > in_.size()) return fail(), ByteView{};
    const ByteView taken = in_.first(count);
    in_ = in_.subspan(count);
    return taken;
  }
  ByteView sized(std::size_t max = SIZE_MAX) { return raw(varint(max)); }
  ByteView rest() { return raw(in_.size()); }

  void fail() { ok_ = false, in_ = {}; }
  [[nodiscard]] bool ok() const { return ok_; }
  [[nodiscard]] std::size_t left() const { return in_.size(); }
  [[nodiscard]] bool done() const { return ok_ && in_.empty(); }

 private:
  ByteView in_;
  bool ok_ = true;
};

}  // namespace kestrel
