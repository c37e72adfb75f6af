#include "store/publish/decoders.hpp"

#include <lzma.h>
#include <zlib.h>
#include <zstd.h>
#include <zstd_errors.h>

#include "store/publish/base64_run.hpp"

namespace kestrel::publish {
namespace {

// zlib and liblzma name these alike.
template <class Codec, class Step>
auto run(Codec& codec, ByteView& in, ByteSpan& out, Step step) {
  codec.next_in = in.data();
  codec.avail_in = static_cast<decltype(codec.avail_in)>(in.size());
  codec.next_out = out.data();
  codec.avail_out = static_cast<decltype(codec.avail_out)>(out.size());
  const auto result = step();
  in = in.last(codec.avail_in);
  out = out.last(codec.avail_out);
  return result;
}

class Deflate final : public Decoder {
 public:
  using Decoder::Decoder;
  ~Deflate() override { ::inflateEnd(&codec_); }

 private:
  static constexpr int kGzipOrZlib = MAX_WBITS + 32;

  State decode(ByteView& in, ByteSpan& out) override {
    if (codec_.state == nullptr && inflateInit2(&codec_, kGzipOrZlib) != Z_OK) return State::no_memory;
    const int result = run(codec_, in, out, [&] { return ::inflate(&codec_, Z_NO_FLUSH); });
    if (result == Z_OK || result == Z_STREAM_END) return result == Z_OK ? State::running : State::ended;
    return result == Z_MEM_ERROR ? State::no_memory : State::broken;
  }

  z_stream codec_{};
};

class Xz final : public Decoder {
 public:
  using Decoder::Decoder;
  ~Xz() override { ::lzma_end(&codec_); }

 private:
  State decode(ByteView& in, ByteSpan& out) override {
    if (codec_.internal == nullptr && ::lzma_stream_decoder(&codec_, UINT64_MAX, 0) != LZMA_OK) return State::no_memory;
    const lzma_ret result = run(codec_, in, out, [&] { return ::lzma_code(&codec_, LZMA_RUN); });
    if (result == LZMA_OK || result == LZMA_STREAM_END) return result == LZMA_OK ? State::running : State::ended;
    if (result == LZMA_OPTIONS_ERROR) return State::no_method;  // in a header whose checksum is right
    return result == LZMA_MEM_ERROR ? State::no_memory : State::broken;
  }

  lzma_stream codec_{};
};

class Zstd final : public Decoder {
 public:
  explicit Zstd(Stream& packed) : Decoder(packed) {
    ZSTD_DCtx_setParameter(codec_.get(), ZSTD_d_windowLogMax, ZSTD_dParam_getBounds(ZSTD_d_windowLogMax).upperBound);
  }

 private:
  State decode(ByteView& in, ByteSpan& out) override {
    ZSTD_inBuffer from{in.data(), in.size(), 0};
    ZSTD_outBuffer to{out.data(), out.size(), 0};
    const std::size_t result = ZSTD_decompressStream(codec_.get(), &to, &from);
    in = in.subspan(from.pos);
    out = out.subspan(to.pos);
    if (ZSTD_isError(result) == 0) return result == 0 ? State::ended : State::running;
    return ZSTD_getErrorCode(result) == ZSTD_error_memory_allocation ? State::no_memory : State::broken;
  }

  std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> codec_{ZSTD_createDCtx(), ZSTD_freeDCtx};
};

// Nothing marks its proper end.
class Base64 final : public Decoder {
 public:
  using Decoder::Decoder;

 private:
  State decode(ByteView& in, ByteSpan& out) override {
    for (; !in.empty() && !out.empty(); in = in.subspan(1)) {
      const int value = letters_.take(in.front());
      if (value == Base64Letters::kFiller) continue;
      if (value == Base64Letters::kEnd) return State::broken;
      bits_ = bits_ << 6U | static_cast<std::size_t>(value);
      count_ += 6;
      if (count_ < 8) continue;
      count_ -= 8;
      out.front() = static_cast<std::uint8_t>(bits_ >> count_);
      out = out.subspan(1);
    }
    return State::running;
  }

  std::size_t bits_ = 0, count_ = 0;
  Base64Letters letters_;
};

}  // namespace

std::unique_ptr<Decoder> Decoder::of(Embedded::Kind kind, Stream& packed) {
  switch (kind) {
    case Embedded::Kind::deflate:
      return std::make_unique<Deflate>(packed);
    case Embedded::Kind::xz:
      return std::make_unique<Xz>(packed);
    case Embedded::Kind::zstd:
      return std::make_unique<Zstd>(packed);
    case Embedded::Kind::base64:
      return std::make_unique<Base64>(packed);
    default:
      return nullptr;
  }
}

std::string_view Decoder::shortcoming() const {
  if (state_ == State::no_memory) return "there is too little memory to unpack it";
  return state_ == State::no_method ? "it is packed by a method that this program lacks" : "";
}

ByteView Decoder::next() {
  ByteSpan room(output_);
  while (state_ == State::running && room.size() == output_.size()) {
    if (input_.empty()) input_ = packed_.next();
    const std::size_t offered = input_.size();
    state_ = decode(input_, room);
    packed_bytes_ += offered - input_.size();
    if (state_ == State::running && offered == 0 && room.size() == output_.size()) state_ = State::broken;
  }
  return ByteView(output_).first(output_.size() - room.size());
}

}  // namespace kestrel::publish
