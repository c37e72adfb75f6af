// Numbers and sends the datagrams of one cast.
#pragma once

#include "net/link/session.hpp"
#include "swarm/assemble/coder.hpp"
#include "swarm/cast/mixer.hpp"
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
        with_payloads_(coder.payload_bytes(1) > 0),
        cipher_(suite, invitation),
        mixer_(std::make_shared<Mixer>(suite, invitation, with_payloads_)),
        portable_mixer_(std::make_shared<Mixer>(suite, invitation, with_payloads_)),
        outputs_(outputs) {}

  // A longer packet goes as two slices, though the cast is not narrow.
  void slice_above(std::size_t datagram_bytes) { unsliced_max_ = datagram_bytes; }
  // Each returns the bytes that it counts for. Members time a cast in packets, so a narrow one counts as a full one.
  // These two leave with send_added(), which mixes all those of a group in one pass.
  double add_data(Time now, const Plan::Choice& choice, const SharedBytes& blob);
  double add_recoded(Time now, const Onward::Choice& choice);
  void send_added();
  // This leaves at once, by unicast.
  double send_direct(Time now, const Plan::Choice& choice, const SharedBytes& blob, const link::Address& member);
  double send(ByteView datagram);
  // Its `end` is filled in here.
  double send_tick(Tick tick);

  // That of the next data packet.
  [[nodiscard]] Counter counter() const { return data_; }
  // The key has done all that it safely can, and the cast must end.
  [[nodiscard]] bool worn_out() const { return data_ + (direct_ - kFirstDirect) >= link::Session::kSealedMax; }

 private:
  struct Batch {
    std::vector<Mix> mixes;
    std::vector<std::shared_ptr<const void>> kept;  // all that they point into

    [[nodiscard]] bool lacks(const void* held) const;
  };

  Mix mix_of(Time now, const Plan::Choice& choice, const SharedBytes& blob);
  double add(const Mix& mix, Counter& counter);
  // Hands over all that were added, as bursts of equal datagrams.
  void drain(bool may_wait, const std::function<void(const link::Burst&)>& take);

  CastId id_;
  bool narrow_;
  std::size_t unsliced_max_ = narrow_ ? 0 : SIZE_MAX;
  link::Address towards_;
  bool with_payloads_;
  Cipher cipher_;
  std::shared_ptr<Mixer> mixer_, portable_mixer_;  // two, so that this thread never waits for another
  Outputs& outputs_;
  Counter data_ = 0, ticks_ = 0, direct_ = kFirstDirect;
  Batch added_;
};

}  // namespace kestrel::cast
