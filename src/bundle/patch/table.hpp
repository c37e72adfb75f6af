// The end of a patch: how each part of the target's stream is had from the base's. See docs/internals/formats/patch.md.
#pragma once

#include "bundle/patch/deflate.hpp"

namespace kestrel::patch {

constexpr std::size_t kPartsMax = 1 << 17;
constexpr std::size_t kTableBytesMax = 4 << 20;     // packed or not
constexpr std::size_t kTablesMemoryMax = 16 << 20;  // of one, and of all of a chain
constexpr std::size_t kProbesMax = 32;

struct Part {
  enum class Kind : std::uint8_t {
    copy,    // the base has these bytes
    record,  // a record makes them
    absent,  // they must be fetched as segments
  };
  Kind kind = Kind::absent;
  Range target;
  std::uint64_t from = 0;  // of a copy: where in the base

  // Of a record.
  Range record;                      // in the patch, where they lie end to end
  std::vector<Range> needs;          // it reads no more of the base than these
  std::uint64_t spared_bytes = 0;    // what these bytes would cost a holder of the base without the patch
  std::uint64_t deflated_bytes = 0;  // how much it deflates again

  // Of a copy: where the base has this range of the target.
  [[nodiscard]] Range origin_of(const Range& range) const { return {from + range.offset - target.offset, range.size}; }
};

struct Table {
  std::uint64_t base_bytes = 0;
  std::uint32_t deflater = 0;   // the publisher's Deflater::fingerprint()
  std::vector<Member> members;  // of the base. Records refer to its Expansion by these
  std::vector<Part> parts;      // they tile the target
  // Short hashes of a few chunks that the base lacks. They tell whether an older version lacks such chunks too.
  std::vector<std::uint32_t> probes;

  [[nodiscard]] std::uint64_t target_bytes() const { return parts.empty() ? 0 : parts.back().target.end(); }
  [[nodiscard]] std::span<const Part> parts_of(const Range& range) const {
    return meeting(parts, range, &Part::target);
  }
  [[nodiscard]] std::size_t memory_bytes() const;

  // Fails if it passes a limit.
  [[nodiscard]] Result<Bytes> encode() const;
  static Result<Table> parse(ByteView bytes);
};

}  // namespace kestrel::patch
