// Lets a message or a record state its layout once, for both directions:
//
//   struct Page {
//     std::uint32_t number = 0;
//     Bytes bytes;
//     void lay_out(Codec& io) { io.varint(number, kPagesMax).sized(bytes); }
//   };
//
// The encodings are those of Writer and Reader. Limits and conditions bind only what is read.
#pragma once

#include <limits>
#include <optional>
#include <variant>

#include "core/base/bytes.hpp"

namespace kestrel {

// Each call writes a field, or reads into it.
class Codec {
 public:
  explicit Codec(Reader& in) : in_(&in) {}
  explicit Codec(Writer& out) : out_(&out) {}

  // An unsigned integer or a bool. An enum must give its last value.
  template <class T>
  Codec& varint(T& value, std::type_identity_t<T> max = largest<T>()) {
    if (out_) out_->varint(static_cast<std::uint64_t>(value));
    if (in_) value = static_cast<T>(in_->varint(static_cast<std::uint64_t>(max)));
    return *this;
  }
  // 0 for nothing, or else one more than the value.
  template <class T>
  Codec& varint(std::optional<T>& value, std::uint64_t word_max = UINT64_MAX) {
    std::uint64_t word = value ? std::uint64_t{*value} + 1 : 0;
    varint(word, word_max);
    value = word == 0 ? std::nullopt : std::optional(static_cast<T>(word - 1));
    return *this;
  }
  // An unsigned integer or an enum, in all its bytes.
  template <class T>
  Codec& fixed(T& value) {
    if (out_) out_->fixed(static_cast<std::make_unsigned_t<T>>(value));
    if (in_) value = static_cast<T>(in_->fixed<std::make_unsigned_t<T>>());
    return *this;
  }
  // One varint, with the first flag in its lowest bit.
  Codec& flags(std::same_as<bool> auto&... each) {
    std::uint64_t word = 0, place = 0;
    ((word |= std::uint64_t{each} << place++), ...);
    varint(word, (1U << place) - 1);
    ((each = (word & 1) != 0, word >>= 1), ...);
    return *this;
  }
  // As many bytes as it has.
  Codec& raw(ByteSpan bytes) {
    if (out_) out_->raw(bytes);
    if (in_) std::ranges::copy(in_->raw(bytes.size()), bytes.begin());
    return *this;
  }
  // These two take Bytes or a string.
  Codec& sized(auto& bytes, std::size_t max = SIZE_MAX) {
    if (out_) out_->varint(bytes.size());
    return in_ ? assign(bytes, in_->sized(max)) : rest(bytes);
  }
  Codec& rest(auto& bytes) {
    return in_ ? assign(bytes, in_->rest()) : raw({reinterpret_cast<std::uint8_t*>(bytes.data()), bytes.size()});
  }

  // A value with a layout of its own, or a plain number or array of bytes.
  template <class T>
  Codec& part(T& value) {
    if constexpr (std::is_integral_v<T>) {
      varint(value);
    } else if constexpr (std::is_convertible_v<T&, ByteSpan>) {
      raw(value);
    } else if constexpr (requires { T::read(*in_); }) {
      in_ ? void(value = T::read(*in_)) : value.write(*out_);
    } else if constexpr (!std::is_empty_v<T>) {
      value.lay_out(*this);
    }
    return *this;
  }
  // A count, and then the parts.
  template <class T>
  Codec& list(std::vector<T>& items, std::size_t max = SIZE_MAX) {
    std::size_t count = items.size();
    varint(count, max);
    for (std::size_t at = 0; at < count && (out_ || in_->ok()); ++at) part(in_ ? items.emplace_back() : items[at]);
    return *this;
  }
  // Parts up to the end of the bytes.
  template <class T>
  Codec& tail(std::vector<T>& items, std::size_t max = SIZE_MAX) {
    for (std::size_t at = 0; has_more(at < items.size()) && (out_ || at < max); ++at)
      part(in_ ? items.emplace_back() : items[at]);
    return *this;
  }

  // For a last field that may be missing: whether bytes are left to read, or else `to_write`.
  [[nodiscard]] bool has_more(bool to_write) const { return in_ ? in_->left() > 0 : to_write; }
  void require(bool condition) {
    if (in_ && !condition) in_->fail();
  }

 private:
  template <std::unsigned_integral T>
  static constexpr T largest() {
    return std::numeric_limits<T>::max();
  }
  Codec& assign(auto& bytes, ByteView from) {
    bytes.assign(from.begin(), from.end());
    return *this;
  }

  Reader* in_ = nullptr;
  Writer* out_ = nullptr;
};

// It takes a copy, since a layout may assign to its fields.
template <class T>
void write_part(Writer out, T value) {
  Codec(out).part(value);
}

template <class T>
T read_part(Reader& in) {
  T value{};
  Codec(in).part(value);
  return value;
}

// The empty message that has this place in the variant, if one does.
template <class Variant, std::size_t kFrom = 0>
std::optional<Variant> blank_message(std::size_t place) {
  if (place == kFrom) return Variant(std::in_place_index<kFrom>);
  if constexpr (kFrom + 1 < std::variant_size_v<Variant>) return blank_message<Variant, kFrom + 1>(place);
  return std::nullopt;
}

}  // namespace kestrel
