// Mixes and seals the data packets of one cast.
#pragma once

#include <mutex>

#include "net/link/burst.hpp"
#include "swarm/assemble/piece.hpp"
#include "swarm/cast/cipher.hpp"

namespace kestrel::cast {

// A data packet that is yet to be made.
struct Mix {
  DataHeader header;
  const code::Layout* layout;
  ByteView blob;                           // empty once it is mixed
  const assemble::Piece* piece = nullptr;  // in its place, if it is recoded
  Counter counter = 0;
  std::size_t body_bytes = 0;  // after its header

  [[nodiscard]] std::size_t bytes() const {
    return Envelope{}.bytes() + header.bytes() + body_bytes + crypto::kTagBytes;
  }
};

// Thread-safe.
class Mixer {
 public:
  Mixer(const link::Suite& suite, const Invitation& invitation, bool with_payloads);

  // The mixes are all of one size. Those of a group take one pass over it.
  void write(std::span<Mix> mixes, const link::Slots& datagrams);

 private:
  // Mixes that one, and the later ones of its group.
  void mix_group(std::span<Mix> mixes, std::size_t first, const link::Slots& bodies);
  void mix_slice(const Mix& mix, ByteSpan body);

  std::mutex mutex_;
  CastId id_;
  bool with_payloads_;
  Cipher cipher_;
  Coefficients coefficients_;
  Random random_;
  Bytes rows_, header_;
  std::vector<std::uint8_t*> payloads_;
};

}  // namespace kestrel::cast
