#include <bit>
#include <cstring>

#include "bundle/patch/transcript.hpp"

namespace kestrel::patch {
namespace {

using huffman::Bits;
using transcript::Note;

// Reads a member's bits. Past its end they are zeros.
class BitReader {
 public:
  BitReader(const ReadAt& stream, const Range& packed, std::uint64_t bit)
      : stream_(stream), packed_(packed), bit_(bit) {}

  // Otherwise it has enough for a header or a match.
  [[nodiscard]] bool runs_low() const { return bit_ / 8 + kAheadBytes > first_ + bytes_.size(); }
  Status refill() {
    first_ = bit_ / 8;
    const Range some = packed_.within({packed_.offset + first_, kStepBytes});
    bytes_.assign(some.size + (some.size < kStepBytes ? kAheadBytes : 0), 0);
    return stream_(some.offset, ByteSpan(bytes_).first(some.size));
  }

  [[nodiscard]] std::uint64_t peek() const {
    static_assert(std::endian::native == std::endian::little);
    std::uint64_t word = 0;
    std::memcpy(&word, &bytes_[bit_ / 8 - first_], sizeof word);
    return word >> (bit_ % 8);
  }
  std::uint32_t take(std::uint32_t count) {
    const auto value = static_cast<std::uint32_t>(peek() % (1U << count));
    bit_ += count;
    return value;
  }
  [[nodiscard]] std::uint64_t bit() const { return bit_; }

 private:
  static constexpr std::uint64_t kStepBytes = 32 << 10, kAheadBytes = 1024;

  const ReadAt& stream_;
  Range packed_;
  std::uint64_t bit_, first_ = 0;
  Bytes bytes_;  // from the member's byte `first_` on
};

// All that is needed to carry on after a piece.
struct Place {
  std::uint64_t bit = 0;
  huffman::Header header;  // whose `stored_bytes` count down
  bool in_block = false, ended = false;
  Bytes text;
};

// Makes one piece, and moves the place past it.
class PieceMaker final : private huffman::Fields {
 public:
  PieceMaker(const ReadAt& stream, const Range& packed, Place& place)
      : in_(stream, packed, place.bit),
        bits_(8 * packed.size),
        place_(place),
        text_(place.text),
        start_(text_.size()),
        end_(start_) {}

  Result<Bytes> make() {
    text_.resize(start_ + transcript::kPieceBytesMax);
    while (!place_.ended && std::max(end_ - start_, notes_bytes_max()) < transcript::kPieceBytes) {
      if (in_.runs_low()) KESTREL_TRY(in_.refill());
      place_.in_block ? read_symbol() : read_between_blocks();
      if (!sound_ || in_.bit() > bits_) return failure(Error::Kind::damaged, "compressed data is damaged");
    }
    text_.resize(end_);
    Bytes piece;
    Writer(piece).sized(notes());
    Writer(piece).sized(ByteView(text_).subspan(start_));
    place_.bit = in_.bit();
    transcript::keep_window(text_);
    return piece;
  }

 private:
  static constexpr std::size_t kCopyBytes = 16;  // the text has room to spare for this
  struct Event {
    std::uint32_t at;  // in the text
    Note kind;
    std::uint32_t length;  // of the match, or of the fields
    std::uint32_t distance;
  };

  [[nodiscard]] std::size_t notes_bytes_max() const { return 7 * events_.size() + fields_.size(); }

  std::uint32_t decode(const huffman::Code& code) {
    const Bits symbol = code.decode(in_.peek());
    sound_ &= symbol.count != 0;
    in_.take(symbol.count);
    return symbol.value;
  }
  std::uint32_t read_within(Bits range) { return range.value + in_.take(range.count); }

  std::uint8_t bits(std::uint16_t count) override { return fields_.emplace_back(in_.take(count)); }
  std::uint8_t symbol(const huffman::Code& code) override { return fields_.emplace_back(decode(code)); }
  void pad_to_byte() override { bits((0 - in_.bit()) % 8); }

  void read_between_blocks() {
    const std::size_t before = fields_.size();
    place_.ended = place_.header.last;
    if (place_.ended) {
      pad_to_byte();
    } else if (const auto header = huffman::pass_header(*this)) {
      place_.header = *header;
      place_.in_block = true;
    } else {
      sound_ = false;
    }
    events_.emplace_back(end_, place_.ended ? Note::end : Note::block, fields_.size() - before, 0);
  }

