// The two ways to decode a segment that the study compares. Both are made of the product's decoder.
#pragma once

#include "core/code/decoder.hpp"

namespace kestrel::bench {

enum class Method {
  peeling,  // a group is solved only when its own packets and its solved neighbours suffice
  joint,    // the product's way: peeling, finished by inactivation
};

class Receiver {
 public:
  static std::unique_ptr<Receiver> make(Method method, const code::Geometry& geometry, std::uint32_t segment_bytes);
  virtual ~Receiver() = default;

  // Returns whether the packet added anything, as far as this method can tell. Requires !done().
  virtual bool add(code::PacketView packet) = 0;
  // How many more mixes of each group to ask for.
  [[nodiscard]] virtual std::vector<std::uint16_t> need() const = 0;
  [[nodiscard]] virtual std::size_t memory_bytes() const = 0;

  [[nodiscard]] bool done() const { return std::size_t{solved_} * symbol_bytes_ == bytes_.size() && solved_ > 0; }
  [[nodiscard]] std::uint32_t solved() const { return solved_; }  // symbols
  [[nodiscard]] ByteView bytes() const { return bytes_; }
  [[nodiscard]] std::uint64_t row_operations() const { return row_operations_; }

 protected:
  explicit Receiver(std::uint32_t symbol_bytes) : symbol_bytes_(symbol_bytes) {}

  std::uint32_t symbol_bytes_;
  std::uint32_t solved_ = 0;
  std::uint64_t row_operations_ = 0;
  Bytes bytes_;
};

}  // namespace kestrel::bench
