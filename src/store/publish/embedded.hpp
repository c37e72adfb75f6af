// Finds where packed data seems to start, at any place of any file.
#pragma once

#include <optional>

#include "core/base/bytes.hpp"

namespace kestrel::publish {

struct Embedded {
  enum class Kind : std::uint8_t { deflate, bzip2, xz, zstd, lz4, zip_member, seven_zip, qcow2, base64, rar };
  Kind kind;
  std::size_t start;
  std::size_t size = 0;  // of a 7z, whose reader must seek. It may pass the end of the bytes
};

// The first that starts in [0, to). It goes by a few bytes, so some are none. A zip or 7z header is checked further,
// since one that cannot be read stops a publication.
std::optional<Embedded> find_embedded(ByteView bytes, std::size_t to);

// The archive that a file with these first bytes is, if its header is too exact to be chance. Its start is past any
// mark that leads it. A zlib stream and base64 have no such header.
std::optional<Embedded> recognise_archive(ByteView bytes);

// The length of the member whose tar header these bytes begin with.
struct TarMember {
  static constexpr std::size_t kHeaderBytes = 512;
  static std::optional<TarMember> parse(ByteView bytes);
  std::uint64_t size = 0;
  bool is_file = false;  // and is stored as it is
};

}  // namespace kestrel::publish
