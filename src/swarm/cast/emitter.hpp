// Makes, seals and sends the datagrams of one cast.
#pragma once

#include "core/crypto/hash.hpp"
#include "net/link/session.hpp"
#include "swarm/assemble/coder.hpp"
#include "swarm/cast/cipher.hpp"
#include "swarm/cast/onward.hpp"
#include "swarm/cast/outputs.hpp"
#include "swarm/cast/plan.hpp"

namespace kestrel::cast {

class Emitter {
 public:
  // `towards` is any member's address.
  Emitter(const link::Suite& suite, const Invitation& invitation, const link::Address& towards,
          const assemble::Coder& coder, Outputs& outputs)
      : id_(invitation.id),
        towards_(towards),
        cipher_(suite, invitation),
        coefficients_(invitation.key),
        random_(link::first_word(crypto::hmac(invitation.key, as_bytes("kestrel cast 1 mixes")))),
        coder_(coder),
        outputs_(outputs) {}

  // Each returns the size of the IP packet.
  // These two leave with send_added(), which mixes all those of a group in one pass. The blob and layout must last.
  std::uint32_t add_data(Time now, const Plan::Choice& choice, ByteView blob, rate::Half half);
  std::uint32_t add_recoded(Time now, const Onward::Choice& choice, rate::Half half);
  void send_added();
  std::uint32_t send_data(Time now, const Plan::Choice& choice, ByteView blob, rate::Half half);
  // A data packet that is to go by unicast. It is valid until the next call.
  ByteView seal_direct(Time now, const Plan::Choice& choice, ByteView blob);
  std::uint32_t send(ByteView datagram);
  // Its `end` is filled in here.
  std::uint32_t send_tick(Tick tick);

  // That of the next data packet.
  [[nodiscard]] Counter counter() const { return data_; }
  // The key has done all that it safely can, and the cast must end.
  [[nodiscard]] bool worn_out() const { return data_ + (direct_ - kFirstDirect) >= link::Session::kSealedMax; }

 private:
  // A data packet in `datagrams_`, with its header written.
  struct Mix {
    DataHeader header;
    Counter counter;
    const code::Layout* layout;
    ByteView blob;  // empty once it is mixed
    std::size_t offset, bytes;
  };

  // Makes room for a datagram with so many bytes after its header.
  Mix& place(const DataHeader& header, Counter counter, std::size_t bytes);
  Mix& place(Time now, const Plan::Choice& choice, ByteView blob, rate::Half half, Counter counter);
  // The last so many bytes of its message.
  ByteSpan end_of(const Mix& mix, std::size_t bytes);
  // Mixes the first, and the others of its group.
  void mix_group(std::span<Mix> mixes);
  ByteView seal(const Mix& mix);

  CastId id_;
  link::Address towards_;
  Cipher cipher_;
  Coefficients coefficients_;
  Random random_;
  const assemble::Coder& coder_;
  Outputs& outputs_;
  Counter data_ = 0, ticks_ = 0, direct_ = kFirstDirect;
  std::vector<Mix> added_;
  Bytes datagrams_, rows_, header_;
  std::vector<std::uint8_t*> payloads_;
};

}  // namespace kestrel::cast
