// Where bytes are cut into chunks, index pages and segments. Cuts depend on the content near them, so after an edit
// they soon fall back into step. The chunk rule is part of the format; the others are the publisher's choice.
#pragma once

#include "bundle/work.hpp"
#include "core/base/bytes.hpp"

namespace kestrel::bundle {

// After FastCDC (Xia and others, USENIX ATC 2016). A cut needs `strict_bits` zeros at the top of a rolling hash up to
// the `normal` length and only `loose_bits` past it, which keeps lengths close together.
struct CutRule {
  std::size_t min, normal, max;
  int strict_bits, loose_bits;
};
constexpr CutRule kChunkRule{1 << 10, 3 << 10, 16 << 10, 13, 10};

// The length of the first piece of `bytes`, which holds at least rule.max bytes or all that there are.
std::size_t first_cut(ByteView bytes, const CutRule& rule = kChunkRule);
// All the pieces, in order.
std::vector<ByteView> cut_all(ByteView bytes, const CutRule& rule = kChunkRule);

// Offsets within a segment at which a chunk must end, in order.
using Seams = std::vector<std::uint32_t>;
// A segment's chunks. If it `has_gaps`, some have been replaced by zeros, and are left out.
std::vector<ByteView> cut_chunks(ByteView plain, const Seams& seams, bool has_gaps = false);

constexpr std::size_t segment_bytes_min(std::size_t target) { return target * 3 / 5; }
constexpr std::size_t segment_bytes_max(std::size_t target) { return target * 7 / 5; }

// The segments at the start of `bytes`. Unless `to_end` says that the stream ends here, up to segment_bytes_max(target)
// bytes are left over. A segment ends at a cut of kChunkRule, unless the target is too small for that.
std::vector<ByteView> cut_segments(ByteView bytes, std::size_t target, bool to_end, const ParallelFor& parallel = {});

}  // namespace kestrel::bundle
