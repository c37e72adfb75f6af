// Decodes zstd with a window of any size. libarchive stops at 128 MiB, which `zstd --long` can pass.
#pragma once

#include <zstd.h>

#include <memory>

#include "release/stream.hpp"

namespace kestrel::release {

class ZstdStream final : public Stream {
 public:
  explicit ZstdStream(Stream& packed);

  ByteView next() override;
  [[nodiscard]] std::uint64_t packed_bytes() const { return packed_bytes_; }
  [[nodiscard]] bool lacked_memory() const { return lacked_memory_; }

 private:
  Stream& packed_;
  std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> decoder_;
  ByteView input_;
  Bytes output_;
  std::uint64_t packed_bytes_ = 0;
  bool ended_ = false, lacked_memory_ = false;
};

}  // namespace kestrel::release
