// Runs of a byte stream, and sets of them.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <utility>

#include "core/base/bytes.hpp"
#include "core/base/result.hpp"

namespace kestrel::patch {

struct Range {
  std::uint64_t offset = 0, size = 0;

  static Range between(std::uint64_t first, std::uint64_t end) { return {first, end > first ? end - first : 0}; }
  [[nodiscard]] std::uint64_t end() const { return offset + size; }
  // Its size is 0 if they do not meet.
  [[nodiscard]] Range within(const Range& other) const {
    return between(std::max(offset, other.offset), std::min(end(), other.end()));
  }
  bool operator==(const Range&) const = default;
};

// Fills `out` from a stream, or fails.
using ReadAt = std::function<Status(std::uint64_t offset, ByteSpan out)>;

class RangeSet {
 public:
  void add(Range range);

  [[nodiscard]] bool contains(const Range& range) const;
  // The parts of a range that are in the set, in order, with touching ones joined.
  [[nodiscard]] std::vector<Range> within(const Range& range) const;
  // Those that are not.
  [[nodiscard]] std::vector<Range> gaps(const Range& range) const;
  [[nodiscard]] std::vector<Range> all() const { return within({0, UINT64_MAX}); }
  [[nodiscard]] std::uint64_t bytes_within(const Range& range) const;

 private:
  std::map<std::uint64_t, std::uint64_t> starts_;  // by end
};

// Ranges that rise and do not overlap, as gaps and sizes. Reading refuses those that pass `limit`.
void write_ranges(Writer& out, std::span<const Range> ranges);
std::vector<Range> read_ranges(Reader& in, std::uint64_t limit);

// Those of `sorted`, which lie in order and do not overlap, that meet a range. `range_of` gives each one's own.
template <class T, class RangeOf>
std::span<const T> meeting(const std::vector<T>& sorted, const Range& range, RangeOf range_of) {
  const auto first = std::ranges::partition_point(
      sorted, [&](const T& one) { return std::invoke(range_of, one).end() <= range.offset; });
  return {first, std::partition_point(first, sorted.end(),
                                      [&](const T& one) { return std::invoke(range_of, one).offset < range.end(); })};
}

// A step that may go either way, as a varint.
inline void write_step(Writer& out, std::int64_t step) {
  out.varint(static_cast<std::uint64_t>(step) << 1 ^ static_cast<std::uint64_t>(step >> 63));
}
// To be added modulo 2^64.
inline std::uint64_t read_step(Reader& in) {
  const std::uint64_t folded = in.varint();
  return folded >> 1 ^ (0 - (folded & 1));
}

}  // namespace kestrel::patch
