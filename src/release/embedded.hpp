// Finds where packed data seems to start, at any place of any file.
#pragma once

#include <optional>

#include "base/bytes.hpp"

namespace kestrel::release {

struct Embedded {
  enum class Kind : std::uint8_t { deflate, bzip2, xz, zstd, lz4, zip_member, seven_zip, qcow2, base64 };
  Kind kind;
  std::size_t start;
  std::size_t size = 0;  // of a 7z, whose reader must seek. It may pass the end of the bytes
};

// The first that starts in [0, to). It goes by a few bytes, so some are none. A zip or 7z header is checked further,
// since one that cannot be read stops a publication.
std::optional<Embedded> find_embedded(ByteView bytes, std::size_t to);

}  // namespace kestrel::release
