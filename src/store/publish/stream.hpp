// Bytes that come block by block, as the readers of archives take them.
#pragma once

#include <archive.h>

#include "core/base/bytes.hpp"

namespace kestrel::publish {

class Stream {
 public:
  virtual ~Stream() = default;
  // Empty at the end, and after an error. It is valid until the next call.
  virtual ByteView next() = 0;
  virtual la_int64_t seek(la_int64_t /*offset*/, int /*whence*/) { return ARCHIVE_FATAL; }
};

}  // namespace kestrel::publish
