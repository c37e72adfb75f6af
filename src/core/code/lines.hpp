// Bytes that start at a cache line, so that no register of a padded row straddles two.
#pragma once

#include "core/base/bytes.hpp"
#include "core/field/field.hpp"

namespace kestrel::code {

class Lines {
 public:
  // It never shrinks, and keeps its contents.
  void make_room(std::size_t bytes) {
    if (bytes > size()) lines_.resize(divide_up(bytes, sizeof(Line)));
  }
  [[nodiscard]] std::size_t size() const { return lines_.size() * sizeof(Line); }
  [[nodiscard]] std::uint8_t* data() { return reinterpret_cast<std::uint8_t*>(lines_.data()); }
  [[nodiscard]] const std::uint8_t* data() const { return reinterpret_cast<const std::uint8_t*>(lines_.data()); }

 private:
  struct alignas(field::kLineBytes) Line {
    std::array<std::uint8_t, field::kLineBytes> bytes;
  };

  std::vector<Line> lines_;
};

// Sends for bytes that will soon be used.
inline void prefetch(const std::uint8_t* bytes, std::size_t count) {
  for (std::size_t at = 0; at < count; at += field::kLineBytes) __builtin_prefetch(bytes + at, 0, 2);
}

}  // namespace kestrel::code
