// Mixes and sends a duty's packets, within the child's grant, the outlet's rate and --up.
#pragma once

#include "swarm/admission.hpp"
#include "swarm/quota.hpp"

namespace kestrel::swarm {

class Transmitter {
 public:
  struct Burst {
    Time ready_at;
    int packets;
  };

  Transmitter(State& state, Admission& admission) : state_(state), admission_(admission) {}

  // When this child may next be sent something, and how much at once.
  Burst next_burst(Time now, Neighbour& neighbour);
  // Sends what the duty calls for, up to `packets_max`. Returns how many that was.
  int send(Time now, Neighbour& neighbour, Duty& duty, int packets_max);
  // Counts bytes sent to this neighbour against --up.
  void charge(const Neighbour& neighbour, double bytes);

 private:
  void send_mixes(Time now, Neighbour& neighbour, Duty& duty, Quota quota, const code::Decoder* unfinished);
  void transmit(Time now, Neighbour& neighbour, Duty& duty, code::PacketView packet);

  State& state_;
  Admission& admission_;
  rate::Bucket cap_bucket_;
  Bytes coefficients_, payloads_, message_;
};

}  // namespace kestrel::swarm
