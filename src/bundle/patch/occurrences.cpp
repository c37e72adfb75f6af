#include "bundle/patch/occurrences.hpp"

#include <cstring>
#include <utility>

#include "bundle/patch/huffman.hpp"

namespace kestrel::patch {
namespace {

constexpr std::size_t kLongBytes = 6, kHashBits = 14;

// Places count modulo 2^16. So a chain may run on into a wrong one, but only after its last place that is in reach.
template <std::size_t Count>
class Latest {
 public:
  // `window` has the bytes from `at` on, the first as its lowest.
  std::uint16_t distance_back(std::uint64_t window, std::size_t at) {
    return at - std::exchange(places_[(window << (64 - 8 * Count)) * 0x9e3779b97f4a7c15 >> (64 - kHashBits)], at);
  }

 private:
  std::array<std::uint16_t, 1 << kHashBits> places_{};
};

}  // namespace

Occurrences::Occurrences(ByteView text) : text_(text), short_(text.size()), long_(text.size()) {
  Latest<huffman::kLengthMin> of_short;
  Latest<kLongBytes> of_long;
  std::uint64_t window = 0;
  const auto link = [&](std::size_t at, std::size_t count) {
    std::memcpy(&window, &text[at], count);
    short_[at] = of_short.distance_back(window, at);
    long_[at] = of_long.distance_back(window, at);
  };
  std::size_t at = 0;
  for (; at + sizeof window <= text.size(); ++at) link(at, sizeof window);
  for (; at < text.size(); ++at) link(at, text.size() - at);
}

std::optional<std::size_t> Occurrences::find(std::size_t at, std::size_t length, const auto& stop) const {
  const std::vector<std::uint16_t>& back = length < kLongBytes ? short_ : long_;
  for (std::size_t from = at, left = kRanks; left > 0 && back[from] != 0; --left) {
    from -= back[from];
    if (at - from > huffman::kDistanceMax) break;
    if (text_[from + length - 1] == text_[at + length - 1] && std::memcmp(&text_[from], &text_[at], length) == 0 &&
        stop(at - from)) {
      return at - from;
    }
  }
  return std::nullopt;
}

std::optional<std::uint8_t> Occurrences::rank_of(std::size_t at, std::size_t length, std::size_t distance) const {
  std::uint8_t seen = 0;
  if (!find(at, length, [&](std::size_t found) { return ++seen, found == distance; })) return std::nullopt;
  return seen - 1;
}

std::optional<std::size_t> Occurrences::distance_of(std::size_t at, std::size_t length, std::uint8_t rank) const {
  return find(at, length, [&](std::size_t) { return rank-- == 0; });
}

}  // namespace kestrel::patch