  void read_symbol() {
    if (std::optional<std::uint32_t>& stored = place_.header.stored_bytes) {
      place_.in_block = (*stored)-- > 0;
      if (place_.in_block) text_[end_++] = in_.take(8);
      return;
    }
    const std::uint32_t symbol = decode(place_.header.literals);
    if (symbol < huffman::kEndOfBlock) text_[end_++] = symbol;
    if (symbol == huffman::kEndOfBlock) place_.in_block = false;
    if (symbol > huffman::kEndOfBlock) sound_ &= read_match(symbol - huffman::kEndOfBlock - 1);
  }

  // The longest length has a second spelling, which no note could tell from the first.
  bool read_match(std::uint32_t length_symbol) {
    if (length_symbol >= huffman::kLengthSymbols) return false;
    const std::uint32_t length = read_within(huffman::length_range(length_symbol));
    const std::uint32_t distance_symbol = decode(place_.header.distances);
    if (distance_symbol >= huffman::kDistanceSymbols || huffman::split_length(length).symbol != length_symbol)
      return false;
    const std::uint32_t distance = read_within(huffman::distance_range(distance_symbol));
    if (distance > end_) return false;
    events_.emplace_back(end_, Note::far_match, length, distance);
    std::uint8_t* to = &text_[std::exchange(end_, end_ + length)];
    const std::uint8_t* from = to - distance;
    if (distance >= kCopyBytes) {
      for (std::size_t i = 0; i < length; i += kCopyBytes) std::memcpy(to + i, from + i, kCopyBytes);
    } else {
      for (std::size_t i = 0; i < length; ++i) to[i] = from[i];
    }
    return true;
  }

  [[nodiscard]] Bytes notes() const {
    const Occurrences occurrences(text_);
    Bytes all;
    Writer out(all);
    Reader fields(fields_);
    std::size_t end = start_;
    for (const Event& event : events_) {
      out.varint(event.at - std::exchange(end, event.at));
      if (event.kind != Note::far_match) {
        out.u8(event.kind);
        out.raw(fields.raw(event.length));
        continue;
      }
      const std::optional<std::uint8_t> rank = occurrences.rank_of(event.at, event.length, event.distance);
      out.u8(rank.value_or(Note::far_match));
      out.u8(event.length - huffman::kLengthMin);
      if (!rank) out.fixed<std::uint16_t>(event.distance);
      end += event.length;
    }
    return all;
  }

  BitReader in_;
  std::uint64_t bits_;
  Place& place_;
  Bytes& text_;
  std::size_t start_, end_;  // of the piece's own text
  std::vector<Event> events_;
  Bytes fields_;
  bool sound_ = true;
};

class Transcriber final : public MemberReader {
 public:
  explicit Transcriber(const Range& packed) : packed_(packed) {}

  Result<std::size_t> read(const ReadAt& stream, ByteSpan out) override {
    const std::uint64_t before = done_;
    while (!out.empty()) {
      if (!after_) {
        Place place = *start_;
        piece_ = KESTREL_TRY(PieceMaker(stream, packed_, place).make());
        after_ = std::make_shared<const Place>(std::move(place));
      }
      if (given_ >= piece_.size()) {
        if (after_->ended) break;
        start_ = std::exchange(after_, nullptr);
        given_ = 0;
        continue;
      }
      const std::size_t count = std::min(out.size(), piece_.size() - given_);
      std::ranges::copy(ByteView(piece_).subspan(given_, count), out.begin());
      out = out.subspan(count);
      given_ += count;
      done_ += count;
    }
    return done_ - before;
  }

  [[nodiscard]] std::uint64_t plain_done() const override { return done_; }

  // It makes the piece in hand again when it is read.
  [[nodiscard]] std::unique_ptr<MemberReader> clone() const override {
    auto copy = std::make_unique<Transcriber>(packed_);
    copy->start_ = start_;
    copy->given_ = given_;
    copy->done_ = done_;
    return copy;
  }

 private:
  Range packed_;
  std::shared_ptr<const Place> start_ = std::make_shared<const Place>(), after_;  // of the piece in hand
  Bytes piece_;
  std::size_t given_ = 0;
  std::uint64_t done_ = 0;
};

}  // namespace

std::unique_ptr<MemberReader> make_transcriber(const Range& packed) { return std::make_unique<Transcriber>(packed); }

}  // namespace kestrel::patch
