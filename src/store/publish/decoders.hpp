// Decodes one stream that other data follows. libarchive takes that data for damage and drops its last output, lacks
// zlib streams, and stops at a window of 128 MiB, which `zstd --long` can pass.
#pragma once

#include <memory>

#include "store/publish/embedded.hpp"
#include "store/publish/stream.hpp"

namespace kestrel::publish {

class Decoder : public Stream {
 public:
  // Null for a kind that is left to libarchive.
  static std::unique_ptr<Decoder> of(Embedded::Kind kind, Stream& packed);

  explicit Decoder(Stream& packed) : packed_(packed) {}
  Decoder(const Decoder&) = delete;
  Decoder& operator=(const Decoder&) = delete;

  ByteView next() final;
  // 0 unless it has come to its proper end.
  [[nodiscard]] std::uint64_t packed_bytes() const { return state_ == State::ended ? packed_bytes_ : 0; }
  // If not empty, why it has stopped at data that other programs may well read.
  [[nodiscard]] std::string_view shortcoming() const;

 protected:
  enum class State : std::uint8_t { running, ended, broken, no_memory, no_method };

 private:
  // Shortens both by what it has used.
  virtual State decode(ByteView& in, ByteSpan& out) = 0;

  Stream& packed_;
  ByteView input_;
  Bytes output_ = Bytes(16 << 10);
  std::uint64_t packed_bytes_ = 0;
  State state_ = State::running;
};

}  // namespace kestrel::publish
