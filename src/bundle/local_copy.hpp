// A file or folder on this machine that may hold some of the bytes of a version.
#pragma once

#include <functional>

#include "base/bitmap.hpp"
#include "bundle/index.hpp"

namespace kestrel::bundle {

struct LocalCopy {
  enum class Kind : std::uint8_t {
    same_bundle,   // another version or a seed, in which any chunk may turn up
    other_bundle,  // only whole segments and whole files are looked for
    own,           // the same, in the version's own files while they are filled
  };

  std::string top;
  std::shared_ptr<const Index> index;  // of the version that it holds. Null for any other file or folder
  std::optional<Bitmap> held;          // if it holds only some segments of that version
  // If its files cannot just be opened and read: fills `out` from the stream of `index`, as far as it can.
  std::function<void(std::uint64_t offset, ByteSpan out)> read;
  Kind kind = Kind::same_bundle;
};

// A byte of one of several copies.
struct CopyPlace {
  std::uint64_t copy : 16, offset : 48;  // in that copy's stream
};

}  // namespace kestrel::bundle
