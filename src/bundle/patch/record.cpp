#include "bundle/patch/record.hpp"

#include "bundle/patch/frame.hpp"
#include "bundle/patch/transcript.hpp"

namespace kestrel::patch {
namespace {

constexpr std::size_t kItemBytesMax = 3 * kBlockBytesMax, kLengthBytesMax = 4;
constexpr std::size_t kLayoutBytesMax = 16 * kMembersOfRecordMax, kRangesBytesMax = 64 << 10;
constexpr int kLevel = 15;

tl::unexpected<Error> malformed() { return failure(Error::Kind::damaged, "a patch's record does not fit its base"); }

}  // namespace

void write_layout(Bytes& record, const Range& target, std::span<const Member> members) {
  Bytes layout, item;
  Writer out(layout), packed(item);
  std::uint64_t end = target.offset;
  for (const Member& member : members) {
    out.varint(member.packed.offset - std::exchange(end, member.packed.end()));
    out.u8(member.setting);
    out.varint(member.plain_bytes);
  }
  write_frame(packed, layout, kLevel);
  Writer(record).sized(item);
}

void append_block(Bytes& record, ByteView plain, std::span<const Range> ranges, ByteView dictionary,
                  const Effort& effort) {
  Bytes listed, item;
  Writer list(listed), out(item);
  write_ranges(list, ranges);
  write_frame(out, listed, kLevel);
  write_block(out, plain, dictionary, effort);
  Writer(record).sized(item);
}

Result<Bytes> RecordReader::read_item() {
  Bytes item(std::min<std::uint64_t>(kLengthBytesMax, part_.record.size - read_));
  KESTREL_TRY(records_(part_.record.offset + read_, item));
  Reader in(item);
  const std::uint64_t size = in.varint(kItemBytesMax);
  read_ += item.size() - in.left();
  if (!in.ok() || size > part_.record.size - read_) return malformed();
  item.resize(size);
  KESTREL_TRY(records_(part_.record.offset + std::exchange(read_, read_ + size), item));
  return item;
}

Status RecordReader::read_layout() {
  const Bytes item = KESTREL_TRY(read_item());
  Reader packed(item);
  const Bytes layout = read_frame(packed, kLayoutBytesMax);
  Reader in(layout);
  while (in.left() > 0 && layout_.size() < 2 * kMembersOfRecordMax) {
    layout_.push_back({in.varint(), std::nullopt});
    const auto setting = static_cast<std::uint8_t>(in.varint(kTranscribed));
    layout_.push_back({in.varint(kMemberPlainBytesMax), setting});
  }
  std::ranges::reverse(layout_);
  return packed.done() && in.done() ? Status{} : malformed();
}

Bytes RecordReader::lay_out(ByteView plain) {
  Bytes made;
  while (!plain.empty() && !layout_.empty()) {
    Stretch& stretch = layout_.back();
    const ByteView taken = plain.first(std::min<std::uint64_t>(plain.size(), stretch.bytes));
    plain = plain.subspan(taken.size());
    stretch.bytes -= taken.size();
    if (stretch.setting && !deflater_)
      deflater_ = stretch.setting == kTranscribed ? make_restorer() : std::make_unique<Deflater>(*stretch.setting);
    deflater_ ? deflater_->write(taken, stretch.bytes == 0, made) : Writer(made).raw(taken);
    if (stretch.bytes > 0) continue;
    layout_.pop_back();
    deflater_.reset();
  }
  Writer(made).raw(plain);
  return made;
}

Result<Bytes> RecordReader::next() {
  if (read_ == 0) KESTREL_TRY(read_layout());
  const Bytes item = KESTREL_TRY(read_item());
  Reader in(item);
  const Bytes listed = read_frame(in, kRangesBytesMax);
  Reader list(listed);
  const std::vector<Range> ranges = read_ranges(list, base_.size());
  std::uint64_t dictionary_bytes = 0;
  for (const Range& range : ranges) dictionary_bytes += range.size;
  if (!list.done() || dictionary_bytes > kDictionaryBytesMax) return malformed();
  const Bytes dictionary = KESTREL_TRY(base_.read(ranges)), plain = read_block(in, dictionary);
  if (!in.done()) return malformed();
  Bytes made = lay_out(plain);
  made_ += made.size();
  if (made_ > part_.target.size || (done() && made_ < part_.target.size)) return malformed();
  return made;
}

}  // namespace kestrel::patch
