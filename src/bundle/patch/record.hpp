// A record makes one part of the target from the base alone. It is a layout and a few blocks, and the layout says
// which of their bytes are to be deflated. See docs/internals/formats/patch.md.
#pragma once

#include "bundle/patch/block.hpp"
#include "bundle/patch/expansion.hpp"
#include "bundle/patch/table.hpp"

namespace kestrel::patch {

constexpr std::size_t kMembersOfRecordMax = 1 << 16;

// `members` are those of the target that lie in `target`.
void write_layout(Bytes& record, const Range& target, std::span<const Member> members);
// Appends a block that gives `plain`. The dictionary has the bytes of these ranges of the base's expansion.
void append_block(Bytes& record, ByteView plain, std::span<const Range> ranges, ByteView dictionary,
                  const Effort& effort);

// Gives a record's bytes in order, a few MB at a time at most. They are unchecked.
class RecordReader {
 public:
  // `records` reads the patch. All three must outlive it.
  RecordReader(const Part& part, const ReadAt& records, Expansion& base)
      : part_(part), records_(records), base_(base) {}

  [[nodiscard]] bool done() const { return read_ == part_.record.size; }
  // Requires !done(). After a failure it is of no more use.
  Result<Bytes> next();

 private:
  struct Stretch {
    std::uint64_t bytes;
    std::optional<std::uint8_t> setting;  // if they are to be deflated
  };

  Result<Bytes> read_item();
  Status read_layout();
  Bytes lay_out(ByteView plain);

  const Part& part_;
  const ReadAt& records_;
  Expansion& base_;
  std::uint64_t read_ = 0, made_ = 0;
  std::vector<Stretch> layout_;  // what is left of it, last first
  std::unique_ptr<MemberWriter> deflater_;
};

}  // namespace kestrel::patch
