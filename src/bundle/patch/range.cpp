#include "bundle/patch/range.hpp"

namespace kestrel::patch {

void RangeSet::add(Range range) {
  if (range.size == 0) return;
  auto next = starts_.lower_bound(range.offset);
  for (; next != starts_.end() && next->second <= range.end(); next = starts_.erase(next)) {
    range = Range::between(std::min(range.offset, next->second), std::max(range.end(), next->first));
  }
  starts_.emplace_hint(next, range.end(), range.offset);
}

bool RangeSet::contains(const Range& range) const {
  const auto next = starts_.lower_bound(range.end());
  return range.size == 0 || (next != starts_.end() && next->second <= range.offset);
}

std::vector<Range> RangeSet::within(const Range& range) const {
  std::vector<Range> parts;
  for (auto next = starts_.upper_bound(range.offset); next != starts_.end() && next->second < range.end(); ++next) {
    parts.push_back(Range::between(next->second, next->first).within(range));
  }
  return parts;
}

std::vector<Range> RangeSet::gaps(const Range& range) const {
  std::vector<Range> parts;
  std::uint64_t from = range.offset;
  for (const Range& part : within(range)) {
    if (from < part.offset) parts.push_back(Range::between(from, part.offset));
    from = part.end();
  }
  if (from < range.end()) parts.push_back(Range::between(from, range.end()));
  return parts;
}

std::uint64_t RangeSet::bytes_within(const Range& range) const {
  std::uint64_t bytes = 0;
  for (const Range& part : within(range)) bytes += part.size;
  return bytes;
}

void write_ranges(Writer& out, std::span<const Range> ranges) {
  out.varint(ranges.size());
  std::uint64_t end = 0;
  for (const Range& range : ranges) {
    out.varint(range.offset - end);
    out.varint(range.size);
    end = range.end();
  }
}

std::vector<Range> read_ranges(Reader& in, std::uint64_t limit) {
  std::vector<Range> ranges;
  std::uint64_t end = 0;
  for (std::uint64_t left = in.varint(in.left()); left > 0 && in.ok(); --left) {
    const std::uint64_t offset = end + in.varint(limit - end);
    end = ranges.emplace_back(offset, in.varint(limit - offset)).end();
  }
  return ranges;
}

}  // namespace kestrel::patch
