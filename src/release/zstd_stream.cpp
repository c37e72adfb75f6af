#include "release/zstd_stream.hpp"

#include <zstd_errors.h>

namespace kestrel::release {

ZstdStream::ZstdStream(Stream& packed)
    : packed_(packed), decoder_(ZSTD_createDCtx(), ZSTD_freeDCtx), output_(ZSTD_DStreamOutSize()) {
  ZSTD_DCtx_setParameter(decoder_.get(), ZSTD_d_windowLogMax, ZSTD_dParam_getBounds(ZSTD_d_windowLogMax).upperBound);
}

ByteView ZstdStream::next() {
  ZSTD_outBuffer out{output_.data(), output_.size(), 0};
  while (!ended_ && out.pos == 0) {
    if (input_.empty()) input_ = packed_.next();
    ZSTD_inBuffer in{input_.data(), input_.size(), 0};
    const std::size_t result = ZSTD_decompressStream(decoder_.get(), &out, &in);
    lacked_memory_ = ZSTD_getErrorCode(result) == ZSTD_error_memory_allocation;
    ended_ = ZSTD_isError(result) != 0 || (input_.empty() && out.pos == 0);
    input_ = input_.subspan(in.pos);
    packed_bytes_ += in.pos;
  }
  return ByteView(output_).first(out.pos);
}

}  // namespace kestrel::release
