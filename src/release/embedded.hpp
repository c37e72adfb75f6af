// Finds where archives and compressed files seem to lie inside other data, such as a disk image.
#pragma once

#include <optional>

#include "base/bytes.hpp"

namespace kestrel::release {

struct Embedded {
  enum class Kind : std::uint8_t { gzip, bzip2, xz, zstd, lz4, zip_member, seven_zip, zlib };
  Kind kind;
  std::size_t start;
  std::optional<std::size_t> size;  // only where its decoder would take what follows for damage, or must seek
};

// The first that starts in [from, to). It goes by a few bytes, so some are none. A zip or 7z header is checked further,
// since one that cannot be read stops a publication. The size of a 7z may pass the end of `bytes`.
std::optional<Embedded> find_embedded(ByteView bytes, std::size_t from, std::size_t to);

}  // namespace kestrel::release
