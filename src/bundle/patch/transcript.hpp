// A member's transcript is its inflated bytes, with notes of every choice that its deflater made. It gives the member
// back bit for bit, whichever program made that, and a small edit changes little of it. See
// docs/internals/formats/patch.md.
#pragma once

#include "bundle/patch/deflate.hpp"
#include "bundle/patch/huffman.hpp"
#include "bundle/patch/occurrences.hpp"

namespace kestrel::patch {

// Gives the transcript of the member that fills `packed`.
std::unique_ptr<MemberReader> make_transcriber(const Range& packed);
// Turns a transcript into its member. It gives nothing more once it has met a malformed piece.
std::unique_ptr<MemberWriter> make_restorer();

namespace transcript {

constexpr std::size_t kPieceBytes = 128 << 10;  // a piece ends once its notes or its text have this many
constexpr std::size_t kPieceBytesMax = kPieceBytes + 1024;

// The kind of a note. Lower ones are matches of that rank.
enum Note : std::uint8_t { far_match = Occurrences::kRanks, block, end };

// Leaves only what later matches can reach.
inline void keep_window(Bytes& text) {
  text = to_bytes(ByteView(text).last(std::min<std::size_t>(text.size(), huffman::kDistanceMax)));
}

}  // namespace transcript
}  // namespace kestrel::patch
