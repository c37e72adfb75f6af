// Decodes one zlib stream, as a PDF or a git repository holds them. libarchive does not know these.
#pragma once

#include <zlib.h>

#include "release/stream.hpp"

namespace kestrel::release {

class ZlibStream final : public Stream {
 public:
  explicit ZlibStream(Stream& packed);
  ZlibStream(const ZlibStream&) = delete;
  ZlibStream& operator=(const ZlibStream&) = delete;
  ~ZlibStream() override { ::inflateEnd(&decoder_); }

  ByteView next() override;
  // 0 unless it has ended with the right checksum.
  [[nodiscard]] std::uint64_t packed_bytes() const { return result_ == Z_STREAM_END ? decoder_.total_in : 0; }
  [[nodiscard]] bool lacked_memory() const { return result_ == Z_MEM_ERROR; }

 private:
  Stream& packed_;
  z_stream decoder_{};
  int result_;
  Bytes output_;
};

}  // namespace kestrel::release
