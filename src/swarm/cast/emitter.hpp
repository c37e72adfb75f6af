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
  // This one leaves with send_added(), which mixes all those of a group in one pass. Its blob and layout must last.
  std::uint32_t add_data(Time now, const Plan::Choice& choice, ByteView blob, rate::Half half);
  void send_added();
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
  struct Mix {
    DataHeader header;
    Counter counter;
    const code::Layout* layout;
    ByteView blob;
    std::optional<std::size_t> offset{};  // in payloads_, once it is mixed
  };

  std::uint32_t multicast(link::Kind kind, Counter& counter, ByteView message);
  static Mix mix_for(Time now, const Plan::Choice& choice, ByteView blob, rate::Half half, Counter counter);
  // Mixes the first, and the others of its group.
  void mix_group(std::span<Mix> mixes);
  std::size_t begin_message(const DataHeader& header);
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
  Bytes rows_, payloads_, message_;
};

}  // namespace kestrel::cast
