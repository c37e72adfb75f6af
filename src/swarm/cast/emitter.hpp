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
        narrow_(invitation.narrow),
        towards_(towards),
        cipher_(suite, invitation),
        coefficients_(invitation.key),
        random_(link::first_word(crypto::hmac(invitation.key, as_bytes("kestrel cast 1 mixes")))),
        coder_(coder),
        outputs_(outputs) {}

  // Each returns the bytes that it counts for. Members time a cast in packets, so a narrow one counts as a full one.
  // These two leave with send_added(), which mixes all those of a group in one pass. The blob and layout must last.
  double add_data(Time now, const Plan::Choice& choice, ByteView blob);
  double add_recoded(Time now, const Onward::Choice& choice);
  void send_added();
  // This leaves at once, by unicast.
  double send_direct(Time now, const Plan::Choice& choice, ByteView blob, const link::Address& member);
  double send(ByteView datagram);
  // Its `end` is filled in here.
  double send_tick(Tick tick);

  // That of the next data packet.
  [[nodiscard]] Counter counter() const { return data_; }
  // The key has done all that it safely can, and the cast must end.
  [[nodiscard]] bool worn_out() const { return data_ + (direct_ - kFirstDirect) >= link::Session::kSealedMax; }

 private:
  // A data packet that is yet to be made.
  struct Mix {
    DataHeader header;
    const code::Layout* layout;
    ByteView blob;                                   // empty once it is mixed
    std::shared_ptr<const assemble::Piece> piece{};  // in its place, if it is recoded
    Counter counter = 0;
    std::size_t body_bytes = 0;  // after its header

    [[nodiscard]] std::size_t bytes() const {
      return Envelope{}.bytes() + header.bytes() + body_bytes + crypto::kTagBytes;
    }
  };

  [[nodiscard]] Mix mix_of(Time now, const Plan::Choice& choice, ByteView blob) const;
  double add(const Mix& mix, Counter& counter);
  // Hands over all that were added, as bursts of equal datagrams.
  void drain(const std::function<void(const link::Burst&)>& take);
  void write(std::span<Mix> mixes, const link::Slots& datagrams);
  // Mixes that one, and the later ones of its group.
  void mix_group(std::span<Mix> mixes, std::size_t first, const link::Slots& bodies);
  void mix_slice(const Mix& mix, ByteSpan body);

  CastId id_;
  bool narrow_;
  link::Address towards_;
  Cipher cipher_;
  Coefficients coefficients_;
  Random random_;
  const assemble::Coder& coder_;
  Outputs& outputs_;
  Counter data_ = 0, ticks_ = 0, direct_ = kFirstDirect;
  std::vector<Mix> added_;
  Bytes rows_, header_;
  std::vector<std::uint8_t*> payloads_;
};

}  // namespace kestrel::cast
