#include "bundle/patch/frame.hpp"

#include <zstd.h>

#include <bit>

namespace kestrel::patch {
namespace {

// Every frame starts with these, so they are left out.
constexpr std::array<std::uint8_t, 4> kMagic{0x28, 0xb5, 0x2f, 0xfd};
constexpr int kWindowLogMin = 10;

}  // namespace

void write_frame(Writer& out, ByteView plain, int level, ByteView prefix) {
  if (plain.empty()) return out.varint(0);
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(), ZSTD_freeCCtx);
  if (!context) throw std::bad_alloc();
  const int window_log = std::max<int>(kWindowLogMin, std::bit_width(plain.size() + prefix.size()));
  ZSTD_CCtx_reset(context.get(), ZSTD_reset_session_and_parameters);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_compressionLevel, level);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_windowLog, window_log);
  ZSTD_CCtx_refPrefix(context.get(), prefix.data(), prefix.size());
  Bytes frame(ZSTD_compressBound(plain.size()));
  const std::size_t length = ZSTD_compress2(context.get(), frame.data(), frame.size(), plain.data(), plain.size());
  if (ZSTD_isError(length) != 0) throw std::bad_alloc();  // with this much room, nothing else fails
  out.sized(ByteView(frame).first(length).subspan(kMagic.size()));
}

Bytes read_frame(Reader& in, std::size_t bytes_max, ByteView prefix) {
  const ByteView rest = in.sized();
  if (rest.empty()) return {};
  Bytes frame = to_bytes(kMagic);
  Writer(frame).raw(rest);
  const std::uint64_t size = ZSTD_getFrameContentSize(frame.data(), frame.size());
  const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(), ZSTD_freeDCtx);
  if (size > bytes_max || !context) return in.fail(), Bytes{};
  Bytes plain(size);
  ZSTD_DCtx_refPrefix(context.get(), prefix.data(), prefix.size());
  if (ZSTD_decompressDCtx(context.get(), plain.data(), size, frame.data(), frame.size()) != size) in.fail();
  return plain;
}

}  // namespace kestrel::patch
