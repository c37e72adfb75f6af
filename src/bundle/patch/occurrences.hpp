// Names the origin of a deflate match by its rank among the earlier occurrences of the same bytes. An insertion changes
// the distance of every match that reaches across it, but hardly ever a rank.
#pragma once

#include <optional>

#include "core/base/bytes.hpp"

namespace kestrel::patch {

class Occurrences {
 public:
  static constexpr std::uint8_t kRanks = 250;  // also the most places that one call looks at

  // The text must outlive it.
  explicit Occurrences(ByteView text);

  // Both require a length of 3 or more that lies within the text. Nothing if they do not find it.
  [[nodiscard]] std::optional<std::uint8_t> rank_of(std::size_t at, std::size_t length, std::size_t distance) const;
  [[nodiscard]] std::optional<std::size_t> distance_of(std::size_t at, std::size_t length, std::uint8_t rank) const;

 private:
  // Gives the distance of the first occurrence that `stop` takes, from the nearest on.
  std::optional<std::size_t> find(std::size_t at, std::size_t length, const auto& stop) const;

  ByteView text_;
  // For each place, the distance to the last one whose next 3, or 6, bytes have the same hash. 0 ends a chain.
  std::vector<std::uint16_t> short_, long_;
};

}  // namespace kestrel::patch
