// Gathers a child's next packets into a batch, then mixes and sends it, within the child's grant, the outlet's rate and
// --up.
#pragma once

#include "net/link/up_cap.hpp"
#include "swarm/assemble/coder.hpp"
#include "swarm/serve/admission.hpp"
#include "swarm/serve/mixes.hpp"
#include "swarm/serve/quota.hpp"

namespace kestrel::serve {

class Transmitter {
 public:
  Transmitter(const site::Caps& caps, link::UpCap& up_cap, const assemble::Coder& coder, Admission& admission,
              Random& random)
      : caps_(caps), up_cap_(up_cap), coder_(coder), admission_(admission), random_(random) {}

  void set_caps(const site::Caps& caps) { caps_ = caps; }
  // When this child may next be sent something, and how much at once.
  rate::Outlet::Batch next_batch(Time now, Child& child);
  // Adds what the upload calls for to the batch, up to `packets_max`, and returns how many that was. They will be
  // recoded from `unfinished`, or else mixed from the upload's bytes.
  int add(const Child& child, Upload& upload, const code::Decoder* unfinished, int packets_max);
  // Sends the batch. Its uploads must still be the child's.
  void send(Time now, Child& child);

 private:
  struct Run {
    wire::RequestId request;
    Quota quota;
    const code::Decoder* unfinished;
    double need;           // of its group, less what is likely to come before it
    SharedBytes gathered;  // that group, if it is of an excerpt
  };

  void send_mixes(Time now, Child& child, const Run& run);
  void send_recoded(Time now, Child& child, const Run& run);
  // Takes the next `count` packets of the run to be on their way.
  Headers number(Time now, Child& child, const Run& run, std::size_t count);
  void transmit(Time now, Child& child, link::Burst messages);

  site::Caps caps_;
  link::UpCap& up_cap_;
  const assemble::Coder& coder_;
  Admission& admission_;
  Random& random_;
  std::vector<Run> batch_;
  int batch_packets_ = 0, packets_sent_ = 0;  // of the batch
  double bytes_sent_ = 0;
};

}  // namespace kestrel::serve
