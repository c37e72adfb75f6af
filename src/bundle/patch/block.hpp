// Codes some new bytes against a dictionary of the base's. See docs/internals/formats/patch.md. Thread-safe.
#pragma once

#include "bundle/patch/range.hpp"

namespace kestrel::patch {

// These two bound the memory that applying takes.
constexpr std::size_t kBlockBytesMax = 2 << 20, kDictionaryBytesMax = 6 << 20;

// What the publisher tries. The switches are for measuring what each coding gains: see
// journal/design/bundle/patches.md.
struct Effort {
  int level = 9;  // of zstd, for bytes that are new
  bool differences = true, prefix = true, members = true;
};

// Writes the smallest of the codings.
void write_block(Writer& out, ByteView plain, ByteView dictionary, const Effort& effort);
// Fails `in` if the block is malformed. Another dictionary gives other bytes.
Bytes read_block(Reader& in, ByteView dictionary);

}  // namespace kestrel::patch
