// The records as they travel, in two books. See docs/internals/formats/trust.md.
#pragma once

#include "core/base/codec.hpp"
#include "net/trust/entry.hpp"

namespace kestrel::trust {

// Of each book. A machine takes 32 bytes of the rules, and as much again for each replacement.
constexpr std::size_t kBookBytesMax = 8 << 20, kEntriesMax = 8192;
constexpr std::size_t kRecordsBytesMax = 2 * kBookBytesMax;

// Any caller may read the rules, since they tell it where it stands. Only members may read the settings.
enum class Part : std::uint8_t { rules, settings };

// Stands for some entries. It is all zeros if there are none.
struct Summary {
  std::array<std::uint8_t, 16> hash{};
  std::uint32_t bytes = 0;

  static Summary of(ByteView entries);
  auto operator<=>(const Summary&) const = default;
};

// Names one edition of a book. It is all zeros if that is empty.
struct Edition {
  static constexpr std::size_t kLineBytes = sizeof(Mark) + sizeof(std::uint32_t);  // of the index, for each entry

  Summary summary;
  std::uint32_t entries = 0;
  Part part = Part::rules;

  [[nodiscard]] std::size_t index_bytes() const { return entries * kLineBytes; }
  [[nodiscard]] std::size_t text_bytes() const { return index_bytes() + summary.bytes; }
  void lay_out(Codec& io);
  auto operator<=>(const Edition&) const = default;
};

struct Book {
  Edition edition;
  Bytes text;  // an index, and then the entries

  static Book of(Part part, std::span<const SharedEntry> entries);
  [[nodiscard]] ByteView entries() const { return ByteView(text).subspan(edition.index_bytes()); }
  // Whether that edition is the start of this one, and so has nothing to add.
  [[nodiscard]] bool begins_with(const Edition& other) const;
};

}  // namespace kestrel::trust
