#include "bundle/packing.hpp"

#include <zstd.h>

#include "bundle/cuts.hpp"
#include "bundle/recogniser.hpp"
#include "core/base/recycling.hpp"

namespace kestrel::bundle {
namespace {

constexpr int kLevel = 1;  // part of the format: every holder must pack as the publisher did

}  // namespace

std::uint32_t packer() { return ZSTD_versionNumber(); }

bool packs_alike(const Index& index) { return index.packer == 0 || index.packer == packer(); }

SharedBytes pack(const Segment& segment, SharedBytes plain) {
  if (!segment.packed()) return plain;
  auto blob = std::make_shared<const Bytes>(frame_chunks(*plain, segment.seams));
  return segment.blob.matches(*blob) ? blob : nullptr;
}

Result<SharedBytes> unpack(const Segment& segment, SharedBytes blob) {
  std::optional<crypto::Fingerprint> unused;
  return unpack(segment, std::move(blob), unused);
}

Result<SharedBytes> unpack(const Segment& segment, SharedBytes blob, std::optional<crypto::Fingerprint>& fingerprint) {
  const bool is_checked_plain = fingerprint && blob->size() != segment.blob.bytes;
  if (!segment.packed() || is_checked_plain || segment.plain.matches(*blob)) return blob;
  std::optional<Bytes> plain = read_frames(*blob, segment.plain.bytes);
  fingerprint = plain ? check(segment.plain, *plain) : std::nullopt;
  if (!fingerprint) {
    return failure(Error::Kind::bad_input, "a signed segment does not unpack to its signed bytes: publish again");
  }
  return share(std::move(*plain));
}

void append_frame(Bytes& out, ByteView plain) {
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(), ZSTD_freeCCtx);
  const std::size_t start = out.size(), room = ZSTD_compressBound(plain.size());
  out.resize(start + room);
  const std::size_t length =
      context ? ZSTD_compressCCtx(context.get(), &out[start], room, plain.data(), plain.size(), kLevel) : 0;
  if (length == 0 || ZSTD_isError(length) != 0) throw std::bad_alloc();  // with this much room, nothing else fails
  out.resize(start + length);
}

std::optional<Bytes> read_frames(ByteView frames, std::size_t bytes_max) {
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(), ZSTD_freeDCtx);
  if (!context) throw std::bad_alloc();
  Bytes plain = recycled(bytes_max);
  const std::size_t length =
      ZSTD_decompressDCtx(context.get(), plain.data(), plain.size(), frames.data(), frames.size());
  if (ZSTD_isError(length) != 0) return std::nullopt;
  plain.resize(length);
  return plain;
}

std::size_t frame_length(ByteView frames) {
  const std::size_t length = ZSTD_findFrameCompressedSize(frames.data(), frames.size());
  return ZSTD_isError(length) != 0 ? 0 : length;
}

Bytes frame_chunks(ByteView plain, const Seams& seams) {
  Bytes frames;
  for (const ByteView chunk : cut_chunks(plain, seams)) append_frame(frames, chunk);
  return frames;
}

}  // namespace kestrel::bundle
