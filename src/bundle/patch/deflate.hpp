// Raw deflate streams, as they lie inside gzip, zlib and zip. Each is called a member here.
#pragma once

#include "bundle/patch/range.hpp"

struct z_stream_s;  // NOLINT(readability-identifier-naming): zlib's

namespace kestrel::patch {

constexpr std::uint64_t kMemberPlainBytesMax = std::uint64_t{1} << 34;

// zlib's levels and memory levels, the likeliest first.
constexpr std::uint8_t kSettings = 12;
// The setting of a member whose plain bytes are its transcript. See transcript.hpp.
constexpr std::uint8_t kTranscribed = kSettings;

struct Member {
  Range packed;  // in the stream that holds it
  std::uint64_t plain_bytes = 0;
  std::uint8_t setting = 0;  // with which it is made again. One of the base has 0 or kTranscribed
};

// Makes a member from its plain bytes.
class MemberWriter {
 public:
  virtual ~MemberWriter() = default;
  // Appends what it has ready, and after the last bytes all.
  virtual void write(ByteView plain, bool last, Bytes& out) = 0;
};

// Reads a member's plain bytes in order.
class MemberReader {
 public:
  virtual ~MemberReader() = default;
  // Fills `out`, unless the member ends first, and returns the count. Fails with `damaged` on what is not deflate.
  virtual Result<std::size_t> read(const ReadAt& stream, ByteSpan out) = 0;
  [[nodiscard]] virtual std::uint64_t plain_done() const = 0;
  // It carries on from the same place, and takes about 40 kB until then.
  [[nodiscard]] virtual std::unique_ptr<MemberReader> clone() const = 0;
};

class Deflater final : public MemberWriter {
 public:
  // Requires setting < kSettings.
  explicit Deflater(std::uint8_t setting);
  void write(ByteView plain, bool last, Bytes& out) override;

  // Differs between two programs whose zlibs deflate differently.
  static std::uint32_t fingerprint();

 private:
  std::unique_ptr<z_stream_s, void (*)(z_stream_s*)> stream_;
};

class Inflater final : public MemberReader {
 public:
  // The member starts where `packed` does, and may end sooner.
  explicit Inflater(const Range& packed);

  Result<std::size_t> read(const ReadAt& stream, ByteSpan out) override;
  [[nodiscard]] std::uint64_t plain_done() const override;
  [[nodiscard]] std::unique_ptr<MemberReader> clone() const override;

  [[nodiscard]] bool ended() const { return ended_; }
  [[nodiscard]] std::uint64_t packed_done() const;

 private:
  std::unique_ptr<z_stream_s, void (*)(z_stream_s*)> stream_;
  Range packed_;
  bool ended_ = false;
};

}  // namespace kestrel::patch
