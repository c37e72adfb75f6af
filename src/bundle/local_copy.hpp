// A file or folder on this machine that may hold some of the bytes of a version.
#pragma once

#include <functional>

#include "bundle/index.hpp"
#include "core/base/bitmap.hpp"
#include "core/disk/file_system.hpp"

namespace kestrel::bundle {

// Runs a task that reads the files at `top`, and gives up, with false, if they have stopped answering. The task is then
// left behind, so it must own all that it uses but the disk that it is given.
using Guard = std::function<bool(const std::string& top, std::function<void(disk::FileSystem&)> task)>;

struct LocalCopy {
  enum class Kind : std::uint8_t {
    same_bundle,   // another version or a seed, in which any chunk may turn up
    other_bundle,  // only whole segments and whole files are looked for
    own,           // the version's own files, while they are filled
  };

  std::string top;
  std::shared_ptr<const Index> index;  // of the version that it holds. Null for any other file or folder
  std::optional<Bitmap> held;          // if it holds only some segments of that version
  // If its files do not hold the plain bytes: fills `out` from the stream of `index`, as far as it can.
  std::function<void(std::uint64_t offset, ByteSpan out)> read;
  Guard guard;  // if it may lie on a share that hangs
  Kind kind = Kind::same_bundle;
  std::optional<Bitmap> remnants;  // the other segments, of which it has only a part
};

// A byte of one of several copies.
struct CopyPlace {
  std::uint64_t copy : 16, offset : 48;  // in that copy's stream
};

}  // namespace kestrel::bundle
