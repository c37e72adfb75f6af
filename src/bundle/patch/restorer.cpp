#include "bundle/patch/transcript.hpp"

namespace kestrel::patch {
namespace {

using huffman::Bits;
using transcript::kPieceBytesMax;
using transcript::Note;

constexpr std::size_t kPendingBytesMax = 2 * (kPieceBytesMax + 3);

class Restorer final : public MemberWriter, private huffman::Fields {
 public:
  void write(ByteView plain, bool /*last*/, Bytes& out) override {
    if (!notes_.ok()) return;
    out_ = &out;
    Writer(pending_).raw(plain);
    std::size_t left = pending_.size();
    for (Reader in(pending_); notes_.ok(); left = in.left()) {
      const ByteView notes = in.sized(kPieceBytesMax), text = in.sized(kPieceBytesMax);
      if (!in.ok()) break;
      restore(notes, text);
    }
    if (left > kPendingBytesMax) notes_.fail();
    pending_ = to_bytes(ByteView(pending_).last(left));
  }

 private:
  void restore(ByteView notes, ByteView text) {
    notes_ = Reader(notes);
    at_ = text_.size();
    Writer(text_).raw(text);
    const Occurrences occurrences(text_);
    while (notes_.left() > 0) {
      put_literals(notes_.varint(text_.size() - at_));
      const auto kind = notes_.u8();
      kind <= Note::far_match ? put_match(occurrences, kind) : end_block(kind);
    }
    put_literals(text_.size() - at_);
    transcript::keep_window(text_);
  }

  void put(Bits bits) {
    held_ |= std::uint32_t{bits.value} << held_count_;
    for (held_count_ += bits.count; held_count_ >= 8; held_count_ -= 8, held_ >>= 8) out_->push_back(held_);
  }

  void put_literals(std::size_t count) {
    for (const std::uint8_t byte : ByteView(text_).subspan(at_, count))
      put(header_.stored_bytes ? Bits{byte, 8} : header_.literals.encode(byte));
    at_ += count;
  }

  void put_match(const Occurrences& occurrences, std::uint8_t kind) {
    const std::uint32_t length = huffman::kLengthMin + notes_.u8();
    if (length > text_.size() - at_) return notes_.fail();
    const std::size_t distance = kind == Note::far_match ? notes_.fixed<std::uint16_t>()
                                                         : occurrences.distance_of(at_, length, kind).value_or(0);
    if (distance == 0 || distance > huffman::kDistanceMax) return notes_.fail();
    const huffman::Split first = huffman::split_length(length), second = huffman::split_distance(distance);
    put(header_.literals.encode(huffman::kEndOfBlock + 1 + first.symbol));
    put(first.extra);
    put(header_.distances.encode(second.symbol));
    put(second.extra);
    at_ += length;
  }

  // A stored block has no codes, so its end takes no bits.
  void end_block(std::uint8_t kind) {
    put(header_.literals.encode(huffman::kEndOfBlock));
    if (kind == Note::end) return pad_to_byte();
    const std::optional<huffman::Header> next = kind == Note::block ? huffman::pass_header(*this) : std::nullopt;
    if (!next) return notes_.fail();
    header_ = *next;
  }

  std::uint8_t bits(std::uint16_t count) override {
    const std::uint8_t value = notes_.u8() % (1U << count);
    put({value, count});
    return value;
  }
  std::uint8_t symbol(const huffman::Code& code) override {
    const std::uint8_t value = notes_.u8();
    put(code.encode(value));
    return value;
  }
  void pad_to_byte() override { bits((8 - held_count_) % 8); }

  Bytes pending_;  // the start of a piece
  Reader notes_{{}};
  Bytes text_;
  std::size_t at_ = 0;
  huffman::Header header_;
  Bytes* out_ = nullptr;
  std::uint32_t held_ = 0, held_count_ = 0;  // bits
};

}  // namespace

std::unique_ptr<MemberWriter> make_restorer() { return std::make_unique<Restorer>(); }

}  // namespace kestrel::patch
