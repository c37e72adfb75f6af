// Makes, seals and sends the datagrams of one cast.
#pragma once

#include "assemble/coder.hpp"
#include "cast/cipher.hpp"
#include "cast/onward.hpp"
#include "cast/outputs.hpp"
#include "cast/plan.hpp"
#include "crypto/hash.hpp"
#include "link/session.hpp"

namespace kestrel::cast {

class Emitter {
 public:
  // `towards` is any member's address.
  Emitter(const link::Suite& suite, const Invitation& invitation, const link::Address& towards,
          const assemble::Coder& coder, Outputs& outputs)
      : id_(invitation.id),
        towards_(towards),
        cipher_(suite, invitation.key),
        coefficients_(invitation.key),
        random_(link::first_word(crypto::hmac(invitation.key, as_bytes("kestrel cast 1 mixes")))),
        coder_(coder),
        outputs_(outputs) {}

  // Each returns the size of the IP packet.
  std::uint32_t send_data(Time now, const Plan::Choice& choice, ByteView blob, rate::Half half);
  std::uint32_t send_recoded(Time now, const Onward::Choice& choice, rate::Half half);
  // A data packet that is to go by unicast.
  Bytes seal_direct(Time now, const Plan::Choice& choice, ByteView blob);
  std::uint32_t send(ByteView datagram);
  // Its `end` is filled in here.
  std::uint32_t send_tick(Tick tick);

  // That of the next data packet.
  [[nodiscard]] Counter counter() const { return data_; }
  // The key has done all that it safely can, and the cast must end.
  [[nodiscard]] bool worn_out() const { return data_ + (direct_ - kFirstDirect) >= link::Session::kSealedMax; }

 private:
  std::uint32_t multicast(link::Kind kind, Counter& counter, ByteView message);
  void write_data(Time now, const Plan::Choice& choice, ByteView blob, rate::Half half, Counter counter);
  // Returns the room for the payload, which is zeros.
  ByteSpan begin(const DataHeader& header, std::size_t symbol_bytes);

  CastId id_;
  link::Address towards_;
  Cipher cipher_;
  Coefficients coefficients_;
  Random random_;
  const assemble::Coder& coder_;
  Outputs& outputs_;
  Counter data_ = 0, ticks_ = 0, direct_ = kFirstDirect;
  Bytes message_;
};

}  // namespace kestrel::cast
