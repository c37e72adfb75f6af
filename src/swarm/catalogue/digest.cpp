#include "swarm/catalogue/digest.hpp"

#include <cmath>

#include "core/base/random.hpp"

namespace kestrel::catalogue {
namespace {

constexpr std::size_t kBytesForEachSide = 2 * sizeof(std::uint32_t);

}  // namespace

// With two places for each name, d differences throw suspicion on about d * d / 2 other names.
Digest Digest::fine(std::size_t heads) {
  const auto side = static_cast<std::size_t>(std::sqrt(2 * heads)) + 1;
  return Digest(2 * std::min(side, kBytesMax / kBytesForEachSide));
}

std::optional<Digest> Digest::parse(ByteView bytes) {
  const bool is_square = !bytes.empty() && bytes.size() % kBytesForEachSide == 0 && bytes.size() <= kBytesMax;
  if (!is_square && bytes.size() != sizeof(std::uint32_t)) return std::nullopt;
  Digest digest(bytes.size() / sizeof(std::uint32_t));
  Reader in(bytes);
  for (std::uint32_t& cell : digest.cells_) cell = in.fixed<std::uint32_t>();
  return digest;
}

Bytes Digest::encode() const {
  Bytes bytes;
  for (const std::uint32_t cell : cells_) Writer(bytes).fixed(cell);
  return bytes;
}

std::array<std::size_t, 2> Digest::cells_of(std::string_view name) const {
  if (!is_fine()) return {};
  std::uint64_t place = 0;
  for (const std::uint8_t letter : as_bytes(name)) place = Random::mix(place + letter);
  const std::size_t side = cells_.size() / 2;
  return {place % side, side + place / side % side};
}

void Digest::toggle(const bundle::SignedHead& head) {
  const auto mark = Reader(head.id()).fixed<std::uint32_t>();
  const auto [row, column] = cells_of(head->name);
  cells_[row] ^= mark;
  if (is_fine()) cells_[column] ^= mark;
}

bool Digest::may_have(std::string_view name) const {
  const auto [row, column] = cells_of(name);
  return cells_[row] != 0 && cells_[column] != 0;
}

bool Digest::empty() const { return std::ranges::count(cells_, 0) == std::ssize(cells_); }

}  // namespace kestrel::catalogue
