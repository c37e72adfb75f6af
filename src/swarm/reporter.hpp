// Decides when each neighbour gets a report, and writes it. Reports cost about 1% of the data that they steer.
#pragma once

#include "swarm/receiver.hpp"
#include "swarm/server.hpp"
#include "swarm/site.hpp"

namespace kestrel::swarm {

class Reporter {
 public:
  Reporter(State& state, const Receiver& receiver, Server& server, const Site& site)
      : state_(state), receiver_(receiver), server_(server), site_(site) {}

  Time poll(Time now);

 private:
  // For the sake of this peer's asks, or of something urgent.
  [[nodiscard]] Time flow_due(const Neighbour& neighbour) const;
  [[nodiscard]] Time news_due(Time now, const Neighbour& neighbour, Duration interval) const;
  Duration news_interval(Time now);
  // Sends a report if one is due. Returns when the next one is.
  Time attend(Time now, Neighbour& neighbour, Duration interval);
  // Returns its size on the wire.
  std::uint32_t send(Time now, Neighbour& neighbour);

  State& state_;
  const Receiver& receiver_;
  Server& server_;
  const Site& site_;
  rate::Bucket news_bucket_;
};

}  // namespace kestrel::swarm
