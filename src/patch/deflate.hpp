// Raw deflate streams, as they lie inside gzip, zlib and zip. Each is called a member here.
#pragma once

#include "patch/range.hpp"

struct z_stream_s;  // NOLINT(readability-identifier-naming): zlib's

namespace kestrel::patch {

constexpr std::uint64_t kMemberPlainBytesMax = std::uint64_t{1} << 34;

struct Member {
  Range packed;  // in the stream that holds it
  std::uint64_t plain_bytes = 0;
  std::uint8_t setting = 0;  // with which Deflater makes it again, if that is known
};

// zlib's levels and memory levels, the likeliest first.
constexpr std::uint8_t kSettings = 12;

class Deflater {
 public:
  // Requires setting < kSettings.
  explicit Deflater(std::uint8_t setting);
  // Appends what it has ready, and after the last bytes all.
  void write(ByteView plain, bool last, Bytes& out);

  // Differs between two programs whose zlibs deflate differently.
  static std::uint32_t fingerprint();

 private:
  std::unique_ptr<z_stream_s, void (*)(z_stream_s*)> stream_;
};

// Reads a member in order. A copy carries on from the same place, and takes about 40 kB.
class Inflater {
 public:
  // The member starts where `packed` does, and may end sooner.
  explicit Inflater(const Range& packed);
  Inflater(const Inflater& other);
  Inflater(Inflater&&) = default;
  Inflater& operator=(const Inflater&) = delete;
  Inflater& operator=(Inflater&&) = default;
  ~Inflater() = default;

  // Fills `out`, unless the member ends first, and returns the count. Fails with `damaged` on what is not deflate.
  Result<std::size_t> read(const ReadAt& stream, ByteSpan out);

  [[nodiscard]] bool ended() const { return ended_; }
  [[nodiscard]] std::uint64_t packed_done() const;
  [[nodiscard]] std::uint64_t plain_done() const;

 private:
  std::unique_ptr<z_stream_s, void (*)(z_stream_s*)> stream_;
  Range packed_;
  bool ended_ = false;
};

}  // namespace kestrel::patch
