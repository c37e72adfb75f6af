#include "release/zlib_stream.hpp"

namespace kestrel::release {
namespace {

constexpr uInt kOutputBytes = 16 << 10;

}  // namespace

ZlibStream::ZlibStream(Stream& packed) : packed_(packed), result_(inflateInit(&decoder_)), output_(kOutputBytes) {}

ByteView ZlibStream::next() {
  decoder_.next_out = output_.data();
  decoder_.avail_out = kOutputBytes;
  while (result_ == Z_OK && decoder_.avail_out == kOutputBytes) {
    if (decoder_.avail_in == 0) {
      const ByteView input = packed_.next();
      decoder_.next_in = input.data();
      decoder_.avail_in = static_cast<uInt>(input.size());
    }
    result_ = ::inflate(&decoder_, Z_NO_FLUSH);
  }
  return ByteView(output_).first(kOutputBytes - decoder_.avail_out);
}

}  // namespace kestrel::release
