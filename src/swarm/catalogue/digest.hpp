// A summary of a set of heads, from which another peer can tell under which names its own set may differ.
//
// A rough one has one cell, and tells only whether any does. A fine one has a cell for each row and each column of a
// square, in which every name has a place. A cell is the exclusive or of its heads' identities, so a name can differ
// only if both its row and its column do.
#pragma once

#include <array>

#include "bundle/head.hpp"

namespace kestrel::catalogue {

// So many heads cost about as much to tell as to compare.
constexpr std::size_t kFewHeads = 4;

class Digest {
 public:
  static constexpr std::size_t kBytesMax = 384;

  // Both are of no heads yet. The second suits so many.
  static Digest rough() { return Digest(1); }
  static Digest fine(std::size_t heads);
  static std::optional<Digest> parse(ByteView bytes);
  [[nodiscard]] Bytes encode() const;

  // Adds it, or takes it out again. So another peer's digest, with all of this peer's heads, is that of the difference.
  void toggle(const bundle::SignedHead& head);
  [[nodiscard]] bool is_fine() const { return cells_.size() > 1; }
  // False if it has no head of that name.
  [[nodiscard]] bool may_have(std::string_view name) const;
  [[nodiscard]] bool empty() const;

 private:
  explicit Digest(std::size_t cells) : cells_(cells) {}
  [[nodiscard]] std::array<std::size_t, 2> cells_of(std::string_view name) const;

  std::vector<std::uint32_t> cells_;
};

}  // namespace kestrel::catalogue
