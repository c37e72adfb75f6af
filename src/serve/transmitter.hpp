// Mixes and sends an upload's packets, within the child's grant, the outlet's rate and --up.
#pragma once

#include "assemble/coder.hpp"
#include "link/up_cap.hpp"
#include "serve/admission.hpp"
#include "serve/quota.hpp"

namespace kestrel::serve {

class Transmitter {
 public:
  struct Burst {
    Time ready_at;
    int packets;
  };

  Transmitter(const site::Caps& caps, link::UpCap& up_cap, const assemble::Coder& coder, Admission& admission,
              Random& random)
      : caps_(caps), up_cap_(up_cap), coder_(coder), admission_(admission), random_(random) {}

  // When this child may next be sent something, and how much at once.
  Burst next_burst(Time now, Child& child);
  // Sends what the upload calls for, up to `packets_max`, and returns how many that was. It recodes from `unfinished`,
  // or else mixes the upload's bytes.
  int send(Time now, Child& child, Upload& upload, const code::Decoder* unfinished, int packets_max);

 private:
  void send_mixes(Time now, Child& child, Upload& upload, Quota quota, const code::Decoder* unfinished);
  void transmit(Time now, Child& child, Upload& upload, code::PacketView packet);

  site::Caps caps_;
  link::UpCap& up_cap_;
  const assemble::Coder& coder_;
  Admission& admission_;
  Random& random_;
  Bytes coefficients_, payloads_, message_;
};

}  // namespace kestrel::serve
