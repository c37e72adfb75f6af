// Bytes that come block by block, as the readers of archives take them.
#pragma once

#include <archive.h>

#include <utility>

#include "base/bytes.hpp"

namespace kestrel::release {

class Stream {
 public:
  virtual ~Stream() = default;
  // Empty at the end, and after an error. It is valid until the next call.
  virtual ByteView next() = 0;
  virtual la_int64_t seek(la_int64_t /*offset*/, int /*whence*/) { return ARCHIVE_FATAL; }
};

// Another stream, whose first bytes can be seen before it is read.
class PeekedStream final : public Stream {
 public:
  PeekedStream(Stream& from, std::size_t least_bytes) : from_(from) {
    for (ByteView block; start_.size() < least_bytes && !(block = from.next()).empty();) {
      start_.insert(start_.end(), block.begin(), block.end());
    }
  }

  [[nodiscard]] ByteView start() const { return start_; }
  ByteView next() override { return std::exchange(started_, true) ? from_.next() : start(); }

 private:
  Stream& from_;
  Bytes start_;
  bool started_ = false;
};

}  // namespace kestrel::release
