// How a blob's packets become its checked bytes. A simulation of a large fleet puts a cheaper one in its place.
#pragma once

#include <optional>

#include "bundle/recogniser.hpp"
#include "core/base/recycling.hpp"
#include "core/code/decoder.hpp"

namespace kestrel::assemble {

// Bytes that have passed their hash.
struct Decoded {
  SharedBytes bytes;
  std::optional<crypto::Fingerprint> fingerprint;
};

class Coder {
 public:
  virtual ~Coder() = default;

  // The length of a packet's payload.
  [[nodiscard]] virtual std::uint32_t payload_bytes(std::uint32_t symbol_bytes) const { return symbol_bytes; }
  // Requires a full decoder. Nothing if its rank is too high, or if the bytes do not match the blob's hash.
  [[nodiscard]] virtual std::optional<Decoded> decode(const code::Decoder& decoder, const bundle::BlobRef& blob) const {
    Bytes solved = decoder.solve();
    if (solved.empty()) return std::nullopt;
    solved.resize(blob.bytes);
    const auto fingerprint = bundle::check(blob, solved);
    if (!fingerprint) return std::nullopt;
    return Decoded{share(std::move(solved)), fingerprint};
  }
};

}  // namespace kestrel::assemble
